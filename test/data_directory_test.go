package test

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// smallWALFlags keeps a data directory cheap to copy.
var smallWALFlags = map[string][]string{"log": {"--wal-file-size", "1MiB"}}

// copyDataDirectory kills the nodes of cluster, which keeps its port blocks, and returns a copy of its directory.
func copyDataDirectory(t *testing.T, cluster *harness.Cluster) string {
	cluster.KillNodes()
	directory := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(directory, os.DirFS(cluster.DataDirectory)))
	return directory
}

func TestCopyOfDataDirectoryRunsBesideOriginal(t *testing.T) {
	t.Parallel()
	original := harness.StartCluster(t, devcluster.Config{ExtraFlags: smallWALFlags})
	collection := original.CreateCollection(client.Collection{})
	collection.InsertKeys(0, 500)
	collection.Flush()
	collection.InsertKeys(500, 1000)
	directory := copyDataDirectory(t, original)

	var listeners []net.Listener
	for _, node := range original.Nodes() {
		for _, address := range []string{node.Address, node.EtcdClientAddress} {
			if address != "" {
				listener, err := net.Listen("tcp", address)
				require.NoError(t, err)
				defer listener.Close()
				listeners = append(listeners, listener)
			}
		}
	}
	copied := harness.StartCluster(t, devcluster.Config{DataDirectory: directory, ExtraFlags: smallWALFlags})
	insertRows(t, copied.Client, collection.Name, client.Row{Key: "only-in-copy", Vector: make([]float32, collection.Dimension)})
	for _, listener := range listeners {
		require.NoError(t, listener.(*net.TCPListener).SetDeadline(time.Now().Add(50*time.Millisecond)))
		_, err := listener.Accept()
		require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the copy dialed %s, an address of the original", listener.Addr())
		require.NoError(t, listener.Close())
	}

	original.StartNodes()
	collection.DeleteKeys(0, 100)
	copied.RestartNodes()
	collection.VerifyHistory()
	count, err := copied.Client.Count(t.Context(), collection.Name, client.WithStrongConsistency())
	require.NoError(t, err)
	require.EqualValues(t, 1001, count.RowCount)
}

func TestDataDirectoryStartsWhenOnePortIsTaken(t *testing.T) {
	t.Parallel()
	first := harness.StartCluster(t, devcluster.Config{})
	collection := first.CreateCollection(client.Collection{Dimension: 1})
	row := client.Row{Key: "a", Vector: []float32{1}}
	insertRows(t, first.Client, collection.Name, row)
	first.Stop()
	listener, err := net.Listen("tcp", first.SelectNodes("meta-1")[0].EtcdClientAddress)
	require.NoError(t, err)
	defer listener.Close()

	second := harness.StartCluster(t, devcluster.Config{DataDirectory: first.DataDirectory})
	require.Equal(t, []client.Row{row}, getRows(t, second.Client, collection.Name, row.Key))
}

func TestCopyOfDataDirectoryRefusesSharedObjectStore(t *testing.T) {
	t.Parallel()
	original := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, ObjectStore: "file://" + t.TempDir(), ExtraFlags: smallWALFlags})
	directory := copyDataDirectory(t, original)
	original.Stop()
	_, err := devcluster.Start(harness.NewContext(t), devcluster.Config{Binary: harness.GetBinary(t), DataDirectory: directory})
	require.ErrorContains(t, err, "uses the same object store")
}

// The etcd log of this archive has never been compacted, so a new member replays the original peer addresses.
func TestEmptyMetaNodeJoinsAfterAPortChange(t *testing.T) {
	t.Parallel()
	archive, err := os.ReadFile("testdata/data-directories/format-1.tar.zst")
	require.NoError(t, err)
	original := harness.StartCluster(t, devcluster.Config{DataDirectory: harness.ExtractArchive(t, archive)})
	// The original keeps its port blocks, so the second cluster must move.
	original.KillNodes()
	directory := harness.ExtractArchive(t, archive)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "meta-1")))
	moved := harness.StartCluster(t, devcluster.Config{DataDirectory: directory})
	moved.RestartNodes("meta-1")
	moved.KillNodes("meta-0")
	moved.CreateCollection(client.Collection{ShardCount: 1})
}
