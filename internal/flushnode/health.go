package flushnode

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// ownShardOperation also fails whenever a shard moves, so it is not reported as a problem.
const ownShardOperation = "own_shard"

func (n *flushNode) registerHealthReporters() {
	n.runtime.ReportUnreachableNodes(metapb.RoleLog)
	n.runtime.ReportObjectStore(func(ctx context.Context) error { return bucket.ProbeWrite(ctx, n.storage.store) })
	n.runtime.HasStartProbe = func(ctx context.Context, id string) (bool, error) {
		return bucket.HasStartProbe(ctx, n.storage.store, id)
	}
	n.runtime.AddReadinessCheck(func(context.Context) error {
		if !n.storage.state.IsUp() {
			return errors.New("the object store is unreachable: see veclog status")
		}
		return nil
	})
	n.runtime.AddHealthReporter(func(context.Context) *nodepb.NodeHealth {
		return &nodepb.NodeHealth{
			Outcomes: []*nodepb.Outcomes{n.failures.GetOutcomes(time.Now(), "flush")}, NewFlushShards: n.listNewShards(),
			HasLostFailingShards: n.shardHealth.isRetained(time.Now()), ErasureDelayNs: int64(n.getErasureDelay()),
			CorruptSegmentKeys: n.corruptSegments.listKeys(),
		}
	})
}

// registerVersionErasureReporter returns an objectstore.Options.ReportVersionErasure whose latest argument the status shows.
func registerVersionErasureReporter(runtime *node.Runtime) func(refusal error) {
	var latest atomic.Pointer[error]
	runtime.AddHealthReporter(func(context.Context) *nodepb.NodeHealth {
		if refusal := latest.Load(); refusal != nil && *refusal != nil {
			return &nodepb.NodeHealth{VersionErasureError: strings.ToValidUTF8((*refusal).Error(), "?")}
		}
		return &nodepb.NodeHealth{}
	})
	return func(refusal error) { latest.Store(&refusal) }
}

// listNewShards returns the shards whose overdue checkpoint would be due to their previous owner.
func (n *flushNode) listNewShards() (shards []*nodepb.ShardID) {
	for _, worker := range n.listWorkers() {
		if time.Since(worker.startTime) <= time.Duration(worker.collection.schema.SealIntervalNs)+health.CheckpointGracePeriod {
			shards = append(shards, &nodepb.ShardID{CollectionId: worker.id.Collection, Shard: worker.id.Index})
		}
	}
	return shards
}
