package test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestSearchProfileReportsTheWorkOfEachMethod(t *testing.T) {
	const rowCount = trainingRowCount + 1000
	c := startSyntheticCollection(t, buildIndexConfig(1), client.Collection{})
	c.writeRows(0, rowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)
	queries := []client.Query{{Key: "7", Profile: true}, {Key: "7", Profile: true, Exact: true}, {Key: "7", Profile: true, GroupBy: "group"}, {Key: "7"}}
	results, err := c.cluster.Client.BatchSearch(t.Context(), c.Name, queries)
	require.NoError(t, err)
	require.Empty(t, results[3].Profile)
	for index, query := range queries[:3] {
		for _, profile := range [][]client.QueryNodeProfile{results[index].Profile, c.runSearch(query).Profile} {
			// A call that found the node behind the log may precede the one that it answered.
			call := profile[len(profile)-1]
			require.Equal(t, []string{"query-0", "answered"}, []string{call.Node, call.Outcome})
			require.Positive(t, call.CPUMs)
			require.LessOrEqual(t, call.QueueMs, call.DurationMs)
			if query.Exact {
				require.Equal(t, "scan", call.Method)
				require.Zero(t, call.EntryCount)
				require.Greater(t, call.VectorCount, uint64(10))
			} else {
				require.Equal(t, "lists", call.Method)
				require.Positive(t, call.ListCount)
				require.GreaterOrEqual(t, call.VectorCount, uint64(10))
				require.Greater(t, call.EntryCount, call.VectorCount)
			}
		}
	}

	api, path := newHTTPAPI(t, c.cluster), "/"+c.Name
	require.NotContains(t, api.post(path+"/search", `{"key": "7"}`, http.StatusOK).fields, "profile")
	require.Regexp(t, `"profile":\[.*\{"cpu_ms":[0-9.]+,"duration_ms":[0-9.]+,"entry_count":"0","list_count":"0","method":"scan","node":"query-0",`,
		encodeJSON(t, api.post(path+"/batch-search", `{"searches": [{"key": "7", "exact": true, "profile": true}]}`, http.StatusOK).fields))
	output, err := c.cluster.RunCommand("search", c.Name, "--key=7", "--profile")
	require.NoError(t, err)
	require.Regexp(t, `(?s)\n\nNODE +SHARDS +OUTCOME .*query-0 +\d+ +answered .* lists `, output)
}
