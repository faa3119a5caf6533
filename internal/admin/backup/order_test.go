package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestCopiedNewCollectionDoesNotDelayAShortLivedOne(t *testing.T) {
	history := &passHistory{copiedIDs: map[string]bool{}}
	history.planStages([]client.Collection{{ID: "initial"}, {ID: "scratch-1"}})
	require.Equal(t, [][]int{{0, 2}, nil, {1}}, history.planStages([]client.Collection{{ID: "added"}, {ID: "initial"}, {ID: "scratch-2"}}))
	history.copiedIDs["added"] = true
	stages := history.planStages([]client.Collection{{ID: "added"}, {ID: "initial"}, {ID: "scratch-3"}})
	require.Equal(t, [][]int{{2}, {0}, {1}}, stages)
	require.Equal(t, map[string]bool{"initial": true}, history.initialIDs, "only the loss of an initial collection may reset the pass count")
}
