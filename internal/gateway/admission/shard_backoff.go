package admission

import (
	"iter"
	"sync"
	"time"
)

// maxBackoff excludes the refusals for a full backlog or disk. Those do not mean that throughput is
// scarce, so the request's rows for other shards can still be written.
const maxBackoff = 500 * time.Millisecond

// shardRefusal is a log leader's refusal of a write to a shard.
type shardRefusal struct {
	Shard   uint32
	Message string
	Expiry  time.Time
}

// shardBackoff remembers the refusals of one collection's shards until their retry delays end.
// The zero value is ready. Its methods may be called concurrently.
type shardBackoff struct {
	mutex    sync.RWMutex
	refusals map[uint32]shardRefusal
	// lastExpiry is the latest Expiry in refusals.
	lastExpiry time.Time
}

// recordRefusal notes that the leader of shard asked for retryDelay.
func (b *shardBackoff) recordRefusal(now time.Time, shard uint32, message string, retryDelay time.Duration) {
	if retryDelay > maxBackoff {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !now.Before(b.lastExpiry) {
		b.refusals = map[uint32]shardRefusal{}
	}
	expiry := now.Add(retryDelay)
	b.refusals[shard] = shardRefusal{shard, message, expiry}
	if expiry.After(b.lastExpiry) {
		b.lastExpiry = expiry
	}
}

// findRefusal returns an unexpired refusal of one of shards. It iterates only if some shard has one.
func (b *shardBackoff) findRefusal(now time.Time, shards iter.Seq[uint32]) (shardRefusal, bool) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	if now.Before(b.lastExpiry) {
		for shard := range shards {
			if refusal := b.refusals[shard]; now.Before(refusal.Expiry) {
				return refusal, true
			}
		}
	}
	return shardRefusal{}, false
}
