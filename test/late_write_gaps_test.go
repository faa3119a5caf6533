package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestLateAttemptOfAResendChangesNothing(t *testing.T) {
	t.Parallel()
	const retryWindow = 15 * time.Second
	binary := harness.BuildBinaryWithRetryWindow(t, retryWindow)
	cluster := harness.StartCluster(t, devcluster.Config{Binary: binary, MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4})
	address := cluster.GetHTTPAddresses()[0]
	const deletion = `"keys": ["a", "b", "c"], "request_id": "a"`
	var resend string
	for _, delay := range []time.Duration{retryWindow * 4 / 5, 0} {
		resend = deletion + ", " + fetchTicketFields(t, address)
		httpStatus, fields := postWrite(t, address, "delete", resend)
		require.Equal(t, http.StatusOK, httpStatus, fields)
		time.Sleep(delay)
	}
	// The first call's entries expire in this time, if their groups are active. The resend's ticket does not.
	for successTime := time.Now(); time.Since(successTime) < retryWindow*3/5; time.Sleep(100 * time.Millisecond) {
		for _, key := range []string{"a", "b", "c"} {
			insertNewerRow(t, cluster, key)
		}
	}
	postWrite(t, address, "delete", resend)
	require.Empty(t, listChangedKeys(t, cluster, "a", "b", "c"))
}

func TestLateDeleteByFilterOfAPlainCallerChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4, LogGroupCount: 2})
	api := newHTTPAPI(t, cluster)
	insertNewerRow(t, cluster, "a")
	ticketFields := fetchTicketFields(t, api.address)
	for producerID, fence := range map[string][2]string{
		"AAAAAAAAAAAAAAAAAAAAAQ==": {"close-producer", `{"producer_id": %q}`},
		"AAAAAAAAAAAAAAAAAAAAAg==": {"delete", `{"keys": ["other"], "producer": {"id": %q, "sequence": 2, "lowest_pending_sequence": 2}, ` + ticketFields + "}"},
	} {
		api.post("/test/"+fence[0], fmt.Sprintf(fence[1], producerID), http.StatusOK)
		api.requireRejection("/test/delete", fmt.Sprintf(`{"filter": "true", "producer": {"id": %q, "sequence": 1}, %s}`, producerID, ticketFields), http.StatusBadRequest, "record the call")
		require.Empty(t, listChangedKeys(t, cluster, "a"), "after %s", fence[0])
	}

	oldResend := `{"filter": "true", "request_id": "old", ` + strings.Replace(ticketFields, `"retry_age_ms":0`, `"retry_age_ms":240000`, 1) + "}"
	api.requireRejection("/test/delete", oldResend, http.StatusBadRequest, "first attempt is older")
	require.Empty(t, listChangedKeys(t, cluster, "a"), "after a resend that is older than the retry window")

	const withoutTicket = `{"filter": "true", "request_id": "a"}`
	require.Equal(t, "1", api.post("/test/delete", withoutTicket, http.StatusOK).fields["deleted_count"])
	insertNewerRow(t, cluster, "a")
	require.Equal(t, "0", api.post("/test/delete", withoutTicket, http.StatusOK).fields["deleted_count"])
	api.requireRejection("/test/delete", `{"filter": "key == 'a'", "request_id": "a"}`, http.StatusBadRequest, "already used")
	api.requireRejection("/test/delete", `{"keys": ["a"], "request_id": "a"}`, http.StatusBadRequest, "already used")
	api.requireRejection("/test/delete", `{"filter": "true"}`, http.StatusBadRequest, "send a unique request_id")
	require.Empty(t, listChangedKeys(t, cluster, "a"))
}

func TestAbandonedDeleteByFilterOfAClientIsRejected(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4, LogGroupCount: 2})
	holder := startAttemptHolder(t, cluster)
	for name, fenceDelete := range map[string]func(*client.Client) error{
		"repeat": func(c *client.Client) error {
			_, err := c.DeleteByFilter(harness.NewContext(t), "test", "true")
			return err
		},
		"close": (*client.Client).Close,
	} {
		c, err := client.New(client.Config{Addresses: []string{holder.address}, Timeout: harness.Timeout})
		require.NoError(t, err)
		t.Cleanup(func() { c.Close() })
		// An older call stays in progress, in its failure observer.
		isObserved := make(chan struct{})
		go func() {
			_, _ = c.DeleteByFilter(t.Context(), "test", "invalid syntax", client.WithFailureObserver(func(*client.Error) {
				close(isObserved)
				<-t.Context().Done()
			}))
		}()
		<-isObserved
		holder.holdCount.Store(1)
		_, err = c.DeleteByFilter(t.Context(), "test", "true", client.WithoutRetries())
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NoError(t, fenceDelete(c))
		insertNewerRow(t, cluster, "a")
		releaseAttempt(t, holder.takeAttempt(t))
		require.Empty(t, listChangedKeys(t, cluster, "a"), "after a client's %s", name)
	}
}

func TestCloseOfItsProducerEndsARunningDeleteByFilter(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	producerID := [16]byte{1}
	insertNewerRow(t, cluster, "a")
	cluster.BlockTraffic("gateway-0", "query-0")
	previousCount := cluster.SumMetric("log", "veclog_log_committed_writes_total")
	ctx, stub, deleteErr := harness.NewContext(t), connectStub(t, cluster), make(chan error, 1)
	request := &veclogv1.DeleteRequest{
		Collection: "test", ExpectedId: collection.ID, Filter: "true", Producer: &veclogv1.Producer{Id: producerID[:], Sequence: 1}, WriteTicket: fetchTicket(t, stub),
	}
	go func() {
		_, err := stub.Delete(ctx, request)
		deleteErr <- err
	}()
	harness.WaitUntil(t, "the attempt has its lease", func() bool {
		return cluster.SumMetric("log", "veclog_log_committed_writes_total") > previousCount
	})
	require.NoError(t, cluster.Client.CloseProducer(ctx, "test", collection.ID, producerID))
	cluster.ClearFaults()
	require.Contains(t, []codes.Code{codes.Unavailable, codes.FailedPrecondition}, status.Code(<-deleteErr))
	require.Empty(t, listChangedKeys(t, cluster, "a"))
}

// startAliasCluster returns a cluster whose alias "test" has the target v1, and the address of its second gateway.
func startAliasCluster(t *testing.T) (cluster *harness.Cluster, address string) {
	cluster = harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, GatewayCount: 2})
	for _, name := range []string{"v1", "v2"} {
		createSmallCollection(t, cluster.Client, name, 1)
	}
	setAlias(t, cluster.Client, "test", "v1")
	return cluster, cluster.GetHTTPAddresses()[1]
}

func listStoredKeys(t *testing.T, cluster *harness.Cluster, collection string, keys ...string) (stored []string) {
	result, err := cluster.Client.Get(harness.NewContext(t), collection, keys, client.WithStrongConsistency())
	require.NoError(t, err)
	for _, row := range result.Rows {
		stored = append(stored, row.Key)
	}
	return stored
}

func TestWriteThatIsResentAcrossAliasSwitchesAppliesOnceInOneTarget(t *testing.T) {
	t.Parallel()
	cluster, address := startAliasCluster(t)
	api, ticketFields, keys := httpAPI{t, address}, fetchTicketFields(t, address), []string{"request ID", "producer"}
	sendInserts := func(expectedStatus int) {
		api.post("/test/insert", `{"rows": [{"key": "request ID", "vector": [1]}], "request_id": "a", `+ticketFields+"}", expectedStatus)
		api.post("/test/insert", `{"rows": [{"key": "producer", "vector": [1]}], "producer": {"id": "AAAAAAAAAAAAAAAAAAAAAQ==", "sequence": 1}, `+ticketFields+"}", expectedStatus)
	}
	sendInserts(http.StatusOK)
	_, err := cluster.Client.Delete(harness.NewContext(t), "v1", keys)
	require.NoError(t, err)
	for _, target := range []string{"v2", "v1", "v2"} {
		setAlias(t, cluster.Client, "test", target)
		sendInserts(http.StatusOK)
	}
	require.NoError(t, cluster.Client.DeleteAlias(t.Context(), "test"))
	setAlias(t, cluster.Client, "test", "v2")
	sendInserts(http.StatusNotFound)
	require.Empty(t, listStoredKeys(t, cluster, "v1", keys...))
	require.Empty(t, listStoredKeys(t, cluster, "v2", keys...))
}

func TestAttemptThatWaitsInAGatewayThroughAnAliasSwitchReachesOneTarget(t *testing.T) {
	t.Parallel()
	cluster, address := startAliasCluster(t)
	ctx, stub := harness.NewContext(t), connectStub(t, cluster)
	target, err := cluster.Client.DescribeCollection(ctx, "test")
	require.NoError(t, err)
	request := &veclogv1.InsertRequest{
		Collection: "test", ExpectedId: target.ID, Rows: []*veclogv1.Row{{Key: "a", Vector: []float32{1}}}, RequestId: "a", WriteTicket: fetchTicket(t, stub),
	}
	ticketFields := fetchTicketFields(t, address)
	cluster.BlockTraffic("gateway-0", "log-0")
	firstErr := make(chan error, 1)
	go func() {
		_, err := stub.Insert(ctx, request)
		firstErr <- err
	}()
	time.Sleep(500 * time.Millisecond) // An attempt that resolves the alias only after the switch has the same result.
	setAlias(t, cluster.Client, "test", "v2")
	httpAPI{t, address}.post("/test/insert", `{"rows": [{"key": "a", "vector": [1]}], "request_id": "a", `+ticketFields+"}", http.StatusOK)
	require.NotEmpty(t, listStoredKeys(t, cluster, "v1", "a"))
	_, err = cluster.Client.Delete(ctx, "v1", []string{"a"})
	require.NoError(t, err)
	cluster.ClearFaults()
	require.Contains(t, []codes.Code{codes.OK, codes.Unavailable}, status.Code(<-firstErr))
	require.Empty(t, listStoredKeys(t, cluster, "v1", "a"))
	require.Empty(t, listStoredKeys(t, cluster, "v2", "a"))
}
