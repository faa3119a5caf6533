package liveindex

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/training"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// A codebook that no longer fits the live rows makes searches costly, whatever the cause: the stopping rules and the recall meter keep
// the recall by reading more. The leader therefore measures the cost of searches for live rows, and asks for a training once that
// is training.RetrainingGrowth times the expected cost.
//
// Invariant: unchanged rows are never trained on twice, and trainings that do not help end by themselves. The expected cost of a new
// codebook is its first measured cost, but at most training.RetrainingGrowth times that of its predecessor. Without that limit, a misfit could last:
//
//  1. All rows are being rewritten, and a training samples both old and new ones.
//  2. The rewrite ends before the new codebook serves, so its first measurement is already costly.
//  3. The cost never grows beyond that, and no training follows.
//
// With the limit, each training that does not help doubles the expected cost, and no cost exceeds that of an exact scan.

const (
	// The cost is that of searches for fitQueryCount of fitSampleCount rows. It is unknown if fewer than minFitQueryCount of those are unique.
	fitSampleCount, fitQueryCount, minFitQueryCount = 4096, 256, 64
	fitTopK                                         = 10
	// maxFirstExpectedCost is the limit for an index without an earlier measurement. It is retrained if it saves less than half of an exact scan.
	maxFirstExpectedCost = 1.0 / training.RetrainingGrowth / training.RetrainingGrowth
)

// computeExpectedCost returns the expected cost after a measurement of codebookID.
func computeExpectedCost(previous *metapb.CodebookFit, codebookID uint64, cost float64) float64 {
	switch expectedCost := previous.GetExpectedSearchCost(); {
	case expectedCost == 0:
		return min(cost, maxFirstExpectedCost)
	case previous.CodebookId != codebookID:
		return min(cost, training.RetrainingGrowth*expectedCost)
	case training.RetrainingGrowth*cost <= expectedCost:
		return cost
	default:
		return expectedCost
	}
}

// maintainFit measures the cost of a new codebook at once, and again after writes.
func (g *codebookLists) maintainFit() {
	c, measuredPosition, isFirst := g.collection, uint64(0), true
	for wait.Sleep(g.ctx, checkInterval) == nil {
		metadata, startTime := c.metadata.Load(), time.Now()
		shardIndexes := g.listMeasuredShards(metadata)
		// Searches of a part of the node's shards would look costly.
		if len(shardIndexes) == 0 || len(shardIndexes) < len(c.listShards()) {
			continue
		}
		position, _ := c.getFirstShardSize()
		if position == measuredPosition {
			continue
		}
		costGrowth, err := g.measureCostGrowth(shardIndexes)
		switch {
		case err != nil && g.ctx.Err() == nil:
			c.logger.Warn("cannot measure the fit of the codebook", "error", err)
		case err != nil:
		case position == metadata.Fit.GetTrainingPosition() || costGrowth < training.RetrainingGrowth:
			measuredPosition = position
		case !isFirst:
			// The first measurement is repeated before it counts, which limits the rate of trainings.
			g.isMisfit.Store(true)
			return
		}
		isFirst = false
		_ = wait.Sleep(g.ctx, time.Until(getNextMeasurementTime(time.Since(startTime)))) // The loop notices the end of the context.
	}
}

// measureCostGrowth updates the expected cost, and returns the measured one as a multiple of it. That is 0 if the cost is unknown.
func (g *codebookLists) measureCostGrowth(shardIndexes []uint32) (costGrowth float64, _ error) {
	c := g.collection
	cost, err := g.measureSearchCost(g.ctx, shardIndexes)
	if err != nil || cost == 0 {
		return 0, err
	}
	err = c.updateMetadata(g.ctx, g.id, func(index *metapb.Index) (isChanged bool) {
		previous := index.Fit
		index.Fit = &metapb.CodebookFit{CodebookId: g.id, ExpectedSearchCost: computeExpectedCost(previous, g.id, cost), TrainingPosition: previous.GetTrainingPosition()}
		costGrowth = cost / index.Fit.ExpectedSearchCost
		return !index.Fit.EqualVT(previous)
	})
	c.logger.Debug("measured the fit of the codebook", "search_cost", cost, "cost_growth", costGrowth)
	return costGrowth, err
}

// measureSearchCost returns the geometric mean of the work of searches for live rows, as a share of that of an exact scan, or 0 if it is unknown.
// The searches use no calibration, so that only the rows and the codebook change the result.
func (g *codebookLists) measureSearchCost(ctx context.Context, shardIndexes []uint32) (float64, error) {
	c := g.collection
	vectors, err := g.sampleVectors(ctx, shardIndexes, fitSampleCount)
	if vectors = removeRepeatedVectors(vectors); err != nil || len(vectors) < minFitQueryCount {
		return 0, err
	}
	rowCount, _ := countLiveRows(c.listShards())
	queryCount, workers := min(len(vectors), fitQueryCount), c.getBuildWorkers(c.extensionSlot)
	// A misfit can leave no core idle.
	workers.Count = 1
	var mutex sync.Mutex
	var logCostSum float64
	err = g.runMeasuredSearches(ctx, shardIndexes, workers, queryCount, func(searcher *postings.Searcher, views postings.Views, index int) error {
		defer searcher.Reset()
		result, err := searcher.Search(ctx, views, &postings.Query{
			Vector: vectors[index], TopK: fitTopK, TargetRecall: postings.ReferenceTargetRecall,
			HitShare: float64(len(shardIndexes)) / float64(c.schema.ShardCount), MaxCandidateCount: minCandidateCount,
		})
		if errors.Is(err, postings.ErrTooManyCandidates) {
			// An exact scan would follow, whose cost is 1.
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		logCostSum += math.Log(min(float64(1+result.ScannedRowCount+candidateCostRatio*result.RescoredRowCount)/float64(1+rowCount), 1))
		return err
	})
	return math.Exp(logCostSum / float64(queryCount)), err
}

// removeRepeatedVectors removes all copies of each vector that occurs twice, such as a placeholder. No training could separate those.
func removeRepeatedVectors(vectors [][]float32) [][]float32 {
	counts := map[uint64]int{}
	for _, values := range vectors {
		counts[xxhash.Sum64(vector.AsBytes(values))]++
	}
	return slices.DeleteFunc(vectors, func(values []float32) bool { return counts[xxhash.Sum64(vector.AsBytes(values))] > 1 })
}
