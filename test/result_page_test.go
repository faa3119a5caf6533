package test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// selectPage applies the group_by, group_size, offset and top_k of query to all hits.
func selectPage(hits []client.Hit, query client.Query) []client.Hit {
	hitCounts := map[any]int{}
	hits = slices.DeleteFunc(slices.Clone(hits), func(hit client.Hit) bool {
		var value any = hit.Attributes
		for name := range strings.SplitSeq(query.GroupBy, ".") {
			object, _ := value.(map[string]any)
			value = object[name]
		}
		switch value.(type) {
		case string, float64, bool:
			hitCounts[value]++
			return hitCounts[value] > max(query.GroupSize, 1)
		}
		return false
	})
	return hits[min(query.Offset, len(hits)):min(query.Offset+query.TopK, len(hits))]
}

// buildShootRows returns rows of which the first 3,000 are near-duplicates in two shoots. The others are in shoots of 10.
func buildShootRows(c *syntheticCollection, random *rand.Rand, rowCount int) (rows []client.Row) {
	for index := range rowCount {
		shoot := index / 10
		if index < 3000 {
			shoot = index / 2000
		}
		vector := buildVector(c.generator.FillRow, uint64(shoot))
		for component := range vector {
			vector[component] += 0.01 * random.Float32()
		}
		attributes := map[string]any{"shoot": shoot, "camera": map[string]any{"make": fmt.Sprint("make-", shoot%7), "year": 2000}}
		if index%3 > 0 {
			attributes["mixed"] = []any{1, "1", true, "2026-01-31", "20260131", []string{"1"}}[index%1009%6]
		}
		rows = append(rows, client.Row{Key: strconv.Itoa(index), Vector: vector, Attributes: attributes})
	}
	return rows
}

func TestResultPages(t *testing.T) {
	const rowCount = 8000
	c := startSyntheticCollection(t, buildIndexConfig(3), client.Collection{VectorType: client.Float16})
	random := rand.New(rand.NewPCG(1, 2))
	for batch := range slices.Chunk(buildShootRows(c, random, rowCount), 2000) {
		insertRows(t, c.cluster.Client, c.Name, batch...)
	}
	c.waitForNewCodebook(nil)
	var queries []client.Query
	var pages [][]client.Hit
	for range 15 {
		base := client.Query{
			Key: strconv.Itoa(random.IntN(rowCount)), TopK: rowCount,
			Filter: []string{"", "attributes.shoot != 1", `!key.endsWith("7") && key >= "2"`}[random.IntN(3)],
		}
		all := c.searchExactly(base)
		for _, base.GroupBy = range []string{"", "shoot", "shoot", "camera.make", "mixed", "absent"} {
			query := base
			if query.TopK, query.Offset = []int{1, 10, 100}[random.IntN(3)], []int{0, 0, 5, 100}[random.IntN(4)]; query.GroupBy != "" {
				query.GroupSize = []int{0, 1, 3, 50}[random.IntN(4)]
			}
			queries, pages = append(queries, query), append(pages, selectPage(all, query))
		}
	}

	for index, query := range queries {
		require.Equal(t, pages[index], c.searchExactly(query), "%+v", query)
		if query.Offset > 0 {
			// After exact earlier pages, an exact answer must equal the page of the whole ranking.
			query.TopK, query.Offset, query.Exact = query.Offset, 0, true
			queries[index].PageToken = c.runSearch(query).NextPageToken
		}
	}
	results, err := c.cluster.Client.BatchSearch(t.Context(), c.Name, queries, client.WithStrongConsistency())
	require.NoError(t, err)
	approximateCount := 0
	for index, result := range results {
		query := queries[index]
		if query.Offset = 0; result.Exact {
			require.Equal(t, pages[index], result.Hits, "%+v", query)
		} else {
			require.Equal(t, selectPage(result.Hits, query), result.Hits, "%+v", query)
		}
		if !result.Exact {
			approximateCount++
		}
		if queries[index].Exact, queries[index].PageToken = true, ""; queries[index].Offset == 0 && query.Filter == "" {
			require.Equal(t, query.Key, result.Hits[0].Key)
		}
	}
	require.Positive(t, approximateCount)
	results, err = c.cluster.Client.BatchSearch(t.Context(), c.Name, queries)
	require.NoError(t, err)
	for index, result := range results {
		require.Equal(t, pages[index], result.Hits, "%+v", queries[index])
	}

	// Each query finds 10 of 500 shoots, so the standard error of the recall is below 0.005.
	foundCount, queryCount := 0, 300
	for index := range queryCount {
		query := client.Query{Vector: buildVector(c.generator.FillQuery, uint64(index)), GroupBy: "shoot", IncludeVector: true, OutputAttributes: []string{"camera.year"}}
		expected, actual := c.searchExactly(query), c.runSearch(query).Hits
		for _, hit := range actual {
			if slices.ContainsFunc(expected, func(other client.Hit) bool { return other.Key == hit.Key }) {
				foundCount++
			}
		}
		require.Equal(t, getRows(t, c.cluster.Client, c.Name, actual[0].Key)[0].Vector, actual[0].Vector)
		require.Equal(t, map[string]any{"camera": map[string]any{"year": 2000.0}}, actual[0].Attributes)
	}
	t.Log("recall of grouped searches:", float64(foundCount)/float64(10*queryCount))
	require.Greater(t, float64(foundCount)/float64(10*queryCount), minRecall)
}

func TestResultOptionsOverEachInterface(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{LogNodeCount: 1})
	for _, name := range []string{"photos", "other"} {
		cluster.CreateCollection(client.Collection{Name: name, Dimension: 2})
	}
	api := newHTTPAPI(t, cluster)
	position := api.post("/photos/insert", `{"rows": [
		{"key": "a", "vector": [0, 0], "attributes": {"shoot": 1, "title": "A"}}, {"key": "b", "vector": [1, 0], "attributes": {"shoot": 1}},
		{"key": "c", "vector": [2, 0], "attributes": {"shoot": 2, "title": "C"}}, {"key": "d", "vector": [3, 0]}]}`, http.StatusOK).fields["position"]
	searches := []string{
		`{"key": "a", "group_by": "shoot", "offset": 1, "include_vector": true, "output_attributes": ["title"]}`,
		`{"vector": [0, 0], "filter": "key in ['b']", "output_attributes": []}`,
		`{"key": "a", "offset": 4}`,
	}
	expectedHits := []string{
		`[{"key": "c", "distance": 4, "vector": [2, 0], "attributes": {"title": "C"}}, {"key": "d", "distance": 9, "vector": [3, 0], "attributes": {}}]`,
		`[{"key": "b", "distance": 1, "attributes": {}}]`,
		`[]`,
	}
	batch := api.post("/photos/batch-search", fmt.Sprintf(`{"positions": [%q], "searches": [%s]}`, position, strings.Join(searches, ",")), http.StatusOK)
	require.Len(t, batch.fields["results"], len(searches))
	for index, result := range batch.fields["results"].([]any) {
		require.JSONEq(t, expectedHits[index], encodeJSON(t, result.(map[string]any)["hits"]))
		require.Equal(t, batch.fields["position"], result.(map[string]any)["position"])
		require.JSONEq(t, expectedHits[index], encodeJSON(t, api.post("/photos/search", searches[index], http.StatusOK).fields["hits"]))
	}

	for option, message := range map[string]string{
		`"offset": 16375`:                                     "offset: value is 16375, so offset + top_k is 16385, expected at most 16384",
		`"offset": 4294967295`:                                "offset: value is 4294967295",
		`"offset": -1`:                                        "offset: value is -1",
		`"group_size": 2`:                                     "group_size: value is 2, expected none because group_by is empty",
		`"group_by": "shoot", "group_size": 0`:                "group_size: value is 0, expected 1 to 16384",
		`"output_attributes": ["a", ""]`:                      `output_attributes[1]: value is ""`,
		`"output_attributes": ["a"], "omit_attributes": true`: "expected none because omit_attributes is set",
		`"consistency": "eventual"`:                           `consistency: value is "eventual"`,
		`"positions": ["x"]`:                                  `positions[0]: value "x"`,
	} {
		api.requireRejection("/photos/search", `{"key": "a", `+option+`}`, http.StatusBadRequest, message)
		api.requireRejection("/photos/batch-search", `{"searches": [{"key": "a"}, {"key": "a", `+option+`}]}`, http.StatusBadRequest, message)
	}
	repeatSearch := func(search string, count int) string {
		return `{"searches": [` + strings.Join(slices.Repeat([]string{search}, count), ",") + `]}`
	}
	api.post("/photos/batch-search", repeatSearch(`{"key": "a", "top_k": 64}`, 1024), http.StatusOK)
	api.requireRejection("/photos/batch-search", repeatSearch(`{"key": "a", "top_k": 65}`, 1024), http.StatusBadRequest, "add up to 66560, expected at most 65536")
	api.requireRejection("/photos/batch-search", repeatSearch(`{"key": "a"}`, 1025), http.StatusBadRequest, "1025 elements exceed the limit of 1024")
	api.requireRejection("/photos/batch-search", `{}`, http.StatusBadRequest, "searches: list is empty")
	api.requireRejection("/photos/batch-search", `{"searches": [{"key": "a"}, {"key": "x"}]}`, http.StatusNotFound, `searches[1]: key "x" does not exist`)
	api.requireRejection("/other/batch-search", `{"searches": [{"key": "a", "collection": "photos"}]}`, http.StatusBadRequest, `unknown field "collection"`)

	connection, err := grpc.NewClient(cluster.SelectNodes("gateway")[0].GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	photos, err := cluster.Client.DescribeCollection(t.Context(), "photos")
	require.NoError(t, err)
	for field, search := range map[string]*veclogv1.SearchRequest{"collection": {Key: "a", Collection: "photos"}, "expected_id": {Key: "a", ExpectedId: photos.ID}} {
		_, err = veclogv1.NewVeclogClient(connection).BatchSearch(t.Context(), &veclogv1.BatchSearchRequest{Collection: "other", Searches: []*veclogv1.SearchRequest{search}})
		require.ErrorContains(t, err, "searches[0]: "+field+": value is")
	}

	path := filepath.Join(t.TempDir(), "searches.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(searches, "\n")), 0o600))
	output, err := cluster.RunCommand("batch-search", "photos", path, "--json")
	require.NoError(t, err, output)
	var printed struct{ Results []client.SearchResult }
	require.NoError(t, json.Unmarshal([]byte(output), &printed))
	require.Equal(t, []client.Hit{{Key: "b", Distance: 1}}, printed.Results[1].Hits)
	output, err = cluster.RunCommand("search", "photos", "--key=a", "--group-by=shoot", "--offset=1", "--include-vector", "--output-attributes=title", "--json")
	require.NoError(t, err, output)
	require.JSONEq(t, encodeJSON(t, printed.Results[0]), output)
	output, err = cluster.RunCommand("search", "photos", "--key=a", "--top-k=1", "--output-attributes=")
	require.NoError(t, err, output)
	require.Equal(t, []string{"KEY", "DISTANCE", "ATTRIBUTES", "a", "0", "-"}, strings.Fields(output))
}
