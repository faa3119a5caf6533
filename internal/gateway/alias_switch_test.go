package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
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
		next.Revision++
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
	require.Less(t, int64(headers[len(headers)-1].RetryAgeMillis), limits.MaxRetryAge.Milliseconds(), "the write is only a lookup in the retry table")
}

// laggingGateway has an alias lease from log nodes that see no later change. Its alias "live" names "other", and earlier named "items".
type laggingGateway struct {
	*fakeCluster
	t   *testing.T
	api *testService
}

// startLaggingGateway must run in a synctest bubble. The other gateway has the latest catalog, and answers with peerErr.
func startLaggingGateway(t *testing.T, peerErr error) laggingGateway {
	cluster, api := startAliasService(t, "other")
	for _, name := range []string{"log-0", "log-1"} {
		cluster.latest.Nodes[name] = &metapb.Node{Name: name, Role: metapb.RoleLog}
	}
	cluster.latest.Nodes["stopped"] = &metapb.Node{Name: "stopped", Role: metapb.RoleGateway, HasStopped: true}
	api.Collections = backend.NewCollectionCache(cluster, func(_ context.Context, nodeName string) (int64, error) {
		cluster.mutex.Lock()
		defer cluster.mutex.Unlock()
		switch nodeName {
		case "gateway-1":
			return cluster.latest.Revision, peerErr
		case "stopped":
			return 0, errors.New("connection refused")
		}
		return cluster.cached.Revision, nil
	})
	go api.Collections.RenewAliasLease(t.Context())
	synctest.Wait()
	return laggingGateway{cluster, t, api}
}

// insertRow writes to "items" and returns the token.
func (g laggingGateway) insertRow() string {
	response, err := g.api.serveCall(g.t.Context(), "Insert", buildInsertRequest(1))
	require.NoError(g.t, err)
	return response.(*veclogv1.WriteResponse).Position
}

func (g laggingGateway) countRows(position string) (uint64, error) {
	response, err := g.api.serveCall(g.t.Context(), "Count", &veclogv1.CountRequest{Collection: "live", Positions: []string{position}})
	counted, _ := response.(*veclogv1.CountResponse)
	return counted.GetRowCount(), err
}

func TestTokenOfAFormerTargetIsIgnoredWithoutMetaNodesOnlyIfNoGatewayHasSwitchedBack(t *testing.T) {
	for name, test := range map[string]struct {
		isSwitchedBack bool
		peerErr        error
		isServed       bool
	}{
		"no switch":           {isServed: true},
		"switch back":         {isSwitchedBack: true},
		"unreachable gateway": {peerErr: errors.New("injected")},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startLaggingGateway(t, test.peerErr)
				g.setFaults(fakeFaults{metaError: errors.New("injected")})
				if test.isSwitchedBack {
					g.switchAlias("items")
				}
				_, err := g.countRows(g.insertRow())
				require.Equal(t, test.isServed, err == nil, "%v", err)
				require.True(t, err == nil || apierror.Convert(err).IsRetryable())
			})
		})
	}
}

func TestReadWithATokenOfAFormerTargetNeedsNeitherMetaNodesNorOtherGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startLaggingGateway(t, errors.New("connection refused"))
		_, err := g.countRows(g.insertRow())
		require.NoError(t, err, "with meta nodes")

		g.setFaults(fakeFaults{metaError: errors.New("injected")})
		position := g.insertRow()
		_, err = g.api.serveCall(t.Context(), "Count", &veclogv1.CountRequest{Collection: "live"})
		require.NoError(t, err, "without a token")
		_, err = g.countRows(position)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestLaggingGatewayHonorsEveryTokenDuringASwitchBack(t *testing.T) {
	for name, switchBack := range map[string]func(g laggingGateway) (position string){
		"token of a read": func(g laggingGateway) string {
			position := g.insertRow()
			_, err := g.countRows(position)
			require.NoError(g.t, err)
			// A read through the alias on the other gateway now sees the row, and returns the same token.
			g.switchAlias("items")
			return position
		},
		"write through a new gateway": func(g laggingGateway) string {
			delete(g.cached.Nodes, "gateway-1")
			g.setFaults(fakeFaults{metaError: errors.New("injected")})
			g.switchAlias("items")
			return g.insertRow()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := startLaggingGateway(t, nil)
				rowCount, err := g.countRows(switchBack(g))
				knownbug.ExpectFailure(t, func(t require.TestingT) { require.True(t, err != nil || rowCount == 1, "the read lacks the row") })
			})
		})
	}
}

// fencedLog answers like the log of a call that an earlier attempt has accepted, and that is now fenced.
type fencedLog struct {
	backend.Log
	// injectFault runs before the results of each write of rows are returned, and may change them.
	injectFault func([]logclient.AppendResult)
}

func (l fencedLog) Append(ctx context.Context, schema *metapb.Collection, writes []logclient.Write) []logclient.AppendResult {
	if len(writes) == 1 && writes[0].WriteHeader == record.NewClaim(writes[0].Producer, 0, true) {
		return []logclient.AppendResult{{Err: &logclient.AppendError{Code: logpb.Code_CODE_PAYLOAD_MISMATCH}}}
	}
	if len(writes) == 0 || writes[0].Condition == nil || writes[0].Condition.Parent == nil {
		return l.Log.Append(ctx, schema, writes)
	}
	results := make([]logclient.AppendResult, len(writes))
	for index := range results {
		results[index].Err = &logclient.AppendError{Code: logpb.Code_CODE_EXPIRED}
	}
	l.injectFault(results)
	return results
}

func TestResendOfAFencedCallGetsATicketOrARetryableError(t *testing.T) {
	delayShard := func(_ *fakeCluster, results []logclient.AppendResult) {
		results[0].Err = &logclient.AppendError{Code: logpb.Code_CODE_UNKNOWN_OUTCOME, MayCommit: true}
	}
	failMetaNodes := func(cluster *fakeCluster, _ []logclient.AppendResult) {
		cluster.setFaults(fakeFaults{metaError: errors.New("injected")})
	}
	for name, test := range map[string]struct {
		laterTargets []string
		injectFault  func(*fakeCluster, []logclient.AppendResult)
	}{
		"late shard":                     {[]string{"other"}, delayShard},
		"late shard after a switch back": {[]string{"other", "items"}, delayShard},
		"switch back without meta nodes": {[]string{"other", "items"}, failMetaNodes},
		"uncached switch without meta nodes": {nil, func(cluster *fakeCluster, results []logclient.AppendResult) {
			cluster.switchAlias("other")
			failMetaNodes(cluster, results)
		}},
	} {
		for _, condition := range []string{"", "true"} {
			t.Run(name+"/condition="+condition, func(t *testing.T) {
				cluster, api := startAliasService(t, "items")
				ctx := security.AttachGrant(t.Context(), security.Grant{Collections: []string{"live"}})
				issued, err := api.serveCall(ctx, "GetWriteTicket", &veclogv1.GetWriteTicketRequest{Collection: "live"})
				require.NoError(t, err)
				for _, target := range test.laterTargets {
					cluster.switchAlias(target)
				}
				request := buildInsertRequest(32)
				request.Collection, request.RequestId, request.Condition = "live", "a", condition
				request.WriteTicket = issued.(*veclogv1.GetWriteTicketResponse).WriteTicket

				api.Log = fencedLog{cluster, func(results []logclient.AppendResult) { test.injectFault(cluster, results) }}
				_, err = api.serveCall(ctx, "Insert", request)
				require.Error(t, err)
				require.True(t, apierror.Convert(err).IsRetryable(), "%v", err)

				cluster.setFaults(fakeFaults{})
				api.Log = fencedLog{cluster, func([]logclient.AppendResult) {}}
				_, err = api.serveCall(ctx, "Insert", request)
				require.Error(t, err)
				require.NotNil(t, apierror.Convert(err).WriteTicket, "%v", err)
			})
		}
	}
}
