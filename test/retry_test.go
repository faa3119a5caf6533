package test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

var (
	olderRow = client.Row{Key: "photo", Vector: []float32{1}}
	newerRow = client.Row{Key: "photo", Vector: []float32{2}}
)

func connectStub(t *testing.T, cluster *harness.Cluster) veclogv1.VeclogClient {
	connection, err := grpc.NewClient(cluster.GetGRPCAddresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return veclogv1.NewVeclogClient(connection)
}

// replyDropper forwards inserts to a gateway, but loses the reply to the first one.
type replyDropper struct {
	veclogv1.UnimplementedVeclogServer
	gateway veclogv1.VeclogClient
	dropped atomic.Bool
	// The client learns of the loss when release is closed.
	release chan struct{}
}

func (d *replyDropper) Insert(ctx context.Context, request *veclogv1.InsertRequest) (*veclogv1.WriteResponse, error) {
	response, err := d.gateway.Insert(ctx, request)
	if err != nil || d.dropped.Swap(true) {
		return response, err
	}
	select {
	case <-d.release:
	case <-ctx.Done():
	}
	return nil, status.Error(codes.Unavailable, "reply lost")
}

func (d *replyDropper) DescribeCollection(ctx context.Context, request *veclogv1.DescribeCollectionRequest) (*veclogv1.Collection, error) {
	return d.gateway.DescribeCollection(ctx, request)
}

func (d *replyDropper) GetWriteTicket(ctx context.Context, request *veclogv1.GetWriteTicketRequest) (*veclogv1.GetWriteTicketResponse, error) {
	return d.gateway.GetWriteTicket(ctx, request)
}

// startReplyDropper returns a replyDropper and a client that is connected to it.
func startReplyDropper(t *testing.T, cluster *harness.Cluster) (*replyDropper, *client.Client) {
	dropper := &replyDropper{gateway: connectStub(t, cluster), release: make(chan struct{})}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	veclogv1.RegisterVeclogServer(server, dropper)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return dropper, cluster.NewClient(client.Config{Addresses: []string{listener.Addr().String()}})
}

func TestClientRetryAfterFailoverDoesNotOverwriteNewerWrite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	dropper, retryingClient := startReplyDropper(t, cluster)
	var result client.WriteResult
	var retry errgroup.Group
	retry.Go(func() (err error) {
		result, err = retryingClient.Insert(t.Context(), collection.Name, []client.Row{olderRow})
		return err
	})
	harness.WaitUntil(t, "the first attempt commits", dropper.dropped.Load)
	insertRows(t, cluster.Client, collection.Name, newerRow)
	cluster.KillNodes(collection.ListShards()[0].LogLeader)
	close(dropper.release)

	require.NoError(t, retry.Wait())
	require.EqualValues(t, 1, result.ShardPositions[0].Position)
	require.Equal(t, []client.Row{newerRow}, getRows(t, cluster.Client, collection.Name, "photo"))
	require.EqualValues(t, 2, collection.ListShards()[0].Head)
}

func TestRequestIDSurvivesFailoverAndRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	sendOlderRow := func() string {
		result, err := cluster.NewClient(client.Config{}).Insert(t.Context(), collection.Name, []client.Row{olderRow}, client.WithRequestID("upload-1"))
		require.NoError(t, err)
		return result.Position
	}
	position := sendOlderRow()
	insertRows(t, cluster.Client, collection.Name, newerRow)
	collection.Flush()

	cluster.KillNodes(collection.ListShards()[0].LogLeader)
	require.Equal(t, position, sendOlderRow())
	cluster.RestartNodes()
	require.Equal(t, position, sendOlderRow())

	_, err := cluster.Client.Insert(t.Context(), collection.Name, []client.Row{{Key: "photo", Vector: []float32{3}}}, client.WithRequestID("upload-1"))
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	require.Equal(t, []client.Row{newerRow}, getRows(t, cluster.Client, collection.Name, "photo"))
	require.EqualValues(t, 2, collection.ListShards()[0].Head)
}

func TestDelayedAttemptOfAbandonedWriteIsRejected(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	stub := connectStub(t, cluster)
	sendRow := func(row client.Row, sequence uint64) error {
		_, err := stub.Insert(harness.NewContext(t), &veclogv1.InsertRequest{
			Collection: collection.Name, ExpectedId: collection.ID, WriteTicket: fetchTicket(t, stub),
			Rows:     []*veclogv1.Row{{Key: row.Key, Vector: row.Vector}},
			Producer: &veclogv1.Producer{Id: []byte("0123456789abcdef"), Sequence: sequence, LowestPendingSequence: sequence},
		})
		return err
	}
	require.NoError(t, sendRow(newerRow, 2))
	cluster.KillNodes(collection.ListShards()[0].LogLeader)
	require.Equal(t, codes.FailedPrecondition, status.Code(sendRow(olderRow, 1)))
	require.Equal(t, []client.Row{newerRow}, getRows(t, cluster.Client, collection.Name, "photo"))
}

func TestClientFailsOverBetweenGateways(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{GatewayCount: 2})
	background := cluster.CreateCollection(client.Collection{}).StartLoad(load.Config{KeyCount: 200, DeleteFraction: 0.1})
	background.WaitForProgress()
	// On resume the gateway forwards attempts that the client has since completed elsewhere.
	for _, changeState := range []func(...string){cluster.PauseNodes, cluster.ResumeNodes, cluster.KillNodes, cluster.StartNodes} {
		changeState("gateway-0")
		background.WaitForProgress()
	}
	cluster.KillNodes("gateway-1")
	background.WaitForProgress()
	background.StopAndVerify()
}

func TestReusedRequestIDWritesNothingThroughAnyGateway(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 16})
	var clients [2]*client.Client
	for index := range clients {
		clients[index] = cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[index : index+1]})
	}
	// Two requests of 3 rows share some shards or none.
	const requestCount, rowCount = 40, 3
	sendRequest := func(clientIndex, requestIndex int, keyPrefix string) error {
		var rows []client.Row
		for index := range rowCount {
			rows = append(rows, client.Row{Key: fmt.Sprint(keyPrefix, requestIndex, "-", index), Vector: []float32{1}})
		}
		_, err := clients[clientIndex].Insert(t.Context(), collection.Name, rows, client.WithRequestID(fmt.Sprint(requestIndex)))
		return err
	}
	for requestIndex := range requestCount {
		results := make(chan error)
		go func() { results <- sendRequest(0, requestIndex, "a") }()
		go func() { results <- sendRequest(1, requestIndex, "b") }()
		require.ElementsMatch(t, []codes.Code{codes.OK, codes.InvalidArgument}, []codes.Code{status.Code(<-results), status.Code(<-results)})
	}
	collection.Flush()
	cluster.RestartNodes("log", "gateway")
	for requestIndex := range requestCount {
		require.ErrorIs(t, sendRequest(0, requestIndex, "c"), client.ErrInvalidArgument)
	}
	var positionCount uint64
	for _, shard := range collection.ListShards() {
		positionCount += shard.Head
	}
	require.EqualValues(t, requestCount*rowCount, positionCount)
}

func TestRetryDoesNotReachSuccessorOfDroppedCollection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	dropped := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	dropper, retryingClient := startReplyDropper(t, cluster)
	var retry errgroup.Group
	retry.Go(func() error {
		_, err := retryingClient.Insert(t.Context(), dropped.Name, []client.Row{olderRow})
		return err
	})
	harness.WaitUntil(t, "the first attempt commits", dropper.dropped.Load)
	require.NoError(t, cluster.Client.DropCollection(t.Context(), dropped.Name))
	successor := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	insertRows(t, cluster.Client, successor.Name, newerRow)
	close(dropper.release)
	require.ErrorIs(t, retry.Wait(), client.ErrNotFound)

	// The insert has opened the client's write stream.
	_, err := cluster.Client.Delete(t.Context(), dropped.Name, []string{"photo"}, client.WithExpectedID(dropped.ID))
	require.ErrorIs(t, err, client.ErrNotFound)
	api := newHTTPAPI(t, cluster)
	api.requireRejection("/test/delete", fmt.Sprintf(`{"keys": ["photo"], "expected_id": %q}`, dropped.ID), http.StatusNotFound, dropped.ID)
	api.requireRejection("/test/delete", `{"keys": ["photo"], "expected_id": "12"}`, http.StatusBadRequest, "expected_id")
	require.EqualValues(t, 1, successor.ListShards()[0].Head)
	insertRows(t, retryingClient, successor.Name, newerRow)
}
