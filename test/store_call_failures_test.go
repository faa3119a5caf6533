package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/backup"
	"github.com/gunnarsen-visual/veclog/internal/admin/restore"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

var storeFailureSeed = flag.Uint64("store-failure-seed", 1, "seed of the rows, and of which failed writes take effect, in the tests that fail each store call")

// callFailingStore fails the call with index failedIndex. If isLasting is set, it also fails every repeat of that call.
type callFailingStore struct {
	objectstore.Store
	failedIndex            int
	isLasting, takesEffect bool

	mutex      sync.Mutex
	callCount  int
	failedCall string
}

func (s *callFailingStore) runCall(operation, key string, run func() error) error {
	s.mutex.Lock()
	call, isSelected := operation+" "+key, s.callCount == s.failedIndex
	if s.callCount++; isSelected {
		s.failedCall = call
	}
	fails := isSelected || s.isLasting && call == s.failedCall
	s.mutex.Unlock()
	if !fails {
		return run()
	}
	if s.takesEffect {
		_ = run() // The response is lost.
	}
	if s.isLasting {
		// Commands would retry any other error for two minutes.
		return fmt.Errorf("injected failure: %w", fs.ErrPermission)
	}
	return errors.New("injected failure")
}

func runReadCall[Result any](s *callFailingStore, operation, key string, read func() (Result, error)) (result Result, _ error) {
	if err := s.runCall(operation, key, func() error { return nil }); err != nil {
		return result, err
	}
	return read()
}

func (s *callFailingStore) Create(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.runCall("Create", key, func() error { return s.Store.Create(ctx, key, write) })
}

func (s *callFailingStore) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	return s.runCall("ReadAt", key, func() error { return s.Store.ReadAt(ctx, key, buffer, offset) })
}

func (s *callFailingStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	return runReadCall(s, "Get", key, func() (io.ReadCloser, error) { return s.Store.Get(ctx, key) })
}

func (s *callFailingStore) GetSize(ctx context.Context, key string) (int64, error) {
	return runReadCall(s, "GetSize", key, func() (int64, error) { return s.Store.GetSize(ctx, key) })
}

func (s *callFailingStore) List(ctx context.Context, prefix string) ([]string, error) {
	return runReadCall(s, "List", prefix, func() ([]string, error) { return s.Store.List(ctx, prefix) })
}

// failEachStoreCall runs a command with a failure of its first store call, then of its second, and so on, once and lastingly.
// runCommand returns the command's error, and checks its result if there is none. The last run has no failure.
func failEachStoreCall(t *testing.T, random *rand.Rand, openStore func() objectstore.Store, runCommand func(failing, plain objectstore.Store) error) {
	for index := 0; ; index++ {
		for _, isLasting := range []bool{true, false} {
			store := &callFailingStore{Store: openStore(), failedIndex: index, isLasting: isLasting, takesEffect: random.IntN(2) == 0}
			t.Logf("call %d fails, isLasting %t", index, isLasting)
			err := runCommand(store, store.Store)
			if store.failedCall == "" {
				require.NoError(t, err)
				require.Positive(t, index)
				return
			}
			if err != nil {
				require.ErrorContains(t, err, "injected failure", store.failedCall)
			}
		}
	}
}

// startClusterWithOneSegment returns the rows of the collection "test".
func startClusterWithOneSegment(t *testing.T) (*harness.Cluster, *rand.Rand, map[string]client.Row) {
	cluster, random, model := startSmallCluster(t), rand.New(rand.NewPCG(*storeFailureSeed, 0)), map[string]client.Row{}
	flushRandomWrites(t, cluster, cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval}), random, model)
	return cluster, random, model
}

func TestBackupFailsOrIsCompleteAfterEachStoreFailure(t *testing.T) {
	t.Parallel()
	cluster, random, model := startClusterWithOneSegment(t)
	sendRandomWrites(t, cluster, "test", random, model)
	shards, err := cluster.Client.ListShards(t.Context(), "test")
	require.NoError(t, err)
	failEachStoreCall(t, random, objectstore.NewMemory, func(failing, plain objectstore.Store) error {
		report, err := backup.Run(t.Context(), backup.Config{Source: cluster.Client, Target: failing, Concurrency: 1, OnProgress: func(int64) {}})
		names, listErr := bucket.ListBackups(t.Context(), plain)
		require.NoError(t, listErr)
		if err == nil {
			require.Equal(t, []string{report.Name}, names)
		}
		// A failed command may have marked its backup as complete too.
		for _, name := range names {
			document, err := bucket.ReadBackup(t.Context(), plain, name)
			require.NoError(t, err)
			snapshot, err := bucket.ReadSnapshot(t.Context(), plain, document.Snapshots[0])
			require.NoError(t, err)
			require.Equal(t, shards[0].Head, snapshot.Manifests[0].Checkpoint)
			for _, entry := range snapshot.Manifests[0].Segments {
				require.NoError(t, shardcopy.VerifySegment(t.Context(), bucket.NewShard(plain, snapshot.Settings.Schema, 0), entry))
			}
		}
		return err
	})
}

func TestRestoreFailsOrIsCompleteAfterEachStoreFailure(t *testing.T) {
	t.Parallel()
	for _, failingStore := range []string{"Backup", "SourceStore", "TargetStore"} {
		t.Run(failingStore, func(t *testing.T) {
			t.Parallel()
			cluster, random, model := startClusterWithOneSegment(t)
			requireCommand(t, cluster, "alias", "set", "photos", "test")
			requireCommand(t, cluster, "flush", "test")
			backupURL, stores := "file://"+t.TempDir(), map[string]objectstore.Store{}
			runBackup(t, cluster, backupURL)
			for name, storeURL := range map[string]string{
				"Backup": backupURL, "SourceStore": copyStore(t, filepath.Join(cluster.DataDirectory, "objects")), "TargetStore": cluster.GetObjectStoreURL(),
			} {
				var err error
				stores[name], err = objectstore.Open(storeURL, nil)
				require.NoError(t, err)
			}
			purgeCollection := func() {
				require.NoError(t, cluster.Client.DeleteAlias(t.Context(), "photos"))
				require.NoError(t, cluster.Client.PurgeCollection(t.Context(), "test", ""))
			}
			purgeCollection()
			failEachStoreCall(t, random, func() objectstore.Store { return stores[failingStore] }, func(failing, _ objectstore.Store) error {
				config := restore.Config{Source: failing, Target: cluster.Client, Concurrency: 1, OnProgress: func(int64) {}}
				if failingStore == "TargetStore" {
					config.Source, config.TargetStore = stores["Backup"], failing
				}
				_, err := restore.Run(harness.NewContext(t), config)
				if err == nil {
					requireRows(t, cluster, "photos", model)
					purgeCollection()
				}
				requireCollectionCount(t, cluster, 0)
				return err
			})
		})
	}
}

func TestRecoverFailsOrIsCompleteAfterEachStoreFailure(t *testing.T) {
	t.Parallel()
	cluster, random, model := startClusterWithOneSegment(t)
	sendRandomWrites(t, cluster, "test", random, model)
	store, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	recovery := newRecoveryCluster(t, cluster, store)
	// A recovery copies the same objects whether or not the log has a quorum.
	failEachStoreCall(t, random, func() objectstore.Store { return store }, func(failing, _ objectstore.Store) error {
		recovery.Objects = failing
		plan, err := recovery.PlanRecovery(t.Context(), "test")
		if err == nil {
			_, err = recovery.Recover(t.Context(), plan)
		}
		if err == nil {
			requireRows(t, cluster, "test", model)
			require.NoError(t, cluster.Client.PurgeCollection(t.Context(), "test", ""))
			clear(model)
			flushRandomWrites(t, cluster, cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1, SealInterval: manualSealInterval}), random, model)
			sendRandomWrites(t, cluster, "test", random, model)
		}
		return err
	})
}
