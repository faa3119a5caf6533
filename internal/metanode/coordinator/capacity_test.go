package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestWeightFallsOnlyIntoSpareCapacityAndRisesSlowly(t *testing.T) {
	const (
		silent   = metapb.LogCondition_LOG_CONDITION_UNSPECIFIED
		healthy  = metapb.LogCondition_LOG_CONDITION_HEALTHY
		busy     = metapb.LogCondition_LOG_CONDITION_BUSY
		resigned = metapb.LogCondition_LOG_CONDITION_RESIGNED
	)
	var tracker capacityTracker
	for _, step := range []struct {
		name              string
		pollCount         int
		slow, other       metapb.LogCondition
		hasMoves          bool
		expectedStepCount int
	}{
		{"short resignation", pollsPerRound / 2, resigned, healthy, false, 0},
		{"its end", pollsPerRound / 2, healthy, healthy, false, 0},
		{"busy peer", pollsPerRound, resigned, busy, false, 0},
		{"silent peer", pollsPerRound, resigned, silent, false, 0},
		{"spare capacity", pollsPerRound, resigned, healthy, false, 1},
		{"unfinished moves", 5 * pollsPerRound, resigned, healthy, true, 1},
		{"still slow", 5 * pollsPerRound, resigned, healthy, false, len(weightFactors) - 1},
		{"overloaded recipient", pollsPerRound, resigned, busy, false, len(weightFactors) - 2},
		{"keeps up", (recoveryRoundCount - 1) * pollsPerRound, healthy, healthy, false, len(weightFactors) - 2},
		{"keeps up for long", pollsPerRound, healthy, healthy, false, len(weightFactors) - 3},
		{"recovered", 5 * recoveryRoundCount * pollsPerRound, healthy, healthy, false, 0},
	} {
		for range step.pollCount {
			tracker.recordPoll(map[string]metapb.LogCondition{"slow": step.slow, "other": step.other, "third": healthy}, step.hasMoves)
		}
		require.Equal(t, weightFactors[step.expectedStepCount], tracker.getWeightFactor("slow"), step.name)
		require.Equal(t, weightFactors[0], tracker.getWeightFactor("other"), step.name)
	}
}
