package gateway

import (
	"crypto/sha256"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/gunnarsen-visual/veclog/internal/limits"
	"github.com/gunnarsen-visual/veclog/internal/record"
)

const requestIDCacheSize = 1 << 16

// hashRequestID returns the one-request producer of requestID, which is the same on every gateway.
func hashRequestID(requestID string) record.ProducerID {
	digest := sha256.Sum256([]byte(requestID))
	return record.ProducerID(digest[:])
}

// requestIDCache detects a reused request_id before anything is written. Deduplication does not depend on it:
// the shards' retry tables do that, but each sees a reuse only if both requests have rows in that shard.
type requestIDCache struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[requestIDKey, requestIDEntry]
}

type requestIDKey struct {
	collectionID uint64
	producer     record.ProducerID
}

type requestIDEntry struct {
	payloadHash uint64
	firstUse    time.Time
}

func newRequestIDCache() *requestIDCache {
	entries, _ := simplelru.NewLRU[requestIDKey, requestIDEntry](requestIDCacheSize, nil) // Fails only for a size below 1.
	return &requestIDCache{entries: entries}
}

// recordUse reports whether payloadHash agrees with the first use of key in the last limits.RetryWindow.
func (c *requestIDCache) recordUse(key requestIDKey, payloadHash uint64, now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, exists := c.entries.Peek(key); exists && now.Sub(entry.firstUse) < limits.RetryWindow {
		return entry.payloadHash == payloadHash
	}
	c.entries.Add(key, requestIDEntry{payloadHash, now})
	return true
}
