package gateway

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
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
