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
	// Measurements take at most calibrationCPUShare of the node's cores, and are at least minCalibrationInterval apart.
	calibrationCPUShare    = 0.02
	minCalibrationInterval = 30 * time.Second
	calibrationRetryDelay  = 2 * time.Second
)

// calibratePeriodically measures the recall of a new codebook at once. It repeats that while searches arrive.
func (g *generation) calibratePeriodically() {
	c := g.collection
	var nextTime time.Time
	for wait.Sleep(g.ctx, checkInterval) == nil {
		metadata := c.metadata.Load()
		if !c.isLeader.Load() || c.serving.Load() != g || metadata.GetCodebook().GetId() != g.id {
			continue
		}
		workers := getUrgentWorkers()
		if metadata.Calibration.GetCodebookId() == g.id {
			if nextTime.IsZero() {
				nextTime = time.Now().Add(minCalibrationInterval)
			}
			if time.Now().Before(nextTime) || c.searchCount.Load() < calibrationQueryCount/8 {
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
		nextTime = time.Now().Add(max(minCalibrationInterval, time.Duration(coreTime/calibrationCPUShare/float64(processors.GetComputeWorkerCount()))))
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
