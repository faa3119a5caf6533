package postings

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// journal/list-stopping-rule.md has the measurements behind these.
const (
	// ReferenceTargetRecall is the target of the searches that measure an index.
	ReferenceTargetRecall = 1 - referenceMissRate
	// CalibrationQueryCount rows make a calibration.
	CalibrationQueryCount = 1024
	// A query is searched at each multiple of thresholdOffsetStep above the lowest offset. Its result at referenceMargin above the
	// threshold offset so far stands for the exact one, although it still has about a tenth of the misses.
	minThresholdOffset, maxThresholdOffset, thresholdOffsetStep = -1.25, 2.75, 0.5
	referenceMargin                                             = 2.0
	// The queries of users raise the offset of the rows by at most maxQueryIncrease.
	maxQueryIncrease = 1.5
	// A poor search misses most of its neighbors, and is judged by at least minPoorHitCount hits. So few searches may be poor that
	// their count would be noise, so the offset is extrapolated from that for countablePoorRate.
	// They fall e times while it grows by poorSlope.
	minPoorHitCount, countablePoorRate, poorSlope = 5, 0.02, 0.8
	// Fewer than minMeasuredQueryCount queries do not justify a change of the offset.
	minMeasuredQueryCount = 64
	// The near-duplicates of a row lie within duplicateRadius of the way from it to the best rows of its other lists.
	duplicateRadius = 0.5
	// maxCalibrationCandidateCount ends a query among identical vectors.
	maxCalibrationCandidateCount = 8192
	// usualProbeQuantile of the rows scan at most UsualProbeCount lists. The threshold offset rises to unusualThresholdOffset at maxProbeCountRatio times that.
	usualProbeQuantile, maxProbeCountRatio = 0.8, 4
	unusualThresholdOffset                 = 0.1
)

// missLimits holds the share of the neighbors that the scanned lists may lack, and the share of the searches that may be poor.
// The rest of referenceMissRate, and of the 1% of poor searches, is for rescoring and sampling errors.
type missLimits struct{ missRate, poorRate float64 }

var (
	// rowLimits also leave room for filters and for queries of other kinds. Held-out queries are poor two to three times as often as rows.
	rowLimits   = missLimits{0.022, 0.002}
	queryLimits = missLimits{0.03, 0.007}
)

// Calibration adapts the rule that ends the scan of lists to a collection. The zero value suits most data.
type Calibration struct {
	// ThresholdOffset adds to the stopping score that a search needs.
	ThresholdOffset float64
	UsualProbeCount int
}

// GetHardestCalibration returns the calibration of an index that has not been measured yet.
func GetHardestCalibration() Calibration { return Calibration{ThresholdOffset: maxThresholdOffset} }

// Interpolate returns c at a weight of 0, and other at a weight of 1.
func (c Calibration) Interpolate(other Calibration, weight float64) Calibration {
	return Calibration{
		ThresholdOffset: c.ThresholdOffset + float64(weight*(other.ThresholdOffset-c.ThresholdOffset)),
		UsualProbeCount: c.UsualProbeCount + int(weight*float64(other.UsualProbeCount-c.UsualProbeCount)),
	}
}

// getThresholdOffset is higher for a search of an unmeasured kind that needs far more lists than the measured ones: one of a new topic, or one
// whose filter excludes the nearest lists.
func (c Calibration) getThresholdOffset(probeCount int, isUnmeasuredKind bool) float64 {
	if !isUnmeasuredKind || c.UsualProbeCount == 0 || probeCount <= c.UsualProbeCount {
		return c.ThresholdOffset
	}
	weight := min(math.Log(float64(probeCount)/float64(c.UsualProbeCount))/math.Log(maxProbeCountRatio), 1)
	return c.ThresholdOffset + float64(weight*max(unusualThresholdOffset-c.ThresholdOffset, 0))
}

// Calibrator finds the lowest threshold offset at which one kind of query reaches the default target. It is safe for concurrent use.
type Calibrator struct {
	rowShare float64
	// lowest is the calibration of level 0, and fallback the result of too few queries.
	lowest, fallback Calibration
	limits           missLimits
	isHeldOut        bool

	mutex   sync.Mutex
	queries measuredQueries
	// These are indexed by level. Each level adds thresholdOffsetStep to the offset.
	poorCounts  []float64
	probeCounts [][]int
}

// NewRowCalibrator returns a calibrator whose queries are stored rows. Those would be too easy, because their near-duplicates share their
// lists, so it holds the near-duplicates out. The searched views hold rowShare of the collection.
func NewRowCalibrator(rowShare float64) *Calibrator {
	c := &Calibrator{rowShare: rowShare, lowest: Calibration{ThresholdOffset: minThresholdOffset}, limits: rowLimits, isHeldOut: true}
	return c.allocateLevels(maxThresholdOffset - minThresholdOffset)
}

// NewQueryCalibrator returns a calibrator for the queries of users, which can only raise the offset of rowCalibration.
func NewQueryCalibrator(rowShare float64, rowCalibration Calibration) *Calibrator {
	c := &Calibrator{rowShare: rowShare, lowest: rowCalibration, fallback: rowCalibration, limits: queryLimits}
	return c.allocateLevels(maxQueryIncrease)
}

func (c *Calibrator) allocateLevels(offsetRange float64) *Calibrator {
	levelCount := int(offsetRange/thresholdOffsetStep) + 1
	c.poorCounts, c.probeCounts = make([]float64, levelCount), make([][]int, levelCount)
	return c
}

// MeasureQuery deepens one search through the levels. It takes the views that Searcher.Search needs.
func (c *Calibrator) MeasureQuery(ctx context.Context, searcher *Searcher, views Views, values []float32) error {
	defer searcher.Reset()
	query := &Query{
		Vector: values, TopK: minJudgedHitCount, TargetRecall: ReferenceTargetRecall, HitShare: c.rowShare,
		Calibration: c.lowest, MaxCandidateCount: maxCalibrationCandidateCount, isCalibrating: true,
	}
	if c.isHeldOut {
		query.heldOutRange = new(estimateRange)
	}
	c.mutex.Lock()
	referenceOffset := c.findThresholdOffset() + referenceMargin
	c.mutex.Unlock()
	var results []Result
	result, err := searcher.Search(ctx, views, query)
	for ; err == nil && query.Calibration.ThresholdOffset < referenceOffset; result, err = searcher.Deepen(ctx, query) {
		result.Hits = slices.Clone(result.Hits)
		results, query.Calibration.ThresholdOffset = append(results, result), query.Calibration.ThresholdOffset+thresholdOffsetStep
	}
	if errors.Is(err, ErrTooManyCandidates) {
		return nil
	}
	// Any hits among identical vectors are correct, which says nothing about other queries.
	if err == nil && len(results[0].Hits) == query.TopK && result.Hits[0].Distance < result.Hits[query.TopK-1].Distance {
		c.addResults(query, results, result.Hits, searcher.describeFirstHit(result.Hits))
	}
	return err
}

// addResults takes the result of each of the first levels.
func (c *Calibrator) addResults(query *Query, results []Result, expected []replica.Hit, measured measuredQuery) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Only these hits outlast a merge with those of the other shards. The later ones can be far easier to find.
	mergedCount, judgedCount := max(int(float64(query.TopK)*c.rowShare), 1), max(query.countPossibleHits(query.TopK), minPoorHitCount)
	// Unless they are missed together, most of a few hits are missed far more often than most of the merged ones.
	poorCount := 1.0
	if !measured.hasDuplicateHit {
		poorCount = float64(judgedCount*judgedCount) / float64(query.TopK*query.TopK)
	}
	for level, result := range results[:min(len(results), len(c.poorCounts))] {
		measured.missRates = append(measured.missRates, float64(countMisses(result.Hits[:mergedCount], expected[:mergedCount]))/float64(mergedCount))
		if missesMost(result.Hits[:judgedCount], expected) && missesMost(result.Hits[:mergedCount], expected) {
			c.poorCounts[level] += poorCount
		}
		c.probeCounts[level] = append(c.probeCounts[level], result.ProbeCount)
	}
	c.queries.addQuery(measured)
}

func missesMost(hits, expected []replica.Hit) bool {
	return 2*countMisses(hits, expected[:len(hits)]) > len(hits)
}

// countMisses compares by distance, so that ties count as found.
func countMisses(hits, expected []replica.Hit) (missCount int) {
	for _, hit := range hits {
		if hit.Distance > expected[len(expected)-1].Distance {
			missCount++
		}
	}
	return missCount
}

// GetCalibration describes the queries so far.
func (c *Calibrator) GetCalibration() Calibration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	offset := c.findThresholdOffset()
	probeCounts := slices.Sorted(slices.Values(c.probeCounts[int(math.Round((offset-c.lowest.ThresholdOffset)/thresholdOffsetStep))]))
	if len(probeCounts) == 0 {
		return Calibration{ThresholdOffset: offset}
	}
	return Calibration{offset, probeCounts[int(usualProbeQuantile*float64(len(probeCounts)))]}
}

// findThresholdOffset needs the mutex.
func (c *Calibrator) findThresholdOffset() float64 {
	if len(c.queries) < minMeasuredQueryCount {
		return c.fallback.ThresholdOffset
	}
	missRates, poorWeight := c.queries.estimateMergedMisses(c.rowShare, len(c.poorCounts))
	maxPoorCount := c.limits.poorRate * float64(len(c.queries)) / poorWeight
	countableCount := max(min(c.poorCounts[0], countablePoorRate*float64(len(c.queries))), maxPoorCount)
	poorLevel := findLevel(c.poorCounts, countableCount) + float64(poorSlope/thresholdOffsetStep*math.Log(countableCount/maxPoorCount))
	level := min(max(findLevel(missRates, c.limits.missRate), poorLevel), float64(len(c.poorCounts)-1))
	return c.lowest.ThresholdOffset + float64(thresholdOffsetStep*level)
}

// findLevel interpolates the level at which sums falls to limit.
func findLevel(sums []float64, limit float64) float64 {
	switch level := slices.IndexFunc(sums, func(sum float64) bool { return sum <= limit }); {
	case level < 0:
		return float64(len(sums) - 1)
	case level == 0:
		return 0
	default:
		return float64(level) - (limit-sums[level])/(sums[level-1]-sums[level])
	}
}

// estimateRange is an open interval.
type estimateRange struct{ low, high float32 }

// computeHeldOutRange follows the first scan for a query that is a stored row. Under Dot, longer rows can be far below the range.
func (s *Searcher) computeHeldOutRange() estimateRange {
	scanner, ownDistance := &s.finder.refiner.scanner, float32(0)
	if scanner.lists.codebook.Space().Metric == vector.Dot {
		ownDistance = -float32(vector.ComputeWideSquaredNorm(s.finder.query.Vector))
	}
	estimates := []float32{ownDistance}
	for _, list := range scanner.scannedLists {
		estimates = append(estimates, list.minEstimate)
	}
	// The near-duplicates can be in several of the lists.
	slices.Sort(estimates)
	radius := float32(duplicateRadius * max(estimates[len(estimates)*3/4]-ownDistance, 0))
	return estimateRange{ownDistance - radius, ownDistance + radius}
}

func (q *Query) holdsOut(estimate float32) bool {
	return q.heldOutRange != nil && q.heldOutRange.low < estimate && estimate < q.heldOutRange.high
}
