package test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// hasFileWith reports whether a file below directory holds content. Files may be deleted meanwhile.
func hasFileWith(directory string, content []byte) (isFound bool) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		isFound = isFound || bytes.Contains(data, content)
		return nil
	})
	return isFound
}

func TestReplacedVectorsAndRemovedAttributesLeaveTheStoreAndQueryCaches(t *testing.T) {
	config := buildIndexConfig(2)
	// No merge for the segment count removes the rows by chance.
	config.ExtraFlags["flush"] = []string{"--purge-delay=2s", "--gc-grace-period=1s"}
	c := startSyntheticCollection(t, config, client.Collection{})
	replaced := buildVector(c.generator.FillQuery, 0)
	insertRows(t, c.cluster.Client, c.Name, client.Row{Key: "replaced", Vector: replaced},
		client.Row{Key: "updated", Vector: buildVector(c.generator.FillQuery, 1), Attributes: map[string]any{"owner": map[string]any{"mail": "removed@example.com"}}})
	_, err := c.cluster.Client.Flush(t.Context(), c.Name)
	require.NoError(t, err)
	c.writeRows(0, trainingRowCount, c.generator.FillRow)
	c.waitForNewCodebook(nil)

	directories := []string{filepath.Join(c.cluster.DataDirectory, "objects")}
	for _, node := range c.cluster.SelectNodes("query") {
		directories = append(directories, node.DataDirectory)
	}
	waitForContent := func(isExpected bool) {
		for _, directory := range directories {
			harness.WaitUntil(t, directory+" has the expected content", func() bool {
				return hasFileWith(directory, vector.AsBytes(replaced)) == isExpected && hasFileWith(directory, []byte("removed@")) == isExpected
			})
		}
	}
	waitForContent(true)
	insertRows(t, c.cluster.Client, c.Name, client.Row{Key: "replaced", Vector: buildVector(c.generator.FillQuery, 2)})
	_, err = c.cluster.Client.Update(t.Context(), c.Name, []client.RowUpdate{{Key: "updated", Remove: []string{"owner.mail"}}})
	require.NoError(t, err)
	_, err = c.cluster.Client.Flush(t.Context(), c.Name)
	require.NoError(t, err)
	c.cluster.RestartNodes("flush")
	waitForContent(false)

	// An index file holds codes, which a search for the vector's bytes cannot find.
	harness.WaitUntil(t, "every index file belongs to a stored segment", func() bool {
		var segments, indexedSegments []string
		for _, path := range listStoredObjects(t, c.cluster) {
			name, _, _ := strings.Cut(filepath.Base(path), ".")
			if !strings.HasPrefix(name, "seal-") && !strings.HasPrefix(name, "compacted-") {
				continue
			}
			if strings.Contains(strings.TrimPrefix(path, directories[0]), "/index") {
				indexedSegments = append(indexedSegments, name)
			} else {
				segments = append(segments, name)
			}
		}
		return len(indexedSegments) > 0 && !slices.ContainsFunc(indexedSegments, func(name string) bool { return !slices.Contains(segments, name) })
	})
}

// startClusterWithDeletedRow returns a cluster with two flush nodes, and a function that reports whether the store has the deleted row.
func startClusterWithDeletedRow(t *testing.T) (_ *harness.Cluster, isRowStored func() bool) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, FlushNodeCount: 2, ExtraFlags: map[string][]string{"flush": {"--gc-grace-period=1s"}}})
	collection := cluster.CreateCollection(client.Collection{Dimension: 2, ShardCount: 1})
	insertRows(t, cluster.Client, collection.Name, client.Row{Key: "a", Vector: []float32{1, 2}, Attributes: map[string]any{"mail": "removed@example.com"}})
	collection.Flush()
	_, err := cluster.Client.Delete(t.Context(), collection.Name, []string{"a"})
	require.NoError(t, err)
	collection.Flush()
	isRowStored = func() bool { return hasFileWith(filepath.Join(cluster.DataDirectory, "objects"), []byte("removed@")) }
	require.True(t, isRowStored())
	return cluster, isRowStored
}

// storeLaterErasureClock stores the record of a flush node that has run for 26 hours, and whose wall clock is that far ahead of this machine's.
func storeLaterErasureClock(t *testing.T, cluster *harness.Cluster) {
	metadata, _ := cluster.OpenMetadata()
	laterTime := time.Now().Add(26 * time.Hour)
	_, err := metadata.RaiseErasureClock(t.Context(), metastore.ErasureClockRecord{Time: laterTime, WallTime: laterTime})
	require.NoError(t, err)
}

func TestFlushNodeWhoseWallClockIsBehindKeepsTheErasureDeadline(t *testing.T) {
	cluster, isRowStored := startClusterWithDeletedRow(t)
	cluster.StopNodes("flush")
	storeLaterErasureClock(t, cluster)
	cluster.StartNodes("flush")
	harness.WaitUntil(t, "the deleted row is erased", func() bool { return !isRowStored() })
}

// The stored record alone would make the starting node count a year of downtime, as it would on a machine whose wall clock is that far ahead.
func TestStartingFlushNodeTakesTheErasureClockOfARunningOne(t *testing.T) {
	cluster, isRowStored := startClusterWithDeletedRow(t)
	metadata, catalog := cluster.OpenMetadata()
	cluster.StopNodes("flush-1")
	// No node overwrites this record for the next hour.
	_, err := metadata.RaiseErasureClock(t.Context(), metastore.ErasureClockRecord{Time: time.Now().Add(time.Hour), WallTime: time.Now().AddDate(-1, 0, 0)})
	require.NoError(t, err)
	cluster.StartNodes("flush-1")
	state := catalog.GetState()
	connections := rpc.NewPool()
	defer connections.Close()
	connection, err := connections.Get(rpc.Identity{ClusterID: state.ClusterID, NodeName: "flush-1"}, state.Nodes["flush-1"].Address)
	require.NoError(t, err)
	response, err := flushpb.NewFlushClient(connection).ReadErasureClock(harness.NewContext(t), &flushpb.ReadErasureClockRequest{})
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), time.Unix(0, response.TimeUnixNs), 2*time.Hour)
	require.True(t, isRowStored())
}

func TestStatusReportsAMissedErasureDeadline(t *testing.T) {
	cluster, isRowStored := startClusterWithDeletedRow(t)
	cluster.AddFaults("flush", faults.Rule{Point: objectstore.FaultPut, Subject: "compacted-", Action: faults.Hang})
	storeLaterErasureClock(t, cluster)
	harness.WaitUntil(t, "the status reports the erasure", func() bool {
		status, err := cluster.Client.GetStatus(harness.NewContext(t))
		require.NoError(t, err)
		return strings.Contains(strings.Join(status.Problems, "\n"), "has missed an erasure deadline by 2h")
	})
	require.True(t, isRowStored())
	cluster.ClearFaults()
	waitForProblems(t, cluster)
	harness.WaitUntil(t, "the deleted row is erased", func() bool { return !isRowStored() })
}
