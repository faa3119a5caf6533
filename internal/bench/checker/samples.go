package checker

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// RecentRowAge is the age below which a neighbor also counts towards Evaluation.RecentNeighbors.
const RecentRowAge = 10 * time.Second

// tieMargin is the rounding error within which an omitted row and a hit count as equally near.
const tieMargin = 1e-5

// sampler holds the searches that EvaluateSamples will compare with every key. Samples are numbered from 0.
type sampler struct {
	count   atomic.Uint32
	mutex   sync.Mutex
	samples []*sample
}

// stableVersion is an insert that was its key's only permitted version for the samples in [firstSample, endSample).
type stableVersion struct {
	versionID
	firstSample, endSample uint32
}

// getStableVersion returns false if the key has no row, or no sample below endSample had to see its present one.
func (s *keyState) getStableVersion(key uint64, endSample uint32) (stableVersion, bool) {
	return stableVersion{versionID{key, s.sequence}, s.firstSample, endSample}, s.live && !s.hasUnsettled() && s.firstSample < endSample
}

// endStableVersion precedes a write of key that began when there were sampleCount samples.
func (p *partition) endStableVersion(key uint64, sampleCount uint32) {
	if v, ok := p.getState(key).getStableVersion(key, sampleCount); ok {
		*p.ended.getElement(p.endedCount) = v
		p.endedCount++
	}
}

// neighbor is a hit, or a stable version that a result omits.
type neighbor struct {
	// sequence is 0 in a hit whose version is not stable.
	versionID
	distance float64
	isHit    bool
}

// sample is a sampled search, or one that has terms and fewer than query.TopK hits, or both.
type sample struct {
	number       uint32
	query        Query
	isComplete   bool
	checkedAt    time.Duration
	lastSequence uint64
	// cutoff is the distance of the last hit, or infinity if there are fewer than query.TopK.
	cutoff float64
	// hitIndexes maps a key to its index in hits.
	hitIndexes map[uint64]int

	// mutex guards the fields below during the scan.
	mutex         sync.Mutex
	hits, omitted []neighbor
}

// addSample must be called while the read is active, because settling assumes that no ended read is checked.
func (c *Checker) addSample(query Query, hits []Hit, isComplete bool) {
	s := &sample{query: query, isComplete: isComplete, cutoff: math.Inf(1), hitIndexes: map[uint64]int{}}
	for index, hit := range hits {
		if key, ok := c.ParseKey(hit.Key); ok {
			s.hitIndexes[key] = index
		}
		s.hits = append(s.hits, neighbor{distance: float64(hit.Distance), isHit: true})
	}
	if len(hits) >= query.TopK {
		s.cutoff = s.hits[len(hits)-1].distance
	} else if query.Filter.HasTerms() {
		s.query.Vector = nil // Every row that passes the filter is a neighbor, at any distance.
	}
	c.sampler.mutex.Lock()
	defer c.sampler.mutex.Unlock()
	s.checkedAt, s.lastSequence = c.config.Clock(), c.lastSequence.Load()
	c.sampler.samples = append(c.sampler.samples, s)
	s.number = c.sampler.count.Add(1) - 1
}

// addNeighbor records a stable version that passes the filter.
func (s *sample) addNeighbor(id versionID, distance float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index, isHit := s.hitIndexes[id.key]; isHit {
		s.hits[index].versionID = id
	} else if s.omitted = append(s.omitted, neighbor{id, distance + tieMargin, false}); len(s.omitted) > 4*s.query.TopK {
		s.omitted = selectNearest(s.omitted, s.query.TopK)
	}
}

func selectNearest(neighbors []neighbor, count int) []neighbor {
	slices.SortFunc(neighbors, func(a, b neighbor) int { return cmp.Compare(a.distance, b.distance) })
	return neighbors[:min(count, len(neighbors))]
}

// RecallCounts counts true nearest neighbors, and those of them that searches returned.
type RecallCounts struct {
	Expected int `json:"expected"`
	Returned int `json:"returned"`
}

// Add adds other to r.
func (r *RecallCounts) Add(other RecallCounts) {
	r.Expected += other.Expected
	r.Returned += other.Returned
}

// CompareHits counts the hits that are at most as far as the last of exactHits, so a tie counts as a true neighbor.
func CompareHits(hits, exactHits []Hit) RecallCounts {
	counts := RecallCounts{Expected: len(exactHits)}
	for _, hit := range hits[:min(len(hits), len(exactHits))] {
		if hit.Distance <= exactHits[len(exactHits)-1].Distance {
			counts.Returned++
		}
	}
	return counts
}

// Evaluation compares one sampled search with the exact answer. It counts only stable neighbors: those that the
// search had to see, and whose key was not being written.
type Evaluation struct {
	CheckedAt                  time.Duration
	Filter                     Filter
	Labels                     []string
	Neighbors, RecentNeighbors RecallCounts
}

// EvaluateSamples computes the exact answer of each sampled search since the last call, in one pass over the rows
// on all processors. It reports a violation for each complete result that omits a neighbor.
// No request may be in progress.
func (c *Checker) EvaluateSamples(ctx context.Context) ([]Evaluation, error) {
	samples := c.sampler.samples
	if len(samples) == 0 {
		return nil, nil
	}
	c.sampler.samples = nil
	if err := newSampleScan(c, samples).scanStableVersions(ctx); err != nil {
		return nil, err
	}
	var evaluations []Evaluation
	oldestRecent := 0
	for _, s := range samples {
		for samples[oldestRecent].checkedAt < s.checkedAt-RecentRowAge {
			oldestRecent++
		}
		if evaluation := c.evaluateSample(s, samples[oldestRecent].lastSequence); s.query.IsSampled {
			evaluations = append(evaluations, evaluation)
		}
	}
	return evaluations, nil
}

// evaluateSample counts the versions after lastOldSequence as recent.
func (c *Checker) evaluateSample(s *sample, lastOldSequence uint64) Evaluation {
	if nearest := selectNearest(s.omitted, 1); s.isComplete && len(nearest) > 0 && nearest[0].distance < s.cutoff-c.GetTolerance() {
		c.ReportViolation(MissingRow, "%s: version %d at distance %g is absent from a search at %s with filter %q that covers distances below %g",
			c.describeKey(nearest[0].key), nearest[0].sequence, nearest[0].distance-tieMargin, s.checkedAt.Round(time.Millisecond), s.query.Filter.FormatExpression(), s.cutoff)
	}
	evaluation := Evaluation{CheckedAt: s.checkedAt, Filter: s.query.Filter, Labels: s.query.Labels}
	for _, n := range selectNearest(slices.Concat(s.hits, s.omitted), s.query.TopK) {
		counts := RecallCounts{Expected: 1}
		if n.isHit {
			counts.Returned = 1
		}
		if n.sequence != 0 {
			evaluation.Neighbors.Add(counts)
		}
		if n.sequence > lastOldSequence {
			evaluation.RecentNeighbors.Add(counts)
		}
	}
	return evaluation
}
