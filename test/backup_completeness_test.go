package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/backup"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func startSmallCluster(t *testing.T) *harness.Cluster {
	return harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
}

// requireRestoredRows restores one collection of a source under a temporary name.
func requireRestoredRows(t *testing.T, cluster *harness.Cluster, sourceURL, name string, expected map[string]client.Row, flags ...string) {
	t.Helper()
	_, err := runRestore(t, cluster, sourceURL, append(flags, "--collection", name, "--as", "restored")...)
	require.NoError(t, err)
	requireRows(t, cluster, "restored", expected)
	require.NoError(t, cluster.Client.PurgeCollection(t.Context(), "restored", ""))
}

// sizeFailingStore fails the first GetSize of each segment.
type sizeFailingStore struct {
	objectstore.Store
	failedKeys sync.Map
}

func (s *sizeFailingStore) GetSize(ctx context.Context, key string) (int64, error) {
	if _, hasFailed := s.failedKeys.LoadOrStore(key, nil); !hasFailed && strings.HasSuffix(key, ".arrow") {
		return 0, errors.New("injected failure")
	}
	return s.Store.GetSize(ctx, key)
}

func TestBackupCopiesSegmentsAfterTransientErrors(t *testing.T) {
	t.Parallel()
	cluster, targetURL := startSmallCluster(t), "file://"+t.TempDir()
	model := createFlushedCollections(t, cluster, "a")["a"]
	target, err := objectstore.Open(targetURL, nil)
	require.NoError(t, err)
	_, err = backup.Run(t.Context(), backup.Config{Source: cluster.Client, Target: &sizeFailingStore{Store: target}, Concurrency: 4, OnProgress: func(int64) {}})
	require.NoError(t, err)
	requireRestoredRows(t, cluster, targetURL, "a", model)
}

func TestBackupChecksItsResultAndRepairsEarlierBackups(t *testing.T) {
	t.Parallel()
	cluster, directory := startSmallCluster(t), t.TempDir()
	model, targetURL := createFlushedCollections(t, cluster, "a")["a"], "file://"+directory
	first := runBackup(t, cluster, targetURL)
	// The segment is removed after the second backup has verified it.
	require.ErrorIs(t, runBackupWithEvent(t.Context(), t, cluster, targetURL, sync.OnceFunc(func() {
		require.NoError(t, os.Remove(listMatches(t, directory, "collections/*/0000/*.arrow")[0]))
	})), objectstore.ErrNotFound)
	require.Len(t, listMatches(t, directory, "backups/*"), 1)

	// The first backup is now marked as complete and lacks a segment, as some of feature version 3 are.
	_, err := runRestore(t, cluster, targetURL, "--collection", "a", "--as", "incomplete")
	require.ErrorContains(t, err, "is missing or corrupt")
	require.Positive(t, runBackup(t, cluster, targetURL).Collections[0].CopiedBytes)
	requireRestoredRows(t, cluster, targetURL, "a", model, "--snapshot", first.Name)
}

func TestBackupKeepsACollectionThatIsRenamedMeanwhile(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	model := createFlushedCollections(t, cluster, "archive", "photos")["photos"]
	// A drop keeps the backup's snapshot. A purge deletes it, so the backup starts again.
	for _, step := range []struct {
		oldName, newName, expectedName string
		dropFlags                      []string
	}{{"photos", "photos_v2", "photos", nil}, {"photos_v2", "photos_v3", "photos_v3", []string{"--purge", "--yes"}}} {
		targetURL := "file://" + t.TempDir()
		require.NoError(t, runBackupWithEvent(t.Context(), t, cluster, targetURL, sync.OnceFunc(func() {
			requireCommand(t, cluster, "snapshot", "create", step.oldName, "rename")
			requireCommand(t, cluster, "restore", "--collection", step.oldName, "--snapshot", "rename", "--as", step.newName)
			requireCommand(t, cluster, append([]string{"collection", "drop", step.oldName}, step.dropFlags...)...)
		})))
		requireRestoredRows(t, cluster, targetURL, step.expectedName, model)
	}
}

func TestBackupCopiesTheDropOfAListedCollection(t *testing.T) {
	t.Parallel()
	cluster, targetURL := startSmallCluster(t), "file://"+t.TempDir()
	model := createFlushedCollections(t, cluster, "a")["a"]
	sendRandomWrites(t, cluster, "a", rand.New(rand.NewPCG(3, 3)), model)
	dropCollection := sync.OnceFunc(func() { assert.NoError(t, cluster.Client.DropCollection(t.Context(), "a")) })
	source := newClientWithEvent(t, cluster, func(method string) {
		if method == "CreateSnapshot" {
			dropCollection()
		}
	})
	target, err := objectstore.Open(targetURL, nil)
	require.NoError(t, err)
	_, err = backup.Run(t.Context(), backup.Config{Source: source, Target: target, Concurrency: 1, OnProgress: func(int64) {}})
	require.NoError(t, err)
	requireRestoredRows(t, cluster, targetURL, "a", model)
	requireCommand(t, cluster, "collection", "undrop", "a")
}

func TestBackupCopiesTheDropOfACollectionWhoseSnapshotHasExpired(t *testing.T) {
	t.Parallel()
	cluster, targetURL := startSmallCluster(t), "file://"+t.TempDir()
	model := createFlushedCollections(t, cluster, "a", "z")["z"]
	require.NoError(t, runBackupWithEvent(t.Context(), t, cluster, targetURL, sync.OnceFunc(func() {
		snapshots, err := cluster.Client.ListSnapshots(t.Context(), "z")
		require.NoError(t, err)
		require.Len(t, snapshots, 1)
		sendRandomWrites(t, cluster, "z", rand.New(rand.NewPCG(3, 3)), model)
		require.NoError(t, cluster.Client.DropCollection(t.Context(), "z"))
		// The snapshot of a dropped collection cannot be renewed, so its expiry deletes it in the same way.
		require.NoError(t, cluster.Client.DeleteSnapshot(t.Context(), "z", snapshots[0].Name))
	})))
	requireRestoredRows(t, cluster, targetURL, "z", model)
	requireCommand(t, cluster, "collection", "undrop", "z")
}

func TestDropStatesThatItHasCanceledAnUndrop(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	createFlushedCollections(t, cluster, "a")
	cluster.KillNodes("flush")
	requireCommand(t, cluster, "collection", "drop", "a")
	_, catalog := cluster.OpenMetadata()
	ctx, cancel := context.WithCancel(t.Context())
	var undrop sync.WaitGroup
	undrop.Go(func() { _, _ = cluster.Client.UndropCollection(ctx, "a", "", client.RestoreOptions{}) })
	harness.WaitUntil(t, "the undrop has begun", func() bool { return len(catalog.GetState().Restores) > 0 })
	cancel()
	undrop.Wait()
	require.Contains(t, requireCommand(t, cluster, "collection", "drop", "a"), "Canceled the restore of collection a")
}

func TestDropStatesThatUndropNeedsTheLog(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	createFlushedCollections(t, cluster, "a")
	require.Contains(t, requireCommand(t, cluster, "collection", "drop", "a"), "brings it back, provided that its log has a quorum")
}

// readCountingStore counts the calls of GetSize for each key, of which each verification of a segment makes at least one.
type readCountingStore struct {
	objectstore.Store
	mutex  sync.Mutex
	counts map[string]int
}

func (s *readCountingStore) GetSize(ctx context.Context, key string) (int64, error) {
	s.mutex.Lock()
	s.counts[key]++
	s.mutex.Unlock()
	return s.Store.GetSize(ctx, key)
}

func TestRepeatedBackupPassVerifiesNoSegmentAgain(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	createFlushedCollections(t, cluster, "a", "b")
	countReads := func(onProgress func(int64)) map[string]int {
		target := &readCountingStore{Store: objectstore.NewMemory(), counts: map[string]int{}}
		_, err := backup.Run(t.Context(), backup.Config{Source: cluster.Client, Target: target, Concurrency: 1, OnProgress: onProgress})
		require.NoError(t, err)
		return target.counts
	}
	purgeCollection := sync.OnceFunc(func() { assert.NoError(t, cluster.Client.PurgeCollection(t.Context(), "b", "")) })
	twoPassCounts := countReads(func(int64) { purgeCollection() })
	for key, count := range countReads(func(int64) {}) {
		if strings.HasSuffix(key, ".arrow") {
			require.LessOrEqual(t, twoPassCounts[key], count, key)
		}
	}
}

func TestBackupNamesACollectionThatIsBeingUndropped(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	createFlushedCollections(t, cluster, "a")
	requireCommand(t, cluster, "collection", "drop", "a")
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: ".arrow", Action: faults.Hang})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := cluster.Client.UndropCollection(ctx, "a", "", client.RestoreOptions{TargetName: "b", OnProgress: func(int, int) { cancel() }})
	require.Error(t, err)
	report := runBackup(t, cluster, "file://"+t.TempDir())
	require.Len(t, report.Warnings, 1)
	require.Contains(t, report.Warnings[0], `Collection "b" is not in this backup`)
}

func TestBackupCompletesBesideShortLivedCollections(t *testing.T) {
	t.Parallel()
	// A scratch collection lives for callCount calls of method, which suffice for it but not for the collections before it.
	for method, test := range map[string]struct {
		callCount int
		dropFlags []string
	}{"CreateSnapshot": {3, nil}, "ReadSnapshotObject": {5, []string{"--purge", "--yes"}}} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			cluster, targetURL := startSmallCluster(t), "file://"+t.TempDir()
			model := createFlushedCollections(t, cluster, "a", "b", "c", "d")["a"]
			var mutex sync.Mutex
			callCount := 0
			getScratchName := func() string { return fmt.Sprint("scratch-", callCount/test.callCount) }
			cluster.CreateCollection(client.Collection{Name: getScratchName(), Dimension: 2, ShardCount: 1})
			source := newClientWithEvent(t, cluster, func(calledMethod string) {
				mutex.Lock()
				defer mutex.Unlock()
				oldName := getScratchName()
				if calledMethod == method {
					callCount++
				}
				if getScratchName() != oldName {
					cluster.CreateCollection(client.Collection{Name: getScratchName(), Dimension: 2, ShardCount: 1})
					requireCommand(t, cluster, append([]string{"collection", "drop", oldName}, test.dropFlags...)...)
				}
			})
			target, err := objectstore.Open(targetURL, nil)
			require.NoError(t, err)
			report, err := backup.Run(t.Context(), backup.Config{Source: source, Target: target, Concurrency: 1, OnProgress: func(int64) {}})
			require.NoError(t, err)
			require.Len(t, report.Collections, 5)
			requireRestoredRows(t, cluster, targetURL, "a", model)
		})
	}
}

func TestBackupOfACopiedClusterKeepsTheSegmentsOfTheOriginal(t *testing.T) {
	t.Parallel()
	targetURL, model := "file://"+t.TempDir(), map[string]client.Row{}
	config := devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, DataDirectory: t.TempDir()}
	copiedConfig := config
	copiedConfig.DataDirectory = t.TempDir()
	require.True(t, t.Run("Common", func(t *testing.T) {
		harness.StartCluster(t, config).CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval}).Flush()
	}))
	require.NoError(t, os.CopyFS(copiedConfig.DataDirectory, os.DirFS(config.DataDirectory)))
	require.True(t, t.Run("Original", func(t *testing.T) {
		cluster := harness.StartCluster(t, config)
		sendRandomWrites(t, cluster, "test", rand.New(rand.NewPCG(1, 1)), model)
		runBackup(t, cluster, targetURL)
	}))
	// The same number of other writes gives the seal the same key.
	cluster := harness.StartCluster(t, copiedConfig)
	sendRandomWrites(t, cluster, "test", rand.New(rand.NewPCG(2, 2)), map[string]client.Row{})
	_, err := cluster.RunCommand("backup", "--to", targetURL)
	require.ErrorContains(t, err, "another copy of this cluster")
	requireRestoredRows(t, cluster, targetURL, "test", model)
}

func TestBackupRefusesAnUnmountedTarget(t *testing.T) {
	t.Parallel()
	cluster, mountPoint := startSmallCluster(t), filepath.Join(t.TempDir(), "volume")
	createFlushedCollections(t, cluster, "a")
	const newTargetMessage = "has started a new one"
	require.Contains(t, requireCommand(t, cluster, "backup", "--to", "file://"+mountPoint), newTargetMessage)
	require.NotContains(t, requireCommand(t, cluster, "backup", "--to", "file://"+mountPoint), newTargetMessage)
	require.NoError(t, errors.Join(os.Rename(mountPoint, mountPoint+"-unmounted"), os.Mkdir(mountPoint, 0o700)))
	_, err := cluster.RunCommand("backup", "--to", "file://"+mountPoint+"/")
	require.ErrorContains(t, err, "mount its volume")
	require.Empty(t, listMatches(t, mountPoint, "*"))
	require.Contains(t, requireCommand(t, cluster, "backup", "--to", "file://"+mountPoint, "--new-target"), newTargetMessage)
}

func TestBackupThroughAGatewayWithAnOutdatedCatalog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, GatewayCount: 2})
	cluster.PartitionNodes("gateway-1", "meta")
	cluster.Client = cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
	createFlushedCollections(t, cluster, "a")
	runBackup := func(timeout time.Duration) (backup.Report, error) {
		source := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:], Timeout: timeout})
		return backup.Run(t.Context(), backup.Config{Source: source, Target: objectstore.NewMemory(), Concurrency: 4, OnProgress: func(int64) {}})
	}
	// The timeout exceeds that of the gateway's own read of the catalog.
	_, err := runBackup(6 * time.Second)
	requireRetryable(t, err)
	cluster.ClearFaults()
	report, err := runBackup(harness.Timeout)
	require.NoError(t, err)
	require.Len(t, report.Collections, 1)
}
