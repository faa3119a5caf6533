package test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestSnapshotsCrossABrokenLink(t *testing.T) {
	t.Parallel()
	for _, peer := range []string{"flush-1", "gateway-0"} {
		t.Run(peer, func(t *testing.T) {
			t.Parallel()
			cluster, random := startSmallCluster(t), rand.New(rand.NewPCG(31, 32))
			models := createFlushedCollections(t, cluster, "a", "dropped")
			cluster.PartitionNodes("flush-0", peer)
			// No seal interval elapses, so each step must reach the owners of all shards.
			sendRandomWrites(t, cluster, "a", random, models["a"])
			backupURL := "file://" + t.TempDir()
			runBackup(t, cluster, backupURL)
			_, err := cluster.Client.CreateSnapshot(t.Context(), "a", client.SnapshotOptions{})
			require.NoError(t, err)

			sendRandomWrites(t, cluster, "dropped", random, models["dropped"])
			requireCommand(t, cluster, "collection", "drop", "dropped")
			requireCommand(t, cluster, "collection", "undrop", "dropped")
			requireRows(t, cluster, "dropped", models["dropped"])

			sendRandomWrites(t, cluster, "dropped", random, models["dropped"])
			requireCommand(t, cluster, "snapshot", "schedule", "dropped", "--interval", "1h", "--retention", "1h")
			harness.WaitUntil(t, "the schedule creates a snapshot", func() bool {
				return slices.ContainsFunc(listSnapshotNames(t, cluster), func(name string) bool { return strings.HasPrefix(name, "scheduled-") })
			})
			requireRestoredRows(t, cluster, backupURL, "a", models["a"])
			sendRandomWrites(t, cluster, "a", random, models["a"])
			requireCommand(t, cluster, "flush", "a")
		})
	}
}

func TestUndropCompletesWhileOneFlushNodeCannotReadSegments(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	model := createFlushedCollections(t, cluster, "a")["a"]
	cluster.AddFaults("flush-1", faults.Rule{Point: objectstore.FaultGet, Subject: ".arrow", Action: faults.Hang})
	requireCommand(t, cluster, "collection", "drop", "a")
	requireCommand(t, cluster, "collection", "undrop", "a")
	requireRows(t, cluster, "a", model)
}

func TestFlushNodeWithAnOutdatedCatalogRecordsNoTime(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	createFlushedCollections(t, cluster, "a")
	cluster.PartitionNodes("flush", "meta")
	requireCommand(t, cluster, "alias", "set", "photos", "a")
	aliasTime := time.Now()
	_, _ = cluster.Client.Flush(newExpiringContext(t), "a") // An earlier record may let it succeed.
	store, err := objectstore.Open(cluster.GetObjectStoreURL(), nil)
	require.NoError(t, err)
	_, catalog := cluster.OpenMetadata()
	_, bounds, err := bucket.ListCheckpointRecords(t.Context(), store, catalog.GetState().CollectionsByName["a"].Id)
	require.NoError(t, err)
	require.Less(t, bounds.CompleteUnixMillis, aliasTime.UnixMilli())
}

func TestStatusNamesAScheduleThatCreatesNoSnapshot(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	cluster.CreateCollection(client.Collection{ShardCount: 1})
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: "snapshots/", Action: faults.Fail})
	requireCommand(t, cluster, "snapshot", "schedule", "test", "--interval", "1h", "--retention", "1h")
	harness.WaitUntil(t, "the status names the schedule", func() bool {
		status, err := cluster.Client.GetStatus(t.Context())
		return err == nil && strings.Contains(strings.Join(status.Problems, "\n"), `the schedule of collection "test" creates no snapshot`)
	})
}

func TestCanceledSnapshotLeavesNoRecordThatStopsErasure(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	cluster.CreateCollection(client.Collection{ShardCount: 1})
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: "snapshots/", Action: faults.Hang})
	_, catalog := cluster.OpenMetadata()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _, _ = cluster.Client.CreateSnapshot(ctx, "test", client.SnapshotOptions{}) }()
	harness.WaitUntil(t, "the snapshot has begun", func() bool { return len(catalog.GetState().CollectionSnapshots) == 1 })
	cancel()
	// The record would expire after 2 minutes.
	require.Eventually(t, func() bool { return len(catalog.GetState().CollectionSnapshots) == 0 }, time.Minute, 50*time.Millisecond)
}
