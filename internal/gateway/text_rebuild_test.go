package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
)

func TestGatewayThatHasMissedTheEndOfARebuildRepeatsTheReadWithTheLatestWords(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	gateway.insertRows(100)
	gateway.mutex.Lock()
	gateway.updateCatalog(func(next *metastore.CatalogState) {
		next.TextIndexes = map[uint64]*metapb.TextIndex{1: {Id: 7, Attributes: []string{"title"}, Language: "none", IsReady: true}}
	})
	gateway.cached = gateway.latest
	gateway.mutex.Unlock()
	gateway.setFaults(fakeFaults{interceptCall: func(_ context.Context, _ string, request any) error {
		if count, isCount := request.(*querypb.CountRequest); isCount && count.Text.AnalyzerVersion == uint32(analyzer.OriginalVersion) {
			assert.Equal(t, []string{"猫", "黑"}, count.Text.Words)
			return status.Error(codes.NotFound, "rebuilt")
		} else if isCount {
			assert.Equal(t, []string{"黑猫"}, count.Text.Words)
		}
		return nil
	}})
	response, err := gateway.client.Count(t.Context(), &veclogv1.CountRequest{Collection: "items", Text: "黑猫"})
	require.NoError(t, err)
	require.EqualValues(t, 100, response.RowCount)
}
