package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

// switchAlias acts as another gateway, so the cached catalog does not show the new target of the alias "live".
func (c *fakeCluster) switchAlias(collectionName string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateCatalog(func(next *metastore.CatalogState) {
		next.Aliases = map[string]*metapb.Alias{"live": {Collection: collectionName, TargetIds: []uint64{1, 2}}}
		next.AliasRevisions = map[string]int64{"live": next.AliasRevisions["live"] + 1}
	})
}

// startAliasService returns a service whose alias "live" has the targets "items" and "other", and now names collectionName.
func startAliasService(t *testing.T, collectionName string) (*fakeCluster, *testService) {
	cluster := newFakeCluster()
	delete(cluster.latest.Nodes, "log-0")
	delete(cluster.latest.Nodes, "log-1")
	api := newTestService(cluster, defaultMaxInFlightBytes)
	createTestCollection(t, api)
	_, err := api.serveCall(t.Context(), "CreateCollection", &veclogv1.CreateCollectionRequest{Name: "other", Dimension: 2, Metric: "l2"})
	require.NoError(t, err)
	cluster.switchAlias(collectionName)
	_, err = cluster.Sync(t.Context())
	require.NoError(t, err)
	return cluster, api
}

func TestLaggingGatewayHonorsATokenFromAfterASwitchBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, api := startAliasService(t, "other")
		// The lease lasts, because the time of the bubble does not advance.
		go api.Collections.RenewAliasLease(t.Context())
		synctest.Wait()
		insertRow := func() (position string) {
			response, err := api.serveCall(t.Context(), "Insert", buildInsertRequest(1))
			require.NoError(t, err)
			return response.(*veclogv1.WriteResponse).Position
		}
		requireRowCount := func(position string, expected int) {
			t.Helper()
			response, err := api.serveCall(t.Context(), "Count", &veclogv1.CountRequest{Collection: "live", Positions: []string{position}})
			require.NoError(t, err)
			require.EqualValues(t, expected, response.(*veclogv1.CountResponse).RowCount)
		}
		olderPosition := insertRow()
		requireRowCount(olderPosition, 0)
		// A session keeps that token, which must not make each of its reads depend on the meta nodes.
		cluster.setFaults(fakeFaults{metaError: errors.New("injected")})
		requireRowCount(olderPosition, 0)

		cluster.switchAlias("items")
		newerPosition := insertRow()
		_, err := api.serveCall(t.Context(), "Count", &veclogv1.CountRequest{Collection: "live", Positions: []string{newerPosition}})
		require.Error(t, err)
		require.Equal(t, codes.Unavailable, apierror.Convert(err).Code)
		cluster.setFaults(fakeFaults{})
		requireRowCount(newerPosition, 1)
	})
}

// observedLog calls afterAppend before it returns each result.
type observedLog struct {
	backend.Log
	afterAppend func()
}

func (l observedLog) Append(ctx context.Context, schema *metapb.Collection, writes []logclient.Write) []logclient.AppendResult {
	defer l.afterAppend()
	return l.Log.Append(ctx, schema, writes)
}

func TestAttemptWithAKeyForOnlyTheAliasWritesItsRowsIfTheSwitchFollowsItsClaim(t *testing.T) {
	cluster, api := startAliasService(t, "items")
	ctx := security.AttachGrant(t.Context(), security.Grant{Collections: []string{"live"}})
	issued, err := api.serveCall(ctx, "GetWriteTicket", &veclogv1.GetWriteTicketRequest{Collection: "live"})
	require.NoError(t, err)
	api.Log = observedLog{cluster, func() {
		cluster.switchAlias("other")
		_, _ = cluster.Sync(ctx)
	}}
	request := buildInsertRequest(1)
	request.Collection, request.RequestId, request.WriteTicket = "live", "a", issued.(*veclogv1.GetWriteTicketResponse).WriteTicket
	_, err = api.serveCall(ctx, "Insert", request)
	require.NoError(t, err)
	headers := cluster.getHeaders()
	require.Zero(t, headers[len(headers)-1].RetryAgeMillis, "the write is only a lookup in the retry table")
}
