package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestIndexStateFollowsTheBuild(t *testing.T) {
	first, second := &metapb.Codebook{Id: 1}, &metapb.Codebook{Id: 2}
	request := &metapb.TrainingRequest{}
	built, halfBuilt := &querypb.IndexStatus{CodebookId: 1, Progress: 1}, &querypb.IndexStatus{Progress: 0.5}
	for name, test := range map[string]struct {
		index            *metapb.Index
		statuses         []*querypb.IndexStatus
		expectedState    string
		expectedProgress float64
	}{
		"too few rows":     {&metapb.Index{}, nil, "untrained", 0},
		"training":         {&metapb.Index{TrainingRequest: request}, nil, "building", 0},
		"lists":            {&metapb.Index{Codebook: first}, []*querypb.IndexStatus{built, halfBuilt}, "building", 0.7625},
		"ready":            {&metapb.Index{Codebook: first}, []*querypb.IndexStatus{built, built}, "ready", 1},
		"no node answers":  {&metapb.Index{Codebook: first}, nil, "unknown", 0},
		"retraining":       {&metapb.Index{Codebook: first, TrainingRequest: request}, []*querypb.IndexStatus{built}, "building", 0},
		"earlier codebook": {&metapb.Index{Codebook: second}, []*querypb.IndexStatus{built}, "building", 0.95},
	} {
		actual := SummarizeIndex(test.index, test.statuses)
		require.Equal(t, test.expectedState, actual.State, name)
		require.InDelta(t, test.expectedProgress, actual.Progress, 1e-9, name)
	}
	require.Equal(t, "no memory", SummarizeIndex(&metapb.Index{Codebook: first}, []*querypb.IndexStatus{built, {Error: "no memory"}, built}).Error)
}
