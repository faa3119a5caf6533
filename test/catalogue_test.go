package test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const isNewerRevision = "attributes.revision < new.revision"

func makePhoto(key string, attributes map[string]any) client.Row {
	return client.Row{Key: key, Vector: []float32{0.1, float32(len(key))}, Attributes: attributes}
}

// insertPhotos inserts the keys photo-0 to photo-(count-1), with contributor index%10.
func insertPhotos(t *testing.T, c *client.Client, collection string, count int) (keys []string) {
	var rows []client.Row
	for index := range count {
		keys = append(keys, fmt.Sprint("photo-", index))
		rows = append(rows, makePhoto(keys[index], map[string]any{"contributor": index % 10}))
	}
	for batch := range slices.Chunk(rows, client.MaxRowCount) {
		insertRows(t, c, collection, batch...)
	}
	return keys
}

func scanKeys(t *testing.T, c *client.Client, collection string, query client.ScanQuery, afterPage func(pageIndex int)) (keys []string) {
	t.Helper()
	pageIndex := 0
	for page, err := range c.ScanPages(harness.NewContext(t), collection, query) {
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Rows), query.Limit)
		for _, row := range page.Rows {
			keys = append(keys, row.Key)
		}
		if pageIndex++; afterPage != nil {
			afterPage(pageIndex)
		}
	}
	slices.Sort(keys)
	return keys
}

// repeatInBackground calls action repeatedly on each of workerCount goroutines, until stop is called.
func repeatInBackground(t *testing.T, workerCount int, action func(ctx context.Context, iteration int) error) (stop func()) {
	var workers errgroup.Group
	var isStopped atomic.Bool
	var iteration atomic.Int64
	for range workerCount {
		workers.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				err = action(t.Context(), int(iteration.Add(1)))
			}
			return err
		})
	}
	return func() {
		isStopped.Store(true)
		require.NoError(t, workers.Wait())
	}
}

func TestCatalogueOverHTTP(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	api := newHTTPAPI(t, cluster)
	api.post("", `{"name": "p", "dimension": 2, "metric": "l2", "shard_count": 3}`, http.StatusOK)
	requireSkipped := func(path, body string, expected ...any) {
		t.Helper()
		require.Equal(t, append([]any{}, expected...), api.post(path, body, http.StatusOK).fields["skipped_keys"])
	}
	requireAttributes := func(key, expected string) {
		t.Helper()
		api.requireResult("/p/get", `{"keys": ["`+key+`"], "consistency": "strong"}`, `{"rows": [{"key": "`+key+`", "vector": [1, 2], "attributes": `+expected+`}]}`)
	}
	skippedAll := api.post("/p/update", `{"rows": [{"key": "a", "set": {"x": 1}}]}`, http.StatusOK).fields
	require.Equal(t, []any{}, skippedAll["shard_positions"])
	api.requireResult("/p/count", fmt.Sprintf(`{"positions": [%q]}`, skippedAll["position"]), `{"row_count": "0"}`)

	requireSkipped("/p/insert", `{"rows": [{"key": "a", "vector": [1, 2]}], "must_exist": true}`, "a")
	requireSkipped("/p/insert", `{"condition": "`+isNewerRevision+`", "rows": [
		{"key": "a", "vector": [1, 2], "attributes": {"revision": 2, "x": 1, "y": 1, "z": {"n": 1}}},
		{"key": "a", "vector": [3, 4], "attributes": {"revision": 1}}, {"key": "a", "vector": [3, 4]}, {"key": "b", "vector": [1, 2]}]}`, "a", "a")
	requireSkipped("/p/update", `{"rows": [{"key": "c"}, {"key": "a", "set": {"x": null, "w": [1]}, "remove": ["y", "absent"]}, {"key": "a", "set": {"z": 2}}]}`, "c")
	requireAttributes("a", `{"revision": 2, "w": [1], "z": 2}`)
	requireSkipped("/p/update", `{"condition": "new.z == 2 && new.revision > attributes.revision", "rows": [
		{"key": "a", "set": {"revision": 3}}, {"key": "a", "set": {"revision": 3, "late": true}}, {"key": "b", "set": {"revision": 1}}]}`, "a", "b")
	requireAttributes("a", `{"revision": 3, "w": [1], "z": 2}`)

	// A condition that cannot be evaluated skips the row and lists it, in every kind of write.
	const unevaluable = `"condition": "attributes.absent == 1"`
	requireSkipped("/p/insert", `{"rows": [{"key": "a", "vector": [3, 4]}], `+unevaluable+"}", "a")
	requireSkipped("/p/update", `{"rows": [{"key": "a", "set": {"z": 3}}], `+unevaluable+"}", "a")
	requireSkipped("/p/delete", `{"keys": ["a"], `+unevaluable+"}", "a")
	requireAttributes("a", `{"revision": 3, "w": [1], "z": 2}`)

	large := strings.Repeat("x", 9000)
	requireSkipped("/p/update", `{"rows": [{"key": "b", "set": {"first": "`+large+`"}}]}`)
	for _, invalid := range [][3]string{
		{"update", `{"rows": []}`, "rows: list is empty"},
		{"update", `{"rows": [{"key": "a", "set": {"x": 1}, "remove": ["x"]}]}`, `rows[0].remove: attribute "x" is also in set`},
		{"update", `{"rows": [{"key": "a", "vector": [1, 2]}]}`, `unknown field "vector"`},
		{"update", `{"rows": [{"key": "a", "set": {"x": 1}}, {"key": "b", "set": {"second": "` + large + `"}}]}`, "rows[1].set: size exceeds the limit"},
		{"update", `{"rows": [{"key": "a"}], "condition": "revision <"}`, "condition: expression"},
		{"delete", `{"keys": ["a"], "condition": "new.x == 1"}`, "undeclared reference to 'new'"},
		{"delete", `{"filter": ""}`, "non-empty filter"},
		{"delete", `{"filter": " "}`, "filter: expression"},
		{"delete", `{"filter": "true", "keys": ["a"]}`, "filter is set together with 1 keys"},
		{"count", `{"filter": "new.x == 1"}`, "filter: expression"},
		{"scan", `{"limit": 10001}`, "limit: value is 10001"},
		{"scan", `{"cursor": "AQ"}`, `cursor: value is "AQ"`},
	} {
		require.Contains(t, api.post("/p/"+invalid[0], invalid[1], http.StatusBadRequest).fields["message"], invalid[2])
	}
	requireAttributes("a", `{"revision": 3, "w": [1], "z": 2}`)

	api.requireResult("/p/count", `{"filter": "attributes.z == 2"}`, `{"row_count": "1"}`)
	api.requireResult("/p/scan", `{"filter": "key == 'a'", "limit": 1, "include_vector": true}`,
		`{"rows": [{"key": "a", "vector": [1, 2], "attributes": {"revision": 3, "w": [1], "z": 2}}], "next_cursor": ""}`)
	cursor := api.post("/p/scan", `{"limit": 1}`, http.StatusOK).fields["next_cursor"]
	api.post("", `{"name": "q", "dimension": 2, "metric": "l2", "shard_count": 3}`, http.StatusOK)
	require.Contains(t, api.post("/q/scan", fmt.Sprintf(`{"cursor": %q}`, cursor), http.StatusBadRequest).fields["message"], "belongs to another collection")

	_, err := cluster.Client.SetAlias(t.Context(), "current", "p")
	require.NoError(t, err)
	_, err = cluster.Client.SetAlias(t.Context(), "current", "q")
	require.NoError(t, err)
	require.Len(t, api.post("/current/scan", fmt.Sprintf(`{"cursor": %q}`, cursor), http.StatusOK).fields["rows"], 1, "a scan stays on its collection")

	requireSkipped("/p/delete", `{"keys": ["a", "b", "a", "c"], "condition": "attributes.revision == 3"}`, "b", "a", "c")
	require.Equal(t, "1", api.post("/p/delete", `{"filter": "true", "request_id": "first"}`, http.StatusOK).fields["deleted_count"])
	require.Equal(t, "0", api.post("/p/delete", `{"filter": "true", "request_id": "second"}`, http.StatusOK).fields["deleted_count"])
}

func TestUpdateKeepsTheStoredVector(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	for _, vectorType := range []client.VectorType{client.Float32, client.Float16, client.BFloat16, client.Int8} {
		name := cluster.CreateCollection(client.Collection{Name: string(vectorType), Dimension: 4, Metric: client.Cosine, VectorType: vectorType}).Name
		insertRows(t, cluster.Client, name, client.Row{Key: "a", Vector: []float32{0.1, float32(math.Copysign(0, -1)), 1e-40, -3e-7}, Attributes: map[string]any{"id": int64(1<<60 + 1)}})
		before := getRows(t, cluster.Client, name, "a")[0]
		_, err := cluster.Client.Update(t.Context(), name, []client.RowUpdate{{Key: "a", Set: map[string]any{"other": uint64(1<<63 + 1), "absent": nil}}})
		require.NoError(t, err)
		page, err := cluster.Client.Scan(t.Context(), name, client.ScanQuery{IncludeVector: true})
		require.NoError(t, err)
		require.Equal(t, map[string]any{"id": int64(1<<60 + 1), "other": uint64(1<<63 + 1)}, page.Rows[0].Attributes)
		for index, component := range before.Vector {
			require.Equal(t, math.Float32bits(component), math.Float32bits(page.Rows[0].Vector[index]), "%s component %d", vectorType, index)
		}
	}
}

func TestRetryReturnsTheFirstOutcomeAfterFailovers(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 2})
	var gateways []*client.Client
	for _, address := range cluster.GetGRPCAddresses() {
		gateways = append(gateways, cluster.NewClient(client.Config{Addresses: []string{address}}))
	}
	keys := insertPhotos(t, cluster.Client, collection.Name, 30)
	update := func(c *client.Client, requestID, condition string) (client.WriteResult, error) {
		var rows []client.RowUpdate
		for _, key := range keys {
			rows = append(rows, client.RowUpdate{Key: key, Set: map[string]any{requestID: strings.Repeat("x", 5000)}})
		}
		return c.Update(harness.NewContext(t), collection.Name, rows, client.WithRequestID(requestID), client.WithCondition(condition))
	}
	conditions := map[string]string{"some": "attributes.contributor < 3", "none": "attributes.contributor == 99", "all": "attributes.contributor < 10"}
	first := map[string]client.WriteResult{}
	for requestID, skippedCount := range map[string]int{"some": 21, "none": 30, "all": 0} {
		result, err := update(gateways[0], requestID, conditions[requestID])
		require.NoError(t, err)
		require.Len(t, result.SkippedKeys, skippedCount)
		first[requestID] = result
	}
	// The retry table stores the writes of a producer apart from those with a request_id.
	requireProducerSkips := func(gatewayIndex int) {
		connection, err := grpc.NewClient(cluster.GetGRPCAddresses()[gatewayIndex], grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		defer connection.Close()
		stub := veclogv1.NewVeclogClient(connection)
		response, err := stub.Delete(harness.NewContext(t), &veclogv1.DeleteRequest{
			Collection: collection.Name, ExpectedId: collection.ID, WriteTicket: fetchTicket(t, stub),
			Keys: keys, Condition: conditions["none"], Producer: &veclogv1.Producer{Id: make([]byte, 16), Sequence: 1, LowestPendingSequence: 1},
		})
		require.NoError(t, err)
		require.Equal(t, keys, response.SkippedKeys)
	}
	requireProducerSkips(0)
	// A new evaluation would now have the opposite outcome, or exceed the size limit.
	expected := map[string]any{"contributor": 99.0}
	insertRows(t, cluster.Client, collection.Name, makePhoto(keys[0], map[string]any{"contributor": 99, "large": strings.Repeat("x", 15000)}))
	for _, key := range keys[1:] {
		insertRows(t, cluster.Client, collection.Name, makePhoto(key, expected))
	}
	collection.Flush()
	for _, target := range []string{"log-0", "log-1", "log-2", "log"} {
		cluster.KillNodes(target)
		if target == "log" {
			cluster.StartNodes(target)
		}
		for requestID, condition := range conditions {
			result, err := update(gateways[1], requestID, condition)
			require.NoError(t, err)
			require.Equal(t, first[requestID].SkippedKeys, result.SkippedKeys, requestID)
			require.Equal(t, fmt.Sprint(first[requestID].ShardPositions), fmt.Sprint(result.ShardPositions), requestID)
		}
		if requireProducerSkips(1); target != "log" {
			cluster.StartNodes(target)
		}
	}
	for _, row := range getRows(t, cluster.Client, collection.Name, keys[1:]...) {
		require.Equal(t, expected, row.Attributes)
	}
	_, err := update(gateways[1], "some", conditions["all"])
	require.ErrorContains(t, err, "already used")
}

func TestConcurrentUpdatesOfOneKeyAllSurvive(t *testing.T) {
	t.Parallel()
	const writerCount, updateCount = 24, 12
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1})
	insertRows(t, cluster.Client, collection.Name, makePhoto("hot", nil))
	ctx, expected := harness.NewContext(t), map[string]any{}
	var writers errgroup.Group
	var doneCount atomic.Int64
	for writer := range writerCount {
		name := fmt.Sprint("w", writer)
		expected[name] = float64(updateCount)
		writers.Go(func() error {
			// The condition is false if an earlier update was lost, or if this one is evaluated again after it committed.
			condition := client.WithCondition(fmt.Sprintf("(has(attributes.%s) ? attributes.%[1]s : 0.0) + 1.0 == new.%[1]s", name))
			for value := 1; value <= updateCount; value++ {
				result, err := cluster.Client.Update(ctx, collection.Name, []client.RowUpdate{{Key: "hot", Set: map[string]any{name: value}}}, condition)
				if doneCount.Add(1); err != nil || len(result.SkippedKeys) > 0 {
					doneCount.Add(writerCount * updateCount)
					return fmt.Errorf("update %d of %s: skipped %q, error %w", value, name, result.SkippedKeys, err)
				}
			}
			return nil
		})
	}
	for round := int64(1); round <= 2; round++ {
		harness.WaitUntil(t, "updates succeed", func() bool { return doneCount.Load() >= round*writerCount })
		var leader string
		harness.WaitUntil(t, "the shard has a leader", func() bool {
			leader = collection.ListShards()[0].LogLeader
			return leader != ""
		})
		cluster.RestartNodes(leader)
	}
	require.NoError(t, writers.Wait())
	require.Equal(t, expected, getRows(t, cluster.Client, collection.Name, "hot")[0].Attributes)
}

func TestScanAndDeleteByFilterDuringRewrites(t *testing.T) {
	t.Parallel()
	const rowCount = 8000
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 5})
	c, name := cluster.Client, collection.Name
	keys := insertPhotos(t, c, name, rowCount)
	keysByContributor := map[int][]string{}
	for index, key := range keys {
		keysByContributor[index%10] = append(keysByContributor[index%10], key)
	}
	stop := repeatInBackground(t, 2, func(ctx context.Context, iteration int) error {
		var rows []client.Row
		for index := iteration % 97; index < rowCount; index += 97 {
			rows = append(rows, makePhoto(keys[index], map[string]any{"contributor": index % 10, "iteration": iteration}))
		}
		_, err := c.Insert(ctx, name, rows)
		return err
	})
	require.Equal(t, slices.Sorted(slices.Values(keys)), scanKeys(t, c, name, client.ScanQuery{Limit: 333}, func(pageIndex int) {
		if target, exists := map[int]string{5: "query-0", 10: "query-1", 15: "gateway-0"}[pageIndex]; exists {
			collection.Flush()
			cluster.RestartNodes(target)
		}
	}))
	require.Equal(t, slices.Sorted(slices.Values(keysByContributor[3])), scanKeys(t, c, name, client.ScanQuery{Filter: "attributes.contributor == 3", Limit: 50}, nil))
	stop()

	// These rewrites keep contributor 3's rows matching, and never bring one back.
	stop = repeatInBackground(t, 4, func(ctx context.Context, iteration int) error {
		var rows []client.RowUpdate
		for _, key := range keysByContributor[3][iteration%8*100:][:100] {
			rows = append(rows, client.RowUpdate{Key: key, Set: map[string]any{"iteration": iteration}})
		}
		_, err := c.Update(ctx, name, rows)
		return err
	})
	// These move contributor 4's rows to another. Each is either deleted first, or spared.
	isSpared := map[string]bool{}
	var mover errgroup.Group
	mover.Go(func() error {
		for batch := range slices.Chunk(keysByContributor[4], 40) {
			var rows []client.RowUpdate
			for _, key := range batch {
				rows, isSpared[key] = append(rows, client.RowUpdate{Key: key, Set: map[string]any{"contributor": 44}}), true
			}
			result, err := c.Update(t.Context(), name, rows)
			if err != nil {
				return err
			}
			for _, key := range result.SkippedKeys {
				delete(isSpared, key)
			}
		}
		return nil
	})
	// With one gateway the client cannot fail over, which would start a new deleted_count.
	deleter := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]})
	result, err := deleter.DeleteByFilter(harness.NewContext(t), name, "attributes.contributor in [3, 4]")
	require.NoError(t, err)
	require.NoError(t, mover.Wait())
	stop()
	require.EqualValues(t, 2*rowCount/10-len(isSpared), result.DeletedCount)
	_, err = c.Count(t.Context(), name, client.WithPositions(result.Position)) // This adds the position to the session.
	require.NoError(t, err)
	require.Equal(t, slices.Sorted(maps.Keys(isSpared)), scanKeys(t, c, name, client.ScanQuery{Filter: "attributes.contributor in [3, 4, 44]", Limit: 1000}, nil))
	counted, err := c.CountByFilter(t.Context(), name, "!(attributes.contributor in [3, 4, 44])")
	require.NoError(t, err)
	require.EqualValues(t, 8*rowCount/10, counted.RowCount)
}

func TestUpdateIsNotStarvedByInserts(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	name := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1}).Name
	insertRows(t, cluster.Client, name, makePhoto("hot", nil))
	// Each read now takes far longer than the time between two inserts, so only a reservation lets an update succeed.
	for _, node := range cluster.SelectNodes("query") {
		cluster.AddFaults("gateway", faults.Rule{Point: "network.receive", Subject: node.Address, Action: faults.Delay, Delay: 50 * time.Millisecond})
	}
	defer repeatInBackground(t, 16, func(ctx context.Context, _ int) error {
		_, err := cluster.Client.Insert(ctx, name, []client.Row{makePhoto("hot", nil)})
		return err
	})()
	for value := range 3 {
		result, err := cluster.Client.Update(harness.NewContext(t), name, []client.RowUpdate{{Key: "hot", Set: map[string]any{"x": value}}})
		require.NoError(t, err)
		require.Empty(t, result.SkippedKeys)
	}
}

func TestCatalogueCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	insertPhotos(t, cluster.Client, cluster.CreateCollection(client.Collection{Dimension: 2}).Name, 20)
	for _, step := range [][]string{
		{`Updated 1 of 2 rows, and skipped ["absent"]`, "update", "test", "photo-1", "absent", "--set", `{"revision": 2, "contributor": null}`},
		{`"skipped_keys":["photo-1"]`, "insert", "test", "photo-1", "--vector", "1,2", "--attributes", `{"revision": 1}`, "--condition", isNewerRevision, "--json"},
		{`skipped ["absent"]`, "insert", "test", "absent", "--vector", "1,2", "--must-exist"},
		{`photo-1  {"revision":2}  [0.1,7]`, "scan", "test", "--filter", "has(attributes.revision)", "--include-vector"},
		{"Next cursor: ", "scan", "test", "--limit", "3"},
		{`skipped ["photo-1"]`, "delete", "test", "photo-1", "photo-2", "--condition", "attributes.contributor == 2"},
		{"Deleted 3 rows", "delete", "test", "--filter", "attributes.contributor in [2, 3]"},
		{`"row_count":3`, "count", "test", "--filter", "attributes.contributor < 4", "--json"},
	} {
		output, err := cluster.RunCommand(step[1:]...)
		require.NoError(t, err, output)
		require.Contains(t, output, step[0])
	}
	_, err := cluster.RunCommand("delete", "test", "--filter", "")
	require.Error(t, err)
}

func TestCatalogueLoadUnderFaults(t *testing.T) {
	t.Parallel()
	config := buildIndexConfig(2)
	config.LogNodeCount, config.GatewayCount = 3, 2
	cluster := harness.StartCluster(t, config)
	collection := cluster.CreateIndexedCollection(client.Collection{})
	collection.InsertKeys(0, trainingRowCount+1000)
	collection.WaitUntilIndexReady()
	catalogue := cluster.CreateCollection(client.Collection{Name: "catalogue", Dimension: load.CatalogueDimension, ShardCount: 3})
	declared := cluster.CreateCollection(load.NewDeclaredCollection("declared"))
	background := collection.StartLoad(load.Config{KeyCount: 100, DeleteFraction: 0.2, CatalogueCollection: catalogue.Name, DeclaredCollection: declared.Name})
	waitForProgress := func() {
		start := background.GetStatistics()
		harness.WaitUntil(t, "catalogue requests succeed", func() bool {
			current := background.GetStatistics()
			return current.UpdateCount >= start.UpdateCount+20 && current.ScanCount >= start.ScanCount+2 &&
				current.OrderedScanCount >= start.OrderedScanCount+2 && current.CatalogueStepCount >= start.CatalogueStepCount+40
		})
	}
	for _, node := range []string{"log-0", "query-0", "gateway-0", "log-1", "log-2"} {
		waitForProgress()
		cluster.RestartNodes(node)
	}
	waitForProgress()
	background.StopAndVerify()
}
