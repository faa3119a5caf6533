package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

func TestExtendedAttributesNeedFeatureVersion2(t *testing.T) {
	gateway := startGateway(t, 1<<30)
	setFeatureVersion := func(version feature.Version) {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		gateway.updateCatalog(func(next *metastore.Snapshot) { next.FeatureVersion = version })
		gateway.cached = gateway.latest
	}
	insertValue := func(value string, expectedStatus int) map[string]any {
		return gateway.postJSON("/items/insert",
			`{"rows": [{"key": "a", "vector": [0, 0]}, {"key": "b", "vector": [0, 0], "attributes": {"value": `+value+`}}]}`, expectedStatus)
	}
	for _, value := range []string{`{"a": 1}`, `[1]`, `9007199254740993`} {
		setFeatureVersion(feature.Version1)
		insertValue(`["a", null]`, http.StatusOK)
		writeCount := len(gateway.getHeaders())
		failure := insertValue(value, http.StatusServiceUnavailable)
		require.Regexp(t, `^rows\[1\].attributes: .* needs cluster feature version 2`, failure["message"])
		requireJSON(t, `[0, 1]`, failure["refused_rows"])
		require.Len(t, gateway.getHeaders(), writeCount)

		setFeatureVersion(feature.Version2)
		insertValue(value, http.StatusOK)
	}
}
