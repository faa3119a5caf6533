package querynode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// scrubPeriodically checks the mapped files until ctx ends.
func (n *queryNode) scrubPeriodically(ctx context.Context) {
	for wait.Sleep(ctx, n.config.ScrubInterval) == nil {
		n.cache.ScrubMappings(ctx, int64(n.config.ScrubRate), func(id shard.ID, corruption error) {
			if loader := n.getAssignment().getLoader(id); loader != nil {
				loader.reportCorruption(corruption)
			}
		})
		n.metrics.scrubs.Inc()
	}
}

// reportCorruption makes the loader discard the whole replica, because the key index and the superseded set
// were computed by comparing stored keys.
func (l *shardLoader) reportCorruption(corruption error) {
	if l.shard.isCorrupt.Swap(true) {
		return
	}
	l.metrics.corruptFiles.Inc()
	l.logger.Error("a mapped file is corrupt; reloading its shard", "error", corruption)
	if fail := l.failSubscription.Load(); fail != nil {
		(*fail)(replica.ErrCorrupt)
	}
}

// failOnCorruption arranges for a call of fail once corruption is reported, which may already have happened.
func (l *shardLoader) failOnCorruption(fail context.CancelCauseFunc) {
	if l.failSubscription.Store(&fail); l.shard.isCorrupt.Load() {
		fail(replica.ErrCorrupt)
	}
}
