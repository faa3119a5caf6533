package admission

import (
	"iter"
	"maps"
	"sync"
	"time"
)

// maxBackoff excludes the refusals for a full backlog or disk. Those do not mean that throughput is
// scarce, so the request's rows for other shards can still be written.
const maxBackoff = 500 * time.Millisecond

// trialRetryDelay is the retry delay of an insert that is refused during a trial.
const trialRetryDelay = 50 * time.Millisecond

// shardRefusal is a log leader's refusal of a write to a shard.
type shardRefusal struct {
	Shard   uint32
	Message string
	Expiry  time.Time
	// TrialStartTime is zero unless one insert is testing the shard, until Expiry at the latest.
	TrialStartTime time.Time
}

// shardBackoff remembers the refusals of one collection's shards until their retry delays end. One insert then tests them:
// a burst that is refused again would still write to its other shards, and so overload those in turn.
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
	if now.Sub(b.lastExpiry) >= maxBackoff {
		b.refusals = map[uint32]shardRefusal{}
	}
	expiry := now.Add(retryDelay)
	b.refusals[shard] = shardRefusal{Shard: shard, Message: message, Expiry: expiry}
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

// startTrial reports whether an admitted insert is the first since a recent refusal of one of shards. If so,
// they stay refused until endTrial is called with now.
func (b *shardBackoff) startTrial(now time.Time, shards iter.Seq[uint32]) (isTrial bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.refusals) == 0 || now.Sub(b.lastExpiry) >= maxBackoff {
		return false
	}
	for shard := range shards {
		if refusal := b.refusals[shard]; !now.Before(refusal.Expiry) && now.Sub(refusal.Expiry) < maxBackoff {
			refusal.Expiry, refusal.TrialStartTime = now.Add(maxBackoff), now
			b.refusals[shard], b.lastExpiry, isTrial = refusal, refusal.Expiry, true
		}
	}
	return isTrial
}

func (b *shardBackoff) endTrial(startTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.refusals, func(_ uint32, refusal shardRefusal) bool { return refusal.TrialStartTime.Equal(startTime) })
}
