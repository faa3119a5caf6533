package indexer

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

const (
	// sealTimeout bounds the wait for the newest rows. A training continues without them if enough others are sealed.
	sealTimeout = 5 * time.Second
	// Lack of memory does not reduce a training below these.
	minRowsPerList    = 8
	minSampleRowCount = 1024
)

type trainingResult struct {
	// codebook is nil if the collection has no live row.
	codebook                     *ivf.Codebook
	liveRowCount, sampleRowCount int64
	// sampleTime is when the sample was complete.
	sampleTime time.Time
}

func (c *Collection) trainCodebook(ctx context.Context, index *metapb.Index) (trainingResult, error) {
	if err := c.Faults.Inject(ctx, FaultBeforeTraining, c.schema.Name); err != nil {
		return trainingResult{}, err
	}
	sealContext, cancel := context.WithTimeout(ctx, sealTimeout)
	sealErr := c.SealCollection(sealContext, c.schema)
	cancel()
	manifests, err := c.Metadata.ListManifests(ctx, c.schema.Id)
	if err != nil {
		return trainingResult{}, err
	}
	var sealedRowCount int64
	for _, current := range manifests {
		sealedRowCount += compaction.SumRowCounts(current.Segments)
	}
	liveRowCount := cmp.Or(int64(index.TrainingRequest.LiveRowCount), sealedRowCount)
	space := vector.Space{Dimension: int(c.schema.Dimension), Metric: vector.Metric(c.schema.Metric)}
	for liveRowCount > 0 {
		listCount, sampleRowCount := chooseTrainingSize(space, liveRowCount, c.MemoryLimit/4)
		trainer := ivf.NewTrainer(space, listCount, rand.Uint64())
		// Without a codebook, exact searches may leave no core idle.
		trainer.UsesIdleCores = index.Codebook != nil
		addedRowCount, readErr := c.readSample(ctx, manifests, int64(sampleRowCount), trainer.AddRow)
		if 2*addedRowCount >= int64(sampleRowCount) {
			result := trainingResult{liveRowCount: liveRowCount, sampleRowCount: addedRowCount, sampleTime: time.Now()}
			result.codebook, err = trainer.Train(ctx, c.workerCount)
			return result, err
		}
		if err := cmp.Or(readErr, sealErr); err != nil {
			return trainingResult{}, fmt.Errorf("sample has %d of %d rows: %w", addedRowCount, sampleRowCount, err)
		}
		// Most rows were deleted since the request, and the sample has all that are left.
		liveRowCount = addedRowCount
	}
	return trainingResult{}, cmp.Or(sealErr, ctx.Err())
}

// chooseTrainingSize returns the preferred sizes if they fit memoryLimit. Otherwise it shrinks the sample first, and
// the number of lists only to keep minRowsPerList.
func chooseTrainingSize(space vector.Space, liveRowCount, memoryLimit int64) (listCount, sampleRowCount int) {
	listCount = ivf.ChooseListCount(liveRowCount)
	sampleRowCount = ivf.ChooseSampleCount(liveRowCount, listCount)
	for sampleRowCount > minSampleRowCount && ivf.GetTrainingByteCount(space, listCount, sampleRowCount) > memoryLimit {
		sampleRowCount -= sampleRowCount / 16
		listCount = min(listCount, sampleRowCount/minRowsPerList)
	}
	return listCount, sampleRowCount
}
