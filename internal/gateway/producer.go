package gateway

import (
	"crypto/rand"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/gunnarsen-visual/veclog/internal/record"
)

const (
	// requestIDWindow equals the log's retry window.
	requestIDWindow    = 5 * time.Minute
	requestIDCacheSize = 1 << 16
)

// producer numbers the writes that carry no ID, so that the log deduplicates the gateway's own retries.
type producer struct {
	id record.ProducerID

	mutex         sync.Mutex
	lowestPending uint64
	// finished[i] belongs to sequence lowestPending+i, and finished[0] is false. maxWriteTimeout bounds its length.
	finished []bool
}

func newProducer() *producer {
	p := &producer{lowestPending: 1}
	rand.Read(p.id[:])
	return p
}

// beginWrite assigns the next sequence. The caller must pass it to finishWrite after its last attempt.
func (p *producer) beginWrite() record.WriteHeader {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sequence := p.lowestPending + uint64(len(p.finished))
	p.finished = append(p.finished, false)
	return record.WriteHeader{Producer: p.id, Sequence: sequence, LowestPendingSequence: p.lowestPending}
}

func (p *producer) finishWrite(sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finished[sequence-p.lowestPending] = true
	for len(p.finished) > 0 && p.finished[0] {
		p.finished = p.finished[1:]
		p.lowestPending++
	}
}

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

// recordUse reports whether payloadHash agrees with the first use of key in the last requestIDWindow.
func (c *requestIDCache) recordUse(key requestIDKey, payloadHash uint64, now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry, exists := c.entries.Peek(key); exists && now.Sub(entry.firstUse) < requestIDWindow {
		return entry.payloadHash == payloadHash
	}
	c.entries.Add(key, requestIDEntry{payloadHash, now})
	return true
}
