package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/restore"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// prepareEmptyTarget backs up a collection, and returns its rows and the configuration that restores it into the new collection "target".
func prepareEmptyTarget(t *testing.T, cluster *harness.Cluster) (restore.Config, map[string]client.Row) {
	model, backupURL := createFlushedCollections(t, cluster, "a")["a"], "file://"+t.TempDir()
	runBackup(t, cluster, backupURL)
	source, err := objectstore.Open(backupURL, nil)
	require.NoError(t, err)
	cluster.CreateCollection(client.Collection{Name: "target", Dimension: 2, ShardCount: 4})
	return restore.Config{Source: source, Target: cluster.Client, Collection: "a", TargetName: "target", Concurrency: 4, OnProgress: func(int64) {}}, model
}

// newClientWithEvent returns a client of a proxy that calls beforeCall with the method name of each call.
func newClientWithEvent(t *testing.T, cluster *harness.Cluster, beforeCall func(method string)) *client.Client {
	gateway, err := grpc.NewClient(cluster.GetGRPCAddresses()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	// An empty message keeps all fields as unknown ones.
	copyMessages := func(send, receive func(any) error) (err error) {
		for err == nil {
			var message emptypb.Empty
			if err = receive(&message); err == nil {
				err = send(&message)
			}
		}
		return err
	}
	proxy := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, incoming grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(incoming)
		beforeCall(path.Base(method))
		outgoing, err := gateway.NewStream(incoming.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
		if err != nil {
			return err
		}
		go func() {
			_ = copyMessages(outgoing.SendMsg, incoming.RecvMsg) // The response has the status.
			_ = outgoing.CloseSend()
		}()
		if err := copyMessages(incoming.SendMsg, outgoing.RecvMsg); !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = proxy.Serve(listener) }()
	t.Cleanup(func() {
		proxy.Stop()
		gateway.Close()
	})
	return cluster.NewClient(client.Config{Addresses: []string{listener.Addr().String()}})
}

func TestBackupWorksAndRestoreIsRefusedDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	holdEmptyClusterAtVersion(t, cluster, feature.Minimum)
	config, _ := prepareEmptyTarget(t, cluster)
	_, err := restore.Run(harness.NewContext(t), config)
	require.ErrorContains(t, err, fmt.Sprintf("the cluster has feature version %d, expected at least %d", feature.Minimum, feature.Latest))
	_, catalog := cluster.OpenMetadata()
	state, err := catalog.Sync(t.Context())
	require.NoError(t, err)
	require.Empty(t, state.Restores)
}

var lateRow = client.Row{Key: "late", Vector: []float32{1, 2}}

func TestRestoreKeepsATargetThatIsWrittenAfterItsLastCheck(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	config, _ := prepareEmptyTarget(t, cluster)
	config.Target = newClientWithEvent(t, cluster, func(method string) {
		if method == "DropCollection" || method == "CompleteRestore" {
			_, _ = cluster.Client.Insert(t.Context(), "target", []client.Row{lateRow}) // requireRows checks the result.
		}
	})
	_, err := restore.Run(harness.NewContext(t), config)
	requireRows(t, cluster, "target", map[string]client.Row{lateRow.Key: lateRow})
	require.ErrorContains(t, err, "has been written")
	_, catalog := cluster.OpenMetadata()
	require.Empty(t, catalog.GetState().Replacing)
}

func TestRestoreReplacesOnlyAnEqualAndFencedTarget(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, GatewayCount: 2})
	config, model := prepareEmptyTarget(t, cluster)
	for field, schema := range map[string]client.Collection{
		"vector_type": {VectorType: client.Float16}, "attribute_types": {AttributeTypes: map[string]string{"width": "string"}},
	} {
		other := config
		schema.Name, schema.Dimension, schema.ShardCount, other.TargetName = field, 2, 4, field
		cluster.CreateCollection(schema)
		_, err := restore.Run(t.Context(), other)
		require.ErrorContains(t, err, "with "+field)
	}

	requireCommand(t, cluster, "alias", "set", "photos", "target")
	// This gateway does not see the fence, and would acknowledge a write.
	cluster.PartitionNodes("gateway-1", "meta")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var attemptCount atomic.Int32
	config.Target = newClientWithEvent(t, cluster, func(method string) {
		if method == "CompleteRestore" && attemptCount.Add(1) == 2 {
			cancel()
		}
	})
	_, err := restore.Run(ctx, config)
	require.Error(t, err)
	require.GreaterOrEqual(t, attemptCount.Load(), int32(2), err)
	cluster.ClearFaults()

	config.Target = cluster.Client
	_, err = restore.Run(harness.NewContext(t), config)
	require.NoError(t, err)
	model[lateRow.Key] = lateRow
	insertRows(t, cluster.Client, "photos", lateRow)
	requireRows(t, cluster, "photos", model)
	require.Empty(t, listSnapshotNames(t, cluster))
}

func TestFenceOfAnInterruptedRestoreExpires(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	config, _ := prepareEmptyTarget(t, cluster)
	requireCommand(t, cluster, "flush", "target")
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultAfterPut, Subject: "schema.json", Action: faults.Hang})
	ctx, cancel := context.WithCancel(t.Context())
	waitForRestore := startInBackground(func() error {
		_, err := restore.Run(ctx, config)
		return err
	})
	directory := filepath.Join(cluster.DataDirectory, "objects")
	harness.WaitUntil(t, "the copy's schema is stored", func() bool { return len(listMatches(t, directory, "collections/*/schema.json")) == 3 })
	cluster.KillNodes("flush")
	cancel()
	require.Error(t, waitForRestore())
	_, err := cluster.NewClient(client.Config{}).Insert(newExpiringContext(t), "target", []client.Row{lateRow})
	requireRetryable(t, err)
	// A gateway that misses the end of the fence cannot know that the name still has this collection.
	_, err = cluster.Client.Count(newExpiringContext(t), "target")
	require.Error(t, err)

	cluster.StartNodes("flush")
	insertRows(t, cluster.Client, "target", lateRow)
	requireCommand(t, cluster, "flush", "target")
	// The store must not take the unpublished copy for a successor.
	requireRestoredRows(t, cluster, copyStore(t, directory), "target", map[string]client.Row{lateRow.Key: lateRow})
}

func TestRestoreChecksItsSegmentsBeforeItPublishes(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	config, model := prepareEmptyTarget(t, cluster)
	earlierPaths := listMatches(t, cluster.DataDirectory, "objects/collections/*/0002/*.arrow")
	config.TargetName, config.Target = "copy", newClientWithEvent(t, cluster, func(method string) {
		for _, segmentPath := range listMatches(t, cluster.DataDirectory, "objects/collections/*/0002/*.arrow") {
			if method == "CompleteRestore" && segmentPath != earlierPaths[0] {
				assert.NoError(t, os.Remove(segmentPath))
			}
		}
	})
	_, err := restore.Run(harness.NewContext(t), config)
	require.ErrorContains(t, err, "check the copy")
	requireCollectionCount(t, cluster, 2)
	config.Target, config.Resume = cluster.Client, true
	_, err = restore.Run(harness.NewContext(t), config)
	require.NoError(t, err)
	requireRows(t, cluster, "copy", model)
}

func TestAcceptedLossTakesALostSchemaFromTheEmptyTarget(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	model := createFlushedCollections(t, cluster, "a")["a"]
	sourceURL := copyStore(t, filepath.Join(cluster.DataDirectory, "objects"), "collections/*/schema.json")
	cluster.CreateCollection(client.Collection{Name: "target", Dimension: 2, ShardCount: 4})
	_, err := runRestore(t, cluster, sourceURL, "--collection", "a", "--as", "target", "--accept-data-loss")
	require.NoError(t, err)
	requireRows(t, cluster, "target", model)

	cluster.CreateCollection(client.Collection{Name: "other", Dimension: 2, ShardCount: 2})
	_, err = runRestore(t, cluster, sourceURL, "--collection", "a", "--as", "other", "--accept-data-loss")
	require.ErrorContains(t, err, "shard_count 2")
}

func TestReplacementKeepsTheSettingsThatItsSourceLacks(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	config, model := prepareEmptyTarget(t, cluster)
	schedule := client.SnapshotSchedule{Interval: time.Hour, Retention: 2 * time.Hour}
	require.NoError(t, cluster.Client.SetSnapshotSchedule(t.Context(), "target", schedule))
	_, err := cluster.Client.CreateIndex(t.Context(), "target", client.IndexOptions{TargetRecall: 0.98})
	require.NoError(t, err)

	report, err := restore.Run(harness.NewContext(t), config)
	require.NoError(t, err)
	requireRows(t, cluster, "target", model)
	index, err := cluster.Client.DescribeIndex(t.Context(), "target")
	require.NoError(t, err)
	require.InDelta(t, 0.98, index.TargetRecall, 0)
	storedSchedule, err := cluster.Client.GetSnapshotSchedule(t.Context(), "target")
	require.NoError(t, err)
	require.Equal(t, schedule, storedSchedule)
	require.Len(t, report.Warnings, 1)
	require.Contains(t, report.Warnings[0], "seal_interval")
}

// Restarted flush nodes store both schemas at a revision after that of the last catalog.
func TestRestorePrefersTheLiveCollectionToAnIncompleteDrop(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	_, catalog := cluster.OpenMetadata()
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Action: faults.Fail, Subject: "schema.json"})
	// A file in place of this directory keeps the drop incomplete.
	storeDirectory := filepath.Join(cluster.DataDirectory, "objects")
	require.NoError(t, os.WriteFile(filepath.Join(storeDirectory, "snapshots"), nil, 0o600))
	dropped := createSmallCollection(t, cluster.Client, "photos", 2)
	require.NoError(t, cluster.Client.DropCollection(t.Context(), "photos"))
	createSmallCollection(t, cluster.Client, "photos", 2)
	_, err := cluster.Client.Insert(t.Context(), "photos", []client.Row{lateRow})
	require.NoError(t, err)
	harness.WaitUntil(t, "the record of the drop has its last change", func() bool {
		records := catalog.GetState().ListSnapshotsByName("photos")
		return len(records) == 1 && records[0].ExpiryTimer != nil
	})
	cluster.KillNodes("flush")
	cluster.StartNodes("flush")
	requireCommand(t, cluster, "flush", "photos")
	harness.WaitUntil(t, "the schema of the dropped collection is stored", func() bool {
		_, err := os.Stat(filepath.Join(storeDirectory, "collections", dropped.ID, "schema.json"))
		return err == nil
	})
	require.Len(t, catalog.GetState().SoftDeleted, 1)

	cluster.KillNodes("flush")
	require.NoError(t, os.Remove(filepath.Join(storeDirectory, "snapshots")))
	sourceURL := copyStore(t, storeDirectory)
	cluster.StartNodes("flush")
	requireRestoredRows(t, cluster, sourceURL, "photos", map[string]client.Row{lateRow.Key: lateRow})
}
