package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// httpAPI sends requests to paths under /v1/collections.
type httpAPI struct {
	t       *testing.T
	address string
}

type httpResponse struct {
	header http.Header
	fields map[string]any
}

func newHTTPAPI(t *testing.T, cluster *harness.Cluster) httpAPI {
	return httpAPI{t, cluster.GetHTTPAddresses()[0]}
}

func (a httpAPI) send(method, path, body string, expectedStatus int) httpResponse {
	a.t.Helper()
	request, err := http.NewRequestWithContext(a.t.Context(), method, "http://"+a.address+"/v1/collections"+path, strings.NewReader(body))
	require.NoError(a.t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := harness.HTTPClient.Do(request)
	require.NoError(a.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(a.t, err)
	require.Equal(a.t, expectedStatus, response.StatusCode, "%s %s %.200s: %.500s", method, path, body, content)
	result := httpResponse{header: response.Header}
	require.NoError(a.t, json.Unmarshal(content, &result.fields), "%.500s", content)
	return result
}

func (a httpAPI) post(path, body string, expectedStatus int) httpResponse {
	a.t.Helper()
	return a.send(http.MethodPost, path, body, expectedStatus)
}

// requireResult checks a whole response except for the value of its position, which it returns.
func (a httpAPI) requireResult(path, body, expected string) (position string) {
	a.t.Helper()
	fields := a.post(path, body, http.StatusOK).fields
	position, _ = fields["position"].(string)
	require.NotEmpty(a.t, position)
	require.Equal(a.t, url.QueryEscape(position), position)
	delete(fields, "position")
	delete(fields, "next_page_token")
	require.JSONEq(a.t, expected, encodeJSON(a.t, fields), "%s %s", path, body)
	return position
}

func (a httpAPI) requireRejection(path, body string, expectedStatus int, expectedText string) {
	a.t.Helper()
	fields := a.post(path, body, expectedStatus).fields
	require.Equal(a.t, false, fields["retryable"], "%s %.200s", path, body)
	require.Contains(a.t, fields["message"], expectedText, "%s %.200s", path, body)
}

func encodeJSON(t *testing.T, value any) string {
	text, err := json.Marshal(value)
	require.NoError(t, err)
	return string(text)
}

func TestHTTPContract(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	for name, check := range map[string]func(*testing.T, httpAPI){
		"collections": checkHTTPCollections, "rows": checkHTTPRows, "distances": checkHTTPDistances,
		"positions": checkHTTPPositions, "invalid_requests": checkHTTPInvalidRequests, "index": checkHTTPIndex, "snapshots": checkHTTPSnapshots,
		"text": checkHTTPText,
	} {
		t.Run(name, func(t *testing.T) { check(t, newHTTPAPI(t, cluster)) })
	}
}

func checkHTTPCollections(t *testing.T, api httpAPI) {
	const schema = `{"name": "Photos_2-b", "dimension": 2, "metric": "cosine"}`
	created := api.post("", schema, http.StatusOK).fields
	require.Subset(t, created, map[string]any{"name": "Photos_2-b", "dimension": 2.0, "metric": "cosine", "shard_count": 256.0, "seal_interval": "10s"})
	api.requireResult("/Photos_2-b/search", `{"vector": [1, 0]}`, `{"hits": [], "exact": true}`)
	require.Equal(t, created, api.post("", schema, http.StatusOK).fields)
	require.Equal(t, created, api.send(http.MethodGet, "/Photos_2-b", "", http.StatusOK).fields)
	require.Contains(t, api.send(http.MethodGet, "", "", http.StatusOK).fields["collections"], created)
	api.requireRejection("", strings.Replace(schema, "cosine", "dot", 1), http.StatusConflict, "Photos_2-b")

	api.send(http.MethodDelete, "/Photos_2-b", "", http.StatusOK)
	api.send(http.MethodDelete, "/Photos_2-b", "", http.StatusNotFound)
	api.send(http.MethodGet, "/Photos_2-b", "", http.StatusNotFound)
	api.send(http.MethodGet, "/Photos_2-b/shards", "", http.StatusNotFound)
	for call, body := range map[string]string{
		"insert": `{"rows": [{"key": "a", "vector": [1, 0]}]}`, "delete": `{"keys": ["a"]}`, "search": `{"key": "a"}`, "get": `{"keys": ["a"]}`, "count": "", "flush": "",
	} {
		api.requireRejection("/Photos_2-b/"+call, body, http.StatusNotFound, "Photos_2-b")
	}

	for field, values := range map[string][]any{
		"name":          {"", "1a", "a/b", "../a", "a\n", strings.Repeat("a", 65)},
		"dimension":     {0, -1, 4097, 1.5},
		"metric":        {"", "euclidean", 1},
		"shard_count":   {0, 4097},
		"seal_interval": {"0s", "-1s", "soon"},
		"replicas":      {3},
	} {
		for _, value := range values {
			request := map[string]any{"name": "invalid_schema", "dimension": 2, "metric": "l2"}
			request[field] = value
			api.requireRejection("", encodeJSON(t, request), http.StatusBadRequest, field)
		}
	}
}

func checkHTTPRows(t *testing.T, api httpAPI) {
	api.post("", `{"name": "rows", "dimension": 2, "metric": "l2", "shard_count": 3, "seal_interval": "3600s"}`, http.StatusOK)
	api.requireResult("/rows/count", "", `{"row_count": "0"}`)
	const key, attributes = "写真/<1>", `{"licence": "editorial", "width": 4000, "ratio": 0.1, "safe": false, "tags": ["a", "b"], "empty": []}`
	shardIndex := xxhash.Sum64String(key) % 3
	row := fmt.Sprintf(`{"key": %q, "vector": [0.1, -1e-30], "attributes": %s}`, key, attributes)
	position := api.requireResult("/rows/insert", `{"rows": [`+row+`]}`, fmt.Sprintf(`{"skipped_keys": [], "deleted_count": "0", "shard_positions": [{"shard": %d, "position": "1"}]}`, shardIndex))

	api.requireResult("/rows/get", fmt.Sprintf(`{"keys": ["missing", %q], "positions": [%q]}`, key, position), `{"rows": [`+row+`]}`)
	api.requireResult("/rows/search", fmt.Sprintf(`{"key": %q}`, key), fmt.Sprintf(`{"hits": [{"key": %q, "distance": 0, "attributes": %s}], "exact": true}`, key, attributes))
	api.requireResult("/rows/count", `{"consistency": "bounded"}`, `{"row_count": "1"}`)
	api.requireRejection("/rows/search", `{"key": "missing"}`, http.StatusNotFound, "missing")

	api.requireResult("/rows/flush", "", `{}`)
	api.requireResult("/rows/delete", fmt.Sprintf(`{"keys": [%q], "request_id": "takedown-1"}`, key),
		fmt.Sprintf(`{"skipped_keys": [], "deleted_count": "0", "shard_positions": [{"shard": %d, "position": "2"}]}`, shardIndex))
	api.requireResult("/rows/get", fmt.Sprintf(`{"keys": [%q], "consistency": "strong"}`, key), `{"rows": []}`)

	shards := api.send(http.MethodGet, "/rows/shards", "", http.StatusOK).fields["shards"].([]any)
	require.Len(t, shards, 3)
	for index, entry := range shards {
		shard, expected := entry.(map[string]any), map[string]any{"shard": float64(index), "head": "0", "checkpoint": "0", "segment_count": 0.0}
		if uint64(index) == shardIndex {
			expected["head"], expected["checkpoint"], expected["segment_count"] = "2", "1", 1.0
		}
		require.Subset(t, shard, expected)
		require.Regexp(t, `^log-[012]$`, shard["log_leader"])
		require.Regexp(t, `^flush-[01]$`, shard["flush_node"])
		require.ElementsMatch(t, []string{"query-0", "query-1"}, shard["query_nodes"])
	}
}

func checkHTTPDistances(_ *testing.T, api httpAPI) {
	formatHits := func(hits ...client.Hit) string {
		var objects []string
		for _, hit := range hits {
			objects = append(objects, fmt.Sprintf(`{"key": %q, "distance": %g, "attributes": {}}`, hit.Key, hit.Distance))
		}
		return `{"hits": [` + strings.Join(objects, ",") + `], "exact": true}`
	}
	for metric, distances := range map[string][]float32{"l2": {4, 8, 8, 9}, "cosine": {0, 1, 1, 2}, "dot": {-8, 0, 0, 2}} {
		api.post("", fmt.Sprintf(`{"name": %q, "metric": %[1]q, "dimension": 2, "shard_count": 4}`, metric), http.StatusOK)
		api.post("/"+metric+"/insert", `{"rows": [{"key": "opposite", "vector": [-1, 0]}, {"key": "a", "vector": [0, 2]},
			{"key": "Z", "vector": [0, -2]}, {"key": "parallel", "vector": [4, 0]}]}`, http.StatusOK)
		var hits []client.Hit
		for index, key := range []string{"parallel", "Z", "a", "opposite"} {
			hits = append(hits, client.Hit{Key: key, Distance: distances[index]})
		}
		const query = `{"vector": [2, 0], "consistency": "strong"`
		api.requireResult("/"+metric+"/search", query+`}`, formatHits(hits...))
		api.requireResult("/"+metric+"/search", query+`, "top_k": 2}`, formatHits(hits[:2]...))
		api.requireResult("/"+metric+"/search", fmt.Sprintf(`%s, "max_distance": %g}`, query, distances[2]), formatHits(hits[:3]...))
		api.requireResult("/"+metric+"/get", `{"keys": ["parallel"]}`, `{"rows": [{"key": "parallel", "vector": [4, 0], "attributes": {}}]}`)
	}
}

func checkHTTPPositions(t *testing.T, api httpAPI) {
	const schema = `{"name": "positions", "dimension": 1, "metric": "l2", "shard_count": 1}`
	createAndInsert := func() string {
		api.post("", schema, http.StatusOK)
		return api.requireResult("/positions/insert", `{"rows": [{"key": "a", "vector": [1]}], "request_id": "1"}`, `{"skipped_keys": [], "deleted_count": "0", "shard_positions": [{"shard": 0, "position": "1"}]}`)
	}
	droppedPosition := createAndInsert()
	api.send(http.MethodDelete, "/positions", "", http.StatusOK)
	current, err := token.Decode(createAndInsert())
	require.NoError(t, err)
	pastHead, unknownShard := token.FromPositions(current.CollectionID, []uint64{2}), token.FromPositions(current.CollectionID, []uint64{1, 1})
	for _, position := range []string{droppedPosition, pastHead.Encode(), unknownShard.Encode(), "not-a-token"} {
		api.requireRejection("/positions/count", fmt.Sprintf(`{"positions": [%q]}`, position), http.StatusBadRequest, "positions")
	}
	api.requireResult("/positions/count", fmt.Sprintf(`{"positions": [%q, %[1]q]}`, current.Encode()), `{"row_count": "1"}`)
}

func checkHTTPInvalidRequests(_ *testing.T, api httpAPI) {
	api.post("", `{"name": "invalid", "dimension": 2, "metric": "l2", "shard_count": 2}`, http.StatusOK)
	const validRow = `{"key": "a", "vector": [1, 2]}`
	for row, expectedText := range map[string]string{
		`{"key": "b", "vector": [1, "NaN"]}`:                           "rows[1].vector",
		`{"key": "b", "vector": [1, NaN]}`:                             "rows[1].vector",
		`{"key": "b", "vector": [1, 1e39]}`:                            "rows[1].vector",
		`{"key": "b", "vector": [1, null]}`:                            "rows[1].vector",
		`{"key": "b", "vector": [1]}`:                                  "rows[1].vector",
		`{"key": 7, "vector": [1, 2]}`:                                 "rows[1].key",
		`{"key": "\ud800", "vector": [1, 2]}`:                          "rows[1].key",
		`{"key": "b", "vector": [1, 2], "licence": "x"}`:               "licence",
		`{"key": "b", "vector": [1, 2], "attributes": {"a": [1e999]}}`: "rows[1].attributes",
		`null`: "rows[1]",
		strings.Repeat(validRow+",", client.MaxRowCount-1) + validRow: "10000",
	} {
		api.requireRejection("/invalid/insert", `{"rows": [`+validRow+`, `+row+`]}`, http.StatusBadRequest, expectedText)
	}
	for _, request := range []struct{ call, body, expectedText string }{
		{"insert", `{"rows": []}`, "rows"},
		{"insert", `{"rows": [` + validRow + `]} trailing`, ""},
		{"insert", `{"rows": [` + validRow, ""},
		{"delete", `{"keys": []}`, "keys"},
		{"get", `{}`, "keys"},
		{"search", `{}`, "vector"},
		{"search", `{"vector": [1, 2], "key": "a"}`, "key"},
		{"search", `{"vector": [1, 2], "top_k": 0}`, "top_k"},
		{"search", `{"vector": [1, 2], "top_k": 16385}`, "16385"},
		{"search", `{"vector": [1, 2], "limit": 5}`, "limit"},
		{"count", `{"consistency": "eventual"}`, "eventual"},
	} {
		api.requireRejection("/invalid/"+request.call, request.body, http.StatusBadRequest, request.expectedText)
	}
	api.requireRejection("/invalid/insert", `{"rows": [`+validRow+`]}`+strings.Repeat(" ", client.MaxMessageSize), http.StatusRequestEntityTooLarge, "64 MiB")
	api.requireResult("/invalid/count", `{"consistency": "strong"}`, `{"row_count": "0"}`)
}
