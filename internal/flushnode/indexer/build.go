package indexer

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
)

// buildKey identifies a stage of an index's life. A change that was decided in one stage is refused in any other.
type buildKey struct {
	indexID, codebookID uint64
	isRequested         bool
	// requestedRowCount rises when a collection outgrows the training, which then starts again.
	requestedRowCount uint64
}

func getBuildKey(index *metapb.Index) buildKey {
	return buildKey{index.GetId(), index.GetCodebook().GetId(), index.GetTrainingRequest() != nil, index.GetTrainingRequest().GetLiveRowCount()}
}

func isBuilding(index *metapb.Index) bool { return index.GetTrainingRequest() != nil }

// buildIndex answers the training request of index. The request is all the state there is, so any node can take over at any time.
func (c *Collection) buildIndex(ctx context.Context, index *metapb.Index) {
	processors.LowerThreadPriority()
	c.retryOperation(ctx, "train_index", c.schema.Name, func(ctx context.Context) error { return c.publishCodebook(ctx, index) })
}

// setCodebook does not wait for index files: the query nodes have the rows, and many more cores to assign them.
func (c *Collection) setCodebook(ctx context.Context, readState *metapb.Index, codebook *metapb.Codebook) error {
	return c.updateStage(ctx, readState, func(index *metapb.Index) {
		index.Codebook, index.TrainingRequest = codebook, nil
	})
}

// updateStage applies update if the index is still in the stage of readState.
func (c *Collection) updateStage(ctx context.Context, readState *metapb.Index, update func(*metapb.Index)) error {
	return c.Metadata.UpdateIndex(ctx, c.schema.Id, func(index *metapb.Index) bool {
		if getBuildKey(index) != getBuildKey(readState) {
			return false
		}
		update(index)
		return true
	})
}

func (c *Collection) publishCodebook(ctx context.Context, index *metapb.Index) error {
	if err := c.trainingPermit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.trainingPermit.Release(1)
	startTime := time.Now()
	trained, err := c.trainCodebook(ctx, index)
	if err != nil {
		return err
	}
	if trained.codebook == nil {
		c.Logger.Info("no live row is left to train the index on", "collection", c.schema.Name)
		return c.updateStage(ctx, index, func(index *metapb.Index) { index.TrainingRequest = nil })
	}
	if index.TrainingRequest.HasSecondEntries {
		trained.codebook = trained.codebook.WithSecondEntries()
	}
	data := trained.codebook.Encode()
	var reference *metapb.Codebook
	// A failure to store the codebook is no reason to train again.
	c.retryOperation(ctx, "store_codebook", c.schema.Name, func(ctx context.Context) (err error) {
		reference, err = indexfile.StoreCodebook(ctx, c.Store, c.schema.Id, data)
		return err
	})
	if err := ctx.Err(); err != nil {
		return err
	}
	reference.ListCount, reference.RowCount = uint32(trained.codebook.ListCount()), uint64(trained.liveRowCount)
	reference.HasSecondEntries, reference.IgnoresNodeSize = index.TrainingRequest.HasSecondEntries, index.TrainingRequest.IgnoresNodeSize
	c.Counters.Trainings.Add(1)
	c.Logger.Info("trained a codebook", "collection", c.schema.Name, "reason", index.TrainingRequest.Reason, "live_row_count", reference.RowCount,
		"sample_row_count", trained.sampleRowCount, "list_count", reference.ListCount, "has_second_entries", reference.HasSecondEntries,
		"sample_duration", trained.sampleTime.Sub(startTime), "duration", time.Since(startTime))
	if err := c.Faults.Inject(ctx, FaultBeforePublish, c.schema.Name); err != nil {
		return err
	}
	return c.setCodebook(ctx, index, reference)
}
