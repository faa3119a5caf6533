package liveindex

import (
	"context"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
)

const (
	// A codebook is replaced once the collection has grown retrainingGrowth times, when a search scans a sixth more than it need,
	// or once drift has made the lists, and so a search, retrainingImbalance times as large as they were.
	retrainingGrowth    = 2
	retrainingImbalance = 1.3
	metadataTimeout     = 5 * time.Second
)

// trainingInputs is what the decision to train depends on.
type trainingInputs struct {
	metadata *metapb.Index
	// liveRowCount is an estimate for the whole collection.
	liveRowCount, trainingRowCount int64
	isCodebookLost                 bool
	// imbalance is 0 unless the lists of the current codebook are complete.
	imbalance float64
}

func (in trainingInputs) hasDrifted() bool {
	calibration := in.metadata.Calibration
	return calibration.GetCodebookId() == in.metadata.Codebook.GetId() && in.imbalance > retrainingImbalance*calibration.GetListImbalance()
}

// estimateRowCount returns the live rows of the whole collection. Keys are hashed, so the loaded shards are a sample of it.
func (c *Collection) estimateRowCount() int64 {
	rowCount, shardCount := countLiveRows(c.listShards())
	return rowCount * int64(c.schema.ShardCount) / int64(max(shardCount, 1))
}

// computeLiveImbalance must not run beside the closing of the lists.
func (g *generation) computeLiveImbalance() float64 {
	endSearch, _ := g.lists.BeginSearch()
	defer endSearch()
	views := g.acquireViews()
	defer views.release()
	return g.lists.ComputeImbalance(views.slots)
}

// findTrainingReason returns an empty string if no training is needed.
func findTrainingReason(in trainingInputs) string {
	codebook := in.metadata.Codebook
	switch {
	case in.metadata.TrainingRequest != nil || in.metadata.NextCodebook != nil || in.liveRowCount == 0:
		return ""
	case in.isCodebookLost:
		return "the codebook is missing or corrupt"
	case in.liveRowCount < in.trainingRowCount:
		return ""
	case codebook == nil:
		return fmt.Sprintf("the collection has reached %d rows", in.trainingRowCount)
	case in.liveRowCount >= retrainingGrowth*int64(codebook.RowCount):
		return fmt.Sprintf("the collection has grown from %d to %d rows", codebook.RowCount, in.liveRowCount)
	case in.hasDrifted():
		return fmt.Sprintf("the imbalance of the lists has grown from %.2f to %.2f", in.metadata.Calibration.ListImbalance, in.imbalance)
	}
	return ""
}

// requestTrainingIfNeeded takes the error of the latest attempt to build the lists.
func (c *Collection) requestTrainingIfNeeded(ctx context.Context, metadata *metapb.Index, buildErr error) {
	if !c.isLeader.Load() {
		return
	}
	inputs := trainingInputs{metadata: metadata, liveRowCount: c.estimateRowCount(), trainingRowCount: c.TrainingRowCount, isCodebookLost: indexfile.IsLost(buildErr)}
	if serving := c.serving.Load(); serving != nil && serving.id == metadata.Codebook.GetId() {
		// Overwrites of one row fill its list with dead entries, which a sweep removes and no training would spread.
		if inputs.imbalance = serving.lists.ComputeImbalance(nil); inputs.hasDrifted() {
			inputs.imbalance = serving.computeLiveImbalance()
		}
	}
	reason := findTrainingReason(inputs)
	if reason == "" {
		return
	}
	err := c.updateMetadata(ctx, metadata.Codebook.GetId(), func(index *metapb.Index) bool {
		if index.Id != metadata.Id || index.TrainingRequest != nil || index.NextCodebook != nil {
			return false
		}
		index.TrainingRequest = &metapb.TrainingRequest{LiveRowCount: uint64(inputs.liveRowCount), Reason: reason}
		return true
	})
	if err != nil && ctx.Err() == nil {
		c.logger.Warn("cannot request the training of the index", "reason", reason, "error", err)
	}
}

// updateMetadata calls update only while codebookID, which may be 0, is the current one.
func (c *Collection) updateMetadata(ctx context.Context, codebookID uint64, update func(*metapb.Index) (isChanged bool)) error {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	return c.UpdateIndex(ctx, c.schema.Id, func(index *metapb.Index) bool { return index.Codebook.GetId() == codebookID && update(index) })
}
