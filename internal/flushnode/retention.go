package flushnode

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
)

// retentionSource implements shardowner.RetentionSource.
type retentionSource struct {
	catalog      *metastore.Catalog
	collectionID uint64
}

func (s retentionSource) GetRetention() time.Duration {
	return s.catalog.GetState().GetTombstoneRetention(s.collectionID)
}

func (s retentionSource) ConfirmRetention(ctx context.Context) (time.Duration, error) {
	state, err := s.catalog.Sync(ctx)
	if err != nil {
		return 0, err
	}
	return state.GetTombstoneRetention(s.collectionID), nil
}

func (retentionSource) ReadMonotonicClock() time.Duration { return clock.Now().Monotonic }

// The owner of an idle shard records the age of its manifest manifestAgesPerRetention times in a retention, within these bounds.
// That is the most that a change of owner adds to the retention, besides the time without an owner. A commit would cost far more,
// because query nodes and garbage collection follow it.
const (
	manifestAgesPerRetention                       = 128
	minManifestAgeInterval, maxManifestAgeInterval = time.Second, 10 * time.Minute
)

// recordManifestAges runs until ctx ends.
func (n *flushNode) recordManifestAges(ctx context.Context) {
	recorded := map[*shardWorker]metastore.ManifestAge{}
	for wait.Sleep(ctx, minManifestAgeInterval) == nil {
		state := n.runtime.Catalog.GetState()
		if state.FeatureVersion < feature.Version6 {
			continue
		}
		due, next := map[uint64][]metastore.ManifestAge{}, map[*shardWorker]metastore.ManifestAge{}
		for _, worker := range n.listWorkers() {
			retention := state.GetTombstoneRetention(worker.id.Collection)
			if retention == 0 {
				continue
			}
			current, last := metastore.ManifestAge{ShardIndex: worker.id.Index}, recorded[worker]
			worker.inspectMachine(func(machine *shardowner.Machine) {
				current.Version, current.Age = machine.GetManifest().Version, machine.GetManifestAge()
			})
			if last.Version != current.Version {
				last = metastore.ManifestAge{}
			}
			if current.Age-last.Age >= min(max(retention/manifestAgesPerRetention, minManifestAgeInterval), maxManifestAgeInterval) {
				due[worker.id.Collection], last = append(due[worker.id.Collection], current), current
			}
			next[worker] = last
		}
		recorded = next
		for id, ages := range due {
			// After a failure, a later owner only keeps the tombstones for longer. The lease reports the meta nodes.
			_ = runAttempt(ctx, 0, 0, func(ctx context.Context) error { return n.runtime.Meta.PutManifestAges(ctx, id, ages) })
		}
	}
}

// readManifestAge returns the shardowner.Config.ManifestAge of an epoch that starts with version.
func (w *shardWorker) readManifestAge(ctx context.Context, version uint64) (time.Duration, error) {
	if w.node.runtime.Catalog.GetState().GetTombstoneRetention(w.id.Collection) == 0 {
		return 0, nil
	}
	return w.node.runtime.Meta.GetManifestAge(ctx, w.id, version)
}
