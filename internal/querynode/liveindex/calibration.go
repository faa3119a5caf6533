package liveindex

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

// The effort that a search needs depends on how many of the collection's shards its stopping rules see, so a calibration belongs to
// a number of shards. Keys are hashed, which makes any subset of the leader's shards a model of a smaller mirror set. The leader
// therefore also calibrates for smaller sets than the present ones, and each search interpolates for its own shards.
//
// Invariant: the calibrations for a scale-out exist before any shard moves. Calibrating only the present placement failed:
//
//  1. Two query nodes hold all shards, and the calibration finds them easy to search.
//  2. Four nodes are added, so each search is planned on a third of the shards.
//  3. Searches miss their target for minutes, until the moves have ended and the new placement is calibrated.

const (
	// Searches of fewer than minCalibratedRowCount rows are cheap, and reach the target without a calibration.
	minCalibratedRowCount    = 100_000
	calibrationCheckInterval = 250 * time.Millisecond
	// A calibration is repeated once the writes since the last one amount to recalibrationWriteShare of the rows.
	recalibrationWriteShare = 0.125
	// A calibration stands for the numbers of shards within a factor of similarShardCountRatio.
	similarShardCountRatio = 1.25
)

// calibratedScaleOutFactors are the factors by which the calibrated sets are smaller than the present ones.
var calibratedScaleOutFactors = []int{1, 4, 16}

func usesCalibration(metadata *metapb.Index) bool {
	return metadata.GetCodebook().GetRowCount() >= minCalibratedRowCount
}

func awaitsCalibration(metadata *metapb.Index) bool {
	return usesCalibration(metadata) && metadata.Calibration.GetCodebookId() != metadata.Codebook.Id
}

// getCalibration returns the calibration for a search of shardCount shards. It also uses those of an earlier codebook, because the
// result depends mostly on the data.
func getCalibration(metadata *metapb.Index, shardCount int) postings.Calibration {
	calibration := getRowCalibration(metadata, shardCount)
	calibration.ThresholdOffset += metadata.GetQueryThresholdIncrease()
	return calibration
}

// getRowCalibration is getCalibration without the increase for the queries of users.
func getRowCalibration(metadata *metapb.Index, shardCount int) postings.Calibration {
	if !usesCalibration(metadata) {
		return postings.Calibration{}
	} else if metadata.Calibration == nil {
		// This costs far more than a calibrated search, but it replaces only exact searches or those of few rows.
		return postings.GetHardestCalibration()
	}
	getDistance := func(c *metapb.Calibration) float64 { return math.Log(float64(c.ShardCount) / float64(shardCount)) }
	// lower and upper are the nearest calibrations on each side of shardCount, or both the nearest if one side has none.
	lower, upper := metadata.Calibration, metadata.Calibration
	if lower.ShardCount == 0 {
		// A release before feature version 5 has measured this for another stopping rule. It shows only whether the data is hard.
		return postings.Calibration{ThresholdOffset: min(max(lower.ThresholdOffset/2, 0), 1)}
	}
	for _, other := range metadata.OtherCalibrations {
		count, lowerCount, upperCount := int(other.ShardCount), int(lower.ShardCount), int(upper.ShardCount)
		if lowerCount < count && count <= shardCount || lowerCount > max(shardCount, count) {
			lower = other
		}
		if upperCount > count && count >= shardCount || upperCount < min(shardCount, count) {
			upper = other
		}
	}
	if lower.ShardCount == upper.ShardCount {
		return decodeCalibration(lower)
	}
	return decodeCalibration(lower).Interpolate(decodeCalibration(upper), getDistance(lower)/(getDistance(lower)-getDistance(upper)))
}

func decodeCalibration(stored *metapb.Calibration) postings.Calibration {
	return postings.Calibration{ThresholdOffset: stored.ThresholdOffset, UsualProbeCount: int(stored.UsualProbeCount)}
}

// calibrationState is what the leader decides the next calibration from.
type calibrationState struct {
	codebookID uint64
	// position and rowCount describe shard 0.
	position uint64
	rowCount int64
	// setShardCount is the size of the mirror sets.
	setShardCount int
}

func (s calibrationState) listNeededShardCounts() (counts []int) {
	for _, factor := range calibratedScaleOutFactors {
		counts = append(counts, max(s.setShardCount/factor, 1))
	}
	return slices.Compact(counts)
}

func coversShardCount(calibration *metapb.Calibration, shardCount int) bool {
	measuredCount := float64(calibration.GetShardCount())
	return measuredCount < similarShardCountRatio*float64(shardCount) && float64(shardCount) < similarShardCountRatio*measuredCount
}

func (s calibrationState) isCurrent(calibration *metapb.Calibration) bool {
	return calibration.CodebookId == s.codebookID && math.Abs(float64(s.position)-float64(calibration.FirstShardPosition)) <= recalibrationWriteShare*float64(s.rowCount)
}

// chooseShardCount returns the number of shards to calibrate next, or 0. It repeats a calibration only if canRepeat is set, and the oldest first.
func (s calibrationState) chooseShardCount(metadata *metapb.Index, canRepeat bool) (shardCount int) {
	if awaitsCalibration(metadata) || metadata.Calibration.ShardCount == 0 {
		return s.setShardCount
	}
	calibrations, oldestPosition := append([]*metapb.Calibration{metadata.Calibration}, metadata.OtherCalibrations...), uint64(math.MaxUint64)
	for _, count := range s.listNeededShardCounts() {
		index := slices.IndexFunc(calibrations, func(c *metapb.Calibration) bool { return c.CodebookId == s.codebookID && coversShardCount(c, count) })
		if index < 0 {
			return count
		} else if found := calibrations[index]; canRepeat && !s.isCurrent(found) && found.FirstShardPosition < oldestPosition {
			shardCount, oldestPosition = count, found.FirstShardPosition
		}
	}
	return shardCount
}

// storeCalibration keeps the calibration of a former placement while it is current, because that placement can return.
func (s calibrationState) storeCalibration(index *metapb.Index, measured *metapb.Calibration) {
	previous := measured
	if int(measured.ShardCount) == s.setShardCount || coversShardCount(index.Calibration, int(measured.ShardCount)) {
		previous, index.Calibration = index.Calibration, measured
	}
	index.OtherCalibrations = slices.DeleteFunc(append(index.OtherCalibrations, previous), func(other *metapb.Calibration) bool {
		isNeeded := slices.ContainsFunc(s.listNeededShardCounts(), func(count int) bool { return coversShardCount(other, count) })
		return other != measured && (other.GetShardCount() == 0 || coversShardCount(other, int(measured.ShardCount)) || !isNeeded && !s.isCurrent(other))
	})
}

// maintainCalibrations runs one calibration at a time, so any node can take over between two of them.
func (g *codebookLists) maintainCalibrations() {
	c, repeatTime, sampleTime := g.collection, time.Now().Add(minMeasurementDelay), time.Time{}
	defer g.querySample.takeVectors(false)
	for wait.Sleep(g.ctx, calibrationCheckInterval) == nil {
		metadata, role, startTime := c.metadata.Load(), c.role.Load(), time.Now()
		shardIndexes := g.listMeasuredShards(metadata)
		// Nodes of the previous release need the calibration of their own stopping rule.
		if role.HasOlderNodes && !awaitsCalibration(metadata) {
			shardIndexes = nil
		}
		queries := g.querySample.takeVectors(len(shardIndexes) > 0 && !awaitsCalibration(metadata) && startTime.After(sampleTime))
		if len(shardIndexes) == 0 {
			continue
		}
		// While shards move, the sets are fragments of those that were calibrated last.
		state := calibrationState{codebookID: g.id, setShardCount: cmp.Or(role.SetShardCount, min(int(metadata.Calibration.GetShardCount()), len(c.listShards())), len(c.listShards()))}
		state.position, state.rowCount = c.getFirstShardSize()
		// Searches are costly until the first calibration, so that takes one core beyond the idle ones. The others take one idle core.
		workers := c.getBuildWorkers(c.extensionSlot)
		if !awaitsCalibration(metadata) {
			workers = c.getBuildWorkers(nil)
			workers.Count = 1
		}
		if queries != nil {
			if err := g.calibrateQueries(queries, shardIndexes[:min(state.setShardCount, len(shardIndexes))], state.setShardCount, workers); err != nil && g.ctx.Err() == nil {
				c.logger.Warn("cannot calibrate the index on sampled queries", "error", err)
			}
			sampleTime = getNextMeasurementTime(time.Since(startTime))
			continue
		}
		shardCount := state.chooseShardCount(metadata, startTime.After(repeatTime))
		// A shard that cannot be loaded must not prevent the calibration, but far fewer shards would not stand for shardCount.
		if shardCount == 0 || shardCount >= 2*len(shardIndexes) {
			continue
		}
		err := g.calibrateIndex(shardIndexes[:min(shardCount, len(shardIndexes))], shardCount, state, workers)
		duration := time.Since(startTime)
		repeatTime = getNextMeasurementTime(duration)
		if err != nil && g.ctx.Err() == nil {
			c.logger.Warn("cannot calibrate the index", "error", err)
		}
		// The result takes a moment to reach c.metadata.
		for deadline := time.Now().Add(metadataTimeout + duration); time.Now().Before(deadline) && (err != nil || haveEqualCalibrations(metadata, c.metadata.Load())); {
			if wait.Sleep(g.ctx, calibrationCheckInterval) != nil {
				return
			}
		}
	}
}

func haveEqualCalibrations(left, right *metapb.Index) bool {
	return left.GetCalibration().EqualVT(right.GetCalibration()) && slices.EqualFunc(left.GetOtherCalibrations(), right.GetOtherCalibrations(), (*metapb.Calibration).EqualVT)
}

// calibrateIndex measures shardIndexes, and stores the result for shardCount.
func (g *codebookLists) calibrateIndex(shardIndexes []uint32, shardCount int, state calibrationState, workers parallel.Workers) error {
	c, startTime := g.collection, time.Now()
	measured, err := g.measureCalibration(shardIndexes, workers)
	if err != nil {
		return err
	}
	c.logger.Info("calibrated the index", "shard_count", shardCount, "threshold_offset", measured.ThresholdOffset, "usual_probe_count", measured.UsualProbeCount, "duration", time.Since(startTime))
	return c.updateMetadata(g.ctx, g.id, func(index *metapb.Index) bool {
		state.storeCalibration(index, &metapb.Calibration{
			CodebookId: g.id, FirstShardPosition: state.position, ShardCount: uint32(shardCount),
			ThresholdOffset: measured.ThresholdOffset, UsualProbeCount: uint32(measured.UsualProbeCount),
		})
		return true
	})
}

func (g *codebookLists) measureCalibration(shardIndexes []uint32, workers parallel.Workers) (postings.Calibration, error) {
	rows, err := g.sampleVectors(g.ctx, shardIndexes, postings.CalibrationQueryCount)
	if err != nil {
		return postings.Calibration{}, err
	}
	calibrator := postings.NewRowCalibrator(float64(len(shardIndexes)) / float64(g.collection.schema.ShardCount))
	err = g.runCalibrator(calibrator, rows[:min(len(rows), postings.CalibrationQueryCount)], shardIndexes, workers)
	return calibrator.GetCalibration(), err
}

func (g *codebookLists) runCalibrator(calibrator *postings.Calibrator, vectors [][]float32, shardIndexes []uint32, workers parallel.Workers) error {
	return g.runMeasuredSearches(g.ctx, shardIndexes, workers, len(vectors), func(searcher *postings.Searcher, views postings.Views, index int) error {
		return calibrator.MeasureQuery(g.ctx, searcher, views, vectors[index])
	})
}
