package test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/harness"
)

func checkHTTPSnapshots(t *testing.T, api httpAPI) {
	api.post("", `{"name": "pinned", "dimension": 1, "metric": "l2", "shard_count": 2}`, http.StatusOK)
	api.post("/pinned/insert", `{"rows": [{"key": "a", "vector": [1]}]}`, http.StatusOK)
	for _, name := range []string{"a.b", "../a", "-a", strings.Repeat("a", 65)} {
		api.requireRejection("/pinned/snapshots", `{"name": "`+name+`"}`, http.StatusBadRequest, "name: value is")
	}
	api.requireRejection("/pinned/snapshots", `{"retention": "0s"}`, http.StatusBadRequest, "retention: value is 0s")
	api.requireRejection("/missing/snapshots", `{}`, http.StatusNotFound, `"missing" does not exist`)
	api.requireRejection("/pinned/snapshot-schedule", `{"schedule": {"interval": "60s"}}`, http.StatusBadRequest, "schedule.retention: value is 0s")
	api.requireRejection("/pinned/drop", `{"keep_live": true, "expected_id": "0000000000000001"}`, http.StatusBadRequest, "keep_live")
	api.post("/pinned/drop", `{"keep_live": true}`, http.StatusNotFound)
	api.requireRejection("/pinned/undrop", `{}`, http.StatusNotFound, "no dropped collection")

	created := api.post("/pinned/snapshots", `{"name": "first", "request_id": "1"}`, http.StatusOK).fields
	require.Equal(t, created, api.post("/pinned/snapshots", `{"name": "first", "request_id": "1"}`, http.StatusOK).fields)
	api.requireRejection("/pinned/snapshots", `{"name": "first"}`, http.StatusConflict, `already has a snapshot "first"`)
	api.requireRejection("/pinned/snapshots", `{"name": "second", "retention": "1s", "request_id": "1"}`, http.StatusBadRequest, `request_id "1" was already used`)
	require.Equal(t, []any{created}, api.send(http.MethodGet, "/pinned/snapshots", "", http.StatusOK).fields["snapshots"])
	api.requireRejection("/pinned/snapshots/first/restore", `{}`, http.StatusConflict, `"pinned" exists`)
	api.requireRejection("/pinned/snapshots/first/restore", `{"target_name": "1"}`, http.StatusBadRequest, "target_name: value is")
	api.requireRejection("/pinned/snapshots/second/restore", `{"target_name": "copy"}`, http.StatusNotFound, `snapshot "second"`)

	api.post("/pinned/drop", "", http.StatusOK)
	// The second round repeats a completed request.
	for range 2 {
		harness.WaitUntil(t, "the undrop is complete", func() bool {
			return api.post("/pinned/undrop", `{"request_id": "2"}`, http.StatusOK).fields["is_complete"] == true
		})
	}
	api.requireRejection("/pinned/snapshots/first/restore", `{"request_id": "2"}`, http.StatusBadRequest, `request_id "2" was already used`)
	api.requireResult("/pinned/count", `{"consistency": "strong"}`, `{"row_count": "1"}`)
	dropWithCallID(t, api, "pinned", `{"purge": true, "keep_live": true}`)
	api.send(http.MethodDelete, "/pinned/snapshots/first", "", http.StatusNotFound)
	dropWithCallID(t, api, "pinned", `{"purge": true}`)
	api.send(http.MethodGet, "/pinned/snapshots", "", http.StatusNotFound)
}

func dropWithCallID(t *testing.T, api httpAPI, name, body string) {
	begun, err := harness.HTTPClient.Post("http://"+api.address+"/v1/calls", "application/json", nil)
	require.NoError(t, err)
	defer begun.Body.Close()
	var fields map[string]string
	require.NoError(t, json.NewDecoder(begun.Body).Decode(&fields))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+api.address+"/v1/collections/"+name+"/drop", strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Veclog-Call-Id", fields["call_id"])
	response, err := harness.HTTPClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
}
