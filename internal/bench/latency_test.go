package bench

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSummarizeBucketsInterpolates(t *testing.T) {
	latency := summarizeBuckets(map[float64]float64{0.001: 0, 0.002: 800, 0.004: 800, 0.008: 999, math.Inf(1): 1000})
	require.EqualValues(t, 1000, latency.Count)
	require.InDelta(t, 1.625, latency.P50, 0.01)
	require.InDelta(t, 7.82, latency.P99, 0.01)
	require.InDelta(t, 8, latency.Max, 0.01)
	require.Zero(t, summarizeBuckets(nil))
}
