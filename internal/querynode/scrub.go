package querynode

import (
	"context"
	"errors"

	"github.com/gunnarsen-visual/veclog/internal/shard"
	"github.com/gunnarsen-visual/veclog/internal/wait"
)

var errFileDamaged = errors.New("a mapped file of the shard is damaged")

// scrubPeriodically checks the mapped files until ctx ends.
func (n *queryNode) scrubPeriodically(ctx context.Context) {
	for wait.Sleep(ctx, n.config.ScrubInterval) == nil {
		n.cache.ScrubMappings(ctx, int64(n.config.ScrubRate), func(id shard.ID, damage error) {
			n.metrics.damagedFiles.Inc()
			n.logger.Error("a mapped file is damaged; reloading its shard", "shard", id, "error", damage)
			if loader := n.getAssignment().getLoader(id); loader != nil {
				loader.reportDamage()
			}
		})
		n.metrics.scrubs.Inc()
	}
}

// reportDamage makes the loader discard the whole replica, because the key index and the superseded set
// were computed by comparing stored keys.
func (l *shardLoader) reportDamage() {
	l.isDamaged.Store(true)
	select {
	case l.damageReports <- struct{}{}:
	default:
	}
}

// failOnDamage calls fail if damage is reported before ctx ends.
func (l *shardLoader) failOnDamage(ctx context.Context, fail context.CancelCauseFunc) {
	select {
	case <-l.damageReports:
		fail(errFileDamaged)
	case <-ctx.Done():
	}
}
