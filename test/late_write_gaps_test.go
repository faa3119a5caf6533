package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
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
		resend = deletion + ", " + fetchTicketField(t, address)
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
	for producerID, fence := range map[string][2]string{
		"AAAAAAAAAAAAAAAAAAAAAQ==": {"close-producer", `{"producer_id": %q}`},
		"AAAAAAAAAAAAAAAAAAAAAg==": {"delete", `{"keys": ["other"], "producer": {"id": %q, "sequence": 2, "lowest_pending_sequence": 2}}`},
	} {
		api.post("/test/"+fence[0], fmt.Sprintf(fence[1], producerID), http.StatusOK)
		api.post("/test/delete", fmt.Sprintf(`{"filter": "true", "producer": {"id": %q, "sequence": 1}}`, producerID), http.StatusBadRequest)
		require.Empty(t, listChangedKeys(t, cluster, "a"), "after %s", fence[0])
	}

	// This request equals a repeat, which must be a new evaluation.
	const withoutTicket = `{"filter": "true", "request_id": "a"}`
	api.post("/test/delete", withoutTicket, http.StatusOK)
	insertNewerRow(t, cluster, "a")
	api.post("/test/delete", withoutTicket, http.StatusOK)
	changedKeys := listChangedKeys(t, cluster, "a")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, changedKeys) })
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
	go func() {
		_, err := stub.Delete(ctx, &veclogv1.DeleteRequest{Collection: "test", Filter: "true", Producer: &veclogv1.Producer{Id: producerID[:], Sequence: 1}})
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

// postInsertWithTicket follows the documented rule: it resends once if the error has a new ticket.
func postInsertWithTicket(t *testing.T, address, insert, ticketField string) {
	httpStatus, fields := postWrite(t, address, "insert", insert, ticketField)
	if fields["write_ticket"] != nil {
		httpStatus, fields = postWrite(t, address, "insert", insert, `"write_ticket": `+encodeJSON(t, fields["write_ticket"]))
	}
	require.Equal(t, http.StatusOK, httpStatus, fields)
}

func TestLateAttemptAfterAnAliasRollbackChangesNothing(t *testing.T) {
	t.Parallel()
	cluster, address := startAliasCluster(t)
	const insert = `"rows": [{"key": "a", "vector": [1]}], "request_id": "a"`
	firstTicket := fetchTicketField(t, address)
	setAlias(t, cluster.Client, "test", "v2")
	postInsertWithTicket(t, address, insert, fetchTicketField(t, address))
	setAlias(t, cluster.Client, "test", "v1")

	postWrite(t, address, "insert", insert, firstTicket)
	postInsertWithTicket(t, address, `"rows": [{"key": "new call", "vector": [1]}], "request_id": "b"`, firstTicket)
	require.Empty(t, listStoredKeys(t, cluster, "v1", "a"))
	require.NotEmpty(t, listStoredKeys(t, cluster, "v1", "new call"))
}

func listStoredKeys(t *testing.T, cluster *harness.Cluster, collection string, keys ...string) (stored []string) {
	result, err := cluster.Client.Get(harness.NewContext(t), collection, keys, client.WithStrongConsistency())
	require.NoError(t, err)
	for _, row := range result.Rows {
		stored = append(stored, row.Key)
	}
	return stored
}

func TestWriteThatIsResentAcrossAnAliasSwitchReachesOneTarget(t *testing.T) {
	t.Parallel()
	cluster, address := startAliasCluster(t)
	inserts := []string{
		`"rows": [{"key": "request ID", "vector": [1]}], "request_id": "a"`,
		`"rows": [{"key": "producer", "vector": [1]}], "producer": {"id": "AAAAAAAAAAAAAAAAAAAAAQ==", "sequence": 1}`,
	}
	ticketField := fetchTicketField(t, address)
	for _, insert := range inserts {
		postInsertWithTicket(t, cluster.GetHTTPAddresses()[0], insert, ticketField)
	}
	setAlias(t, cluster.Client, "test", "v2")
	for _, insert := range append(inserts, `"rows": [{"key": "new call", "vector": [1]}], "request_id": "b"`) {
		postInsertWithTicket(t, address, insert, ticketField)
	}
	keys := []string{"request ID", "producer", "new call"}
	require.NoError(t, cluster.Client.DeleteAlias(t.Context(), "test"))
	setAlias(t, cluster.Client, "test", "v2")
	httpStatus, fields := postWrite(t, address, "insert", inserts[0], ticketField)
	require.Equal(t, http.StatusOK, httpStatus, fields)
	require.Equal(t, keys[:2], listStoredKeys(t, cluster, "v1", keys...))
	require.Equal(t, keys[2:], listStoredKeys(t, cluster, "v2", keys...))
}

func TestAttemptThatWaitsInAGatewayThroughAnAliasSwitchReachesOneTarget(t *testing.T) {
	t.Parallel()
	cluster, address := startAliasCluster(t)
	ctx, stub := harness.NewContext(t), connectStub(t, cluster)
	issued, err := stub.GetWriteTicket(ctx, &veclogv1.GetWriteTicketRequest{Collection: "test"})
	require.NoError(t, err)
	ticketField := fetchTicketField(t, address)
	cluster.BlockTraffic("gateway-0", "log-0")
	firstErr := make(chan error, 1)
	go func() {
		_, err := stub.Insert(ctx, &veclogv1.InsertRequest{Collection: "test", Rows: []*veclogv1.Row{{Key: "a", Vector: []float32{1}}}, RequestId: "a", WriteTicket: issued.WriteTicket})
		firstErr <- err
	}()
	time.Sleep(500 * time.Millisecond) // An attempt that resolves the alias only after the switch is refused too.
	setAlias(t, cluster.Client, "test", "v2")
	postInsertWithTicket(t, address, `"rows": [{"key": "a", "vector": [1]}], "request_id": "a"`, ticketField)
	cluster.ClearFaults()
	require.Error(t, <-firstErr)
	require.Empty(t, listStoredKeys(t, cluster, "v1", "a"))
	require.NotEmpty(t, listStoredKeys(t, cluster, "v2", "a"))
}
