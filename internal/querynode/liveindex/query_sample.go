package liveindex

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

// Queries can be harder than the rows that calibrate the index, such as words among texts. The leader therefore keeps the vectors of its
// next sampledQueryCount searches, measures them, and stores by how much they raise the threshold of all searches. Easier queries
// lower nothing below the calibration of the rows, because the next ones may be of another kind.
const (
	sampledQueryCount = 512
	// A vector may be that of a deleted row, so a sample that is still incomplete after maxQuerySampleAge is discarded.
	maxQuerySampleAge = 10 * time.Minute
	// A smaller change of the increase is sampling noise.
	minThresholdChange = 0.15
)

// querySample is safe for concurrent use. The zero value is closed.
type querySample struct {
	isOpen    atomic.Bool
	mutex     sync.Mutex
	vectors   [][]float32
	startTime time.Time
}

// addVector copies values if the sample is open.
func (s *querySample) addVector(values []float32) {
	if !s.isOpen.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOpen.Load() && len(s.vectors) < sampledQueryCount {
		s.vectors = append(s.vectors, slices.Clone(values))
	}
}

// takeVectors returns nil unless the sample is complete. It leaves the sample open if shouldCollect is set and the result is nil.
func (s *querySample) takeVectors(shouldCollect bool) (vectors [][]float32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if shouldCollect && len(s.vectors) == sampledQueryCount {
		vectors, shouldCollect = s.vectors, false
	}
	if !s.isOpen.Swap(shouldCollect) || !shouldCollect || time.Since(s.startTime) > maxQuerySampleAge {
		s.vectors, s.startTime = nil, time.Now()
	}
	return vectors
}

// calibrateQueries measures vectors on shardIndexes, which stand for shardCount shards.
func (g *codebookLists) calibrateQueries(vectors [][]float32, shardIndexes []uint32, shardCount int, workers parallel.Workers) error {
	c := g.collection
	rowCalibration := getRowCalibration(c.metadata.Load(), shardCount)
	calibrator := postings.NewQueryCalibrator(float64(len(shardIndexes))/float64(c.schema.ShardCount), rowCalibration)
	if err := g.runCalibrator(calibrator, vectors, shardIndexes, workers); err != nil {
		return err
	}
	increase := calibrator.GetCalibration().ThresholdOffset - rowCalibration.ThresholdOffset
	c.logger.Debug("calibrated the index on sampled queries", "threshold_increase", increase)
	return c.updateMetadata(g.ctx, g.id, func(index *metapb.Index) (isChanged bool) {
		if isChanged = max(increase-index.QueryThresholdIncrease, index.QueryThresholdIncrease-increase) >= minThresholdChange; isChanged {
			index.QueryThresholdIncrease = increase
		}
		return isChanged
	})
}
