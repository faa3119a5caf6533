package test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// rowWrite is one kind of write in the form of each interface. Its texts have KEY in place of the row's key.
type rowWrite struct {
	name       string
	call       func(ctx context.Context, c *client.Client, key string, options ...client.WriteOption) (client.WriteResult, error)
	arguments  []string
	path, body string
}

func listRowWrites() []rowWrite {
	writes := []rowWrite{
		{"insert", func(ctx context.Context, c *client.Client, key string, options ...client.WriteOption) (client.WriteResult, error) {
			return c.Insert(ctx, "test", []client.Row{{Key: key, Vector: []float32{1}}}, options...)
		}, []string{"insert", "test", "KEY", "--vector", "1"}, "insert", `"rows": [{"key": "KEY", "vector": [1]}]`},
		{"update", func(ctx context.Context, c *client.Client, key string, options ...client.WriteOption) (client.WriteResult, error) {
			return c.Update(ctx, "test", []client.RowUpdate{{Key: key, Set: map[string]any{"old": true}}}, options...)
		}, []string{"update", "test", "KEY", "--set", `{"old": true}`}, "update", `"rows": [{"key": "KEY", "set": {"old": true}}]`},
		{"delete", func(ctx context.Context, c *client.Client, key string, options ...client.WriteOption) (client.WriteResult, error) {
			return c.Delete(ctx, "test", []string{key}, options...)
		}, []string{"delete", "test", "KEY"}, "delete", `"keys": ["KEY"]`},
	}
	for _, plain := range writes {
		writes = append(writes, rowWrite{"conditional " + plain.name, func(ctx context.Context, c *client.Client, key string, options ...client.WriteOption) (client.WriteResult, error) {
			return plain.call(ctx, c, key, append(options, client.WithCondition("true"))...)
		}, append(plain.arguments, "--condition", "true"), plain.path, plain.body + `, "condition": "true"`})
	}
	return append(writes, rowWrite{"delete by filter", func(ctx context.Context, c *client.Client, key string, options ...client.WriteOption) (client.WriteResult, error) {
		return c.DeleteByFilter(ctx, "test", fmt.Sprintf("key == %q", key), options...)
	}, []string{"delete", "test", "--filter", "key == 'KEY'"}, "delete", `"filter": "key == 'KEY'"`})
}

// insertNewerRow writes the row that no late attempt may change.
func insertNewerRow(t *testing.T, cluster *harness.Cluster, key string) {
	insertRows(t, cluster.Client, "test", client.Row{Key: key, Vector: newerRow.Vector})
}

// listChangedKeys returns the keys that no longer have the row of insertNewerRow.
func listChangedKeys(t *testing.T, cluster *harness.Cluster, keys ...string) (changed []string) {
	for _, key := range keys {
		result, err := cluster.Client.Get(harness.NewContext(t), "test", []string{key}, client.WithStrongConsistency())
		require.NoError(t, err)
		if !assert.ObjectsAreEqual([]client.Row{{Key: key, Vector: newerRow.Vector}}, result.Rows) {
			changed = append(changed, key)
		}
	}
	return changed
}

// fetchExpectedIDField returns the JSON member that selects the collection that is now named "test".
func fetchExpectedIDField(t *testing.T, address string) string {
	return `"expected_id": ` + encodeJSON(t, httpAPI{t, address}.send(http.MethodGet, "/test", "", http.StatusOK).fields["id"])
}

// fetchTicketFields returns the JSON members that a plain HTTP caller adds to its writes.
func fetchTicketFields(t *testing.T, address string) string {
	ticket := httpAPI{t, address}.post("/test/write-ticket", "{}", http.StatusOK).fields["write_ticket"]
	return fetchExpectedIDField(t, address) + `, "write_ticket": ` + encodeJSON(t, ticket)
}

// fetchTicket returns the ticket that a plain gRPC caller adds to its writes, besides expected_id.
func fetchTicket(t *testing.T, stub veclogv1.VeclogClient) *veclogv1.WriteTicket {
	issued, err := stub.GetWriteTicket(harness.NewContext(t), &veclogv1.GetWriteTicketRequest{})
	require.NoError(t, err)
	return issued.WriteTicket
}

// postWrite sends the members of a JSON object, and returns the status and the members of the response.
func postWrite(t *testing.T, address, path string, members ...string) (httpStatus int, fields map[string]any) {
	body := strings.NewReader("{" + strings.Join(members, ", ") + "}")
	response, err := harness.HTTPClient.Post("http://"+address+"/v1/collections/test/"+path, "application/json", body)
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, json.NewDecoder(response.Body).Decode(&fields))
	return response.StatusCode, fields
}

func TestLateAttemptsOfSuccessfulWritesChangeNothing(t *testing.T) {
	t.Parallel()
	binary := harness.BuildBinaryWithRetryWindow(t, 15*time.Second)
	cluster := harness.StartCluster(t, devcluster.Config{Binary: binary, MetaNodeCount: 1, LogNodeCount: 1, QueryNodeCount: 1, GatewayCount: 2})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4, LogGroupCount: 2})
	holder, httpAddresses := startAttemptHolder(t, cluster), cluster.GetHTTPAddresses()
	streaming, unary := cluster.NewClient(client.Config{Addresses: []string{holder.address}}), cluster.NewClient(client.Config{Addresses: []string{holder.address}, UnaryWrites: true})
	callClient := func(c *client.Client, write rowWrite, key string, options ...client.WriteOption) heldAttempt {
		holder.holdCount.Store(1)
		_, err := write.call(harness.NewContext(t), c, key, options...)
		require.NoError(t, err, key)
		return holder.takeAttempt(t)
	}
	// Each function makes a write succeed at its second attempt, and returns the first.
	interfaces := map[string]func(write rowWrite, key string) heldAttempt{
		"write stream": func(write rowWrite, key string) heldAttempt {
			previousCount := holder.streamedWriteCount.Load()
			harness.WaitUntil(t, "the client has a write stream", func() bool {
				insertRows(t, streaming, "test", olderRow)
				return holder.streamedWriteCount.Load() > previousCount
			})
			return callClient(streaming, write, key)
		},
		"unary call": func(write rowWrite, key string) heldAttempt { return callClient(unary, write, key) },
		"request ID": func(write rowWrite, key string) heldAttempt {
			return callClient(unary, write, key, client.WithRequestID(key))
		},
		"command": func(write rowWrite, key string) heldAttempt {
			var arguments []string
			for _, argument := range write.arguments {
				arguments = append(arguments, strings.ReplaceAll(argument, "KEY", key))
			}
			holder.holdCount.Store(1)
			_, err := harness.RunCommand(t, append(arguments, "--address", holder.address)...)
			require.NoError(t, err, key)
			return holder.takeAttempt(t)
		},
		"HTTP": func(write rowWrite, key string) heldAttempt {
			members := []string{strings.ReplaceAll(write.body+`, "request_id": "KEY"`, "KEY", key), fetchTicketFields(t, cluster.GetHTTPAddresses()[0])}
			httpStatus, fields := postWrite(t, httpAddresses[1], write.path, members...)
			require.Equal(t, http.StatusOK, httpStatus, "%s: %v", key, fields)
			return func(context.Context) error {
				if httpStatus, fields := postWrite(t, httpAddresses[0], write.path, members...); httpStatus != http.StatusOK {
					require.Contains(t, fields["message"], "write_ticket has expired", key)
				}
				return nil
			}
		},
	}
	var keys []string
	var attempts []heldAttempt
	for interfaceName, completeWrite := range interfaces {
		for _, write := range listRowWrites() {
			key := interfaceName + ": " + write.name
			insertNewerRow(t, cluster, key)
			keys, attempts = append(keys, key), append(attempts, completeWrite(write, key))
			require.NotEmpty(t, listChangedKeys(t, cluster, key), "%s had no effect", key)
			insertNewerRow(t, cluster, key)
		}
	}
	releaseAttempts := func() {
		for _, attempt := range attempts {
			releaseAttempt(t, attempt)
		}
	}
	stallFilterDelete(t, cluster, holder, collection.ID, "briefly stalled")()
	releaseAttempts()
	assert.Empty(t, listChangedKeys(t, cluster, append(keys, "briefly stalled")...), "within the retry window")

	resumeDelete := stallFilterDelete(t, cluster, holder, collection.ID, "stalled")
	resumeGateway := pauseGatewayWithUnreadWrites(t, cluster, "unread", "without a ticket")
	harness.WaitUntil(t, "the log has forgotten every write", func() bool { return cluster.SumMetric("log", "veclog_log_retry_entries") == 0 })
	resumeGateway()
	resumeDelete()
	releaseAttempts()
	assert.Empty(t, listChangedKeys(t, cluster, append(keys, "stalled", "unread", "without a ticket")...), "after the retry window")
}

// pauseGatewayWithUnreadWrites pauses gateway-0 with a delete that has a ticket and one that has none. It returns the function that
// lets gateway-0 answer.
func pauseGatewayWithUnreadWrites(t *testing.T, cluster *harness.Cluster, keyWithTicket, keyWithoutTicket string) (resume func()) {
	ticketFields := fetchTicketFields(t, cluster.GetHTTPAddresses()[1])
	cluster.PauseNodes("gateway-0")
	readStatusWithTicket := leaveUnreadDelete(t, cluster, keyWithTicket, ticketFields)
	readStatusWithoutTicket := leaveUnreadDelete(t, cluster, keyWithoutTicket)
	return func() {
		cluster.ResumeNodes("gateway-0")
		assert.NotEqual(t, http.StatusOK, readStatusWithTicket())
		assert.Equal(t, http.StatusServiceUnavailable, readStatusWithoutTicket())
	}
}

// leaveUnreadDelete leaves a delete of key in a socket of the paused gateway-0, completes it on gateway-1 and inserts the key again.
func leaveUnreadDelete(t *testing.T, cluster *harness.Cluster, key string, otherMembers ...string) (readStatus func() int) {
	addresses := cluster.GetHTTPAddresses()
	members := strings.Join(append(otherMembers, fmt.Sprintf(`"keys": [%q], "request_id": %[1]q`, key)), ", ")
	connection, err := net.Dial("tcp", addresses[0])
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	request, err := http.NewRequest(http.MethodPost, "http://"+addresses[0]+"/v1/collections/test/delete", strings.NewReader("{"+members+"}"))
	require.NoError(t, err)
	require.NoError(t, request.Write(connection))
	httpStatus, fields := postWrite(t, addresses[1], "delete", members)
	require.Equal(t, http.StatusOK, httpStatus, fields)
	insertNewerRow(t, cluster, key)
	return func() int {
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
}

// stallFilterDelete stops a delete of key in the middle of its attempt on gateway-0, completes the call on gateway-1 and
// inserts the key again. It returns the function that lets the first attempt end.
func stallFilterDelete(t *testing.T, cluster *harness.Cluster, holder *attemptHolder, collectionID, key string) (resume func()) {
	request := &veclogv1.DeleteRequest{Collection: "test", Filter: fmt.Sprintf("key == %q", key), Producer: &veclogv1.Producer{Id: []byte("0123456789abcdef"), Sequence: 1}}
	cluster.BlockTraffic("gateway-0", "query-0")
	ctx, firstErr := harness.NewContext(t), make(chan error, 1)
	request.ExpectedId, request.WriteTicket = collectionID, fetchTicket(t, veclogv1.NewVeclogClient(holder.gateways[0]))
	previousCount := cluster.SumMetric("log", "veclog_log_committed_writes_total")
	go func() {
		_, err := veclogv1.NewVeclogClient(holder.gateways[0]).Delete(ctx, request)
		firstErr <- err
	}()
	harness.WaitUntil(t, "both log groups have granted the first attempt its lease", func() bool {
		return cluster.SumMetric("log", "veclog_log_committed_writes_total") >= previousCount+2
	})
	_, err := veclogv1.NewVeclogClient(holder.gateways[1]).Delete(ctx, request)
	require.NoError(t, err)
	insertNewerRow(t, cluster, key)
	return func() {
		cluster.ClearFaults()
		err := <-firstErr
		require.Contains(t, []codes.Code{codes.OK, codes.Unavailable}, status.Code(err), "%v", err)
	}
}

func TestAbandonedWritesAreRejectedOnEveryShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, GatewayCount: 2})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 8, LogGroupCount: 4})
	holder, httpAddresses := startAttemptHolder(t, cluster), cluster.GetHTTPAddresses()
	var keys []string
	for index := range 24 {
		keys = append(keys, fmt.Sprint("photo-", index))
		insertNewerRow(t, cluster, keys[index])
	}
	for name, fenceWrite := range map[string]func(*client.Client){
		"later write": func(c *client.Client) { insertRows(t, c, "test", olderRow) },
		"close":       func(c *client.Client) { require.NoError(t, c.Close()) },
	} {
		c, err := client.New(client.Config{Addresses: []string{holder.address}, Timeout: harness.Timeout})
		require.NoError(t, err)
		t.Cleanup(func() { c.Close() })
		holder.holdCount.Store(1)
		_, err = c.Delete(t.Context(), "test", keys, client.WithoutRetries())
		require.ErrorIs(t, err, client.ErrUnavailable)
		fenceWrite(c)
		releaseAttempt(t, holder.takeAttempt(t))
		require.Empty(t, listChangedKeys(t, cluster, keys...), "after a client's %s", name)
	}
	ticketFields := fetchTicketFields(t, httpAddresses[0])
	for producerID, fence := range map[string][2]string{
		"AAAAAAAAAAAAAAAAAAAAAQ==": {"close-producer", `"producer_id": %q`},
		"AAAAAAAAAAAAAAAAAAAAAg==": {"delete", `"keys": ["other"], "producer": {"id": %q, "sequence": 2, "lowest_pending_sequence": 2}, ` + ticketFields},
	} {
		httpStatus, fields := postWrite(t, httpAddresses[0], fence[0], fmt.Sprintf(fence[1], producerID))
		require.Equal(t, http.StatusOK, httpStatus, fields)
		_, fields = postWrite(t, httpAddresses[1], "delete", `"keys": `+encodeJSON(t, keys), fmt.Sprintf(`"producer": {"id": %q, "sequence": 1}`, producerID), ticketFields)
		require.Empty(t, listChangedKeys(t, cluster, keys...), "after HTTP %s", fence[0])
		require.Len(t, fields["refused_rows"], len(keys))
	}
}

func TestTicketIsReplacedAfterAllOfItsNodesRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	c := cluster.NewClient(client.Config{Addresses: []string{startAttemptHolder(t, cluster).address}})
	insertRows(t, c, "test", olderRow)
	outdatedField, address := fetchTicketFields(t, cluster.GetHTTPAddresses()[0]), cluster.GetHTTPAddresses()[0]
	cluster.RestartNodes("log", "gateway")

	_, err := c.Insert(harness.NewContext(t), "test", []client.Row{newerRow}, client.WithoutRetries())
	require.NoError(t, err)
	const deletion = `"keys": ["photo"], "request_id": "1"`
	httpStatus, fields := postWrite(t, address, "delete", deletion, outdatedField)
	require.Equal(t, http.StatusBadRequest, httpStatus)
	require.Empty(t, listChangedKeys(t, cluster, "photo"))
	httpStatus, fields = postWrite(t, address, "delete", deletion, fetchExpectedIDField(t, address), `"write_ticket": `+encodeJSON(t, fields["write_ticket"]))
	require.Equal(t, http.StatusOK, httpStatus, fields)
	newHTTPAPI(t, cluster).requireRejection("/test/delete", `{"keys": ["photo"], "write_ticket": {"value": "AQ=="}, `+fetchExpectedIDField(t, address)+"}", http.StatusBadRequest, "write_ticket.value")
}

func TestLateHTTPWriteDoesNotReachSuccessorOfDroppedCollection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	api := newHTTPAPI(t, cluster)
	identified, anonymous := `{"keys": ["a"], "request_id": "a", `+fetchTicketFields(t, api.address)+"}", `{"keys": ["b"]}`
	const withoutExpectedID = `"keys": ["c"], "request_id": "c"`
	api.post("/test/delete", identified, http.StatusOK)
	api.post("/test/delete", "{"+withoutExpectedID+"}", http.StatusOK)
	require.NoError(t, cluster.Client.DropCollection(t.Context(), "test"))
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	insertNewerRow(t, cluster, "a")
	insertNewerRow(t, cluster, "b")
	insertNewerRow(t, cluster, "c")

	api.post("/test/delete", identified, http.StatusNotFound)
	// A request without any identity is a new call.
	api.post("/test/delete", anonymous, http.StatusOK)
	require.Equal(t, []string{"b"}, listChangedKeys(t, cluster, "a", "b"))

	postWrite(t, api.address, "delete", withoutExpectedID)
	changedKeys := listChangedKeys(t, cluster, "c")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, changedKeys) })
}

func TestRepeatedPurgeSparesTheSuccessor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	api := newHTTPAPI(t, cluster)
	purge := `{"purge": true, ` + fetchExpectedIDField(t, api.address) + "}"
	api.post("/test/drop", purge, http.StatusOK)
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	insertNewerRow(t, cluster, "a")

	api.post("/test/drop", purge, http.StatusNotFound)
	api.requireRejection("/test/drop", `{"purge": true}`, http.StatusBadRequest, "needs expected_id or a call ID")
	require.Empty(t, listChangedKeys(t, cluster, "a"))
}
