package test

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/backup"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/restore"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func runBackup(t *testing.T, cluster *harness.Cluster, targetURL string) (report backup.Report) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(requireCommand(t, cluster, "backup", "--json", "--to", targetURL)), &report))
	return report
}

// runBackupWithEvent calls onSegment, serially, after each segment.
func runBackupWithEvent(ctx context.Context, t *testing.T, cluster *harness.Cluster, targetURL string, onSegment func()) error {
	target, err := objectstore.Open(targetURL, nil)
	require.NoError(t, err)
	_, err = backup.Run(ctx, backup.Config{Source: cluster.Client, Target: target, Concurrency: 1, OnProgress: func(int64) { onSegment() }})
	return err
}

func TestBackupIsIncrementalVerifiedAndAtomic(t *testing.T) {
	t.Parallel()
	cluster, random, model := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1}), rand.New(rand.NewPCG(11, 12)), map[string]client.Row{}
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 2, SealInterval: manualSealInterval})
	directory := t.TempDir()
	targetURL := "file://" + directory
	interruptBackup := func() {
		sendRandomWrites(t, cluster, collection.Name, random, model)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.ErrorContains(t, runBackupWithEvent(ctx, t, cluster, targetURL, cancel), "the backup is incomplete")
	}
	requireRestore := func(name string, expected map[string]client.Row, flags ...string) {
		_, err := runRestore(t, cluster, targetURL, append(flags, "--collection", collection.Name, "--as", name)...)
		require.NoError(t, err)
		requireRows(t, cluster, name, expected)
		require.NoError(t, cluster.Client.PurgeCollection(t.Context(), name, ""))
	}

	interruptBackup()
	_, err := runRestore(t, cluster, targetURL)
	require.ErrorContains(t, err, "no complete backup")
	first, firstModel := runBackup(t, cluster, targetURL), maps.Clone(model)
	require.Less(t, first.Collections[0].CopiedBytes, first.Collections[0].SizeBytes)
	require.Zero(t, runBackup(t, cluster, targetURL).Collections[0].CopiedBytes)
	interruptBackup()
	requireRestore("previous", firstModel)

	flipStoredBit(t, listMatches(t, directory, "collections/*/0000/*.arrow")[0])
	_, err = runRestore(t, cluster, targetURL, "--collection", collection.Name, "--as", "corrupt")
	require.ErrorContains(t, err, "is missing or corrupt")
	runBackup(t, cluster, targetURL)
	requireRestore("newest", model)
	requireRestore("oldest", firstModel, "--snapshot", first.Name)
	require.Empty(t, listSnapshotNames(t, cluster))

	_, err = cluster.RunCommand("backup", "--to", cluster.GetObjectStoreURL())
	require.ErrorContains(t, err, "it is the object store of a cluster")
}

func TestBackupUnderLoadAndFaultsRestoresAnotherCluster(t *testing.T) {
	t.Parallel()
	for name, createBucket := range map[string]func(testing.TB) string{"FakeS3": s3test.CreateFakeBucket, "S3Server": s3test.CreateServerBucket} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			targetURL, model := createBucket(t), map[string]client.Row{}
			require.True(t, t.Run("Source", func(t *testing.T) {
				config := buildEagerCompactionConfig()
				config.GatewayCount = 2
				cluster := harness.StartCluster(t, config)
				sendRandomWrites(t, cluster, cluster.CreateCollection(client.Collection{Name: "idle", Dimension: 2}).Name, rand.New(rand.NewPCG(13, 14)), model)
				busy := cluster.CreateCollection(client.Collection{Name: "busy", ShardCount: 4})
				busy.InsertKeys(0, 2000)
				background := busy.StartLoad(load.Config{KeyCount: 2000, ReaderCount: -1})
				cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultGet, Action: faults.Fail, Probability: 0.05})

				// The backup waits after its first segment, while nodes fail and garbage collection runs.
				isPaused, isResumed := make(chan struct{}), make(chan struct{})
				waitForBackup := startInBackground(func() error {
					return runBackupWithEvent(t.Context(), t, cluster, targetURL, sync.OnceFunc(func() {
						close(isPaused)
						select {
						case <-isResumed:
						case <-t.Context().Done():
						}
					}))
				})
				select {
				case <-isPaused:
				case <-harness.NewContext(t).Done():
					require.FailNow(t, "the backup has copied no segment")
				}
				cluster.WaitForMetricIncrease("flush", "veclog_flush_deleted_objects_total", 60)
				cluster.KillNodes("flush-0", "gateway-0")
				close(isResumed)
				require.NoError(t, waitForBackup())
				background.StopAndVerify()
			}))

			cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, ObjectStore: createBucket(t)})
			addStoreFaults(cluster)
			cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: "/0003/", Action: faults.Hang})
			var report restore.Report
			waitForRestore := startInBackground(func() (err error) {
				report, err = runRestore(t, cluster, targetURL)
				return err
			})
			waitForCommittedShard(t, cluster, "busy")
			requireCollectionCount(t, cluster, 0)
			cluster.RestartNodes("flush")
			require.NoError(t, waitForRestore())
			require.NotNil(t, report.CompleteAsOf)
			require.EqualValues(t, 2000, report.Collections[0].RowCount)
			requireRows(t, cluster, "idle", model)
			_, err := cluster.RunCommand("backup", "--to", targetURL)
			require.ErrorContains(t, err, "it holds the backups of cluster")
		})
	}
}

func TestObjectTransferReachesOnlyItsOwnCollection(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection, transfer := cluster.CreateCollection(client.Collection{ShardCount: 1}), cluster.Client.GetObjectTransfer()
	_, err := cluster.Client.CreateSnapshot(t.Context(), collection.Name, client.SnapshotOptions{})
	require.NoError(t, err)
	_, catalog := cluster.OpenMetadata()
	record := catalog.GetState().ListSnapshotsByName(collection.Name)[0]
	livePrefix := manifest.GetCollectionPrefix(record.GetSchema().Id)
	for _, key := range []string{"cluster.json", livePrefix + "../../cluster.json", "file:///cluster.json", ""} {
		_, err := transfer.ReadSnapshotObject(t.Context(), &veclogv1.ReadSnapshotObjectRequest{SnapshotId: record.Id, Key: key})
		require.ErrorIs(t, err, client.ErrInvalidArgument, key)
	}
	_, err = transfer.ReadSnapshotObject(t.Context(), &veclogv1.ReadSnapshotObjectRequest{SnapshotId: record.Id, Key: livePrefix + "schema.json", Size: 1 << 20})
	require.ErrorIs(t, err, client.ErrInvalidArgument)

	beginRestore := func(change func(*metapb.Collection)) (*veclogv1.BeginRestoreResponse, error) {
		settings := record.Settings.CloneVT()
		change(settings.Schema)
		encoded, err := settings.MarshalVT()
		require.NoError(t, err)
		return transfer.BeginRestore(t.Context(), &veclogv1.BeginRestoreRequest{Settings: encoded, Source: "test", FeatureVersion: uint32(feature.Latest)})
	}
	encodedSettings, err := record.Settings.MarshalVT()
	require.NoError(t, err)
	_, err = transfer.BeginRestore(t.Context(), &veclogv1.BeginRestoreRequest{Settings: encodedSettings, Source: "earlier release"})
	require.ErrorContains(t, err, "run `veclog restore` of the cluster's release")
	_, err = beginRestore(func(schema *metapb.Collection) { schema.ShardCount = 0 })
	require.ErrorContains(t, err, "shard_count: value is 0")
	begun, err := beginRestore(func(schema *metapb.Collection) { schema.Name = "copy" })
	require.NoError(t, err)
	id, prefix, seal := begun.CollectionId, manifest.GetCollectionPrefix(begun.CollectionId), manifest.Segment{SegmentID: manifest.SegmentID{End: 1}}
	writeNothing := func(io.Writer) error { return nil }
	for _, key := range []string{livePrefix + "0000/" + seal.GetName(), prefix + "schema.json", prefix + "0001/" + seal.GetName(), prefix + "index/../schema.json"} {
		require.ErrorIs(t, transfer.WriteRestoreObject(t.Context(), id, key, writeNothing), client.ErrInvalidArgument, key)
	}
	require.ErrorContains(t, transfer.WriteRestoreObject(t.Context(), record.GetSchema().Id, livePrefix+"0000/"+seal.GetName(), writeNothing), "unfinished restore")

	// An upload that fails stores nothing, and a restore without its segments cannot be completed.
	require.ErrorIs(t, transfer.WriteRestoreObject(t.Context(), id, seal.GetObjectKey(shard.ID{Collection: id}), func(output io.Writer) error {
		_, _ = output.Write(make([]byte, 1<<20))
		return io.ErrNoProgress
	}), io.ErrNoProgress)
	seal.Size = 1 << 20
	first := manifest.Manifest{Epoch: 1}.AppendSeal(seal)
	require.ErrorIs(t, transfer.CommitRestoreShard(t.Context(), &veclogv1.CommitRestoreShardRequest{CollectionId: id, Manifest: first.Encode()}), client.ErrNotFound)
	require.ErrorContains(t, transfer.CompleteRestore(t.Context(), id), "0 of 1 are committed")
}
