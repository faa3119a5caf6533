package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// copyVolumes copies the data directories of stopped nodes. The result puts the copies back, once the nodes are stopped again.
func copyVolumes(t *testing.T, cluster *harness.Cluster, targets ...string) (restoreVolumes func()) {
	directory, nodes := t.TempDir(), cluster.SelectNodes(targets...)
	for _, node := range nodes {
		require.NoError(t, os.CopyFS(filepath.Join(directory, node.Name), os.DirFS(node.DataDirectory)))
	}
	return func() {
		for _, node := range nodes {
			require.NoError(t, os.RemoveAll(node.DataDirectory))
			require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(filepath.Join(directory, node.Name))))
		}
	}
}

// insertNamedRows makes one write for each key.
func insertNamedRows(t *testing.T, c *client.Client, collection, prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
		insertRows(t, c, collection, client.Row{Key: keys[index], Vector: []float32{1, float32(index)}})
	}
	return keys
}

func startSingleShardCluster(t *testing.T) *harness.Cluster {
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, FlushNodeCount: 1, ExtraFlags: map[string][]string{
		"flush": {"--gc-grace-period", "100ms", "--target-segment-count", "2"},
	}})
	schema := client.Collection{Name: "photos", Dimension: 2, Metric: client.L2, ShardCount: 1, SealInterval: time.Hour, TombstoneRetention: time.Hour}
	_, err := cluster.Client.CreateCollection(harness.NewContext(t), schema)
	require.NoError(t, err)
	return cluster
}

func flushCollection(t *testing.T, cluster *harness.Cluster, name string) {
	_, err := cluster.Client.Flush(harness.NewContext(t), name)
	require.NoError(t, err)
}

func TestRecoveryFromOldVolumesKeepsFlushedAndLaterRows(t *testing.T) {
	t.Parallel()
	for name, counts := range map[string]struct{ seals, laterRows int }{"shorter log": {1, 2}, "longer log": {1, 5}, "compacted": {6, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startSingleShardCluster(t)
			keys := insertNamedRows(t, cluster.Client, "photos", "early", 2)
			flushCollection(t, cluster, "photos")
			cluster.StopNodes()
			restoreVolumes := copyVolumes(t, cluster)
			cluster.StartNodes()
			for index := range counts.seals {
				keys = append(keys, insertNamedRows(t, cluster.Client, "photos", fmt.Sprint("flushed", index, "-"), 3)...)
				flushCollection(t, cluster, "photos")
			}
			cluster.StopNodes()
			restoreVolumes()

			// Without a flush node, nothing compares the logs with the store.
			cluster.StartNodes("meta", "log", "query", "gateway")
			keys = append(keys, insertNamedRows(t, cluster.Client, "photos", "later", counts.laterRows)...)
			cluster.StartNodes("flush")
			waitForOutput(t, cluster, "run `veclog recover photos`", 1, "status")
			_, err := cluster.Client.Delete(newExpiringContext(t), "photos", []string{"absent"})
			require.Error(t, err)

			output, err := harness.RunCommand(t, "recover", "photos", "--accept-data-loss", "--object-store", cluster.GetObjectStoreURL(),
				"--meta-endpoints", strings.Join(cluster.GetMetaEndpoints(), ","))
			require.NoError(t, err, output)
			c := cluster.NewClient(client.Config{})
			keys = append(keys, insertNamedRows(t, c, "photos", "recovered", 1)...)
			require.Len(t, getRows(t, c, "photos", keys...), len(keys))
		})
	}
}
