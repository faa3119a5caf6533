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

// fetchTicketField returns the JSON member that a plain HTTP caller adds to its writes.
func fetchTicketField(t *testing.T, address string) string {
	return `"write_ticket": ` + encodeJSON(t, httpAPI{t, address}.post("/test/write-ticket", "{}", http.StatusOK).fields["write_ticket"])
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
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4, LogGroupCount: 2})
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
			members := []string{strings.ReplaceAll(write.body+`, "request_id": "KEY"`, "KEY", key), fetchTicketField(t, cluster.GetHTTPAddresses()[0])}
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
	stallFilterDelete(t, cluster, holder, "briefly stalled")()
	releaseAttempts()
	assert.Empty(t, listChangedKeys(t, cluster, append(keys, "briefly stalled")...), "within the retry window")

	resumeDelete := stallFilterDelete(t, cluster, holder, "stalled")
	resumeGateway := pauseGatewayWithUnreadWrite(t, cluster, "without a ticket")
	harness.WaitUntil(t, "the log has forgotten every write", func() bool { return cluster.SumMetric("log", "veclog_log_retry_entries") == 0 })
	resumeGateway()
	resumeDelete()
	releaseAttempts()
	assert.Empty(t, listChangedKeys(t, cluster, append(keys, "stalled", "without a ticket")...), "after the retry window")
}

// pauseGatewayWithUnreadWrite leaves a delete of key without a ticket in a socket of the paused gateway-0, completes it on
// gateway-1 and inserts the key again. It returns the function that lets gateway-0 answer.
func pauseGatewayWithUnreadWrite(t *testing.T, cluster *harness.Cluster, key string) (resume func()) {
	addresses, members := cluster.GetHTTPAddresses(), fmt.Sprintf(`"keys": [%q], "request_id": "1"`, key)
	cluster.PauseNodes("gateway-0")
	connection, err := net.Dial("tcp", addresses[0])
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	request, err := http.NewRequest(http.MethodPost, "http://"+addresses[0]+"/v1/collections/test/delete", strings.NewReader("{"+members+"}"))
	require.NoError(t, err)
	require.NoError(t, request.Write(connection))
	httpStatus, fields := postWrite(t, addresses[1], "delete", members, fetchTicketField(t, addresses[1]))
	require.Equal(t, http.StatusOK, httpStatus, fields)
	insertNewerRow(t, cluster, key)
	return func() {
		cluster.ResumeNodes("gateway-0")
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	}
}

// stallFilterDelete stops a delete of key in the middle of its attempt on gateway-0, completes the call on gateway-1 and
// inserts the key again. It returns the function that lets the first attempt end.
func stallFilterDelete(t *testing.T, cluster *harness.Cluster, holder *attemptHolder, key string) (resume func()) {
	request := &veclogv1.DeleteRequest{Collection: "test", Filter: fmt.Sprintf("key == %q", key), Producer: &veclogv1.Producer{Id: []byte("0123456789abcdef"), Sequence: 1}}
	cluster.BlockTraffic("gateway-0", "query-0")
	ctx, firstErr := harness.NewContext(t), make(chan error, 1)
	issued, err := veclogv1.NewVeclogClient(holder.gateways[0]).GetWriteTicket(ctx, &veclogv1.GetWriteTicketRequest{})
	require.NoError(t, err)
	request.WriteTicket = issued.WriteTicket
	previousCount := cluster.SumMetric("log", "veclog_log_committed_writes_total")
	go func() {
		_, err := veclogv1.NewVeclogClient(holder.gateways[0]).Delete(ctx, request)
		firstErr <- err
	}()
	harness.WaitUntil(t, "both log groups have granted the first attempt its lease", func() bool {
		return cluster.SumMetric("log", "veclog_log_committed_writes_total") >= previousCount+2
	})
	_, err = veclogv1.NewVeclogClient(holder.gateways[1]).Delete(ctx, request)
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
	for producerID, fence := range map[string][2]string{
		"AAAAAAAAAAAAAAAAAAAAAQ==": {"close-producer", `"producer_id": %q`},
		"AAAAAAAAAAAAAAAAAAAAAg==": {"delete", `"keys": ["other"], "producer": {"id": %q, "sequence": 2, "lowest_pending_sequence": 2}`},
	} {
		httpStatus, fields := postWrite(t, httpAddresses[0], fence[0], fmt.Sprintf(fence[1], producerID))
		require.Equal(t, http.StatusOK, httpStatus, fields)
		_, fields = postWrite(t, httpAddresses[1], "delete", `"keys": `+encodeJSON(t, keys), fmt.Sprintf(`"producer": {"id": %q, "sequence": 1}`, producerID))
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
	outdatedField, address := fetchTicketField(t, cluster.GetHTTPAddresses()[0]), cluster.GetHTTPAddresses()[0]
	cluster.RestartNodes("log", "gateway")

	_, err := c.Insert(harness.NewContext(t), "test", []client.Row{newerRow}, client.WithoutRetries())
	require.NoError(t, err)
	const deletion = `"keys": ["photo"], "request_id": "1"`
	httpStatus, fields := postWrite(t, address, "delete", deletion, outdatedField)
	require.Equal(t, http.StatusBadRequest, httpStatus)
	require.Empty(t, listChangedKeys(t, cluster, "photo"))
	httpStatus, fields = postWrite(t, address, "delete", deletion, `"write_ticket": `+encodeJSON(t, fields["write_ticket"]))
	require.Equal(t, http.StatusOK, httpStatus, fields)
	newHTTPAPI(t, cluster).requireRejection("/test/delete", `{"keys": ["photo"], "write_ticket": {"value": "AQ=="}}`, http.StatusBadRequest, "write_ticket.value")
}

func TestLateHTTPWriteDoesNotReachSuccessorOfDroppedCollection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	withTicket, withoutTicket := `"keys": ["a"], "request_id": "a", `+fetchTicketField(t, cluster.GetHTTPAddresses()[0]), `"keys": ["b"], "request_id": "b"`
	api := newHTTPAPI(t, cluster)
	api.post("/test/delete", "{"+withTicket+"}", http.StatusOK)
	api.post("/test/delete", "{"+withoutTicket+"}", http.StatusOK)
	require.NoError(t, cluster.Client.DropCollection(t.Context(), "test"))
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	insertNewerRow(t, cluster, "a")
	insertNewerRow(t, cluster, "b")

	api.post("/test/delete", "{"+withTicket+"}", http.StatusBadRequest)
	require.Empty(t, listChangedKeys(t, cluster, "a"))

	// Nothing in this request tells it from a new one for the successor.
	postWrite(t, api.address, "delete", withoutTicket)
	changedKeys := listChangedKeys(t, cluster, "b")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, changedKeys) })
}

func TestTicketSendsNoWriteToTheFormerTargetOfAnAlias(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	for _, name := range []string{"v1", "v2"} {
		createSmallCollection(t, cluster.Client, name, 1)
	}
	setAlias(t, cluster.Client, "test", "v1")
	api, ticketField := newHTTPAPI(t, cluster), fetchTicketField(t, cluster.GetHTTPAddresses()[0])
	setAlias(t, cluster.Client, "test", "v2")

	const insert = `{"rows": [{"key": "a", "vector": [1]}], "request_id": "a", %s}`
	refusal := api.post("/test/insert", fmt.Sprintf(insert, ticketField), http.StatusBadRequest)
	api.post("/test/insert", fmt.Sprintf(insert, `"write_ticket": `+encodeJSON(t, refusal.fields["write_ticket"])), http.StatusOK)
	require.Empty(t, getRows(t, cluster.Client, "v1", "a"))
	require.Len(t, getRows(t, cluster.Client, "v2", "a"), 1)
}
