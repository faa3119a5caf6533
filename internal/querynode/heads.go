package querynode

import (
	"context"
	"maps"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/querynode/headpoll"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// maxStaleness leaves 100 ms of the one-second freshness promise for clock rate error.
const maxStaleness = 900 * time.Millisecond

// readClock returns the time since the node started. It includes suspensions, which must expire a freshness proof.
func (n *queryNode) readClock() time.Duration { return n.uptime.Read() }

// isFresh reports whether the shard can answer a read that arrives now and carries no position.
func (n *queryNode) isFresh(served *servedShard) bool {
	return served.getFreshTime() >= n.readClock()-maxStaleness
}

// getFreshTime returns a time before which every acknowledged write is applied, or replica.NeverFresh.
func (s *servedShard) getFreshTime() time.Duration {
	freshTime := time.Duration(s.freshTime.Load())
	if proof := s.idleProof.Load(); proof != nil && freshTime != replica.NeverFresh {
		return max(freshTime, proof.GetTime())
	}
	return freshTime
}

// pollHeads renews the freshness proof of every shard until ctx ends.
func (n *queryNode) pollHeads(ctx context.Context) {
	var previous *assignment
	var collections map[uint64]*headpoll.Collection
	headpoll.Run(ctx, headpoll.Config{
		Log: n.log, ReadClock: n.readClock, MaxStaleness: maxStaleness,
		ListCollections: func() map[uint64]*headpoll.Collection {
			if current := n.assignment.Load(); current != previous {
				collections, previous = buildPolledCollections(*current, collections), current
			}
			return collections
		},
		GetInsertRefusal:     func(collectionID uint64) string { return n.memory.getInsertRefusal(n.name, collectionID) },
		ReportLag:            func(lag time.Duration) { n.lagMs.Store(uint32(lag.Milliseconds())) },
		ReportIncompleteRead: n.metrics.incompleteHeadRounds.Inc,
	})
}

// buildPolledCollections reuses the unchanged elements of previous, so that their shards stay idle.
func buildPolledCollections(assigned assignment, previous map[uint64]*headpoll.Collection) map[uint64]*headpoll.Collection {
	collections := make(map[uint64]*headpoll.Collection, len(assigned))
	for id, collection := range assigned {
		shards := make(map[uint32]headpoll.Shard, len(collection.shardIndexes))
		for _, shardIndex := range collection.shardIndexes {
			shards[shardIndex] = polledShard{collection.loaders[shardIndex].shard, collection.isServing[shardIndex]}
		}
		if collections[id] = previous[id]; previous[id] == nil || !maps.Equal(previous[id].Shards, shards) {
			collections[id] = &headpoll.Collection{LogGroupCount: collection.schema.LogGroupCount, Shards: shards}
		}
	}
	return collections
}

// polledShard implements headpoll.Shard.
type polledShard struct {
	served    *servedShard
	isServing bool
}

func (s polledShard) GetProgress() headpoll.Progress {
	return headpoll.Progress{Applied: s.served.applied.Load(), FreshTime: s.served.getFreshTime(), IsServing: s.isServing && s.served.isReadable()}
}

func (s polledShard) ObserveHead(head uint64, requestTime time.Duration) {
	s.served.observeHead(head, requestTime)
}

func (s polledShard) SetIdleProof(proof *headpoll.IdleProof) { s.served.idleProof.Store(proof) }

func (s polledShard) WakeReaders() {
	s.served.mutex.Lock()
	defer s.served.mutex.Unlock()
	s.served.wakeWaitersLocked()
}
