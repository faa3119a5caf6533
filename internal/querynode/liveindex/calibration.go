package liveindex

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// calibrationQueryCount gives a standard error of about 0.004 at a recall of 0.96.
	calibrationQueryCount = 512
	// Measurements take at most calibrationCPUShare of the node's cores. They are at least minCalibrationInterval apart,
	// unless half of the measured rows can have been replaced.
	calibrationCPUShare    = 0.02
	minCalibrationInterval = 30 * time.Second
	calibrationRetryDelay  = 2 * time.Second
)

// calibrationSchedule describes the previous measurement.
type calibrationSchedule struct {
	endTime time.Time
	// minDelay keeps the measurements within calibrationCPUShare.
	minDelay time.Duration
	// liveRowCount and writeCount are those of the loaded shards at its start.
	liveRowCount, writeCount int64
	isFirst                  bool
}

// isDue does not trust a measurement of rows that are gone. The first one is optimistic even without drift, because the
// codebook fits its training rows better than later ones, so its replacement does not wait for minDelay (journal/audit.md).
func (s calibrationSchedule) isDue(current calibrationSchedule) bool {
	elapsed := current.endTime.Sub(s.endTime)
	replacedCount := current.writeCount - s.writeCount - max(current.liveRowCount-s.liveRowCount, 0)
	if 2*replacedCount > s.liveRowCount {
		return s.isFirst || elapsed >= s.minDelay
	}
	return elapsed >= max(s.minDelay, minCalibrationInterval)
}

// countWrites returns the sum of the applied positions.
func countWrites(shards []*Shard) (writeCount int64) {
	for _, s := range shards {
		if view, isLoaded := s.acquireView(); isLoaded {
			writeCount += int64(view.Applied())
			view.Release()
		}
	}
	return writeCount
}

// calibratePeriodically measures the recall of a new codebook at once. It repeats that while searches arrive.
func (g *generation) calibratePeriodically() {
	c := g.collection
	var schedule calibrationSchedule
	for wait.Sleep(g.ctx, checkInterval) == nil {
		metadata := c.metadata.Load()
		if !c.isLeader.Load() || c.serving.Load() != g || metadata.GetCodebook().GetId() != g.id {
			continue
		}
		workers, shards := getUrgentWorkers(), c.listShards()
		current := calibrationSchedule{endTime: time.Now(), writeCount: countWrites(shards), isFirst: metadata.Calibration.GetCodebookId() != g.id}
		current.liveRowCount, _ = countLiveRows(shards)
		if !current.isFirst {
			if schedule.endTime.IsZero() {
				schedule = current
			}
			if !schedule.isDue(current) || c.searchCount.Load() < calibrationQueryCount/8 {
				continue
			}
			workers = getRoutineWorkers()
		}
		duration, err := g.calibrate(workers)
		if err != nil && g.ctx.Err() == nil {
			c.logger.Warn("cannot measure the recall of the index", "error", err)
			wait.Sleep(g.ctx, max(calibrationRetryDelay, duration))
		}
		coreTime := float64(duration) * float64(workers.Count)
		current.endTime, current.minDelay = time.Now(), time.Duration(coreTime/calibrationCPUShare/float64(processors.GetComputeWorkerCount()))
		schedule = current
	}
}

// calibrate measures and publishes the recall, and returns how long the measurement took.
func (g *generation) calibrate(workers parallel.Workers) (time.Duration, error) {
	c := g.collection
	if err := c.calibrationSlot.Acquire(g.ctx, 1); err != nil {
		return 0, err
	}
	defer c.calibrationSlot.Release(1)
	start, imbalance, rowCount := time.Now(), g.computeLiveImbalance(), c.estimateRowCount()
	c.searchCount.Store(0)
	measured, err := measureRecall(g, workers)
	duration := time.Since(start)
	if err != nil {
		return duration, err
	}
	c.metrics.calibrations.Inc()
	return duration, c.updateMetadata(g.ctx, g.id, func(index *metapb.Index) bool {
		index.Calibration = buildCalibration(index, measured, imbalance, min(rowCount, c.estimateRowCount()))
		return true
	})
}
