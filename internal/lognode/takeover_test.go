package lognode

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

// startSuccessor starts a process with the name of replaced and an empty disk.
func (c *testCluster) startSuccessor(replaced *testNode) *testNode {
	successor := &testNode{name: replaced.name, directory: c.t.TempDir()}
	c.t.Cleanup(func() { c.killNode(successor) })
	c.startNode(successor)
	return successor
}

// requireReplacedExit waits until Run has returned metastore.ErrReplaced, and closes the node's runtime.
func (c *testCluster) requireReplacedExit(n *testNode) {
	c.waitUntil("the replaced process exits", func() bool { return len(n.result) > 0 })
	err := <-n.result
	n.cancel()
	n.runtime.Close()
	n.runtime = nil
	require.ErrorIs(c.t, err, metastore.ErrReplaced)
}

// Both processes would otherwise create the same initial voter, and one would vote without the other's entries.
func TestReplacedProcessCreatesNoReplicaAndExits(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	replaced := c.nodes[1]
	replaced.runtime.Faults.SetRules(faults.Rule{Point: faults.NetworkSend, Action: faults.Fail}, faults.Rule{Point: faults.NetworkReceive, Action: faults.Fail})
	c.waitUntil("the lease expires", func() bool { return !c.meta.Catalog.GetState().LiveNodes[replaced.name] })
	successor := c.startSuccessor(replaced)
	collection := c.createCollection(3, 3)
	c.appendWrite(collection, newWrite(1, "first"))
	c.waitUntilReady(successor)

	replaced.runtime.Faults.SetRules()
	c.waitUntil("the replaced process exits", func() bool { return len(replaced.result) > 0 || c.getMetric(replaced, "veclog_log_replicas") > 0 })
	require.Zero(t, c.getMetric(replaced, "veclog_log_replicas"))
	c.requireReplacedExit(replaced)
	state, err := c.meta.Catalog.Sync(c.newContext())
	require.NoError(t, err)
	require.Equal(t, successor.runtime.AdminAddress, state.Nodes[replaced.name].AdminAddress)
	require.EqualValues(t, 2, c.appendWrite(collection, newWrite(1, "second")))
}

// messageWatcher sets hasMessage once a log line contains message.
type messageWatcher struct {
	message    string
	hasMessage atomic.Bool
}

func (w *messageWatcher) Write(line []byte) (int, error) {
	if strings.Contains(string(line), w.message) {
		w.hasMessage.Store(true)
	}
	return len(line), nil
}

// restartReplacedNode starts n again, and reports whether it stays idle instead of taking its name.
func (c *testCluster) restartReplacedNode(n *testNode) (isIdle bool) {
	runtime, watcher := c.openRuntime(n.name, "log", n.directory), &messageWatcher{message: "stays idle"}
	runtime.Logger = slog.New(slog.NewTextHandler(watcher, nil))
	ctx, cancel := context.WithCancel(c.t.Context())
	n.runtime, n.cancel = runtime, cancel
	go func() { n.result <- Run(ctx, runtime, c.config) }()
	c.waitUntil("the process is idle or registered", func() bool {
		return watcher.hasMessage.Load() || c.meta.Catalog.GetState().Nodes[n.name].GetAdminAddress() == runtime.AdminAddress
	})
	return watcher.hasMessage.Load()
}

func TestRestartOfAReplacedProcessStaysIdleAfterItsSuccessorHasAnswered(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	replaced := c.nodes[0]
	successor := c.startSuccessor(replaced)
	c.requireReplacedExit(replaced)
	c.waitUntilReady(successor)

	require.True(t, c.restartReplacedNode(replaced))
	runtime := replaced.runtime
	c.stopNode(successor)
	c.waitUntil("the successor's lease ends", func() bool { return !runtime.Catalog.GetState().LiveNodes[replaced.name] })
	c.stopNode(replaced)
	require.Nil(t, runtime.Registration, "the restarted process has taken the name")

	require.True(t, c.restartReplacedNode(replaced))
	require.NoError(t, os.Remove(filepath.Join(replaced.directory, replacedFileName)))
	require.EqualValues(t, 1, c.waitForDiskGeneration(replaced))
}

// Each replaced process would otherwise register a new disk, and the group would be left with one replica.
func TestReplacedProcessesStayIdleThroughARestartOfAllNodes(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection, replacedNodes := c.createCollection(1, 1), slices.Clone(c.nodes[:2])
	for index, replaced := range replacedNodes {
		c.appendWrite(collection, newWrite(0, replaced.name))
		c.nodes[index] = c.startSuccessor(replaced)
		c.requireReplacedExit(replaced)
		c.waitUntil("the successor has a replica", func() bool { return c.getMetric(c.nodes[index], "veclog_log_replicas") == 1 })
		c.waitUntilReady(c.nodes[index])
		t.Cleanup(func() { c.killNode(replaced) })
		require.True(t, c.restartReplacedNode(replaced))
	}
	for _, n := range slices.Concat(replacedNodes, c.nodes) {
		c.stopNode(n)
	}

	c.startNode(c.nodes[2])
	for _, replaced := range replacedNodes {
		require.True(t, c.restartReplacedNode(replaced), "the replaced process of %s has taken the name", replaced.name)
	}
	c.startNode(c.nodes[0])
	c.startNode(c.nodes[1])
	require.EqualValues(t, 3, c.appendWrite(collection, newWrite(0, "after the restart")))
	for _, successor := range c.nodes[:2] {
		require.EqualValues(t, 2, c.waitForDiskGeneration(successor))
	}
}

// Both disks have the registered store ID, and that of the replaced process is the older.
func TestReplacedProcessStaysIdleBesideASuccessorOnACopyOfItsDisk(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	replaced := c.nodes[0]
	c.appendWrite(c.createCollection(1, 1), newWrite(0, "first"))
	c.stopNode(replaced)
	successor := &testNode{name: replaced.name, directory: t.TempDir()}
	t.Cleanup(func() { c.killNode(successor) })
	require.NoError(t, os.CopyFS(successor.directory, os.DirFS(replaced.directory)))
	c.startNode(successor)
	c.waitUntilReady(successor)
	require.True(t, c.restartReplacedNode(replaced), "the replaced process has taken the name")
}

// The node's own record from before its change of address is no witness, and would never answer.
func TestDiskCheckDoesNotWaitForTheNodesFormerAddress(t *testing.T) {
	c := startTestCluster(t, 1, func(config *Config) { config.PeerGracePeriod = time.Hour })
	n := c.nodes[0]
	c.waitUntilReady(n)
	former := c.meta.Catalog.GetState().Nodes[n.name].CloneVT()
	c.stopNode(n)
	former.Name += "~000000000000"
	require.NoError(t, c.meta.Store.RegisterNode(t.Context(), former).WaitUntilStored(c.newContext()))
	c.startNode(n)
	c.waitUntilReady(n)
}

// The killed process had lacked its volume.
func TestReplacedDiskReturnsOnceTheLeaseOfADeadSuccessorEnds(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	replaced := c.nodes[0]
	successor := c.startSuccessor(replaced)
	c.requireReplacedExit(replaced)
	c.waitUntilReady(successor)
	successor.runtime.Server.Stop()
	successor.runtime.Faults.SetRules(faults.Rule{Point: "network.", Action: faults.Fail})
	c.startNode(replaced)
	require.EqualValues(t, 1, c.waitForDiskGeneration(replaced))
	successor.runtime.Faults.SetRules()
	c.requireReplacedExit(successor)
}

// The replaced process leads a group and still answers its peers, but never learns of its successor.
func TestPeersLeaveAReplacedProcessThatLacksOnlyTheMetaNodes(t *testing.T) {
	c := startTestCluster(t, 3, nil)
	collection, replaced := c.createCollection(1, 1), c.nodes[0]
	c.appendWrite(collection, newWrite(0, "first"))
	c.waitUntil("the preferred node leads", func() bool { return c.findLeader(collection, 0) == replaced })
	replaced.runtime.Faults.SetRules(faults.Rule{Point: "network.", Subject: c.meta.Endpoints[0], Action: faults.Fail})
	c.waitUntil("the lease expires", func() bool { return !c.meta.Catalog.GetState().LiveNodes[replaced.name] })
	successor := c.startSuccessor(replaced)
	c.waitUntil("the successor has a replica", func() bool { return c.getMetric(successor, "veclog_log_replicas") == 1 })
	c.waitUntilReady(successor)
	require.EqualValues(t, 2, c.appendWrite(collection, newWrite(0, "second")))
	replaced.runtime.Faults.SetRules()
	c.requireReplacedExit(replaced)
}

// A pod that replaces another has its address, and can have its directory.
func TestProcessExitsAfterASuccessorWithAnEqualRecord(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	replaced := c.nodes[0]
	ctx, stopSuccessor := context.WithCancel(t.Context())
	defer stopSuccessor()
	require.NoError(t, c.meta.Store.RegisterNode(ctx, c.meta.Catalog.GetState().Nodes[replaced.name].CloneVT()).WaitUntilStored(c.newContext()))
	stopSuccessor()
	c.requireReplacedExit(replaced)
}

// The disk check waits for the stopped peer. A higher version of the exclusions would fail each write of the successor's.
func TestProcessThatIsReplacedDuringItsStartStoresNoExclusions(t *testing.T) {
	c := startTestCluster(t, 2, func(config *Config) { config.PeerGracePeriod = testTimeout })
	replaced, peer := c.nodes[0], c.nodes[1]
	c.stopNode(replaced)
	c.stopNode(peer)
	c.startNode(replaced)
	successor := c.startSuccessor(replaced)
	c.waitUntilReady(successor)
	readVersion := func() uint64 {
		records, _, err := c.meta.Store.RecordLogStart(c.newContext())
		require.NoError(t, err)
		return records[replaced.name].Version
	}
	expectedVersion := readVersion()
	c.startNode(peer)
	c.requireReplacedExit(replaced)
	require.Equal(t, expectedVersion, readVersion())
}

// A peer resolves a DNS name only when it connects, so it must end its streams to reach a successor under that name.
func TestPeerReconnectsForASuccessorAtTheSameAddress(t *testing.T) {
	// No probe timeout may end the streams instead.
	c := startTestCluster(t, 3, func(config *Config) { config.FailureTimeout = testTimeout })
	replaced, peer := c.nodes[0], c.nodes[1]
	c.appendWrite(c.createCollection(1, 1), newWrite(0, "first"))
	replaced.runtime.Faults.SetRules(faults.Rule{Point: "network.", Subject: c.meta.Endpoints[0], Action: faults.Fail})
	c.waitUntil("the lease expires", func() bool { return !c.meta.Catalog.GetState().LiveNodes[replaced.name] })
	failureCount := c.getMetric(peer, "veclog_log_peer_failures_total")
	successor := c.meta.Catalog.GetState().Nodes[replaced.name].CloneVT()
	successor.DirectoryId = "successor"
	c.meta.Store.RegisterNode(t.Context(), successor)
	c.waitUntil("the peer knows the successor", func() bool {
		return peer.runtime.Catalog.GetState().Nodes[replaced.name].DirectoryId == successor.DirectoryId
	})

	c.waitUntil("the peer ends its streams", func() bool { return c.getMetric(peer, "veclog_log_peer_failures_total") > failureCount })
	replaced.runtime.Faults.SetRules()
	c.requireReplacedExit(replaced)
}

// An outage of the meta nodes ends the lease of a successor that still answers.
func TestRestartOfAReplacedProcessStaysIdleBesideASuccessorWithoutALease(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	replaced := c.nodes[0]
	successor := c.startSuccessor(replaced)
	c.requireReplacedExit(replaced)
	c.waitUntilReady(successor)
	successor.runtime.Faults.SetRules(faults.Rule{Point: "network.", Action: faults.Fail})
	c.waitUntil("the lease expires", func() bool { return !c.meta.Catalog.GetState().LiveNodes[replaced.name] })

	isIdle := c.restartReplacedNode(replaced)
	if successor.runtime.Faults.SetRules(); !isIdle {
		c.requireReplacedExit(successor)
	}
	require.True(t, isIdle, "the restarted process has taken the name")
}

// Only the idle process has the collection's replica, and its successor was started by mistake.
// A stopped successor may also be one that restarts, so only the operator can end the wait.
func TestIdleProcessResumesAfterAMistakenSuccessorHasStopped(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	replaced := c.nodes[0]
	c.appendWrite(c.createCollection(1, 1), newWrite(0, "first"))
	successor := c.startSuccessor(replaced)
	c.requireReplacedExit(replaced)
	c.waitForDiskGeneration(successor)

	require.True(t, c.restartReplacedNode(replaced))
	c.stopNode(successor)
	readyContext, cancelReady := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancelReady()
	err := wait.PollUntil(readyContext, 10*time.Millisecond, func() bool { return c.isReady(replaced) })
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err, "the process with the only replica stays idle") })

	require.NoError(t, os.Remove(filepath.Join(replaced.runtime.DataDirectory, replacedFileName)))
	c.waitUntilReady(replaced)
}
