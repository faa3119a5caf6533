package liveindex

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

const (
	// Searches of fewer than minCalibratedRowCount rows are cheap, and reach the target without a calibration.
	minCalibratedRowCount    = 100_000
	calibrationCheckInterval = 250 * time.Millisecond
	// A calibration is repeated once the writes since the last one amount to recalibrationWriteShare of the rows. That waits
	// minRecalibrationDelay, and recalibrationDelayRatio times as long as the last one took.
	recalibrationWriteShare = 0.125
	minRecalibrationDelay   = time.Minute
	recalibrationDelayRatio = 30
	// A repeated calibration takes effect only if its difficulty differs by minDifficultyChange, because pages can overlap across a change.
	minDifficultyChange = 0.25
	// calibrationTurnQueryCount queries share one set of views.
	calibrationTurnQueryCount = 4
)

// getCalibration also returns that of an earlier codebook, because the difficulty depends mostly on the data.
func (c *Collection) getCalibration(metadata *metapb.Index) postings.Calibration {
	if !c.usesCalibration(metadata) {
		return postings.Calibration{}
	} else if metadata.Calibration == nil {
		return postings.GetHardestCalibration()
	}
	stored := metadata.GetCalibration()
	return postings.Calibration{Difficulty: stored.GetDifficulty(), UsualProbeCount: int(stored.GetUsualProbeCount())}
}

func (c *Collection) usesCalibration(metadata *metapb.Index) bool {
	return metadata.GetCodebook().GetRowCount() >= minCalibratedRowCount && c.GetFeatureVersion() >= feature.Version3
}

func (c *Collection) awaitsCalibration(metadata *metapb.Index) bool {
	return c.usesCalibration(metadata) && metadata.Calibration.GetCodebookId() != metadata.Codebook.Id
}

// maintainCalibration calibrates the index while the node is the leader and g serves its current codebook.
func (g *codebookLists) maintainCalibration() {
	c, recalibrationTime := g.collection, time.Now().Add(minRecalibrationDelay)
	for wait.Sleep(g.ctx, calibrationCheckInterval) == nil {
		metadata, role, startTime := c.metadata.Load(), c.role.Load(), time.Now()
		if !role.IsLeader || c.serving.Load() != g || metadata.GetCodebook().GetId() != g.id || !c.usesCalibration(metadata) {
			continue
		}
		isFirst := c.awaitsCalibration(metadata)
		shards := slices.DeleteFunc(c.listShards(), func(s *Shard) bool { return !slices.Contains(role.CalibratedShards, s.id.Index) })
		// Searches of only a few shards scan all lists, and so look easy.
		if !isFirst && startTime.Before(recalibrationTime) || 2*len(g.listMissingShards(shards)) >= len(shards) {
			continue
		}
		position, rowCount := g.getFirstShardSize()
		if !isFirst && math.Abs(float64(position)-float64(metadata.Calibration.FirstShardPosition)) <= recalibrationWriteShare*float64(rowCount) {
			continue
		}
		if err := g.calibrateIndex(role.CalibratedShards, position, isFirst); err != nil && g.ctx.Err() == nil {
			c.logger.Warn("cannot calibrate the index", "error", err)
		}
		duration := time.Since(startTime)
		recalibrationTime = time.Now().Add(max(minRecalibrationDelay, recalibrationDelayRatio*duration))
		// The result takes a moment to reach c.metadata.
		_ = wait.Sleep(g.ctx, metadataTimeout+duration)
	}
}

// getFirstShardSize describes shard 0, which every leader has, and which is a sample of the collection.
func (g *codebookLists) getFirstShardSize() (position uint64, liveRowCount int64) {
	views := g.acquireViews()
	defer views.release()
	if view := views.byShard[0]; view != nil {
		return view.Applied(), view.LiveRowCount()
	}
	return 0, 0
}

// calibrateIndex takes one core beyond the idle ones for the first calibration of a codebook.
func (g *codebookLists) calibrateIndex(shardIndexes []uint32, firstShardPosition uint64, isFirst bool) error {
	c, startTime, workers := g.collection, time.Now(), g.collection.getBuildWorkers(nil)
	if workers.Count = 1; isFirst {
		workers = c.getBuildWorkers(c.extensionSlot)
	}
	measured, err := g.measureCalibration(g.ctx, shardIndexes, workers)
	if err != nil {
		return err
	}
	c.logger.Info("calibrated the index", "difficulty", measured.Difficulty, "usual_probe_count", measured.UsualProbeCount, "duration", time.Since(startTime))
	return c.updateMetadata(g.ctx, g.id, func(index *metapb.Index) bool {
		next := measured
		if previous := c.getCalibration(index); !isFirst && math.Abs(next.Difficulty-previous.Difficulty) < minDifficultyChange {
			next = previous
		}
		index.Calibration = &metapb.Calibration{CodebookId: g.id, FirstShardPosition: firstShardPosition, Difficulty: next.Difficulty, UsualProbeCount: uint32(next.UsualProbeCount)}
		return true
	})
}

func (g *codebookLists) measureCalibration(ctx context.Context, shardIndexes []uint32, workers parallel.Workers) (postings.Calibration, error) {
	c := g.collection
	var rows [][]float32
	err := g.getLayers().sampleLists(0, postings.CalibrationQueryCount).visitRows(ctx, parallel.Workers{}, func() func(*Shard, replica.StoredRow) {
		return func(s *Shard, row replica.StoredRow) {
			// The calibrator takes the first hit of a row to be that row.
			if slices.Contains(shardIndexes, s.id.Index) {
				rows = append(rows, slices.Clone(row.GetVector()))
			}
		}
	})
	if err != nil || len(rows) == 0 {
		return postings.Calibration{}, err
	}
	rand.Shuffle(len(rows), func(left, right int) { rows[left], rows[right] = rows[right], rows[left] })
	calibrator := postings.NewCalibrator(c.space, rows, float64(len(shardIndexes))/float64(c.schema.ShardCount))
	err = workers.RunBatches(ctx, postings.CalibrationQueryCount, calibrationTurnQueryCount, func(start, end int) error {
		// The lists are closed only after their tasks have ended.
		searchEpoch := g.getLists().BeginSearch()
		defer searchEpoch.EndRead()
		layers, views := g.getLayers(), g.acquireViews()
		defer views.release()
		for slot, shardView := range views.slots {
			if !slices.Contains(shardIndexes, shardView.ShardIndex) {
				views.slots[slot] = postings.ShardView{}
			}
		}
		buffers := layers.searchers.Get()
		defer layers.returnSearcher(buffers)
		buffers.runBlocking = func(read func()) { read() }
		for index := start; index < end; index++ {
			if err := buffers.guardReads(views.slots, func() error { return calibrator.MeasureQuery(ctx, buffers.Searcher, views.slots, index) }); err != nil {
				return err
			}
		}
		return nil
	})
	return calibrator.GetCalibration(), err
}
