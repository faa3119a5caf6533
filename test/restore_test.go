package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func flushRandomWrites(t *testing.T, cluster *harness.Cluster, collection *harness.Collection, random *rand.Rand, model map[string]client.Row) {
	sendRandomWrites(t, cluster, collection.Name, random, model)
	collection.Flush()
}

// sendRandomWrites overwrites 200 keys and deletes 50. It applies the same writes to model.
func sendRandomWrites(t *testing.T, cluster *harness.Cluster, name string, random *rand.Rand, model map[string]client.Row) {
	rows, deletedKeys := make([]client.Row, 200), make([]string, 50)
	for index := range rows {
		rows[index] = client.Row{
			Key: fmt.Sprint("key-", random.IntN(1000)), Vector: []float32{random.Float32(), 1},
			Attributes: map[string]any{"width": random.Float64(), "safe": true, "title": "é", "tags": []string{"a", "b"}},
		}
		model[rows[index].Key] = rows[index]
	}
	for index := range deletedKeys {
		deletedKeys[index] = fmt.Sprint("key-", random.IntN(1000))
		delete(model, deletedKeys[index])
	}
	_, err := cluster.Client.Insert(t.Context(), name, rows)
	require.NoError(t, err)
	_, err = cluster.Client.Delete(t.Context(), name, deletedKeys)
	require.NoError(t, err)
}

func TestRestoreAfterLosingAllLogAndMetaDisks(t *testing.T) {
	t.Parallel()
	storeURL, model := "file://"+t.TempDir(), map[string]client.Row{}
	var original client.Collection
	// The end of the subtest removes the data directory of every node.
	require.True(t, t.Run("Source", func(t *testing.T) {
		config := buildEagerCompactionConfig()
		config.ObjectStore = storeURL
		cluster, random := harness.StartCluster(t, config), rand.New(rand.NewPCG(1, 2))
		cluster.CreateCollection(client.Collection{Name: "empty", Metric: client.Dot})
		collection := cluster.CreateCollection(client.Collection{Dimension: 2, Metric: client.Cosine, LogGroupCount: 5})
		harness.WaitUntil(t, "segments are compacted and deleted", func() bool {
			flushRandomWrites(t, cluster, collection, random, model)
			return cluster.SumMetric("flush", "veclog_flush_compactions_total") > 16 && cluster.SumMetric("flush", "veclog_flush_deleted_objects_total") > 100
		})
		// The last rows are in seals that no manifest copy names.
		cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: "manifest-", Action: faults.Fail})
		for range 6 {
			flushRandomWrites(t, cluster, collection, random, model)
		}
		cluster.KillNodes()
		original = collection.Collection
	}))

	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	_, err := cluster.RunCommand("restore", "--from", storeURL+"/absent")
	require.ErrorContains(t, err, "not a readable veclog object store")
	for _, arguments := range [][]string{{"restore", "--from", storeURL}, {"restore", "--from", storeURL, "--resume"}} {
		_, err = cluster.RunCommand(arguments...)
		require.NoError(t, err)
		requireRows(t, cluster, original.Name, model)
	}
	_, err = cluster.RunCommand("restore", "--from", storeURL)
	require.ErrorContains(t, err, fmt.Sprintf("already has %d rows", len(model)))

	restored, err := cluster.Client.ListCollections(t.Context())
	require.NoError(t, err)
	require.Len(t, restored, 2)
	require.NotEqual(t, original.ID, restored[1].ID)
	original.ID = restored[1].ID
	require.Equal(t, original, restored[1])

	// The logs continue after the restored checkpoints, and no object of the source is needed.
	require.NoError(t, os.RemoveAll(strings.TrimPrefix(storeURL, "file://")))
	sendRandomWrites(t, cluster, original.Name, rand.New(rand.NewPCG(2, 3)), model)
	cluster.KillNodes("query")
	cluster.DeleteNodeData("query")
	cluster.StartNodes("query")
	requireRows(t, cluster, original.Name, model)
}

func TestPyArrowReadsSealedSegments(t *testing.T) {
	t.Parallel()
	python := os.Getenv("VECLOG_TEST_PYTHON")
	if python == "" {
		t.Skip("VECLOG_TEST_PYTHON does not name a Python interpreter with pyarrow")
	}
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{Dimension: 3, ShardCount: 1})
	_, err := cluster.Client.Insert(t.Context(), collection.Name, []client.Row{{Key: "a", Vector: []float32{1, -2, 0.5}}})
	require.NoError(t, err)
	_, err = cluster.Client.Delete(t.Context(), collection.Name, []string{"b"})
	require.NoError(t, err)
	collection.Flush()
	paths, err := filepath.Glob(filepath.Join(cluster.DataDirectory, "objects/collections/*/*/*.arrow"))
	require.NoError(t, err)
	const script = `
import sys, pyarrow.ipc
for path in sys.argv[1:]:
    table = pyarrow.ipc.open_file(path).read_all()
    table.validate(full=True)
    for row in table.to_pylist():
        print(row["key"], row["position"], row["deleted"], row["vector"], row["attributes"])
`
	output, err := exec.CommandContext(t.Context(), python, append([]string{"-c", script}, paths...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "a 1 False [1.0, -2.0, 0.5] b''\nb 2 True [] b''\n", string(output))
}
