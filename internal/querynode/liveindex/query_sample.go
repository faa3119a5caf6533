package liveindex

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// querySample is a reservoir sample of the query vectors since the last call of takeQueries.
type querySample struct {
	offerCount atomic.Int64
	mutex      sync.Mutex
	vectors    [][]float32
}

func (s *querySample) offerQuery(values []float32) {
	index := rand.Int64N(s.offerCount.Add(1))
	if index >= calibrationQueryCount {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.vectors) < calibrationQueryCount {
		s.vectors = append(s.vectors, slices.Clone(values))
	} else {
		copy(s.vectors[index], values)
	}
}

// takeQueries returns each sampled vector once, so that a repeated search cannot dominate a measurement.
func (s *querySample) takeQueries() [][]float32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	distinct := make(map[uint64][]float32, len(s.vectors))
	for _, values := range s.vectors {
		distinct[xxhash.Sum64(vector.AsBytes(values))] = values
	}
	s.vectors = nil
	s.offerCount.Store(0)
	return slices.Collect(maps.Values(distinct))
}
