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
	var reductions weightReductions
	var polls []logPoll
	weights := map[string]int{"slow": logWeights[0], "other": logWeights[0]}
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
		{"still slow", 5 * pollsPerRound, resigned, healthy, false, len(logWeights) - 1},
		{"overloaded recipient", pollsPerRound, resigned, busy, false, len(logWeights) - 2},
		{"keeps up", (recoveryRoundCount - 1) * pollsPerRound, healthy, healthy, false, len(logWeights) - 2},
		{"keeps up for long", pollsPerRound, healthy, healthy, false, len(logWeights) - 3},
		{"recovered", 5 * recoveryRoundCount * pollsPerRound, healthy, healthy, false, 0},
	} {
		for range step.pollCount {
			conditions := map[string]metapb.LogCondition{"slow": step.slow, "other": step.other, "third": healthy}
			if polls = append(polls, logPoll{conditions, step.hasMoves}); len(polls) == pollsPerRound {
				weights, polls = reductions.evaluateRound(polls), nil
			}
		}
		require.Equal(t, logWeights[step.expectedStepCount], weights["slow"], step.name)
		require.Equal(t, logWeights[0], weights["other"], step.name)
	}
}
