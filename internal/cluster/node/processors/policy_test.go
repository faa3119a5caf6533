package processors

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const minLimit = 2

// recordSamples returns the number of changes of the limit.
func recordSamples(p *policy, sampleCount int, s sample) (changeCount int) {
	for range sampleCount {
		previousLimit := p.limit
		if p.recordSample(s); p.limit != previousLimit {
			changeCount++
		}
	}
	return changeCount
}

func TestLimitFollowsSteadyLoad(t *testing.T) {
	for cores, expectedLimit := range map[float64]int{0: 2, 1.2: 2, 1.5: 3, 2.5: 4, 3: busyLimit, 7: busyLimit, 8: 0} {
		p := policy{minLimit: minLimit}
		require.LessOrEqual(t, recordSamples(&p, 1000, sample{cores: cores}), 1)
		require.Equal(t, expectedLimit, p.limit, "%g cores", cores)
	}
}

func TestOneBusyOrDelayedSampleRaisesLimit(t *testing.T) {
	for _, s := range []sample{{cores: 1.9}, {cores: 0.1, isDelayed: true}} {
		p := policy{minLimit: minLimit}
		recordSamples(&p, minWindowSampleCount, sample{cores: 1})
		require.Equal(t, minLimit, p.limit)
		p.recordSample(s)
		require.Equal(t, busyLimit, p.limit)
		require.Zero(t, recordSamples(&p, 1000, sample{cores: 5, isDelayed: true}))
		p.recordSample(sample{cores: 11})
		require.Zero(t, p.limit)
	}
}

func TestBurstyLoadSeldomChangesLimit(t *testing.T) {
	p := policy{minLimit: minLimit}
	changeCount := 0
	for range 100 {
		changeCount += recordSamples(&p, 15, sample{cores: 0.5}) + recordSamples(&p, 1, sample{cores: 4})
	}
	require.Less(t, changeCount, 20)
	recordSamples(&p, maxWindowSampleCount, sample{cores: 0.5})
	require.Equal(t, minLimit, p.limit)
}
