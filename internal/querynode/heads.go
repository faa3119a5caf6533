package querynode

import (
	"context"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/logclient"
	"github.com/gunnarsen-visual/veclog/internal/wait"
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
	for ; ctx.Err() == nil; wait.Sleep(ctx, headPollInterval) {
		for _, collection := range n.getAssignment() {
			rounds.Go(func() { n.readHeads(ctx, collection) })
		}
	}
}

func (n *queryNode) readHeads(ctx context.Context, collection *assignedCollection) {
	ctx, cancel := context.WithTimeout(ctx, headRoundTimeout)
	defer cancel()
	// The clock is read before the request is sent: each head covers every write acknowledged by then.
	requestTime := n.readClock()
	err := n.log.ReadHeads(ctx, collection.schema, logclient.HeadsRequest{
		Shards: collection.shardIndexes,
		GetApplied: func(shardIndex uint32) (uint64, bool) {
			served := collection.loaders[shardIndex].shard
			return served.applied.Load(), collection.isServing[shardIndex] && served.isReadable()
		},
		OnHead: func(shardIndex uint32, head uint64) {
			collection.loaders[shardIndex].shard.observeHead(head, requestTime)
		},
	})
	if err != nil {
		n.metrics.incompleteHeadRounds.Inc()
	}
}

// isFresh reports whether the shard can answer a read that arrives now and carries no position.
func (n *queryNode) isFresh(served *servedShard) bool {
	return served.getFreshTime() >= n.readClock()-maxStaleness
}
