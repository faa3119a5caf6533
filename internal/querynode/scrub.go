package querynode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/shard"
	"github.com/gunnarsen-visual/veclog/internal/wait"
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
	select {
	case l.damageReports <- struct{}{}:
	default:
	}
}

// failOnDamage calls fail if damage is reported before ctx ends.
func (l *shardLoader) failOnDamage(ctx context.Context, fail context.CancelCauseFunc) {
	select {
	case <-l.damageReports:
		fail(replica.ErrDamaged)
	case <-ctx.Done():
	}
}
