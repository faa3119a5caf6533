package liveindex

import (
	"cmp"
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
	// It is also repeated once the number of mirror sets has left the measured range by recalibrationSetCountRatio, and then stayed
	// constant for minRecalibrationDelay. That extends the range, so a placement that alternates repeats it only once.
	recalibrationSetCountRatio = 1.25
	// A repeated calibration takes effect only if its difficulty differs by minDifficultyChange, because pages can overlap across a change.
	minDifficultyChange = 0.25
	// calibrationTurnQueryCount queries share one set of views.
	calibrationTurnQueryCount = 4
)

// getCalibration also returns that of an earlier codebook, because the difficulty depends mostly on the data.
func (c *Collection) getCalibration(metadata *metapb.Index) postings.Calibration {
	if !c.usesCalibration(metadata) {
		return postings.Calibration{}
	} else if metadata.Calibration == nil && metadata.Id != c.uncalibratedIndexID.Load() {
		// This costs far more than searches without a calibration, so it replaces only exact ones.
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

// calibrationCause is the reason for a calibration.
type calibrationCause string

const (
	causeNewCodebook calibrationCause = "new codebook"
	causeWrites      calibrationCause = "writes"
	causeMirrorSets  calibrationCause = "mirror sets"
)

// maintainCalibration calibrates the index while the node is the leader and g serves its current codebook.
func (g *codebookLists) maintainCalibration() {
	c, recalibrationTime := g.collection, time.Now().Add(minRecalibrationDelay)
	var previousSetCount uint32
	var setCountChangeTime time.Time
	for wait.Sleep(g.ctx, calibrationCheckInterval) == nil {
		metadata, role, startTime := c.metadata.Load(), c.role.Load(), time.Now()
		setCount := role.MirrorSetCount
		if c.GetFeatureVersion() < feature.Version4 {
			setCount = 0
		}
		if setCount != previousSetCount {
			previousSetCount, setCountChangeTime = setCount, startTime
		}
		if c.serving.Load() != g || metadata.GetCodebook().GetId() != g.id {
			continue
		} else if !c.usesCalibration(metadata) {
			c.uncalibratedIndexID.Store(metadata.GetId())
			continue
		} else if !role.IsLeader {
			continue
		}
		isFirst := c.awaitsCalibration(metadata)
		shards := slices.DeleteFunc(c.listShards(), func(s *Shard) bool { return !slices.Contains(role.CalibratedShards, s.id.Index) })
		// Searches of only a few shards scan all lists, and so look easy.
		if !isFirst && startTime.Before(recalibrationTime) || 2*len(g.listMissingShards(shards)) >= len(shards) {
			continue
		}
		position, rowCount := g.getFirstShardSize()
		conditions := &metapb.Calibration{CodebookId: g.id, FirstShardPosition: position, MinMirrorSetCount: setCount, MaxMirrorSetCount: setCount}
		var cause calibrationCause
		switch previous := metadata.Calibration; {
		case isFirst:
			cause = causeNewCodebook
		case math.Abs(float64(position)-float64(previous.FirstShardPosition)) > recalibrationWriteShare*float64(rowCount):
			cause = causeWrites
		case setCount > 0 && !coversMirrorSetCount(previous, setCount) && startTime.Sub(setCountChangeTime) >= minRecalibrationDelay:
			cause = causeMirrorSets
			conditions.MinMirrorSetCount = min(setCount, cmp.Or(previous.MinMirrorSetCount, setCount))
			conditions.MaxMirrorSetCount = max(setCount, previous.MaxMirrorSetCount)
		default:
			continue
		}
		if err := g.calibrateIndex(role.CalibratedShards, conditions, cause); err != nil && g.ctx.Err() == nil {
			c.logger.Warn("cannot calibrate the index", "error", err)
		}
		duration := time.Since(startTime)
		recalibrationTime = time.Now().Add(max(minRecalibrationDelay, recalibrationDelayRatio*duration))
		// The result takes a moment to reach c.metadata.
		_ = wait.Sleep(g.ctx, metadataTimeout+duration)
	}
}

func coversMirrorSetCount(calibration *metapb.Calibration, setCount uint32) bool {
	return recalibrationSetCountRatio*float64(setCount) > float64(calibration.MinMirrorSetCount) &&
		float64(setCount) < recalibrationSetCountRatio*float64(calibration.MaxMirrorSetCount)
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

// calibrateIndex stores conditions with the measured values. It takes one core beyond the idle ones for the first calibration of a codebook.
func (g *codebookLists) calibrateIndex(shardIndexes []uint32, conditions *metapb.Calibration, cause calibrationCause) error {
	c, startTime, workers := g.collection, time.Now(), g.collection.getBuildWorkers(nil)
	if workers.Count = 1; cause == causeNewCodebook {
		workers = c.getBuildWorkers(c.extensionSlot)
	}
	measured, err := g.measureCalibration(g.ctx, shardIndexes, workers)
	if err != nil {
		return err
	}
	c.logger.Info("calibrated the index", "difficulty", measured.Difficulty, "usual_probe_count", measured.UsualProbeCount, "duration", time.Since(startTime), "cause", cause)
	return c.updateMetadata(g.ctx, g.id, func(index *metapb.Index) bool {
		next := selectCalibration(c.getCalibration(index), measured, cause)
		index.Calibration = conditions.CloneVT()
		index.Calibration.Difficulty, index.Calibration.UsualProbeCount = next.Difficulty, uint32(next.UsualProbeCount)
		return true
	})
}

// selectCalibration returns previous or measured. Other mirror sets never lower the difficulty, because the former placement can return.
func selectCalibration(previous, measured postings.Calibration, cause calibrationCause) postings.Calibration {
	change := measured.Difficulty - previous.Difficulty
	if cause == causeNewCodebook || change >= minDifficultyChange || cause == causeWrites && change <= -minDifficultyChange {
		return measured
	}
	return previous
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
