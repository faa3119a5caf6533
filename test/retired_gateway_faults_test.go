package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// retirementCluster has the collection "test", of one shard. Its Client uses only gateway-0, and retired only gateway-1.
type retirementCluster struct {
	*harness.Cluster
	t        *testing.T
	catalog  *metastore.Catalog
	retired  *client.Client
	logNodes []string
}

func startRetirementCluster(t *testing.T) *retirementCluster {
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 5, GatewayCount: 2})
	cluster.Client = cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
	cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	_, catalog := cluster.OpenMetadata()
	state := catalog.GetState()
	return &retirementCluster{
		Cluster: cluster, t: t, catalog: catalog, retired: cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]}),
		logNodes: state.Placements[state.CollectionsByName["test"].Id].Groups[0].Nodes,
	}
}

func (c *retirementCluster) retireGateway() {
	drainWithoutLease(c.t, c.Cluster, "gateway-1")
	waitForGatewayCount(c.t, c.catalog, 1)
}

// backUpSource returns the arguments of a command that restores one row as the collection "test".
func (c *retirementCluster) backUpSource() []string {
	c.CreateCollection(client.Collection{Name: "source", Dimension: 1, ShardCount: 1})
	insertRows(c.t, c.Client, "source", client.Row{Key: "restored", Vector: []float32{1}})
	backupURL := "file://" + c.t.TempDir()
	runOnFirstGateway(c.t, c.Cluster, "backup", "--to", backupURL)
	return []string{"restore", "--from", backupURL, "--collection", "source", "--as", "test"}
}

// recoverBesidePausedNodes recovers "test" as if two of its log nodes were lost, and then resumes those.
func (c *retirementCluster) recoverBesidePausedNodes() {
	c.PauseNodes(c.logNodes[:2]...)
	harness.WaitUntil(c.t, "the paused log nodes have no lease", func() bool {
		return !slices.ContainsFunc(c.logNodes[:2], func(name string) bool { return c.catalog.GetState().LiveNodes[name] })
	})
	output, err := runRecover(c.t, c.Cluster, "--accept-data-loss")
	require.NoError(c.t, err, output)
	require.Contains(c.t, output, "Recovered collection")
	c.ResumeNodes(c.logNodes[:2]...)
}

// A log quorum and a query node are in the retired gateway's partition, and keep serving the replaced collection.
func TestRetiredGatewayReadsNoReplacedCollection(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"restore", "recover"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster := startRetirementCluster(t)
			restoreArguments := cluster.backUpSource()
			_, err := cluster.retired.Count(harness.NewContext(t), "test")
			require.NoError(t, err)
			cluster.PartitionNodes("gateway-1", "meta")
			cluster.retireGateway()
			cluster.PartitionNodes("gateway-1", "query-1")
			for _, name := range []string{"query-0", cluster.logNodes[0], cluster.logNodes[1]} {
				cluster.PartitionNodes(name, "meta")
				harness.WaitUntil(t, name+" has no lease", func() bool { return !cluster.catalog.GetState().LiveNodes[name] })
			}
			if command == "restore" {
				runOnFirstGateway(t, cluster.Cluster, restoreArguments...)
			} else {
				cluster.recoverBesidePausedNodes()
			}
			require.NoError(t, insertOneRow(t, cluster.Client, "test", harness.Timeout))
			time.Sleep(time.Second)

			for name, options := range map[string][]client.ReadOption{"bounded": nil, "strong": {client.WithStrongConsistency()}} {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				if response, err := cluster.retired.Get(ctx, "test", []string{"key"}, options...); err == nil {
					require.Len(t, response.Rows, 1, "a %s read misses an acknowledged row", name)
				}
			}
			cluster.ClearFaults()
			require.Len(t, getRows(t, cluster.retired, "test", "key"), 1)
		})
	}
}

// A removed log node never learns of a retirement, and the gateway's cached placement still lists it.
func TestRemovedLogNodesDoNotRenewTheLeaseOfARetiredGateway(t *testing.T) {
	t.Parallel()
	cluster := startRetirementCluster(t)
	cluster.CreateCollection(client.Collection{Name: "other", Dimension: 1, ShardCount: 10, LogGroupCount: 10})
	_, err := cluster.retired.Count(harness.NewContext(t), "other")
	require.NoError(t, err)
	cluster.PartitionNodes("gateway-1", "meta")
	for _, removed := range cluster.SelectNodes("log") {
		if slices.Contains(cluster.logNodes, removed.Name) {
			continue
		}
		for _, other := range cluster.SelectNodes() {
			if other.Name != removed.Name && other.Name != "gateway-1" {
				cluster.PartitionNodes(removed.Name, other.Name)
			}
		}
		drainWithoutLease(t, cluster.Cluster, removed.Name)
		harness.WaitUntil(t, removed.Name+" is removed", func() bool { return cluster.catalog.GetState().Nodes[removed.Name] == nil })
	}
	cluster.retireGateway()

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = cluster.retired.Count(ctx, "test")
	require.Error(t, err, "a gateway that no change fences still resolves names")
}

// The retirement of one gateway must not stop another that only lacks the meta nodes.
func TestPartitionedGatewayServesBeyondTheRetirementOfAnother(t *testing.T) {
	t.Parallel()
	for _, logNodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(logNodeCount), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: logNodeCount, GatewayCount: 3})
			cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
			partitioned := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[2:]})
			require.NoError(t, insertOneRow(t, partitioned, "test", harness.Timeout))
			_, catalog := cluster.OpenMetadata()
			cluster.PartitionNodes("gateway-2", "meta")
			cluster.KillNodes("gateway-1")
			drainWithoutLease(t, cluster, "gateway-1")
			waitForGatewayCount(t, catalog, 2)
			time.Sleep(time.Second)
			require.NoError(t, insertOneRow(t, partitioned, "test", harness.Timeout))
			require.Len(t, getRows(t, partitioned, "test", "key"), 1)
		})
	}
}

// startRecordedInserts inserts unique keys. stop returns the start time of each acknowledged insert by its key.
func startRecordedInserts(t *testing.T, gateway *client.Client, name string) (stop func() map[string]time.Time) {
	const writerCount = 4
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	var mutex sync.Mutex
	startTimes := map[string]time.Time{}
	for writerIndex := range writerCount {
		writers.Go(func() {
			for sequence := 0; wait.Sleep(ctx, 20*time.Millisecond) == nil; sequence++ {
				key, startTime := fmt.Sprint(writerIndex, "-", sequence), time.Now()
				ctx, cancel := context.WithTimeout(ctx, time.Second<<writerIndex)
				if _, err := gateway.Insert(ctx, name, []client.Row{{Key: key, Vector: []float32{1}}}); err == nil {
					mutex.Lock()
					startTimes[key] = startTime
					mutex.Unlock()
				}
				cancel()
			}
		})
	}
	stop = func() map[string]time.Time {
		cancel()
		writers.Wait()
		return startTimes
	}
	t.Cleanup(func() { stop() })
	return stop
}

// The gateway is paused under load, from before its retirement until after the change, and resumes without the meta nodes.
func TestRetiredGatewayAcknowledgesNoWriteThatAChangeDiscards(t *testing.T) {
	t.Parallel()
	for change, logFault := range map[string]string{"alias": "old disk", "drop": "restart", "restore": "down", "recover": "none"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			cluster, name := startRetirementCluster(t), "test"
			restoreArguments := cluster.backUpSource()
			if change == "alias" {
				name = "current"
				runOnFirstGateway(t, cluster.Cluster, "alias", "set", name, "test")
			}
			leader := cluster.logNodes[0]
			walDirectory, oldDirectory := filepath.Join(cluster.SelectNodes(leader)[0].DataDirectory, "wal"), t.TempDir()
			cluster.PauseNodes(leader)
			require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(walDirectory)))
			cluster.ResumeNodes(leader)
			cluster.PartitionNodes("gateway-1", "meta")
			if change == "restore" {
				// A restore replaces only a collection that was never written.
				cluster.PauseNodes("gateway-1")
			}
			stopInserts := startRecordedInserts(t, cluster.retired, name)
			if change != "restore" {
				require.NoError(t, insertOneRow(t, cluster.retired, name, harness.Timeout))
				time.Sleep(time.Second)
				cluster.PauseNodes("gateway-1")
			}
			cluster.retireGateway()
			if logFault != "none" {
				cluster.KillNodes(leader)
			}
			if logFault == "old disk" {
				require.NoError(t, os.RemoveAll(walDirectory))
				require.NoError(t, os.CopyFS(walDirectory, os.DirFS(oldDirectory)))
			}
			if logFault == "old disk" || logFault == "restart" {
				cluster.StartNodes(leader)
			}

			// Every insert that starts from now on must be in the result.
			changeTime := time.Now()
			switch change {
			case "alias":
				runOnFirstGateway(t, cluster.Cluster, "alias", "set", name, "source")
			case "drop":
				require.NoError(t, cluster.Client.DropCollection(harness.NewContext(t), name))
				cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
			case "restore":
				changeTime = time.Time{}
				runOnFirstGateway(t, cluster.Cluster, restoreArguments...)
			case "recover":
				cluster.recoverBesidePausedNodes()
			}
			cluster.ResumeNodes("gateway-1")
			time.Sleep(4 * time.Second)
			cluster.ClearFaults()
			harness.WaitUntil(t, "the gateway serves again", func() bool { return insertOneRow(t, cluster.retired, name, 5*time.Second) == nil })
			time.Sleep(time.Second)

			startTimes := stopInserts()
			rowsByKey, _ := scanAllRows(t, cluster.Client, name)
			for key, startTime := range startTimes {
				_, exists := rowsByKey[key]
				require.True(t, exists || startTime.Before(changeTime), "the acknowledged row %s is lost", key)
			}
			t.Logf("%d inserts were acknowledged, and the collection has %d rows", len(startTimes), len(rowsByKey))
		})
	}
}
