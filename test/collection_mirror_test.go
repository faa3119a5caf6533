package test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func buildNumberedRows(prefix string, rowCount int) (rows []client.Row) {
	for index := range rowCount {
		rows = append(rows, client.Row{Key: fmt.Sprint(prefix, index), Vector: []float32{float32(index), 0}})
	}
	return rows
}

func TestMirrorCopiesValuesVersionsAndTombstones(t *testing.T) {
	t.Parallel()
	c, ctx := harness.StartCluster(t, smallClusterConfig), harness.NewContext(t)
	source := createMirrorSource(t, c.Client, "source")
	attributes := map[string]any{
		"large": int64(math.MaxInt64), "unsigned": uint64(math.MaxUint64), "double": 1e300, "time": "2020-01-02T03:04:05+01:00",
		"list": []any{nil, "a", int64(1<<60 + 1)}, "camera": map[string]any{"make": "x", "empty": map[string]any{}}, "a.b": false,
	}
	insertRows(t, c.Client, "source", append(buildNumberedRows("key-", 5000), client.Row{Key: "values", Vector: []float32{0.1, 0}, Attributes: attributes, Version: 7})...)
	_, err := c.Client.Delete(ctx, "source", []string{"key-0", "never-inserted"}, client.WithVersions(5, 5))
	require.NoError(t, err)
	runMirror := func() string {
		output, err := c.RunCommand("mirror", "source", "target", "--until-caught-up", "--shard-count", "3", "--json")
		require.NoError(t, err)
		require.Equal(t, scanRowsByKey(t, c.Client, "source"), scanRowsByKey(t, c.Client, "target"))
		return output
	}
	require.Contains(t, runMirror(), `"copied_count":5002`)
	_, err = c.Client.Update(ctx, "source", []client.RowUpdate{{Key: "values", Set: map[string]any{"updated": true}}})
	require.NoError(t, err)
	require.Contains(t, runMirror(), `"copied_count":1,`, "the second run resumes, and copies a change that keeps its version")

	target := describeCollection(t, c.Client, "target")
	require.Equal(t, client.WriteState{Mode: client.Standby, Epoch: target.WriteState.Epoch, Peer: "source", PeerID: source.ID}, target.WriteState)
	require.Equal(t, source.TombstoneRetention, target.TombstoneRetention)
	output, err := c.RunCommand("collection", "describe", "target")
	require.NoError(t, err)
	require.Contains(t, output, "is a standby of source")
	_, err = c.Client.PromoteCollection(ctx, "target", false)
	require.NoError(t, err)
	late := insertRows(t, c.Client, "target", client.Row{Key: "key-0", Vector: []float32{1, 1}, Version: 5}, client.Row{Key: "never-inserted", Vector: []float32{1, 1}, Version: 4})
	require.Equal(t, []string{"key-0", "never-inserted"}, late.SkippedKeys)
}

// Short list elements take several times their stored size in a message, and the target's vectors are four times as large as the source's.
func TestMirrorCopiesRowsWithTheLargestAttributes(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	schema := client.Collection{Name: "source", Dimension: 768, Metric: client.L2, VectorType: client.Int8, ShardCount: 1, TombstoneRetention: time.Hour}
	_, err := c.Client.CreateCollection(t.Context(), schema)
	require.NoError(t, err)
	rows, attributes := buildNumberedRows("key-", 1500), map[string]any{"flags": make([]bool, 16_000)}
	for index := range rows {
		rows[index].Vector, rows[index].Attributes = make([]float32, schema.Dimension), attributes
	}
	for batch := range slices.Chunk(rows, 100) {
		insertRows(t, c.Client, "source", batch...)
	}
	output, err := c.RunCommand("mirror", "source", "target", "--until-caught-up", "--vector-type", "float32", "--timeout", harness.Timeout.String())
	require.NoError(t, err)
	require.Contains(t, output, "Copied 1500 changes")
}

func TestMirrorStopsAtARowThatTheTargetRefuses(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "source")
	insertRows(t, c.Client, "source", client.Row{Key: "valid", Vector: []float32{0.1, 1}, Attributes: map[string]any{"width": 1}})
	arguments := []string{"mirror", "source", "target", "--vector-type", "float16", "--attribute-types", "width=integer", "--until-caught-up"}
	for _, refused := range []client.Row{{Key: "undeclared", Vector: []float32{1, 1}, Attributes: map[string]any{"height": 1}}, {Key: "overflow", Vector: []float32{1e10, 1}}} {
		insertRows(t, c.Client, "source", refused)
		for range 2 {
			_, err := c.RunCommand(arguments...)
			require.ErrorContains(t, err, "no row is skipped")
			require.ErrorContains(t, err, refused.Key)
		}
		insertRows(t, c.Client, "source", client.Row{Key: refused.Key, Vector: []float32{1, 1}})
		_, err := c.RunCommand(arguments...)
		require.NoError(t, err)
	}
	rows := scanRowsByKey(t, c.Client, "target")
	require.Len(t, rows, 3)
	require.Equal(t, []float32{0.099975586, 1}, rows["valid"].Vector)
}

func TestMirrorRefusesToOverwriteOtherData(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	for _, name := range []string{"source", "other", "written"} {
		createMirrorSource(t, c.Client, name)
		insertRows(t, c.Client, name, client.Row{Key: name, Vector: []float32{1, 1}})
	}
	createSmallCollection(t, c.Client, "no_retention", 2)
	createSmallCollection(t, c.Client, "wider", 3)
	setAlias(t, c.Client, "other_alias", "other")
	_, err := c.RunCommand("mirror", "other", "standby", "--until-caught-up")
	require.NoError(t, err)
	for arguments, expected := range map[string]string{
		"missing new":                           "missing",
		"no_retention new":                      "tombstone_retention",
		"source no_retention":                   "tombstone_retention",
		"source source":                         "are the same collection",
		"source written":                        "has rows and is not a standby",
		"source standby":                        `is a standby of "other"`,
		"source wider":                          "dimension 3, expected 2",
		"source other_alias":                    "is an alias",
		"other standby --shard-count 2":         "shard_count 8, expected 2",
		"source new --shard-count 0":            "--shard-count is 0",
		"source new --switch-alias a.b":         "--switch-alias is",
		"other standby --switch-alias source":   "is the name of a collection",
		"source new --switch-alias other_alias": "an alias of another collection",
		"standby new2 --switch-alias live":      "veclog collection promote",
	} {
		_, err := c.RunCommand(append([]string{"mirror", "--until-caught-up"}, strings.Fields(arguments)...)...)
		require.ErrorContains(t, err, expected, arguments)
	}
	for _, name := range []string{"source", "other", "written"} {
		require.Len(t, getRows(t, c.Client, name, name), 1)
		require.Zero(t, describeCollection(t, c.Client, name).WriteState.Epoch)
	}
}

func TestMirrorReadsEverythingAgainAfterACursorError(t *testing.T) {
	t.Parallel()
	c, ctx := harness.StartCluster(t, smallClusterConfig), harness.NewContext(t)
	_, err := c.Client.CreateCollection(ctx, client.Collection{
		Name: "source", Dimension: 2, Metric: client.L2, ShardCount: 1, SealInterval: 50 * time.Millisecond, TombstoneRetention: time.Second,
	})
	require.NoError(t, err)
	insertRows(t, c.Client, "source", buildNumberedRows("key-", 3000)...)
	require.NoError(t, startMirror(t, c, "source", "target", "--until-caught-up").waitForExit())
	page, err := c.Client.Changes(ctx, "source", client.ChangesQuery{Limit: client.MaxRowCount}, client.WithStrongConsistency())
	require.NoError(t, err)
	_, err = c.Client.DeleteByFilter(ctx, "source", `key != "key-1"`)
	require.NoError(t, err)
	harness.WaitUntil(t, "compaction drops the tombstones", func() bool {
		insertRows(t, c.Client, "source", buildNumberedRows("later-", 500)...)
		_, err := c.Client.Changes(ctx, "source", client.ChangesQuery{Cursor: page.NextCursor, Limit: 1})
		return errors.Is(err, client.ErrCursorExpired)
	})
	mirror := startMirror(t, c, "source", "target", "--until-caught-up")
	require.NoError(t, mirror.waitForExit())
	require.Contains(t, mirror.readOutput(), "reading the source again")
	require.Equal(t, scanRowsByKey(t, c.Client, "source"), scanRowsByKey(t, c.Client, "target"))
}

// A replica that lags behind the one that an earlier mirror has read would return superseded rows.
func TestMirrorReadsOnlyStrongly(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "source")
	proxy := startCallGate(t, c)
	proxy.holdNextCall(func(request any) bool {
		changes, isChanges := request.(*veclogv1.ChangesRequest)
		return isChanges && changes.Consistency != "strong"
	})
	mirror := startMirrorAt(t, proxy.address, "source", "target", "--target-address", joinAddresses(c), "--until-caught-up")
	harness.WaitUntil(t, "the mirror exits or sends a bounded read", func() bool { return mirror.hasExited() || len(proxy.held) > 0 })
	require.Empty(t, proxy.held)
	require.NoError(t, mirror.waitForExit())
}

func TestMirrorCopiesASourceWithANewIDOnlyAfterADemotion(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, smallClusterConfig)
	createMirrorSource(t, c.Client, "source")
	insertRows(t, c.Client, "source", append(buildNumberedRows("old-", 2500), client.Row{Key: "both", Vector: []float32{1, 1}, Version: 9})...)
	proxy := startCallGate(t, c)
	mirror := startMirror(t, c, "source", "target", "--target-address", proxy.address)
	mirror.waitUntilCaughtUp()
	require.NoError(t, c.Client.DropCollection(t.Context(), "source"))
	require.ErrorContains(t, mirror.waitForExit(), "the target keeps its rows")
	createMirrorSource(t, c.Client, "source")
	require.ErrorContains(t, startMirror(t, c, "source", "target").waitForExit(), "veclog collection demote")
	require.Len(t, scanRowsByKey(t, c.Client, "target"), 2501)

	// The first read of the target shows extra keys, three of which the mirror then copies before it receives that response.
	proxy.holdNextResponse(func(request any) bool {
		_, isChanges := request.(*veclogv1.ChangesRequest)
		return isChanges
	})
	requireCommand(t, c, "collection", "demote", "target")
	mirror = startMirror(t, c, "source", "target", "--target-address", proxy.address)
	proxy.waitForHeldCall()
	keys := []string{"old-0", "old-1"}
	insertRows(t, c.Client, "source", client.Row{Key: keys[0], Vector: []float32{3, 3}}, client.Row{Key: "both", Vector: []float32{2, 2}, Version: 2})
	_, err := c.Client.Delete(t.Context(), "source", keys[1:2], client.WithVersions(5))
	require.NoError(t, err)
	harness.WaitUntil(t, "the mirror copies the changes", func() bool {
		rows := scanRowsByKey(t, c.Client, "target")
		return rows[keys[0]].Vector[0] == 3 && rows[keys[1]].Key == "" && rows["both"].Version == 2
	})
	require.Greater(t, time.Since(mirror.readCopiedTime()), time.Hour, "the lag is unknown while the target has extra keys")
	require.NoError(t, proxy.releaseHeldCall())
	mirror.waitForOutput("the target has no extra keys")
	require.Equal(t, scanRowsByKey(t, c.Client, "source"), scanRowsByKey(t, c.Client, "target"))
	mirror.sendSignal(syscall.SIGTERM)
	require.NoError(t, mirror.waitForExit())
	_, err = c.Client.PromoteCollection(t.Context(), "target", false)
	require.NoError(t, err)
	require.Equal(t, keys[1:2], insertRows(t, c.Client, "target", client.Row{Key: keys[1], Vector: []float32{1, 1}, Version: 5}).SkippedKeys)
}

func TestMirrorUsesTheCredentialsOfEachCluster(t *testing.T) {
	t.Parallel()
	source, target := startSecureCluster(t), startSecureCluster(t)
	createMirrorSource(t, source.Client, "photos")
	insertRows(t, source.Client, "photos", buildNumberedRows("key-", 10)...)
	addKey := func(c *secureCluster, level, collections string) string {
		key, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--add-key", level, "--collections", collections)
		require.NoError(t, err)
		scoped := c.NewClient(client.Config{TLS: c.tlsConfig, APIKey: strings.TrimSpace(key)})
		harness.WaitUntil(t, "the gateway accepts the key", func() bool {
			_, err := scoped.ListCollections(t.Context())
			return err == nil
		})
		return strings.TrimSpace(key)
	}
	runMirror := func(sourceKey, targetKey string, flags ...string) error {
		return startMirror(t, source.Cluster, append(flags, "photos", "copy", "--until-caught-up", "--tls-ca", source.bundle.GetAuthorityPath(), "--api-key", sourceKey,
			"--target-address", joinAddresses(target.Cluster), "--target-tls-ca", target.bundle.GetAuthorityPath(), "--target-api-key", targetKey)...).waitForExit()
	}
	readKey, adminKey := addKey(source, "read", "photos"), addKey(target, "admin", "copy")
	require.NoError(t, runMirror(readKey, adminKey))
	require.Equal(t, scanRowsByKey(t, source.Client, "photos"), scanRowsByKey(t, target.Client, "copy"))
	require.ErrorContains(t, runMirror(readKey, target.keys[security.Write]), "admin")
	require.ErrorContains(t, runMirror(source.keys[security.Admin], adminKey, "--switch-alias", "live"), `this call names "live"`)
	require.ErrorContains(t, runMirror(readKey, target.keys[security.Admin], "--switch-alias", "live"), "admin")
	require.Zero(t, describeCollection(t, source.Client, "photos").WriteState.Epoch)

	scoped := target.NewClient(client.Config{TLS: target.tlsConfig, APIKey: adminKey})
	_, err := scoped.SetWriteState(t.Context(), &veclogv1.SetWriteStateRequest{Collection: "copy", Mode: "writable", SwitchAlias: "live"})
	require.ErrorIs(t, err, client.ErrAccessDenied)
	_, err = target.newClient(security.Write).RecordMirrorCheckpoint(t.Context(), &veclogv1.RecordMirrorCheckpointRequest{Collection: "copy"})
	require.ErrorIs(t, err, client.ErrConflict, "only the mirror can change its checkpoint")
	require.NoError(t, runMirror(addKey(source, "admin", "photos"), addKey(target, "admin", "copy,live"), "--switch-alias", "live"))
}
