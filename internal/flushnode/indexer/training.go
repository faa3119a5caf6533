package indexer

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

const (
	// sealTimeout bounds the wait for the newest rows. A training continues without them if enough others are sealed.
	sealTimeout = 5 * time.Second
	// A collection of up to maxSealedRowCount rows is always sealed, because its sample is a large part of them.
	maxSealedRowCount = 1_000_000
	// Lack of memory does not reduce a training below these.
	minRowsPerList    = 8
	minSampleRowCount = 1024
	// A core trains on sampleRowsPerCore rows in under a minute (journal/index-build.md).
	sampleRowsPerCore = 1_000_000
	// trainingSeed makes a codebook a function of the shards' live rows, their order and the requested row count.
	trainingSeed = 1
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
	manifests, sealedRowCount, err := c.listSealedRows(ctx)
	// Sealing all shards at once is a burst of work for every node, so it is done only if the sample needs their rows.
	var sealErr error
	if requestedCount := int64(index.TrainingRequest.LiveRowCount); index.Codebook == nil || 2*sealedRowCount <= requestedCount || requestedCount <= maxSealedRowCount {
		sealContext, cancel := context.WithTimeout(ctx, sealTimeout)
		sealErr = c.SealCollection(sealContext, c.schema)
		cancel()
		manifests, sealedRowCount, err = c.listSealedRows(ctx)
	}
	if err != nil {
		return trainingResult{}, err
	}
	liveRowCount := cmp.Or(int64(index.TrainingRequest.LiveRowCount), sealedRowCount)
	space := vector.Space{Dimension: int(c.schema.Dimension), Metric: vector.Metric(c.schema.Metric)}
	for liveRowCount > 0 {
		listCount, sampleRowCount := chooseTrainingSize(space, liveRowCount, int(index.TrainingRequest.PreferredListCount), c.getTrainingLimit())
		if preferredCount := ivf.ChooseSampleCount(liveRowCount, max(listCount, ivf.ChooseListCount(liveRowCount))); sampleRowCount < preferredCount {
			c.Logger.Warn("--memory-limit reduces the training sample, which makes searches slower",
				"collection", c.schema.Name, "sample_row_count", sampleRowCount, "preferred_row_count", preferredCount)
		}
		trainer, workers := ivf.NewTrainer(space, listCount, trainingSeed), c.chooseTrainingWorkers(index, sampleRowCount)
		addedRowCount, readErr := c.readSample(ctx, manifests, int64(sampleRowCount), rand.New(rand.NewPCG(trainingSeed, 0)), workers, trainer.AddRow)
		if 2*addedRowCount >= int64(sampleRowCount) {
			result := trainingResult{liveRowCount: liveRowCount, sampleRowCount: addedRowCount, sampleTime: time.Now()}
			result.codebook, err = trainer.TrainOnWorkers(ctx, workers)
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

// chooseTrainingWorkers gives a large training cores of its own besides the idle ones, of which a bulk load leaves none.
func (c *Collection) chooseTrainingWorkers(index *metapb.Index, sampleRowCount int) parallel.Workers {
	slotCount := min(sampleRowCount/sampleRowsPerCore, c.workerCount)
	if index.Codebook == nil {
		// Exact searches may leave no core idle either.
		slotCount = c.workerCount
	}
	workers, slots := processors.NewLowPriorityWorkers(c.CoreCount), semaphore.NewWeighted(int64(slotCount))
	workers.Acquire = func(ctx context.Context) (func(), error) { return processors.AcquireSlotOrIdleCore(ctx, slots) }
	return workers
}

func (c *Collection) listSealedRows(ctx context.Context) (manifests map[uint32]manifest.Manifest, rowCount int64, err error) {
	manifests, err = c.Metadata.ListManifests(ctx, c.schema.Id)
	for _, current := range manifests {
		rowCount += compaction.SumRowCounts(current.Segments)
	}
	return manifests, rowCount, err
}

// chooseTrainingSize returns the preferred sizes if they fit memoryLimit. Otherwise it drops the lists beyond the usual number,
// which gain nothing without their sample. Then it shrinks the sample, and the number of lists only to keep minRowsPerList.
func chooseTrainingSize(space vector.Space, liveRowCount int64, preferredListCount int, memoryLimit int64) (listCount, sampleRowCount int) {
	listCount = ivf.ClampListCount(preferredListCount, liveRowCount)
	for listCount > ivf.ChooseListCount(liveRowCount) && ivf.GetTrainingByteCount(space, listCount, ivf.ChooseSampleCount(liveRowCount, listCount)) > memoryLimit {
		listCount = ivf.ClampListCount(listCount*15/16, liveRowCount)
	}
	sampleRowCount = ivf.ChooseSampleCount(liveRowCount, listCount)
	for sampleRowCount > minSampleRowCount && ivf.GetTrainingByteCount(space, listCount, sampleRowCount) > memoryLimit {
		sampleRowCount -= sampleRowCount / 16
		listCount = min(listCount, sampleRowCount/minRowsPerList)
	}
	return listCount, sampleRowCount
}
