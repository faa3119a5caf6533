package test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// readChanges returns the last change of each key up to the strong heads, and the next cursor.
func readChanges(t *testing.T, c *client.Client, collection string, query client.ChangesQuery) (changes map[string]client.Change, cursor string) {
	t.Helper()
	changes = map[string]client.Change{}
	for page, err := range c.ChangePages(t.Context(), collection, query, client.WithStrongConsistency()) {
		require.NoError(t, err)
		if query.Limit > 0 {
			require.LessOrEqual(t, len(page.Changes), query.Limit)
		}
		for _, change := range page.Changes {
			changes[change.Key] = change
		}
		cursor = page.NextCursor
	}
	return changes, cursor
}

// listFeedKeys returns the sorted keys of readChanges, of which deletes have the prefix "-".
func listFeedKeys(t *testing.T, c *client.Client, collection, cursor string) (keys []string) {
	t.Helper()
	changes, _ := readChanges(t, c, collection, client.ChangesQuery{Cursor: cursor})
	for key, change := range changes {
		keys = append(keys, map[bool]string{true: "-"}[change.Deleted]+key)
	}
	slices.Sort(keys)
	return keys
}

func writeKeys(t *testing.T, c *client.Client, collection string, keys ...string) {
	t.Helper()
	for _, text := range keys {
		if key, isDelete := strings.CutPrefix(text, "-"); isDelete {
			_, err := c.Delete(t.Context(), collection, []string{key})
			require.NoError(t, err)
		} else {
			insertRows(t, c, collection, client.Row{Key: key, Vector: make([]float32, 8), Attributes: map[string]any{"title": "title-of-" + key}})
		}
	}
}

func TestChangeFeedContract(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	for name, check := range map[string]func(*testing.T, *harness.Cluster){
		"HTTP": checkHTTPChanges, "VectorTypes": checkChangedVectors, "Parts": checkChangeParts, "HotShard": checkHotShardStarvesNoOther,
		"LargeRows": checkLargeChanges, "Wait": checkChangeWait, "OtherCollection": checkCursorOfAnotherCollection, "Command": checkChangesCommand,
	} {
		t.Run(name, func(t *testing.T) { check(t, cluster) })
	}
}

func checkHTTPChanges(t *testing.T, cluster *harness.Cluster) {
	api := newHTTPAPI(t, cluster)
	const schema = `{"name": "feed", "dimension": 2, "metric": "l2", "shard_count": 1`
	api.requireRejection("", schema+`, "tombstone_retention": "-1s"}`, http.StatusBadRequest, "tombstone_retention: value is -1s")
	require.Nil(t, api.post("", schema+`}`, http.StatusOK).fields["tombstone_retention"])
	api.requireRejection("", schema+`, "tombstone_retention": "60s"}`, http.StatusConflict, "exists with tombstone_retention 0s")
	api.requireRejection("/feed/changes", `{}`, http.StatusBadRequest, "changes requires a tombstone_retention")
	api.requireRejection("/feed/tombstone-retention", `{}`, http.StatusBadRequest, "retention: value is missing")
	api.requireRejection("/feed/tombstone-retention", `{"retention": "0.5s"}`, http.StatusBadRequest, "retention: value is 500ms")
	api.post("/missing/tombstone-retention", `{"retention": "60s"}`, http.StatusNotFound)
	require.Equal(t, "604800s", api.post("/feed/tombstone-retention", `{"retention": "604800s"}`, http.StatusOK).fields["tombstone_retention"])
	require.Equal(t, "604800s", api.send(http.MethodGet, "/feed", "", http.StatusOK).fields["tombstone_retention"])
	require.Equal(t, "604800s", api.post("", schema+`}`, http.StatusOK).fields["tombstone_retention"], "the original call can be repeated")

	api.post("/feed/insert", `{"rows": [{"key": "a", "vector": [9, 9]}, {"key": "b", "vector": [3, 4]}]}`, http.StatusOK)
	api.post("/feed/delete", `{"keys": ["a", "b"]}`, http.StatusOK)
	api.post("/feed/delete", `{"keys": ["b"]}`, http.StatusOK)
	api.post("/feed/insert", `{"rows": [{"key": "a", "vector": [1, 2], "attributes": {"id": 5}}]}`, http.StatusOK)
	page := api.post("/feed/changes", `{"consistency": "strong"}`, http.StatusOK).fields
	cursor := page["next_cursor"].(string)
	delete(page, "next_cursor")
	delete(page, "position")
	require.JSONEq(t, `{"is_caught_up": true, "remaining_count": "0", "changes": [
		{"key": "b", "deleted": true, "version": "0", "vector": [], "attributes": {}, "shard": 0, "position": "5"},
		{"key": "a", "deleted": false, "version": "0", "vector": [1, 2], "attributes": {"id": 5}, "shard": 0, "position": "6"}]}`, encodeJSON(t, page))
	page = api.post("/feed/changes", `{"cursor": "`+cursor+`", "wait": "0.05s"}`, http.StatusOK).fields
	require.Empty(t, page["changes"])
	require.Equal(t, cursor, page["next_cursor"])

	for body, expected := range map[string]string{
		`{"limit": 0}`: "limit: value is 0", `{"limit": 10001}`: "limit: value is 10001", `{"wait": "61s"}`: "wait: value is 1m1s", `{"wait": "-1s"}`: "wait: value is -1s",
		`{"part": 1}`: "part: value is 1", `{"part_count": 0}`: "part_count: value is 0", `{"part_count": 2}`: "expected 1 to the shard_count 1",
		`{"cursor": "` + cursor[1:] + `"}`: "cursor: value is", `{"use_stored_vectors": true}`: "use_stored_vectors",
	} {
		api.requireRejection("/feed/changes", body, http.StatusBadRequest, expected)
	}
	api.post("", `{"name": "other-feed", "dimension": 2, "metric": "l2", "shard_count": 1, "tombstone_retention": "60s"}`, http.StatusOK)
	api.requireRejection("/other-feed/changes", `{"cursor": "`+cursor+`"}`, http.StatusGone, "belongs to the collection with ID")
	require.Nil(t, api.post("/feed/tombstone-retention", `{"retention": "0s"}`, http.StatusOK).fields["tombstone_retention"])
	api.requireRejection("/feed/changes", `{"cursor": "`+cursor+`"}`, http.StatusBadRequest, "changes requires a tombstone_retention")
}

func checkChangedVectors(t *testing.T, cluster *harness.Cluster) {
	for _, vectorType := range []client.VectorType{client.Float32, client.Float16, client.BFloat16, client.Int8} {
		collection := cluster.CreateCollection(client.Collection{Name: string(vectorType), Dimension: 3, ShardCount: 1, VectorType: vectorType, TombstoneRetention: time.Hour})
		insertRows(t, cluster.Client, collection.Name, client.Row{Key: "a", Vector: []float32{0.1, -2.7, 3}, Attributes: map[string]any{"id": int64(1<<60 + 1)}})
		expected := getRows(t, cluster.Client, collection.Name, "a")[0]
		changes, _ := readChanges(t, cluster.Client, collection.Name, client.ChangesQuery{})
		require.Equal(t, expected, changes["a"].Row)
		page := newHTTPAPI(t, cluster).post("/"+collection.Name+"/changes", `{"consistency": "strong"}`, http.StatusOK).fields
		require.JSONEq(t, encodeJSON(t, expected.Vector), encodeJSON(t, page["changes"].([]any)[0].(map[string]any)["vector"]))
		changes, _ = readChanges(t, cluster.Client, collection.Name, client.ChangesQuery{OmitVectors: true})
		require.Equal(t, client.Row{Key: "a", Attributes: expected.Attributes}, changes["a"].Row)
	}
}

func checkChangeParts(t *testing.T, cluster *harness.Cluster) {
	collection := cluster.CreateCollection(client.Collection{Name: "parts", ShardCount: 7, TombstoneRetention: time.Hour})
	collection.InsertKeys(0, 300)
	collection.Flush()
	collection.InsertKeys(200, 500)
	collection.DeleteKeys(450, 600)
	all, changeCount := map[string]client.Change{}, 0
	for part := range 3 {
		changes, cursor := readChanges(t, cluster.Client, collection.Name, client.ChangesQuery{Part: part, PartCount: 3, Limit: 1 + 20*part})
		maps.Copy(all, changes)
		changeCount += len(changes)
		_, err := cluster.Client.Changes(t.Context(), collection.Name, client.ChangesQuery{Cursor: cursor})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		require.ErrorContains(t, err, fmt.Sprintf("belongs to part %d of 3", part))
	}
	require.Equal(t, 600, changeCount)
	expected, _ := readChanges(t, cluster.Client, collection.Name, client.ChangesQuery{})
	require.Equal(t, expected, all)
}

func checkHotShardStarvesNoOther(t *testing.T, cluster *harness.Cluster) {
	collection := cluster.CreateCollection(client.Collection{Name: "hot", ShardCount: 4, TombstoneRetention: time.Hour})
	collection.InsertKeys(0, 400)
	query, shards := client.ChangesQuery{Limit: 5}, map[int]bool{}
	for range collection.ShardCount {
		page, err := cluster.Client.Changes(t.Context(), collection.Name, query)
		require.NoError(t, err)
		require.Len(t, page.Changes, 5)
		require.False(t, page.IsCaughtUp)
		query.Cursor, shards[page.Changes[0].Shard] = page.NextCursor, true
	}
	require.Len(t, shards, collection.ShardCount, "each shard has its turn although the first still has a backlog")
}

func checkLargeChanges(t *testing.T, cluster *harness.Cluster) {
	collection := cluster.CreateCollection(client.Collection{Name: "large", ShardCount: 4, TombstoneRetention: time.Hour})
	attributes := map[string]any{"text": strings.Repeat("x", 16_000)}
	for index := range 10 {
		rows := make([]client.Row, 100)
		for offset := range rows {
			rows[offset] = client.Row{Key: fmt.Sprint(index, "-", offset), Vector: make([]float32, 8), Attributes: attributes}
		}
		insertRows(t, cluster.Client, collection.Name, rows...)
	}
	changes, _ := readChanges(t, cluster.Client, collection.Name, client.ChangesQuery{Limit: client.MaxRowCount})
	require.Len(t, changes, 1000)
}

func checkChangeWait(t *testing.T, cluster *harness.Cluster) {
	collection := cluster.CreateCollection(client.Collection{Name: "wait", TombstoneRetention: time.Hour})
	_, cursor := readChanges(t, cluster.Client, collection.Name, client.ChangesQuery{})
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	page, err := cluster.Client.Changes(ctx, collection.Name, client.ChangesQuery{Cursor: cursor, Wait: time.Minute})
	require.NoError(t, err, "the wait ends before the deadline")
	require.Equal(t, cursor, page.NextCursor)
	pages := make(chan client.ChangePage, 1)
	go func() {
		page, err = cluster.Client.Changes(t.Context(), collection.Name, client.ChangesQuery{Cursor: cursor, Wait: time.Minute})
		pages <- page
	}()
	select {
	case <-pages:
		require.Fail(t, "the call returned without a change")
	case <-time.After(3 * time.Second):
	}
	writeKeys(t, cluster.Client, collection.Name, "-absent")
	changes := (<-pages).Changes
	require.NoError(t, err)
	require.Len(t, changes, 1)
	require.True(t, changes[0].Deleted)
}

func checkCursorOfAnotherCollection(t *testing.T, cluster *harness.Cluster) {
	c, schema := cluster.Client, client.Collection{Name: "first", ShardCount: 1, TombstoneRetention: time.Hour}
	first := cluster.CreateCollection(schema)
	cluster.CreateCollection(client.Collection{Name: "second", ShardCount: 1, TombstoneRetention: time.Hour})
	_, err := c.SetAlias(t.Context(), "current", "first")
	require.NoError(t, err)
	writeKeys(t, c, "current", "a")
	_, cursor := readChanges(t, c, "current", client.ChangesQuery{})
	writeKeys(t, c, "current", "b")
	_, err = c.SetAlias(t.Context(), "current", "second")
	require.NoError(t, err)
	_, err = c.Changes(t.Context(), "current", client.ChangesQuery{Cursor: cursor})
	require.ErrorIs(t, err, client.ErrCursorExpired)
	require.Equal(t, []string{"b"}, listFeedKeys(t, c, "first", cursor))

	require.NoError(t, c.DropCollectionWithID(t.Context(), "first", first.ID))
	cluster.CreateCollection(schema)
	_, err = c.Changes(t.Context(), "first", client.ChangesQuery{Cursor: cursor})
	require.ErrorIs(t, err, client.ErrCursorExpired)
}

func checkChangesCommand(t *testing.T, cluster *harness.Cluster) {
	runCommand := func(arguments ...string) string {
		output, err := cluster.RunCommand(arguments...)
		require.NoError(t, err, output)
		return output
	}
	runCommand("collection", "create", "command", "--dimension=8", "--metric=l2", "--shard-count=1", "--tombstone-retention=1h")
	require.Contains(t, runCommand("collection", "describe", "command"), "1h0m0s")
	require.Contains(t, runCommand("collection", "tombstone-retention", "command", "2h", "--json"), `"tombstone_retention":"7200s"`)
	writeKeys(t, cluster.Client, "command", "a", "-b")
	var page client.ChangePage
	require.NoError(t, json.Unmarshal([]byte(runCommand("changes", "command", "--limit=1", "--include-vector", "--json")), &page))
	require.Equal(t, getRows(t, cluster.Client, "command", "a")[0], page.Changes[0].Row)
	require.Regexp(t, `^KEY.*\nb +delete +0 .*\nNext cursor: \S+\n$`, runCommand("changes", "command", "--cursor", page.NextCursor))
}

func TestTombstonesOutliveTheirRowsUntilTheRetentionEnds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, buildEagerCompactionConfig())
	c, collection := cluster.Client, cluster.CreateCollection(client.Collection{ShardCount: 1, TombstoneRetention: time.Minute})
	isStored := func(text string) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(readStoredObjects(t, cluster))), func(data string) bool { return strings.Contains(data, text) })
	}
	_, err := c.SetTombstoneRetention(t.Context(), collection.Name, 24*time.Hour)
	require.NoError(t, err)
	writeKeys(t, c, collection.Name, "takedown", "live")
	_, staleCursor := readChanges(t, c, collection.Name, client.ChangesQuery{})
	collection.Flush()
	writeKeys(t, c, collection.Name, "-takedown", "-never-existed", "later")
	harness.WaitUntil(t, "the deleted row is erased", func() bool { return isStored("title-of-later") && !isStored("title-of-takedown") })
	cluster.RestartNodes("flush", "query")
	require.Equal(t, []string{"-never-existed", "-takedown", "later"}, listFeedKeys(t, c, collection.Name, staleCursor))
	firstPage, err := c.Changes(t.Context(), collection.Name, client.ChangesQuery{Limit: 1})
	require.NoError(t, err)
	_, currentCursor := readChanges(t, c, collection.Name, client.ChangesQuery{})

	_, err = c.SetTombstoneRetention(t.Context(), collection.Name, time.Second)
	require.NoError(t, err)
	harness.WaitUntil(t, "the idle shard drops its tombstones", func() bool { return !isStored("takedown") && !isStored("never-existed") })
	harness.WaitUntil(t, "the cursor expires", func() bool {
		page, err := c.Changes(t.Context(), collection.Name, client.ChangesQuery{Cursor: staleCursor})
		if err == nil {
			require.Len(t, page.Changes, 3, "a replica with the earlier manifest returns every tombstone")
			return false
		}
		require.ErrorIs(t, err, client.ErrCursorExpired)
		return true
	})
	writeKeys(t, c, collection.Name, "last")
	require.Equal(t, []string{"last"}, listFeedKeys(t, c, collection.Name, currentCursor))
	require.Subset(t, listFeedKeys(t, c, collection.Name, firstPage.NextCursor), []string{"last", "later"}, "a first read has missed no delete that preceded it")
}

func TestCopiesOfACollectionKeepItsRetentionAndTombstones(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, buildEagerCompactionConfig())
	c, collection := cluster.Client, cluster.CreateCollection(client.Collection{ShardCount: 2})
	_, err := c.SetTombstoneRetention(t.Context(), collection.Name, time.Hour)
	require.NoError(t, err)
	writeKeys(t, c, collection.Name, "live", "deleted", "-deleted", "-absent")
	requireCopy := func(target *harness.Cluster, name string) {
		t.Helper()
		described, err := target.Client.DescribeCollection(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, time.Hour, described.TombstoneRetention)
		require.Equal(t, []string{"-absent", "-deleted", "live"}, listFeedKeys(t, target.Client, name, ""))
	}
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	output, err := cluster.RunCommand("backup", "--to", "file://"+backupDirectory)
	require.NoError(t, err, output)
	collection.Flush()
	for _, source := range []string{backupDirectory, filepath.Join(cluster.DataDirectory, "objects")} {
		if source != backupDirectory {
			cluster.StopNodes("flush")
		}
		target := harness.StartCluster(t, buildEagerCompactionConfig())
		output, err = target.RunCommand("restore", "--from", "file://"+source)
		require.NoError(t, err, output)
		requireCopy(target, collection.Name)
	}
	cluster.StartNodes("flush")

	_, err = c.CreateSnapshot(t.Context(), collection.Name, client.SnapshotOptions{Name: "pinned"})
	require.NoError(t, err)
	_, err = c.RestoreSnapshot(t.Context(), collection.Name, "pinned", client.RestoreOptions{TargetName: "restored"})
	require.NoError(t, err)
	requireCopy(cluster, "restored")
	require.NoError(t, c.DropCollection(t.Context(), collection.Name))
	_, err = c.UndropCollection(t.Context(), collection.Name, "", client.RestoreOptions{})
	require.NoError(t, err)
	requireCopy(cluster, collection.Name)
}

func TestRetentionIsRefusedUntilTheUpgradeCompletes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	holdEmptyClusterAtVersion(t, cluster, feature.Version4)
	const expected = "tombstone_retention requires feature version 5, but the cluster has 4"
	_, err := cluster.Client.CreateCollection(t.Context(), client.Collection{Name: "test", Dimension: 2, Metric: client.L2, TombstoneRetention: time.Hour})
	require.ErrorContains(t, err, expected)
	collection := cluster.CreateCollection(client.Collection{ShardCount: 1})
	_, err = cluster.Client.SetTombstoneRetention(t.Context(), collection.Name, time.Hour)
	require.ErrorContains(t, err, expected)
}

func TestScopedReadKeyFollowsOnlyItsCollectionAndCannotSetTheRetention(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	key, err := harness.RunCommand(t, "credentials", "--output-dir", string(c.bundle), "--add-key", "read", "--collections", "photos")
	require.NoError(t, err)
	scoped := c.NewClient(client.Config{TLS: c.tlsConfig, APIKey: strings.TrimSpace(key)})
	for _, name := range []string{"photos", "other"} {
		c.CreateCollection(client.Collection{Name: name, ShardCount: 1, TombstoneRetention: time.Hour})
	}
	harness.WaitUntil(t, "the gateway accepts the key", func() bool {
		_, err := scoped.Changes(t.Context(), "photos", client.ChangesQuery{})
		return err == nil
	})
	_, err = scoped.Changes(t.Context(), "other", client.ChangesQuery{})
	require.ErrorIs(t, err, client.ErrAccessDenied)
	_, err = scoped.SetTombstoneRetention(t.Context(), "photos", 0)
	require.ErrorIs(t, err, client.ErrAccessDenied)
}
