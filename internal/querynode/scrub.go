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
		n.cache.ScrubMappings(ctx, int64(n.config.ScrubRate), func(id shard.ID, damage error) {
			if loader := n.getAssignment().getLoader(id); loader != nil {
				loader.reportDamage(damage)
			}
		})
		n.metrics.scrubs.Inc()
	}
}

// reportDamage makes the loader discard the whole replica, because the key index and the superseded set
// were computed by comparing stored keys.
func (l *shardLoader) reportDamage(damage error) {
	if l.shard.isDamaged.Swap(true) {
		return
	}
	l.metrics.damagedFiles.Inc()
	l.logger.Error("a mapped file is damaged; reloading its shard", "error", damage)
	if fail := l.failSubscription.Load(); fail != nil {
		(*fail)(replica.ErrDamaged)
	}
}

// failOnDamage arranges for a call of fail once damage is reported, which may already have happened.
func (l *shardLoader) failOnDamage(fail context.CancelCauseFunc) {
	if l.failSubscription.Store(&fail); l.shard.isDamaged.Load() {
		fail(replica.ErrDamaged)
	}
}
