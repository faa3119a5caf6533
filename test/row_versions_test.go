package test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestVersionsOverHTTP(t *testing.T) {
	t.Parallel()
	api := newHTTPAPI(t, harness.StartCluster(t, devcluster.Config{}))
	api.post("", `{"name": "p", "dimension": 1, "metric": "l2", "shard_count": 3}`, http.StatusOK)
	for path, body := range map[string]string{
		"/p/insert": `{"rows": [{"key": "a", "vector": [1], "version": 1}]}`,
		"/p/update": `{"rows": [{"key": "a", "version": 1}]}`,
		"/p/delete": `{"keys": ["a"], "versions": [1]}`,
	} {
		require.Contains(t, api.post(path, body, http.StatusBadRequest).fields["message"], "tombstone_retention")
	}
	api.post("/p/tombstone-retention", `{"retention": "3600s"}`, http.StatusOK)
	for _, step := range []struct {
		call, body  string
		skippedKeys string
		// expectedRow is the vector and the version of the key a afterwards, or empty if it is absent.
		expectedRow string
	}{
		{"insert", `"rows": [{"key": "a", "vector": [0]}]`, "", `"vector": [0]`},
		{"insert", `"rows": [{"key": "a", "vector": [3], "version": 3}, {"key": "a", "vector": [2], "version": 2}]`, "a", `"vector": [3], "version": "3"`},
		{"insert", `"rows": [{"key": "a", "vector": [9], "version": "3"}, {"key": "b", "vector": [1], "version": 1}]`, "a", `"vector": [3], "version": "3"`},
		{"insert", `"rows": [{"key": "a", "vector": [7]}]`, "", `"vector": [7], "version": "3"`},
		{"insert", `"rows": [{"key": "a", "vector": [4], "version": 4}, {"key": "a", "vector": [8]}]`, "", `"vector": [8], "version": "4"`},
		{"insert", `"rows": [{"key": "a", "vector": [9], "version": 9}], "condition": "false"`, "a", `"vector": [8], "version": "4"`},
		{"update", `"rows": [{"key": "a"}, {"key": "a", "version": 4}, {"key": "c", "version": 9}]`, "a c", `"vector": [8], "version": "4"`},
		{"update", `"rows": [{"key": "a", "version": 5}]`, "", `"vector": [8], "version": "5"`},
		{"delete", `"keys": ["a", "c"], "versions": [5, 2]`, "a", `"vector": [8], "version": "5"`},
		{"insert", `"rows": [{"key": "c", "vector": [1], "version": 2}]`, "c", `"vector": [8], "version": "5"`},
		{"delete", `"keys": ["a"]`, "", ""},
		{"insert", `"rows": [{"key": "a", "vector": [5], "version": 5}]`, "a", ""},
		{"insert", `"rows": [{"key": "a", "vector": [6], "version": 6}], "must_exist": true`, "a", ""},
		{"insert", `"rows": [{"key": "a", "vector": [1]}], "condition": "false"`, "", `"vector": [1], "version": "5"`},
		{"delete", `"filter": "true", "request_id": "all"`, "", ""},
		{"delete", `"keys": ["a", "a", "a"], "versions": [5, 7, 6]`, "a a", ""},
		{"insert", `"rows": [{"key": "a", "vector": [2], "version": 18446744073709551615}]`, "", `"vector": [2], "version": "18446744073709551615"`},
	} {
		skippedKeys := api.post("/p/"+step.call, "{"+step.body+"}", http.StatusOK).fields["skipped_keys"]
		require.Equal(t, "["+step.skippedKeys+"]", fmt.Sprint(skippedKeys), step.body)
		rows := ""
		if step.expectedRow != "" {
			rows = `{"key": "a", "attributes": {}, ` + step.expectedRow + "}"
		}
		api.requireResult("/p/get", `{"keys": ["a"], "consistency": "strong"}`, `{"rows": [`+rows+`]}`)
		api.requireResult("/p/scan", `{"filter": "key == 'a'", "include_vector": true}`, `{"rows": [`+rows+`], "next_cursor": ""}`)
	}
	for _, invalid := range [][3]string{
		{"insert", `{"rows": [{"key": "a", "vector": [1], "version": 0}]}`, "rows[0].version: value is 0"},
		{"insert", `{"rows": [{"key": "a", "vector": [1], "version": -1}]}`, "rows[0].version: value is -1"},
		{"update", `{"rows": [{"key": "a", "version": 0}]}`, "rows[0].version: value is 0"},
		{"delete", `{"keys": ["a", "b"], "versions": [1, 0]}`, "versions[1]: value is 0"},
		{"delete", `{"keys": ["a", "b"], "versions": [1]}`, "one for each of the 2 keys"},
		{"delete", `{"filter": "true", "request_id": "r", "versions": [1]}`, "require keys"},
	} {
		require.Contains(t, api.post("/p/"+invalid[0], invalid[1], http.StatusBadRequest).fields["message"], invalid[2])
	}
	api.post("/p/delete", `{"keys": ["d"], "versions": [1], "request_id": "once"}`, http.StatusOK)
	api.post("/p/delete", `{"keys": ["d"], "versions": [2], "request_id": "once"}`, http.StatusBadRequest)
}

func TestPlainWritesNeedNoQueryNodeUntilTheFirstVersion(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 3})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 4, TombstoneRetention: time.Hour})
	addresses, ctx := cluster.GetGRPCAddresses(), harness.NewContext(t)
	first := cluster.NewClient(client.Config{Addresses: addresses[:1]})
	cluster.KillNodes("query")
	keys := insertPhotos(t, first, collection.Name, 20)
	_, err := first.Delete(ctx, collection.Name, keys[:10])
	require.NoError(t, err)
	cluster.StartNodes("query")

	// The other gateways have not seen the version, and only one of the request's shards has it.
	insertRows(t, first, collection.Name, client.Row{Key: keys[0], Vector: []float32{1, 1}, Version: 5})
	for index, usesUnaryWrites := range []bool{false, true} {
		other := cluster.NewClient(client.Config{Addresses: addresses[index+1:][:1], UnaryWrites: usesUnaryWrites})
		insertPhotos(t, other, collection.Name, len(keys))
		rows := getRows(t, other, collection.Name, keys...)
		require.Len(t, rows, len(keys))
		require.Equal(t, client.Row{Key: keys[0], Vector: makePhoto(keys[0], nil).Vector, Attributes: map[string]any{"contributor": 0.0}, Version: 5}, rows[0])
	}
}

func TestVersionedWriteWaitsForAQueryNodeUntilItsDeadline(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	name := cluster.CreateCollection(client.Collection{Dimension: 1, TombstoneRetention: time.Hour}).Name
	insertVersion := func(ctx context.Context, version uint64) error {
		_, err := cluster.NewClient(client.Config{}).Insert(ctx, name, []client.Row{{Key: "a", Vector: []float32{1}, Version: version}}, client.WithoutRetries())
		return err
	}
	cluster.PauseNodes("query")
	ctx := harness.NewContext(t)
	waitForResult := startInBackground(func() error { return insertVersion(ctx, 1) })
	// The first timeout ends a write during the read that it shares with others, and the second after that has failed.
	for _, timeout := range []time.Duration{500 * time.Millisecond, 3 * time.Second} {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		require.Error(t, insertVersion(ctx, 9))
		cancel()
	}
	cluster.ResumeNodes("query")
	require.NoError(t, waitForResult())
	stored, err := cluster.Client.Get(ctx, name, []string{"a"}, client.WithStrongConsistency())
	require.NoError(t, err)
	require.Len(t, stored.Rows, 1)
	harness.WaitUntil(t, "the gateway has ended every write", func() bool { return cluster.SumMetric("gateway", "veclog_gateway_in_flight_bytes") == 0 })
}

func TestVersionedStreamUnderFaults(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2, ExtraFlags: map[string][]string{"flush": {"--purge-delay=1s", "--gc-grace-period=1s"}}})
	collection := cluster.CreateCollection(client.Collection{Dimension: load.VersionStreamDimension, ShardCount: 4, TombstoneRetention: time.Hour})
	stream := collection.Session.NewVersionStream(collection.Name)
	var clients []*client.Client
	for _, address := range cluster.GetGRPCAddresses() {
		clients = append(clients, cluster.NewClient(client.Config{Addresses: []string{address}}))
	}
	stop := repeatInBackground(t, 8, func(ctx context.Context, iteration int) error {
		return stream.RunStep(ctx, clients[iteration%len(clients)])
	})
	waitForProgress := func() {
		target := stream.GetStepCount() + 300
		harness.WaitUntil(t, "the stream advances", func() bool { return stream.GetStepCount() >= target })
	}
	for _, node := range []string{"log-0", "query-0", "gateway-0", "flush", "log-1", "log-2", "query-1", "gateway-1"} {
		waitForProgress()
		cluster.KillNodes(node)
		if node == "query-0" || node == "log-1" {
			waitForProgress()
			cluster.DeleteNodeData(node)
		}
		cluster.StartNodes(node)
	}
	waitForProgress()
	cluster.PauseNodes("query-0")
	waitForProgress()
	cluster.ResumeNodes("query-0")
	waitForProgress()
	stop()

	checkAllKeys := func() {
		require.NoError(t, stream.CheckAllKeys(harness.NewContext(t), cluster.Client, collection.Name))
		violations, _ := collection.Session.GetViolations()
		require.Empty(t, violations)
	}
	checkAllKeys()
	collection.Flush()
	require.Positive(t, cluster.SumMetric("flush", "veclog_flush_compacted_bytes_total"))
	cluster.RestartNodes("log", "query", "gateway")
	checkAllKeys()
}

func TestVersionsSurviveTruncationSnapshotsAndBackups(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{ExtraFlags: map[string][]string{
		"flush": {"--purge-delay=1s", "--gc-grace-period=1s"}, "log": {"--retention-time=0s"},
	}})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, TombstoneRetention: time.Hour})
	c, ctx, erasedVector := cluster.Client, harness.NewContext(t), []float32{0.123456, 0.654321}
	insertRows(t, c, collection.Name, client.Row{Key: "live", Vector: []float32{1, 1}, Version: 5},
		client.Row{Key: "deleted", Vector: erasedVector, Attributes: map[string]any{"owner": "erased@example.com"}, Version: 5})
	collection.Flush()
	_, err := c.Delete(ctx, collection.Name, []string{"deleted", "absent"}, client.WithVersions(math.MaxUint64, 6))
	require.NoError(t, err)
	collection.Flush()
	harness.WaitUntil(t, "the deleted row is erased", func() bool {
		return !isTextStored(t, cluster, "erased@") && !isTextStored(t, cluster, string(vector.AsBytes(erasedVector)))
	})
	truncationCount := cluster.SumMetric("log", "veclog_log_truncations_total")
	harness.WaitUntil(t, "the log holds no row with a version", func() bool {
		insertPhotos(t, c, collection.Name, 1000)
		return cluster.SumMetric("log", "veclog_log_truncations_total") >= truncationCount+9
	})
	snapshot, err := c.CreateSnapshot(ctx, collection.Name, client.SnapshotOptions{})
	require.NoError(t, err)
	_, err = c.RestoreSnapshot(ctx, collection.Name, snapshot.Name, client.RestoreOptions{TargetName: "from-snapshot"})
	require.NoError(t, err)
	backupURL := "file://" + t.TempDir()
	runBackup(t, cluster, backupURL)
	_, err = runRestore(t, cluster, backupURL, "--collection", collection.Name, "--as", "from-backup")
	require.NoError(t, err)
	cluster.RestartNodes("log", "query", "gateway")

	for _, name := range []string{collection.Name, "from-snapshot", "from-backup"} {
		// The gateway has seen no version yet, so only the log can make this write keep one.
		insertRows(t, c, name, client.Row{Key: "live", Vector: []float32{2, 2}})
		result := insertRows(t, c, name, client.Row{Key: "live", Vector: []float32{3, 3}, Version: 5},
			client.Row{Key: "deleted", Vector: []float32{3, 3}, Version: math.MaxUint64}, client.Row{Key: "absent", Vector: []float32{3, 3}, Version: 6})
		require.Equal(t, []string{"live", "deleted", "absent"}, result.SkippedKeys, name)
	}
}

func TestTombstonesStopAtTheKeyIndexLimit(t *testing.T) {
	t.Parallel()
	const batchSize, maxBatchCount = 2000, 250
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, ExtraFlags: map[string][]string{"query": {"--memory-limit=16MiB"}}})
	name := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 2, TombstoneRetention: time.Hour}).Name
	insertRows(t, cluster.Client, name, makePhoto("live", nil))
	for batchIndex, isFull := 0, false; !isFull; batchIndex++ {
		require.Less(t, batchIndex, maxBatchCount)
		var keys []string
		for index := range batchSize {
			keys = append(keys, fmt.Sprint(batchIndex*batchSize+index))
		}
		_, err := cluster.Client.Delete(harness.NewContext(t), name, keys, client.WithVersions(slices.Repeat([]uint64{1}, batchSize)...), client.WithoutRetries())
		isFull = errors.Is(err, client.ErrOverloaded) && strings.Contains(err.Error(), "--memory-limit")
		require.Len(t, getRows(t, cluster.Client, name, "live"), 1)
	}
}

func TestRecoverKeepsUnsealedVersions(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	name := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval, TombstoneRetention: time.Hour}).Name
	// With log-1 down, log-0 holds every acknowledged row.
	cluster.KillNodes("log-1")
	insertRows(t, cluster.Client, name, makePhoto("plain", nil))
	_, err := cluster.Client.Delete(t.Context(), name, []string{"deleted"}, client.WithVersions(5))
	require.NoError(t, err)
	cluster.KillNodes("log-2")
	cluster.DeleteNodeData("log-1")
	require.NoError(t, cluster.LaunchNode("log-1"))
	_, err = runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)

	recovered := cluster.NewClient(client.Config{})
	insertRows(t, recovered, name, makePhoto("deleted", nil))
	require.EqualValues(t, 5, getRows(t, recovered, name, "deleted")[0].Version)
}

// runWithNotices returns the standard output and the standard error of a command that succeeds.
func runWithNotices(t *testing.T, cluster *harness.Cluster, arguments ...string) string {
	command := exec.CommandContext(t.Context(), harness.GetBinary(t), append(arguments, "--address", cluster.GetGRPCAddresses()[0])...)
	command.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestVersionCommandsAndFiles(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Config{}), t.TempDir()
	createCollection := func(name string, retention time.Duration) {
		cluster.CreateCollection(client.Collection{Name: name, Dimension: 1, ShardCount: 2, TombstoneRetention: retention})
	}
	createCollection("p", time.Hour)
	createCollection("plain", 0)
	writeFile := func(name string, lines ...string) string {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
		return path
	}
	events := writeFile("events.jsonl",
		`{"key": "a", "vector": [2], "revision": 9007199254740995, "version": "beta"}`, `{"key": "a", "vector": [1], "revision": 9007199254740994}`,
		`{"key": "deleted", "vector": [1], "revision": 3}`, `{"key": "b", "vector": [1], "revision": "4"}`)
	prices := writeFile("prices.jsonl", `{"key": "c", "vector": [3], "price": 3}`, `{"key": "c", "vector": [2], "price": 2}`)
	for _, step := range [][]string{
		{"Deleted", "delete", "p", "deleted", "--row-version", "3"},
		{"because of their version or the condition: 2.", "import", "p", events, "--version-column", "revision"},
		{"because of their version or the condition: 4.", "import", "p", events, "--version-column", "revision", "--skip-rows", "0"},
		{"because of their version or the condition: 1.", "import", "p", prices, "--condition", "attributes.price < new.price"},
		{`skipped ["b"]`, "insert", "p", "b", "--vector", "2", "--row-version", "4"},
		{"Updated", "update", "p", "b", "--set", `{"x": 1}`, "--row-version", "5"},
		{"version 5", "get", "p", "b"},
	} {
		require.Contains(t, runWithNotices(t, cluster, step[1:]...), step[0])
	}
	expected := []client.Row{
		{Key: "a", Vector: []float32{2}, Attributes: map[string]any{"version": "beta"}, Version: 9007199254740995},
		{Key: "b", Vector: []float32{1}, Attributes: map[string]any{"x": 1.0}, Version: 5},
		{Key: "c", Vector: []float32{3}, Attributes: map[string]any{"price": 3.0}},
	}
	for _, format := range []string{"jsonl", "parquet", "arrow"} {
		path := filepath.Join(directory, "export."+format)
		require.Contains(t, runWithNotices(t, cluster, "export", "p", path), "omits tombstones")
		createCollection(format, time.Hour)
		requireCommand(t, cluster, "import", format, path)
		copied, err := cluster.Client.Get(t.Context(), format, []string{"a", "b", "c", "deleted"}, client.WithStrongConsistency())
		require.NoError(t, err)
		require.Equal(t, expected, copied.Rows, format)
		_, err = cluster.RunCommand("import", "plain", path)
		require.ErrorContains(t, err, "tombstone_retention")
		requireCommand(t, cluster, "import", "plain", path, "--ignore-columns", "version")
	}
}
