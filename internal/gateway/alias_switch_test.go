package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

func TestResendToAFormerTargetOutsideTheScopeIsDeniedOnlyOnceEveryShardHasAnswered(t *testing.T) {
	for _, condition := range []string{"", "true"} {
		cluster := newFakeCluster()
		api := newTestService(cluster, defaultMaxInFlightBytes)
		createTestCollection(t, api)
		_, err := api.serveCall(t.Context(), "CreateCollection", &veclogv1.CreateCollectionRequest{Name: "other", Dimension: 2, Metric: "l2"})
		require.NoError(t, err)
		cluster.updateCatalog(func(next *metastore.CatalogState) {
			next.Aliases = map[string]*metapb.Alias{"live": {Collection: "other", TargetIds: []uint64{1, 2}}}
		})
		request := buildInsertRequest(32)
		request.Collection, request.ExpectedId, request.RequestId, request.Condition = "live", shard.FormatCollectionID(1), "a", condition
		resendWithAnswer := func(firstShardAnswer logclient.AppendError) *apierror.Error {
			appendErrors := map[uint32]*logclient.AppendError{0: &firstShardAnswer}
			for shardIndex := uint32(1); shardIndex < testShardCount; shardIndex++ {
				appendErrors[shardIndex] = &logclient.AppendError{Code: logpb.Code_CODE_EXPIRED}
			}
			cluster.setFaults(fakeFaults{appendErrors: appendErrors})
			_, err := api.serveCall(security.AttachGrant(t.Context(), security.Grant{Collections: []string{"live"}}), "Insert", request)
			require.Error(t, err)
			return apierror.Convert(err)
		}
		require.True(t, resendWithAnswer(logclient.AppendError{Code: logpb.Code_CODE_UNKNOWN_OUTCOME, MayCommit: true}).IsRetryable())
		denial := resendWithAnswer(logclient.AppendError{Code: logpb.Code_CODE_EXPIRED})
		require.Equal(t, codes.PermissionDenied, denial.Code)
		require.Len(t, denial.RefusedRows, len(request.Rows))
	}
}
