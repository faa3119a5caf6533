package postings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

func TestInterpolationOfCalibrationsIsLinear(t *testing.T) {
	first, second := postings.Calibration{ThresholdOffset: -1, UsualProbeCount: 100}, postings.Calibration{ThresholdOffset: 1, UsualProbeCount: 20}
	require.Equal(t, first, first.Interpolate(second, 0))
	require.Equal(t, postings.Calibration{ThresholdOffset: -0.5, UsualProbeCount: 80}, first.Interpolate(second, 0.25))
	require.Equal(t, second, first.Interpolate(second, 1))
}
