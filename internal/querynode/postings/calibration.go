package postings

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// journal/index-calibration.md has the measurements behind these.
const (
	// ReferenceTargetRecall is the target of the searches that measure an index.
	ReferenceTargetRecall = 1 - referenceMissRate
	// CalibrationQueryCount queries make a calibration.
	CalibrationQueryCount = 2048
	// A query is searched at each multiple of thresholdOffsetStep from minThresholdOffset on. Its result at referenceMargin above the threshold offset so far
	// stands for the exact one. The margin is large because on some data the misses fall only slowly.
	minThresholdOffset, maxThresholdOffset, thresholdOffsetStep = -2.0, 6.0, 0.5
	referenceMargin                                             = 5.0
	thresholdOffsetLevelCount                                   = int((maxThresholdOffset-minThresholdOffset)/thresholdOffsetStep) + 1
	// Each kind of query may miss maxMissRate of its neighbors. The rest of referenceMissRate is for rescoring, filters and sampling errors.
	maxMissRate = 0.025
	// A query that misses a row with minDuplicateCount near-duplicates loses most of its hits, so it may miss only maxDuplicateMissRate of
	// such rows. So few misses are too noisy to count, but they fall e times while the threshold offset grows by missRateSlope.
	minDuplicateCount, maxDuplicateMissRate = 5, 0.007
	missRateSlope                           = 0.9
	// That extrapolation ends at maxExtrapolatedThresholdOffset, which suffices for held-out queries of every measured set.
	maxExtrapolatedThresholdOffset = 1.4
	// Fewer than minMeasuredQueryCount queries of a kind do not justify a negative threshold offset.
	minMeasuredQueryCount = 64
	// A mixed query is made of mixedRowCount rows.
	mixedRowCount = 8
	// The near-duplicates of a row lie within duplicateRadius of the way from it to the median list sample.
	duplicateRadius = 0.5
	// maxCalibrationCandidateCount ends a query among identical vectors.
	maxCalibrationCandidateCount = 8192
	// usualProbeQuantile of the held-out rows scan at most UsualProbeCount lists. The threshold offset rises to at least unusualThresholdOffset at maxProbeCountRatio times that.
	usualProbeQuantile, maxProbeCountRatio = 0.8, 8
	unusualThresholdOffset                 = 0.5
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

// getThresholdOffset is higher for a search that needs far more lists than the measured ones, such as one whose filter excludes the nearest
// lists. A query of a new topic has its own recall adjustment, so it only loses a negative threshold offset.
func (c Calibration) getThresholdOffset(probeCount int, isNewTopic bool) float64 {
	if c.UsualProbeCount == 0 || probeCount <= c.UsualProbeCount {
		return c.ThresholdOffset
	}
	limit := max(c.ThresholdOffset, unusualThresholdOffset)
	if isNewTopic {
		limit = max(c.ThresholdOffset, 0)
	}
	weight := math.Log(float64(probeCount)/float64(c.UsualProbeCount)) / math.Log(maxProbeCountRatio)
	return min(c.ThresholdOffset+float64(weight*max(unusualThresholdOffset-c.ThresholdOffset, 0)), limit)
}

// Calibrator finds the lowest threshold offset at which searches reach the default target. A stored row would be too easy a query, because
// its near-duplicates share its lists. Half of the queries are therefore rows whose near-duplicates are held out, and the others mix
// several rows, which resembles a query from another distribution. It is safe for concurrent use.
type Calibrator struct {
	space    vector.Space
	rows     [][]float32
	mean     []float32
	rowShare float64

	mutex          sync.Mutex
	heldOut, mixed missStatistics
	probeCounts    [thresholdOffsetLevelCount][]int
	// duplicatedRowCount of sampledRowCount rows have minDuplicateCount near-duplicates.
	sampledRowCount, duplicatedRowCount int
}

// missStatistics has a sum over the queries for each threshold offset level.
type missStatistics struct {
	queryCount   int
	missRateSums [thresholdOffsetLevelCount]float64
}

// NewCalibrator keeps and modifies rows, a uniform sample that is not empty. The searched views hold rowShare of the collection.
func NewCalibrator(space vector.Space, rows [][]float32, rowShare float64) *Calibrator {
	c := &Calibrator{space: space, rows: rows, mean: make([]float32, space.Dimension), rowShare: rowShare}
	for _, row := range rows {
		scale := float32(1)
		if space.Metric == vector.Cosine {
			scale = float32(1 / math.Sqrt(vector.ComputeWideSquaredNorm(row)))
		}
		for index := range row {
			row[index] *= scale
			c.mean[index] += row[index] / float32(len(rows))
		}
	}
	return c
}

// MeasureQuery takes an index below CalibrationQueryCount, and the views that Searcher.Search needs.
func (c *Calibrator) MeasureQuery(ctx context.Context, searcher *Searcher, views Views, index int) error {
	defer searcher.Reset()
	values, statistics := c.rows[index/2%len(c.rows)], &c.heldOut
	if index%2 == 1 {
		values, statistics = c.mixRows(rand.New(rand.NewPCG(uint64(index), 0))), &c.mixed
	}
	values, err := c.space.RoundQuery(values)
	if isValid := err == nil; !isValid {
		return nil
	}
	query := &Query{
		Vector: values, TopK: minJudgedHitCount, TargetRecall: ReferenceTargetRecall,
		Calibration: Calibration{ThresholdOffset: minThresholdOffset}, MaxCandidateCount: maxCalibrationCandidateCount, isCalibrating: true,
	}
	if statistics == &c.heldOut {
		err = c.holdOutNearDuplicates(ctx, searcher, views, query)
	} else {
		query.Calibration.UsualProbeCount = c.GetCalibration().UsualProbeCount
	}
	if query.HitShare = c.rowShare; err == nil {
		err = c.measureMisses(ctx, searcher, views, query, statistics)
	}
	if errors.Is(err, ErrTooManyCandidates) {
		return nil
	}
	return err
}

// mixRows returns a vector with the mean and the covariance of the rows.
func (c *Calibrator) mixRows(random *rand.Rand) []float32 {
	mixed := slices.Clone(c.mean)
	for range mixedRowCount {
		for index, value := range c.rows[random.IntN(len(c.rows))] {
			mixed[index] += (value - c.mean[index]) / float32(math.Sqrt(mixedRowCount))
		}
	}
	return mixed
}

// holdOutNearDuplicates counts them, and sets query.Accept.
func (c *Calibrator) holdOutNearDuplicates(ctx context.Context, searcher *Searcher, views Views, query *Query) error {
	result, err := searcher.Search(ctx, views, query)
	samples := searcher.sampler.samples
	if err != nil || len(samples) == 0 {
		return err
	}
	ownDistance := result.Hits[0].Distance
	radius := ownDistance + duplicateRadius*(samples[len(samples)/2].estimate-ownDistance)
	vectors, distances := make([][]byte, 1), make([]float32, 1)
	query.Accept = func(row replica.StoredRow) bool {
		vectors[0] = row.GetStoredVector()
		searcher.computeDistances(query.Vector, vectors, distances)
		return distances[0] > radius
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sampledRowCount++; result.Hits[min(int(math.Ceil(minDuplicateCount*c.rowShare)), len(result.Hits)-1)].Distance <= radius {
		c.duplicatedRowCount++
	}
	return nil
}

// measureMisses deepens one search through the threshold offset levels.
func (c *Calibrator) measureMisses(ctx context.Context, searcher *Searcher, views Views, query *Query, statistics *missStatistics) error {
	referenceThresholdOffset := c.findThresholdOffset() + referenceMargin
	var results []Result
	result, err := searcher.Search(ctx, views, query)
	for ; err == nil && query.Calibration.ThresholdOffset < referenceThresholdOffset; result, err = searcher.Deepen(ctx, query) {
		result.Hits = slices.Clone(result.Hits)
		results, query.Calibration.ThresholdOffset = append(results, result), query.Calibration.ThresholdOffset+thresholdOffsetStep
	}
	if err != nil || len(results[0].Hits) < query.TopK {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	statistics.queryCount++
	// Only these hits outlast a merge with those of the other shards. The later ones can be far easier to find.
	meanMergedCount := float64(query.TopK) * c.rowShare
	mergedCount := max(int(meanMergedCount), 1)
	for level, shallow := range results[:min(len(results), thresholdOffsetLevelCount)] {
		// If only some first hits outlast the merge, all misses may be among those.
		statistics.missRateSums[level] += float64(countMisses(shallow.Hits[:mergedCount], result.Hits[:mergedCount])) / min(float64(mergedCount), meanMergedCount)
		if statistics == &c.heldOut {
			c.probeCounts[level] = append(c.probeCounts[level], shallow.ProbeCount)
		}
	}
	return nil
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
	thresholdOffset := c.findThresholdOffset()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	probeCounts := slices.Sorted(slices.Values(c.probeCounts[int(math.Round((thresholdOffset-minThresholdOffset)/thresholdOffsetStep))]))
	if len(probeCounts) == 0 {
		return Calibration{ThresholdOffset: max(thresholdOffset, 0)}
	}
	return Calibration{thresholdOffset, probeCounts[int(usualProbeQuantile*float64(len(probeCounts)))]}
}

func (c *Calibrator) findThresholdOffset() float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	missRate := min(maxMissRate, maxDuplicateMissRate*float64(c.sampledRowCount+1)/float64(c.duplicatedRowCount+1))
	measured := max(c.heldOut.findThresholdOffset(), c.mixed.findThresholdOffset())
	return max(measured, min(measured+missRateSlope*math.Log(maxMissRate/missRate), maxExtrapolatedThresholdOffset))
}

// findThresholdOffset interpolates the threshold offset at which the misses fall to maxMissRate.
func (s *missStatistics) findThresholdOffset() float64 {
	limit, sums := maxMissRate*float64(s.queryCount), s.missRateSums[:]
	switch level := slices.IndexFunc(sums, func(sum float64) bool { return sum <= limit }); {
	case s.queryCount < minMeasuredQueryCount:
		return 0
	case level < 0:
		return maxThresholdOffset
	case level == 0:
		return minThresholdOffset
	default:
		return minThresholdOffset + thresholdOffsetStep*(float64(level)-(limit-sums[level])/(sums[level-1]-sums[level]))
	}
}
