package bench

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const maxRecordedLatency = time.Hour

// Latency summarizes a distribution in milliseconds.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P90   float64 `json:"p90_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 3)
}

func addLatency(histogram *hdrhistogram.Histogram, latency time.Duration) {
	// RecordValue fails only outside the histogram's range.
	_ = histogram.RecordValue(max(0, min(latency, maxRecordedLatency)).Microseconds())
}

func summarizeHistogram(histogram *hdrhistogram.Histogram) Latency {
	getMilliseconds := func(percentile float64) float64 { return float64(histogram.ValueAtPercentile(percentile)) / 1000 }
	return Latency{histogram.TotalCount(), getMilliseconds(50), getMilliseconds(90), getMilliseconds(99), getMilliseconds(99.9), getMilliseconds(100)}
}

// summarizeBuckets takes a Prometheus histogram's cumulative counts by upper bound in seconds. It spreads the samples
// of a bucket evenly over its range; those of the unbounded bucket count as its lower bound.
func summarizeBuckets(cumulativeCounts map[float64]float64) Latency {
	recorder := newLatencyRecorder()
	var lowerBound, previousCount float64
	for _, upperBound := range slices.Sorted(maps.Keys(cumulativeCounts)) {
		count, width := cumulativeCounts[upperBound]-previousCount, upperBound-lowerBound
		if math.IsInf(width, 1) {
			width = 0
		}
		for rank := 1.0; rank <= count; rank++ {
			recorder.recordLatency(time.Duration((lowerBound + width*rank/count) * float64(time.Second)))
		}
		lowerBound, previousCount = upperBound, cumulativeCounts[upperBound]
	}
	return recorder.endInterval()
}

// latencyRecorder accumulates latencies for the whole trial and for the current sampling interval.
type latencyRecorder struct {
	total *hdrhistogram.Histogram
	// interval holds the latencies since the last call of endInterval.
	interval striped[[]time.Duration]
}

func newLatencyRecorder() *latencyRecorder { return &latencyRecorder{total: newHistogram()} }

func (r *latencyRecorder) recordLatency(latency time.Duration) {
	r.interval.updateAny(func(latencies *[]time.Duration) { *latencies = append(*latencies, latency) })
}

// endInterval adds the current interval to total and summarizes it. Calls must not be concurrent.
func (r *latencyRecorder) endInterval() Latency {
	var taken [][]time.Duration
	r.interval.updateAll(func(latencies *[]time.Duration) { taken, *latencies = append(taken, *latencies), nil })
	interval := newHistogram()
	for _, latency := range slices.Concat(taken...) {
		addLatency(interval, latency)
	}
	r.total.Merge(interval)
	return summarizeHistogram(interval)
}
