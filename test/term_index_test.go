package test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const taggedRowCount = 1000

// taggedCollection has taggedRowCount sealed rows with a tag each, of which every tenth is "tag-0".
type taggedCollection struct {
	*harness.Collection
	t       *testing.T
	cluster *harness.Cluster
}

func startTaggedCollection(t *testing.T, queryNodeCount int, flags map[string][]string) *taggedCollection {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 1, QueryNodeCount: queryNodeCount, GatewayCount: 1, ExtraFlags: flags})
	c := &taggedCollection{cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 4}), t, cluster}
	rows := make([]client.Row, taggedRowCount)
	for index := range rows {
		rows[index] = client.Row{Key: fmt.Sprint(index), Vector: []float32{1, float32(index)}, Attributes: map[string]any{"tags": []any{fmt.Sprint("tag-", index%10)}}}
	}
	insertRows(t, cluster.Client, c.Name, rows...)
	c.Flush()
	return c
}

func (c *taggedCollection) requireCount(expected int) {
	count, err := c.cluster.Client.CountByFilter(c.t.Context(), c.Name, `"tag-0" in attributes.tags`, client.WithStrongConsistency())
	require.NoError(c.t, err)
	require.EqualValues(c.t, expected, count.RowCount)
}

func (c *taggedCollection) getTermDirectory() string {
	return filepath.Join(c.cluster.SelectNodes("query")[0].DataDirectory, "cache", "terms")
}

func TestTermFilesSurviveARestartAndLeaveWithTheirCollection(t *testing.T) {
	c := startTaggedCollection(t, 1, nil)
	c.requireCount(taggedRowCount / 10)
	harness.WaitUntil(t, "the state file names a term file", func() bool { return hasFileWith(c.getTermDirectory(), []byte(`"Runs"`)) })
	c.cluster.KillNodes("query")
	c.cluster.StartNodes("query")
	c.requireCount(taggedRowCount / 10)
	require.Zero(t, c.cluster.SumMetric("query", "veclog_query_term_built_rows_total"))
	require.Zero(t, c.cluster.SumMetric("query", "veclog_query_term_incomplete_lookups_total"))

	require.NoError(t, c.cluster.Client.PurgeCollection(t.Context(), c.Name, ""))
	harness.WaitUntil(t, "the term files are deleted", func() bool {
		entries, err := os.ReadDir(c.getTermDirectory())
		return err == nil && len(entries) == 0
	})
}

func TestTermsOfADeletedRowLeaveTheQueryNodeWithinThePurgeDelay(t *testing.T) {
	c := startTaggedCollection(t, 1, map[string][]string{"flush": {"--purge-delay=2s", "--gc-grace-period=1s"}})
	insertRows(t, c.cluster.Client, c.Name, client.Row{Key: "erased", Vector: []float32{1, 2}, Attributes: map[string]any{"tags": []any{"removed@example.com"}}})
	c.requireCount(taggedRowCount / 10)
	harness.WaitUntil(t, "a term file has the tag", func() bool { return hasFileWith(c.getTermDirectory(), []byte("removed@")) })
	_, err := c.cluster.Client.Delete(t.Context(), c.Name, []string{"erased"})
	require.NoError(t, err)
	harness.WaitUntil(t, "no term file has the tag", func() bool { return !hasFileWith(c.getTermDirectory(), []byte("removed@")) })
	c.requireCount(taggedRowCount / 10)
}

func TestMirrorWithAnEmptyDiskBuildsItsTermsBeforeItsFirstFilter(t *testing.T) {
	c := startTaggedCollection(t, 2, nil)
	c.CreateIndex()
	c.requireCount(taggedRowCount / 10)
	harness.WaitUntil(t, "both mirrors index the tags", func() bool {
		return c.cluster.SumMetric("query", "veclog_query_term_built_rows_total") == 2*taggedRowCount
	})
	_, catalog := c.cluster.OpenMetadata()
	harness.WaitUntil(t, "the metadata names the tags", func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(catalog.GetState().Indexes)), func(index *metapb.Index) bool { return len(index.TermColumns) == 1 })
	})
	c.cluster.KillNodes("query")
	c.cluster.DeleteNodeData("query-0")
	c.cluster.StartNodes("query-0")
	c.requireCount(taggedRowCount / 10)
	require.Zero(t, c.cluster.SumMetric("query-0", "veclog_query_term_incomplete_lookups_total"))
}

func TestStatusReportsAnAttributeBeyondTheLimitWhoseFiltersStillWork(t *testing.T) {
	c := startTaggedCollection(t, 1, nil)
	for index := range termindex.MaxColumnCount {
		_, err := c.cluster.Client.CountByFilter(t.Context(), c.Name, fmt.Sprintf("attributes.absent%d == 1", index))
		require.NoError(t, err)
	}
	harness.WaitUntil(t, "the status names the attribute", func() bool {
		c.requireCount(taggedRowCount / 10)
		status, err := c.cluster.Client.GetStatus(t.Context())
		return err == nil && slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "attributes.tags is not indexed") })
	})
}
