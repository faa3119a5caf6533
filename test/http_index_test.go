package test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/harness"
)

func checkHTTPIndex(t *testing.T, api httpAPI) {
	api.post("", `{"name": "indexed", "dimension": 2, "metric": "l2", "shard_count": 2}`, http.StatusOK)
	api.post("/indexed/insert", `{"rows": [{"key": "a", "vector": [1, 2]}]}`, http.StatusOK)
	require.Contains(t, api.send(http.MethodGet, "/indexed/index", "", http.StatusNotFound).fields["message"], `collection "indexed" has no index`)
	api.requireRejection("/missing/index", `{}`, http.StatusNotFound, `"missing" does not exist`)
	api.requireRejection("/indexed/index", `{"expected_id": "0000000000000001"}`, http.StatusNotFound, "0000000000000001")
	for _, value := range []string{"0", "-0.5", "1.01", "95", `"high"`, "true", "1e999"} {
		api.requireRejection("/indexed/index", `{"target_recall": `+value+`}`, http.StatusBadRequest, "target_recall: value is "+value)
		api.requireRejection("/indexed/search", `{"key": "a", "target_recall": `+value+`}`, http.StatusBadRequest, "target_recall: value is "+value)
	}
	api.requireRejection("/indexed/search", `{"key": "a", "exact": "true"}`, http.StatusBadRequest, `exact: value is "true", expected true or false`)

	expected := map[string]any{"state": "untrained", "target_recall": 0.95, "measured_recall": 0.0, "progress": 0.0, "list_count": 0.0, "error": "", "recall_by_kind": map[string]any{}}
	requireDescription := func(fields map[string]any) {
		// training_row_count is 0 until a query node has read the index from the catalog.
		require.Contains(t, []any{"0", "150000"}, fields["training_row_count"])
		delete(fields, "training_row_count")
		require.Equal(t, expected, fields)
	}
	requireDescription(api.post("/indexed/index", "", http.StatusOK).fields)
	harness.WaitUntil(t, "a query node reports training_row_count", func() bool {
		return api.send(http.MethodGet, "/indexed/index", "", http.StatusOK).fields["training_row_count"] == "150000"
	})
	expected["target_recall"] = 0.99
	for range 2 {
		requireDescription(api.post("/indexed/index", `{"target_recall": 0.99}`, http.StatusOK).fields)
		requireDescription(api.send(http.MethodGet, "/indexed/index", "", http.StatusOK).fields)
	}
	for _, options := range []string{`"exact": true`, `"exact": false, "target_recall": 0.5`} {
		api.requireResult("/indexed/search", `{"vector": [1, 2], "consistency": "strong", `+options+`}`, `{"hits": [{"key": "a", "distance": 0, "attributes": {}}], "exact": true}`)
	}
	for range 2 {
		api.send(http.MethodDelete, "/indexed/index", "", http.StatusOK)
		api.send(http.MethodGet, "/indexed/index", "", http.StatusNotFound)
	}
}
