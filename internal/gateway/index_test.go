package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSearchIsExactUnlessANodeUsedItsIndex(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	for options, isExact := range map[string]bool{`"exact": false`: true, `"target_recall": 0.5`: false, `"target_recall": 0.5, "exact": true`: true} {
		require.Equal(t, isExact, gateway.postJSON("/items/search", `{"vector": [0, 0], `+options+`}`, http.StatusOK)["exact"], options)
	}
}
