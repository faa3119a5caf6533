package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestSwitchWaitsForTheTermsThatFiltersOnTheSourceUse(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "v1")
	setAlias(t, c.Client, "photos", "v1")
	insertRows(t, c.Client, "photos", client.Row{Key: "a", Vector: []float32{1, 1}, Attributes: map[string]any{"a,b": 1, "tags": []string{"harbor"}}})
	_, err := c.Client.CreateIndex(t.Context(), "v1", client.IndexOptions{})
	require.NoError(t, err)
	require.NoError(t, startMirror(t, c, "v1", "v2", "--until-caught-up").waitForExit())
	describeIndex := func(name string) client.Index {
		index, err := c.Client.DescribeIndex(t.Context(), name)
		require.NoError(t, err)
		return index
	}
	const termColumns = "0:a%2Cb,2:tags"
	harness.WaitUntil(t, "the source has its terms", func() bool {
		_, err := c.Client.Search(t.Context(), "v1", client.Query{Vector: []float32{1, 1}, Filter: `attributes["a,b"] == 1 && "harbor" in attributes.tags`})
		index := describeIndex("v1")
		return err == nil && index.TermColumns == termColumns && !index.IsBuildingTerms
	})

	c.AddFaults("query", faults.Rule{Point: termindex.FaultWriteFile, Action: faults.Hang})
	switching := startMirror(t, c, "v1", "v2", "--switch-alias", "photos")
	harness.WaitUntil(t, "the target builds its terms", func() bool { return c.SumMetric("query", "veclog_query_term_building_columns") > 0 })
	index := describeIndex("v2")
	require.Equal(t, []any{termColumns, true}, []any{index.TermColumns, index.IsBuildingTerms})
	require.Equal(t, "v1", describeCollection(t, c.Client, "photos").Name)
	c.ClearFaults("query")
	require.NoError(t, switching.waitForExit())
	require.False(t, describeIndex("v2").IsBuildingTerms)

	_, err = c.Client.CreateIndex(t.Context(), "v2", client.IndexOptions{TermColumns: "tags"})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}
