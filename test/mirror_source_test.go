package test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func listProblems(t *testing.T, c *client.Client) string {
	report, err := c.GetStatus(harness.NewContext(t))
	require.NoError(t, err)
	return strings.Join(report.Problems, "\n")
}

func TestMirrorNeverReplacesTheOnlyGoodCopy(t *testing.T) {
	t.Parallel()
	primary, standby := harness.StartCluster(t, smallClusterConfig), harness.StartCluster(t, smallClusterConfig)
	copyRows := func(from, to *harness.Cluster, source, target string) error {
		return startMirror(t, from, source, target, "--target-address", joinAddresses(to), "--until-caught-up").waitForExit()
	}
	createMirrorSource(t, primary.Client, "photos")
	insertRows(t, primary.Client, "photos", buildNumberedRows("old-", 10)...)
	require.NoError(t, copyRows(primary, standby, "photos", "copy"))

	namesake := createMirrorSource(t, standby.Client, "photos")
	require.ErrorContains(t, copyRows(standby, standby, "photos", "copy"), "neither that collection nor its successor")
	_, err := standby.Client.SetWriteState(t.Context(), &veclogv1.SetWriteStateRequest{Collection: "copy", Mode: "standby", Peer: "photos", PeerId: namesake.ID})
	require.ErrorIs(t, err, client.ErrConflict, "the cluster refuses the command of an earlier release too")

	// During a failback, the standby has the only copy of the latest rows, and its first mirror is still restarted.
	requireCommand(t, standby, "collection", "promote", "copy")
	insertRows(t, standby.Client, "copy", buildNumberedRows("new-", 10)...)
	requireCommand(t, primary, "collection", "demote", "photos")
	require.NoError(t, copyRows(standby, primary, "copy", "photos"))
	insertRows(t, standby.Client, "copy", buildNumberedRows("last-", 10)...)
	requireCommand(t, standby, "collection", "demote", "copy")
	require.ErrorContains(t, copyRows(primary, standby, "photos", "copy"), "is a standby of target")
	require.NoError(t, copyRows(standby, primary, "copy", "photos"))
	requireCommand(t, primary, "collection", "demote", "photos")
	require.ErrorContains(t, copyRows(primary, standby, "photos", "copy"), "only a writable source")
	require.Len(t, scanRowsByKey(t, standby.Client, "copy"), 30)
	require.Len(t, scanRowsByKey(t, primary.Client, "photos"), 30)
}

func TestRetiredSourceNeverReplacesItsDemotedSuccessor(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "v1")
	switching := []string{"v1", "v2", "--switch-alias", "photos"}
	require.NoError(t, startMirror(t, c, switching...).waitForExit())
	insertRows(t, c.Client, "photos", buildNumberedRows("new-", 10)...)
	requireCommand(t, c, "collection", "demote", "v2")
	require.NotContains(t, listProblems(t, c.Client), "retired")
	require.ErrorContains(t, startMirror(t, c, switching...).waitForExit(), "no longer follows the retired source")
	require.ErrorContains(t, startMirror(t, c, "v1", "v2").waitForExit(), "is retired")
	require.Len(t, scanRowsByKey(t, c.Client, "photos"), 10)

	requireCommand(t, c, "collection", "demote", "v1")
	_, err := c.Client.PromoteCollection(t.Context(), "v1", false)
	require.ErrorIs(t, err, client.ErrConflict, "a demotion is no way around the force flag")
}

func TestStandbyFollowsOnlyTheSuccessorOfItsSource(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "v1")
	setAlias(t, c.Client, "photos", "v1")
	byName, byAlias := startMirror(t, c, "v1", "by_name"), startMirror(t, c, "photos", "by_alias")
	require.NoError(t, startMirror(t, c, "photos", "stopped", "--until-caught-up").waitForExit())
	byName.waitUntilCaughtUp()
	byAlias.waitUntilCaughtUp()
	require.NoError(t, startMirror(t, c, "v1", "v2", "--switch-alias", "photos").waitForExit())
	insertRows(t, c.Client, "photos", buildNumberedRows("new-", 10)...)
	for name, mirror := range map[string]*mirrorProcess{"by_name": byName, "by_alias": byAlias} {
		mirror.waitUntilCaughtUp()
		require.Len(t, scanRowsByKey(t, c.Client, name), 10, "the lag of %s is not true", name)
	}
	requireCommand(t, c, "collection", "drop", "v1", "--purge")
	require.NoError(t, startMirror(t, c, "photos", "stopped", "--until-caught-up").waitForExit(), "the successor records its predecessor")

	_, err := c.Client.CreateCollection(t.Context(), client.Collection{Name: "v3", Dimension: 2, Metric: client.Dot, ShardCount: 1, TombstoneRetention: time.Hour})
	require.NoError(t, err)
	setAlias(t, c.Client, "photos", "v3")
	require.ErrorContains(t, byAlias.waitForExit(), "metric l2, expected dot")
	require.Len(t, scanRowsByKey(t, c.Client, "by_alias"), 10)
}

func TestMirrorStopsAtASuccessorWithOtherAttributeTypes(t *testing.T) {
	t.Parallel()
	c, _ := startAliasedSource(t)
	follower := startMirror(t, c, "photos", "standby")
	follower.waitUntilCaughtUp()
	switchAlias(t, c, "v1", "v2", "--attribute-types", "time=timestamp")
	require.ErrorContains(t, follower.waitForExit(), "drop the target, or keep its types")
}

func TestStandbyReceivesLaterIndexSettings(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "v1")
	setAlias(t, c.Client, "photos", "v1")
	insertRows(t, c.Client, "photos", client.Row{Key: "a", Vector: []float32{1, 1}, Attributes: map[string]any{"title": "harbor", "tags": "lighthouse"}})
	follower := startMirror(t, c, "v1", "v2")
	follower.waitUntilCaughtUp()
	createTextIndex(t, c.Client, "v1", client.TextIndexOptions{Attributes: []string{"title"}})
	_, err := c.Client.CreateIndex(t.Context(), "v1", client.IndexOptions{TargetRecall: 0.9})
	require.NoError(t, err)
	harness.WaitUntil(t, "the standby has both indexes", func() bool {
		_, textErr := c.Client.DescribeTextIndex(t.Context(), "v2")
		_, vectorErr := c.Client.DescribeIndex(t.Context(), "v2")
		return textErr == nil && vectorErr == nil
	})
	follower.kill()

	require.NoError(t, c.Client.DropTextIndex(t.Context(), "v1"))
	createTextIndex(t, c.Client, "v1", client.TextIndexOptions{Attributes: []string{"tags", "title"}})
	_, err = c.Client.CreateIndex(t.Context(), "v1", client.IndexOptions{TargetRecall: 0.99})
	require.NoError(t, err)
	require.NoError(t, startMirror(t, c, "v1", "v2", "--switch-alias", "photos").waitForExit())
	textIndex, err := c.Client.DescribeTextIndex(t.Context(), "photos")
	require.NoError(t, err)
	require.Equal(t, []any{client.IndexReady, []string{"tags", "title"}}, []any{textIndex.State, textIndex.Attributes})
	index, err := c.Client.DescribeIndex(t.Context(), "photos")
	require.NoError(t, err)
	require.Equal(t, 0.99, index.TargetRecall)
}

func TestStatusReportsAStoppedMirror(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "source")
	startMirror(t, c, "source", "running").waitUntilCaughtUp()
	killed := startMirror(t, c, "source", "stopped")
	killed.waitUntilCaughtUp()
	killed.kill()
	harness.WaitUntil(t, "the status reports the mirror", func() bool { return strings.Contains(listProblems(t, c.Client), "to the standby stopped has stopped") })
	require.NotContains(t, listProblems(t, c.Client), "standby running")
	require.Equal(t, 1.0, c.SumMetric("meta", "veclog_cluster_stopped_mirrors"))
	startMirror(t, c, "source", "stopped").waitUntilCaughtUp()
	harness.WaitUntil(t, "the report ends", func() bool { return !describeCollection(t, c.Client, "stopped").WriteState.IsMirrorStopped })

	insertRows(t, c.Client, "source", client.Row{Key: "overflow", Vector: []float32{1e10, 1}})
	for range 2 {
		require.ErrorContains(t, startMirror(t, c, "source", "failing", "--vector-type", "float16").waitForExit(), "no row is skipped")
		require.Contains(t, listProblems(t, c.Client), "standby failing has stopped", "each restart of this mirror stores a checkpoint")
	}
}

// These are the commands of "Failing over" in docs/changes.md.
func TestFailoverAndFailbackKeepTheAliasAndBothIndexes(t *testing.T) {
	t.Parallel()
	primary, standby := harness.StartCluster(t, smallClusterConfig), harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, primary.Client, "photos_v1")
	setAlias(t, primary.Client, "photos", "photos_v1")
	createTextIndex(t, primary.Client, "photos", client.TextIndexOptions{Attributes: []string{"title"}})
	_, err := primary.Client.CreateIndex(t.Context(), "photos", client.IndexOptions{})
	require.NoError(t, err)
	insertAndSearch := func(c *harness.Cluster, key string, expectedCount int) {
		insertRows(t, c.Client, "photos", client.Row{Key: key, Vector: []float32{1, 1}, Attributes: map[string]any{"title": "glacier"}})
		require.Equal(t, expectedCount, strings.Count(requireOutput(t, c, "search", "photos", "--text", "glacier", "--consistency", "strong", "--json"), `"key"`))
		_, err := c.Client.DescribeIndex(t.Context(), "photos")
		require.NoError(t, err)
	}
	insertAndSearch(primary, "first", 1)
	forward := []string{"photos", "photos_v1", "--target-address", joinAddresses(standby)}
	startMirror(t, primary, forward...).waitUntilCaughtUp()
	requireCommand(t, standby, "alias", "set", "photos", "photos_v1")

	requireCommand(t, standby, "collection", "promote", "photos")
	insertAndSearch(standby, "second", 2)
	requireCommand(t, primary, "collection", "demote", "photos")
	reverse := []string{"photos", "photos", "--target-address", joinAddresses(primary)}
	startMirror(t, standby, reverse...).waitUntilCaughtUp()
	require.NoError(t, startMirror(t, standby, append(reverse, "--switch-alias", "photos")...).waitForExit())
	insertAndSearch(primary, "third", 3)
	_, err = standby.Client.Count(t.Context(), "photos")
	require.ErrorContains(t, err, "is retired")
	require.NotContains(t, listProblems(t, standby.Client), "retired")

	requireCommand(t, standby, "collection", "demote", "photos")
	startMirror(t, primary, forward...).waitUntilCaughtUp()
	require.Len(t, scanRowsByKey(t, standby.Client, "photos"), 3)
}

func requireOutput(t *testing.T, c *harness.Cluster, arguments ...string) string {
	output, err := c.RunCommand(arguments...)
	require.NoError(t, err, arguments)
	return output
}

func TestMirrorKeepsTheFirstRowsOfAnEmptyTarget(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "source")
	createMirrorSource(t, c.Client, "target")
	proxy := startCallGate(t, c)
	proxy.holdNextCall(func(request any) bool {
		_, isChange := request.(*veclogv1.SetWriteStateRequest)
		return isChange
	})
	mirror := startMirrorAt(t, proxy.address, "source", "target", "--until-caught-up")
	proxy.waitForHeldCall()
	insertRows(t, c.Client, "target", buildNumberedRows("first-", 1)...)
	require.NoError(t, proxy.releaseHeldCall())
	require.ErrorContains(t, mirror.waitForExit(), "has received rows from a client")
	insertRows(t, c.Client, "target", buildNumberedRows("second-", 1)...)
	require.Len(t, scanRowsByKey(t, c.Client, "target"), 2)
}

// A gateway of feature version 5 refuses each request with a later field.
func TestMirrorMovesACollectionThroughGatewaysOfVersion5(t *testing.T) {
	t.Parallel()
	old, next := harness.StartCluster(t, smallClusterConfig), harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, old.Client, "photos")
	insertRows(t, old.Client, "photos", buildNumberedRows("key-", 10)...)
	proxy := startCallGate(t, old)
	proxy.refusesVersion6.Store(true)
	require.NoError(t, startMirrorAt(t, proxy.address, "photos", "standby", "--until-caught-up").waitForExit())
	require.NoError(t, startMirrorAt(t, proxy.address, "photos", "photos", "--target-address", joinAddresses(next), "--switch-alias", "photos").waitForExit())
	require.Len(t, scanRowsByKey(t, next.Client, "photos"), 10)
}
