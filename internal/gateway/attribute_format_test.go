package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

func (f *fakeCluster) setFeatureVersion(version feature.Version) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.updateCatalog(func(next *metastore.CatalogState) { next.FeatureVersion = version })
	f.cached = f.latest
}

func TestResultOptionsNeedFeatureVersion2(t *testing.T) {
	gateway := startGateway(t, 1<<30)
	gateway.setFeatureVersion(feature.Version1)
	gateway.postJSON("/items/search", `{"vector": [0, 0]}`, http.StatusOK)
	for _, option := range []string{`"offset": 1`, `"group_by": "a"`, `"include_vector": true`, `"output_attributes": ["a"]`, `"output_attributes": []`} {
		failure := gateway.postJSON("/items/search", `{"vector": [0, 0], `+option+`}`, http.StatusServiceUnavailable)
		require.Contains(t, failure["message"], "needs cluster feature version 2")
	}
	failure := gateway.postJSON("/items/batch-search", `{"searches": [{"vector": [0, 0]}]}`, http.StatusServiceUnavailable)
	require.Contains(t, failure["message"], "a batch search needs cluster feature version 2")
}

func TestCatalogueOperationsNeedFeatureVersion2(t *testing.T) {
	gateway := startGateway(t, 1<<30)
	gateway.setFeatureVersion(feature.Version1)
	for _, call := range [][2]string{
		{"update", `{"rows": [{"key": "a"}]}`},
		{"insert", `{"rows": [{"key": "a", "vector": [0, 0]}], "condition": "true"}`},
		{"insert", `{"rows": [{"key": "a", "vector": [0, 0]}], "must_exist": true}`},
		{"delete", `{"keys": ["a"], "condition": "true"}`},
		{"delete", `{"filter": "true"}`},
		{"count", `{"filter": "true"}`},
		{"scan", `{}`},
	} {
		require.Contains(t, gateway.postJSON("/items/"+call[0], call[1], http.StatusServiceUnavailable)["message"], "needs cluster feature version 2")
	}
	require.Empty(t, gateway.getHeaders())
}

func TestExtendedAttributesNeedFeatureVersion2(t *testing.T) {
	gateway := startGateway(t, 1<<30)
	insertValue := func(value string, expectedStatus int) map[string]any {
		return gateway.postJSON("/items/insert",
			`{"rows": [{"key": "a", "vector": [0, 0]}, {"key": "b", "vector": [0, 0], "attributes": {"value": `+value+`}}]}`, expectedStatus)
	}
	for _, value := range []string{`{"a": 1}`, `[1]`, `9007199254740993`} {
		gateway.setFeatureVersion(feature.Version1)
		insertValue(`["a", null]`, http.StatusOK)
		writeCount := len(gateway.getHeaders())
		failure := insertValue(value, http.StatusServiceUnavailable)
		require.Regexp(t, `^rows\[1\].attributes: .* needs cluster feature version 2`, failure["message"])
		requireJSON(t, `[0, 1]`, failure["refused_rows"])
		require.Len(t, gateway.getHeaders(), writeCount)

		gateway.setFeatureVersion(feature.Version2)
		insertValue(value, http.StatusOK)
	}
}
