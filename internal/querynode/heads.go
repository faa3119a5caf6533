package querynode

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
)

const (
	headPollInterval = 100 * time.Millisecond
	// Rounds overlap, so that a shard without a leader delays no other. The timeout bounds their number.
	headRoundTimeout = 2 * time.Second
	// maxStaleness leaves 100 ms of the one-second freshness promise for clock rate error.
	maxStaleness = 900 * time.Millisecond
)

// readClock returns the time since the node started. It includes suspensions, which must expire a freshness proof.
func (n *queryNode) readClock() time.Duration { return n.uptime.Read() }

// pollHeads renews the freshness proof of every shard until ctx ends.
func (n *queryNode) pollHeads(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	trackers := map[uint64]*idleTracker{}
	for pollCount := 0; ctx.Err() == nil; pollCount++ {
		assigned, now := n.getAssignment(), n.readClock()
		maps.DeleteFunc(trackers, func(id uint64, tracker *idleTracker) bool { return !tracker.followCollection(assigned[id]) })
		var proofs []*idleProof
		var lag time.Duration
		for id, collection := range assigned {
			if trackers[id] == nil {
				trackers[id] = &idleTracker{collection: collection}
			}
			tracker, refusal := trackers[id], n.memory.getInsertRefusal(n.name, id)
			proof := tracker.getProof()
			if proof != nil {
				tracker.idleTime = now
			} else {
				lag = max(lag, now-headPollInterval-max(collection.getMedianFreshTime(now), tracker.idleTime))
			}
			if proof == nil || proof.getTime() < now-maxIdleProofAge || refusal != "" {
				rounds.Go(func() { n.readHeads(ctx, collection, tracker, refusal) })
			}
			if proof != nil && pollCount%pollsPerConfirmation == 0 {
				proofs = append(proofs, proof)
			}
		}
		n.lagMs.Store(uint32(lag.Milliseconds()))
		if len(proofs) > 0 {
			rounds.Go(func() { n.renewIdleProofs(ctx, proofs) })
		}
		wait.Sleep(ctx, headPollInterval)
	}
}

// getMedianFreshTime returns now if no shard serves. The median ignores a slow log node, which delays the node's mirrors too.
func (c *assignedCollection) getMedianFreshTime(now time.Duration) time.Duration {
	freshTimes := make([]time.Duration, 0, len(c.shardIndexes))
	for _, shardIndex := range c.shardIndexes {
		if served := c.loaders[shardIndex].shard; c.isServing[shardIndex] && served.isReadable() {
			freshTimes = append(freshTimes, served.getFreshTime())
		}
	}
	if len(freshTimes) == 0 {
		return now
	}
	slices.Sort(freshTimes)
	return freshTimes[len(freshTimes)/2]
}

func (n *queryNode) readHeads(ctx context.Context, collection *assignedCollection, tracker *idleTracker, insertRefusal string) {
	ctx, cancel := context.WithTimeout(ctx, headRoundTimeout)
	defer cancel()
	versions, isApplied := logclient.HeadVersions{}, true
	// The clock is read before the request is sent: each head covers every write acknowledged by then.
	requestTime := n.readClock()
	err := n.log.ReadHeads(ctx, collection.schema, logclient.HeadsRequest{
		Shards: collection.shardIndexes, InsertRefusal: insertRefusal, Versions: versions,
		GetApplied: func(shardIndex uint32) (uint64, bool) {
			served := collection.loaders[shardIndex].shard
			return served.applied.Load(), collection.isServing[shardIndex] && served.isReadable()
		},
		OnHead: func(shardIndex uint32, head uint64) {
			served := collection.loaders[shardIndex].shard
			served.observeHead(head, requestTime)
			isApplied = isApplied && served.applied.Load() >= head
		},
	})
	if err != nil {
		n.metrics.incompleteHeadRounds.Inc()
	} else if isApplied {
		tracker.recordAppliedRound(collection, versions, requestTime)
	}
}

// isFresh reports whether the shard can answer a read that arrives now and carries no position.
func (n *queryNode) isFresh(served *servedShard) bool {
	return served.getFreshTime() >= n.readClock()-maxStaleness
}
