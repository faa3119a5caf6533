package lognode

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// A producer's close is a claim of its ID in the group's first shard. That one entry replaces the producer's entries
// in all shards of the group, and rejects an attempt that is still in transit.

func (g *group) applyClaim(s *shardLog, header *record.WriteHeader, logTime time.Duration) {
	s.retries.CommitClaim(header, logTime)
	if s != g.shards[0] || !header.IsProducerClose() {
		return
	}
	var retryEntryChange int64
	for _, member := range g.shards {
		member.retries.RemoveProducer(header.Producer)
		retryEntryChange += member.takeRetryEntryChange()
	}
	g.addRetryEntries(retryEntryChange)
}

func (g *group) isProducerClosed(id record.ProducerID) bool { return g.shards[0].retries.HasClaim(id) }

func (g *group) hasProducer(id record.ProducerID) bool {
	return slices.ContainsFunc(g.shards, func(s *shardLog) bool { return s.retries.HasProducer(id) })
}
