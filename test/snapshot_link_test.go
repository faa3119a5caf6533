package test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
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
		})
	}
}
