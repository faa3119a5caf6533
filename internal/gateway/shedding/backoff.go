package shedding

import (
	"iter"
	"sync"
	"time"
)

// maxBackoff excludes the refusals for a full backlog or disk. Those do not mean that throughput is
// scarce, so the request's rows for other shards can still be written.
const maxBackoff = 500 * time.Millisecond

// Refusal is a log leader's refusal of a write to a shard.
type Refusal struct {
	Shard   uint32
	Message string
	Expiry  time.Time
}

// ShardBackoff remembers the refusals of one collection's shards until their retry delays end.
// The zero value is ready. Its methods may be called concurrently.
type ShardBackoff struct {
	mutex    sync.RWMutex
	refusals map[uint32]Refusal
	// lastExpiry is the latest Expiry in refusals.
	lastExpiry time.Time
}

// RecordRefusal notes that the leader of shard asked for retryDelay.
func (b *ShardBackoff) RecordRefusal(now time.Time, shard uint32, message string, retryDelay time.Duration) {
	if retryDelay > maxBackoff {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !now.Before(b.lastExpiry) {
		b.refusals = map[uint32]Refusal{}
	}
	expiry := now.Add(retryDelay)
	b.refusals[shard] = Refusal{shard, message, expiry}
	if expiry.After(b.lastExpiry) {
		b.lastExpiry = expiry
	}
}

// FindRefusal returns an unexpired refusal of one of shards. It iterates only if some shard has one.
func (b *ShardBackoff) FindRefusal(now time.Time, shards iter.Seq[uint32]) (Refusal, bool) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	if now.Before(b.lastExpiry) {
		for shard := range shards {
			if refusal := b.refusals[shard]; now.Before(refusal.Expiry) {
				return refusal, true
			}
		}
	}
	return Refusal{}, false
}
