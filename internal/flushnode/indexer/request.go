package indexer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/training"
)

// sizeCheckInterval is the period at which the manifests of a collection without query nodes are read.
const sizeCheckInterval = 3 * time.Second

// hasLiveQueryReplica reports whether a query node requests the trainings. It knows the live rows, and its own memory.
func (c *Collection) hasLiveQueryReplica(state *metastore.CatalogState) bool {
	return slices.ContainsFunc(state.Placements[c.schema.Id].GetShards()[0].QueryNodes, func(name string) bool { return state.LiveNodes[name] })
}

// requestTrainings requests the trainings that the collection's size calls for, until ctx ends.
func (c *Collection) requestTrainings(ctx context.Context) {
	var requestedRowCount int64
	for wait.Sleep(ctx, sizeCheckInterval) == nil {
		c.retryOperation(ctx, "request_training", c.schema.Name, func(ctx context.Context) (err error) {
			requestedRowCount, err = c.requestTrainingIfNeeded(ctx, requestedRowCount)
			return err
		})
	}
}

// requestTrainingIfNeeded takes and returns the sealed row count of the latest request. Sealed rows include deleted ones, so a
// training can find far fewer. The same request would then follow it without end, unless it waited for further growth.
func (c *Collection) requestTrainingIfNeeded(ctx context.Context, previousRowCount int64) (requestedRowCount int64, err error) {
	current := c.Catalog.GetState().Indexes[c.schema.Id]
	manifests, rowCount, err := c.listSealedRows(ctx)
	if err != nil || current == nil {
		return previousRowCount, err
	}
	minRowCount := max(c.TrainingRowCount, training.RetrainingGrowth*previousRowCount)
	reason := training.FindReason(training.Inputs{Index: current, LiveRowCount: rowCount, TrainingRowCount: minRowCount})
	if reason == "" {
		return previousRowCount, nil
	}
	if err := c.updateStage(ctx, current, func(index *metapb.Index) {
		index.TrainingRequest = &metapb.TrainingRequest{
			LiveRowCount: uint64(rowCount), Reason: reason, HasSecondEntries: index.Codebook.GetHasSecondEntries(), PreferredListCount: index.Codebook.GetListCount(),
			IgnoresNodeSize: true,
		}
		index.Fit = cmp.Or(index.Fit, &metapb.CodebookFit{})
		index.Fit.TrainingPosition = manifests[0].Checkpoint
	}); err != nil {
		return previousRowCount, err
	}
	return rowCount, nil
}
