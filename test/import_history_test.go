package test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestImportHistoryFollowsACollectionToItsSuccessors(t *testing.T) {
	t.Parallel()
	cluster, otherCluster, cacheDirectory, inputDirectory := startSmallCluster(t), startSmallCluster(t), t.TempDir(), t.TempDir()
	runImport := func(cluster *harness.Cluster, cacheDirectory, collection, input string, flags ...string) (string, error) {
		command := buildImportCommand(t, cacheDirectory, collection, input, cluster.GetGRPCAddresses()[0])
		command.Args, command.Stderr = append(command.Args, flags...), nil
		output, err := command.CombinedOutput()
		return string(output), err
	}
	requireRefusal := func(cluster *harness.Cluster, collection string) {
		t.Helper()
		for directory, flag := range map[string]string{t.TempDir(): "--skip-rows", cacheDirectory: "--ambiguous-rows"} {
			output, err := runImport(cluster, directory, collection, inputDirectory)
			require.Error(t, err, output)
			require.Contains(t, output, "pass "+flag)
		}
		require.Empty(t, listStoredKeys(t, cluster, collection, "deleted"))
	}
	requireCommand(t, cluster, "collection", "create", "photos", "--dimension", "1", "--metric", "l2", "--shard-count", "2", "--tombstone-retention", "1h")
	require.NoError(t, os.WriteFile(filepath.Join(inputDirectory, "0.jsonl"), []byte(`{"key": "deleted", "vector": [1]}`), 0o600))
	output, err := runImport(cluster, cacheDirectory, "photos", inputDirectory)
	require.NoError(t, err, output)
	requireCommand(t, cluster, "delete", "photos", "deleted")

	requireCommand(t, cluster, "collection", "drop", "photos")
	requireCommand(t, cluster, "collection", "undrop", "photos")
	requireRefusal(cluster, "photos")

	requireCommand(t, cluster, "snapshot", "create", "photos", "nightly")
	requireCommand(t, cluster, "restore", "--collection", "photos", "--snapshot", "nightly", "--as", "restored")
	requireRefusal(cluster, "restored")

	backupURL := "file://" + t.TempDir()
	requireCommand(t, cluster, "backup", "--to", backupURL)
	requireCommand(t, otherCluster, "restore", "--from", backupURL, "--collection", "photos")
	requireRefusal(otherCluster, "photos")

	requireCommand(t, cluster, "alias", "set", "current", "photos")
	requireCommand(t, cluster, "mirror", "photos", "switched", "--switch-alias", "current")
	requireRefusal(cluster, "current")

	require.NoError(t, os.WriteFile(filepath.Join(inputDirectory, "1.jsonl"), []byte(`{"key": "added", "vector": [1]}`), 0o600))
	for _, flags := range [][]string{{"--ambiguous-rows", "skip"}, nil} {
		output, err = runImport(otherCluster, cacheDirectory, "photos", inputDirectory, flags...)
		require.NoError(t, err, output)
		require.Equal(t, []string{"added"}, listStoredKeys(t, otherCluster, "photos", "added", "deleted"))
	}
}

func TestImportHistorySurvivesARecovery(t *testing.T) {
	t.Parallel()
	cluster, path := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), filepath.Join(t.TempDir(), "rows.jsonl")
	name := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1}).Name
	require.NoError(t, os.WriteFile(path, []byte(`{"key": "a", "vector": [1]}`), 0o600))
	cluster.KillNodes("log-1")
	require.NoError(t, buildImportCommand(t, t.TempDir(), name, path, cluster.GetGRPCAddresses()[0]).Run())
	cluster.KillNodes("log-2")
	cluster.DeleteNodeData("log-1")
	require.NoError(t, cluster.LaunchNode("log-1"))
	_, err := runRecover(t, cluster, "--accept-data-loss")
	require.NoError(t, err)

	repeat := buildImportCommand(t, t.TempDir(), name, path, cluster.GetGRPCAddresses()[0])
	repeat.Stderr = nil
	output, err := repeat.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "pass --skip-rows")
}

func TestImportOutlastsAnOverloadAfterADisconnection(t *testing.T) {
	t.Parallel()
	cluster, path := startSmallCluster(t), filepath.Join(t.TempDir(), "rows.jsonl")
	createSmallCollection(t, cluster.Client, "photos", 1)
	require.NoError(t, os.WriteFile(path, []byte(`{"key": "a", "vector": [1]}`), 0o600))
	refusal, err := status.New(codes.ResourceExhausted, "the backlog is full").WithDetails(&veclogv1.ErrorDetail{Retryable: true, RefusedRows: []uint32{0}})
	require.NoError(t, err)
	// The proxy holds the first insert, and refuses the other attempts of its producer.
	var mutex sync.Mutex
	var firstProducerID string
	var isContinued bool
	forwarder := startAttemptHolder(t, cluster)
	interceptRequest := func(request any) error {
		mutex.Lock()
		defer mutex.Unlock()
		switch request := request.(type) {
		case *veclogv1.InsertRequest:
			switch firstProducerID {
			case "":
				firstProducerID = string(request.Producer.Id)
				forwarder.holdCount.Store(1)
			case string(request.Producer.Id):
				return refusal.Err()
			}
		case *veclogv1.RecordImportRequest:
			if firstProducerID != "" && request.Record != nil && string(request.Record.ProducerId) != firstProducerID {
				isContinued = true
			}
		case *veclogv1.CloseProducerRequest:
			// The first client would otherwise close its own producer, which hides whether the continuation does.
			if !isContinued {
				return status.Error(codes.Unavailable, "the connection is closed")
			}
		}
		return nil
	}
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		if err := interceptRequest(request); err != nil {
			return nil, err
		}
		return forwarder.forwardCall(ctx, request, info, handler)
	}))
	veclogv1.RegisterVeclogServer(server, veclogv1.UnimplementedVeclogServer{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	command := buildImportCommand(t, t.TempDir(), "photos", path, listener.Addr().String())
	command.Args = append(command.Args, "--timeout", "8s")
	require.NoError(t, command.Run())
	require.Equal(t, []string{"a"}, listStoredKeys(t, cluster, "photos", "a"))

	// The continuation has closed the first producer, so its held insert cannot replace a later row.
	insertRows(t, cluster.Client, "photos", client.Row{Key: "a", Vector: []float32{2}})
	releaseAttempt(t, forwarder.takeAttempt(t))
	require.Equal(t, []float32{2}, scanRowsByKey(t, cluster.Client, "photos")["a"].Vector)
}
