package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const (
	probeKey, intactValue, corruptValue = "/test/probe", "the-intact-value", "the-broken-value"
	// metaStartDuration exceeds the time in which meta nodes that do not wait elect a leader and serve.
	metaStartDuration = 9 * time.Second
)

// metaCluster is a cluster of which only the meta nodes run.
type metaCluster struct {
	*harness.Cluster
	t *testing.T
}

func startMetaCluster(t *testing.T, config devcluster.Config) metaCluster {
	cluster := metaCluster{harness.StartCluster(t, config), t}
	cluster.KillNodes("gateway", "flush", "query", "log")
	return cluster
}

func (c metaCluster) connectEtcd(name string) *clientv3.Client {
	etcd, err := metastore.NewEtcdClient(c.SelectNodes(name)[0].EtcdClientAddress, nil)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { etcd.Close() })
	return etcd
}

func (c metaCluster) runOperation(name string, operation clientv3.Op) (response clientv3.OpResponse) {
	etcd := c.connectEtcd(name)
	harness.WaitUntil(c.t, name+" serves", func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		var err error
		response, err = etcd.Do(ctx, operation)
		return err == nil
	})
	return response
}

func (c metaCluster) putIntactValue() (revision int64) {
	return c.runOperation("meta-0", clientv3.OpPut(probeKey, intactValue)).Put().Header.Revision
}

func (c metaCluster) requireIntactValue(names ...string) {
	c.t.Helper()
	for _, name := range names {
		pairs := c.runOperation(name, clientv3.OpGet(probeKey)).Get().Kvs
		require.Len(c.t, pairs, 1, name)
		require.Equal(c.t, intactValue, string(pairs[0].Value), name)
	}
}

func (c metaCluster) requireNoService(name string) {
	c.t.Helper()
	etcd := c.connectEtcd(name)
	require.Never(c.t, func() bool {
		_, err := etcd.Get(c.t.Context(), probeKey)
		return err == nil
	}, metaStartDuration, 100*time.Millisecond, name+" serves")
}

func (c metaCluster) launchNodes(names ...string) {
	for _, name := range names {
		require.NoError(c.t, c.LaunchNode(name))
	}
}

func (c metaCluster) getEtcdDirectory(name string) string {
	return filepath.Join(c.SelectNodes(name)[0].DataDirectory, "etcd")
}

// readMemberState returns nil if the read overlapped two writes of the file.
func (c metaCluster) readMemberState(name string) (fields map[string]json.RawMessage) {
	content, err := os.ReadFile(filepath.Join(c.getEtcdDirectory(name), "member.json"))
	require.NoError(c.t, err)
	if json.Unmarshal(content, &fields) != nil {
		return nil
	}
	return fields
}

func (c metaCluster) waitForRecordedAbsence(name, absentName string) {
	harness.WaitUntil(c.t, name+" has recorded the absence of "+absentName, func() bool {
		state := c.readMemberState(name)
		records := string(state["absent_peers"]) + string(state["absence_leases"])
		return strings.Contains(records, c.SelectNodes(absentName)[0].EtcdClientAddress) && !strings.Contains(records, "unconfirmed_counter")
	})
}

func (c metaCluster) setMemberStateField(name, field string, value json.RawMessage) {
	fields := c.readMemberState(name)
	fields[field] = value
	delete(fields, "file_crc")
	content, err := json.Marshal(fields)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.getEtcdDirectory(name), "member.json"), content, 0o600))
}

func (c metaCluster) corruptStoredValue(name string) {
	rewriteFiles(c.t, c.getEtcdDirectory(name), "member/snap/db", func(content []byte) []byte {
		return bytes.ReplaceAll(content, []byte(intactValue), []byte(corruptValue))
	})
}

// exceedRetainedEntries writes more than the 5,000 entries that etcd keeps for a lagging member, which then needs the leader's database.
func (c metaCluster) exceedRetainedEntries() {
	ctx, etcd := harness.NewContext(c.t), c.connectEtcd("meta-0")
	var writers errgroup.Group
	writers.SetLimit(200)
	for range 6000 {
		writers.Go(func() error {
			for ctx.Err() == nil {
				if _, err := etcd.Put(ctx, "/test/filler", ""); err == nil {
					break
				}
			}
			return ctx.Err()
		})
	}
	require.NoError(c.t, writers.Wait())
}

// rollBackCommittedValue stops all meta nodes. Only meta-1 then has a value that it committed with meta-0.
func (c metaCluster) rollBackCommittedValue() {
	harness.WaitUntil(c.t, "meta-0 is paused with no absent peer", func() bool {
		c.PauseNodes("meta-0")
		if state := c.readMemberState("meta-0"); state != nil && len(state["absent_peers"]) <= len("{}") && len(state["absence_leases"]) <= len("{}") {
			return true
		}
		c.ResumeNodes("meta-0")
		return false
	})
	c.rollBackPausedNode(func() { c.putIntactValue() })
}

// rollBackPausedNode kills meta-2, runs write with the other two, kills them, and restores the disk that the paused meta-0 has now.
func (c metaCluster) rollBackPausedNode(write func()) {
	directory, oldCopy := c.getEtcdDirectory("meta-0"), filepath.Join(c.DataDirectory, "old-copy")
	c.KillNodes("meta-2")
	require.NoError(c.t, os.CopyFS(oldCopy, os.DirFS(directory)))
	c.ResumeNodes("meta-0", "meta-1")
	write()
	c.KillNodes("meta-0", "meta-1")
	require.NoError(c.t, os.RemoveAll(directory))
	require.NoError(c.t, os.Rename(oldCopy, directory))
}

func TestMetaNodeWaitsForThePeerThatCanShowItsDiskToBeOld(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.rollBackCommittedValue()
	cluster.launchNodes("meta-0", "meta-2")
	cluster.requireNoService("meta-0")
	cluster.launchNodes("meta-1")
	cluster.requireIntactValue("meta-0", "meta-1", "meta-2")
}

// slowWitness is a meta node with the longest log that has recorded no later sync counter, and has not yet started etcd.
type slowWitness struct {
	metapb.UnimplementedMembershipServer
	name string
}

func (w slowWitness) GetMemberStatus(context.Context, *metapb.GetMemberStatusRequest) (*metapb.MemberStatus, error) {
	return &metapb.MemberStatus{Name: w.name, Initialized: true, LastEntry: &metapb.RaftEntryID{Term: 1000, Index: 1000}}, nil
}

func (slowWitness) ExchangeSyncCounter(_ context.Context, counter *metapb.SyncCounter) (*metapb.SyncCounter, error) {
	return counter, nil
}

func (c metaCluster) serveSlowWitness(name string) (stop func()) {
	listener, err := net.Listen("tcp", c.SelectNodes(name)[0].EtcdClientAddress)
	require.NoError(c.t, err)
	server := grpc.NewServer()
	metapb.RegisterMembershipServer(server, slowWitness{name: name})
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(server.Stop)
	return server.Stop
}

func TestMetaNodesElectNoLeaderWithoutTheLongestLog(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.rollBackCommittedValue()
	stopWitness := cluster.serveSlowWitness("meta-1")

	cluster.launchNodes("meta-0", "meta-2")
	cluster.requireNoService("meta-0")
	stopWitness()
	cluster.launchNodes("meta-1")
	cluster.requireIntactValue("meta-0", "meta-1", "meta-2")
}

func TestMetaNodesRestartBesideALongDeadPeer(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.KillNodes("meta-2")
	cluster.putIntactValue()
	cluster.waitForRecordedAbsence("meta-0", "meta-2")
	cluster.waitForRecordedAbsence("meta-1", "meta-2")
	for _, names := range [][]string{{"meta-0"}, {"meta-1"}, {"meta-0", "meta-1"}} {
		cluster.RestartNodes(names...)
		cluster.requireIntactValue(names...)
	}
}

func TestMetaNodesStartWithoutAPeerThatIsDeclaredLost(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.putIntactValue()
	cluster.KillNodes("meta")
	cluster.launchNodes("meta-0", "meta-1")
	harness.WaitUntil(t, "the command names the undeclared node", func() bool {
		_, err := cluster.runDeclareLost("--accept-data-loss")
		require.Error(t, err)
		return strings.Contains(err.Error(), cluster.GetMetaEndpoints()[2]+" do not answer")
	})
	require.Contains(t, cluster.declareLost("meta-2"), "can continue without the others")
	cluster.requireIntactValue("meta-0", "meta-1")
	require.NoDirExists(t, cluster.getEtcdDirectory("meta-0")+".quarantine")
}

func TestDeclarationOfALostMetaNodeDoesNotApplyToALaterStart(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.KillNodes("meta")
	cluster.launchNodes("meta-0", "meta-2")
	cluster.declareLost("meta-1")
	cluster.StartNodes("meta-1")

	// The node that was declared lost now has the only copy of a change.
	cluster.rollBackCommittedValue()
	cluster.launchNodes("meta-0", "meta-2")
	cluster.requireNoService("meta-0")
	cluster.launchNodes("meta-1")
	cluster.requireIntactValue("meta-0", "meta-1", "meta-2")
}

// etcd answers a request for the hash at its compacted revision from a cache, with a hash of other records.
func TestMetaNodeStartsAtTheCompactedRevision(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.StopNodes("meta-2")
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "the catalog is stable", func() bool {
		state := catalog.GetState()
		return len(state.LiveNodes) == 2 && state.LiveNodes[state.Coordinator]
	})
	_, err := cluster.connectEtcd("meta-0").Compact(harness.NewContext(t), cluster.putIntactValue(), clientv3.WithCompactPhysical())
	require.NoError(t, err)
	cluster.launchNodes("meta-2")
	cluster.requireIntactValue("meta-2")
}

func TestMetaNodeDoesNotServeDataThatNoPeerConfirms(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.putIntactValue()
	cluster.KillNodes("meta-2")
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "meta-2 has no lease", func() bool { return !catalog.GetState().LiveNodes["meta-2"] })
	cluster.StopNodes("meta-0")
	cluster.corruptStoredValue("meta-0")
	// Data of earlier releases has no checksum.
	cluster.setMemberStateField("meta-0", "checksum", json.RawMessage("{}"))
	cluster.launchNodes("meta-0")
	cluster.requireNoService("meta-0")
	cluster.launchNodes("meta-2")
	cluster.requireIntactValue("meta-0", "meta-1", "meta-2")
}

func TestCorruptMetaNodeDoesNotSendItsDatabaseToALaggingPeer(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.StopNodes("meta-2")
	cluster.putIntactValue()
	ctx, etcd, peer := harness.NewContext(t), cluster.connectEtcd("meta-0"), cluster.connectEtcd("meta-1")
	cluster.exceedRetainedEntries()
	counter := string(cluster.readMemberState("meta-0")["sync_counter"])
	harness.WaitUntil(t, "meta-0 leads and has recorded its progress", func() bool {
		cluster.runOperation("meta-0", clientv3.OpPut("/test/filler", ""))
		status, err := etcd.Status(ctx, etcd.Endpoints()[0])
		require.NoError(t, err)
		_, _ = peer.MoveLeader(ctx, status.Header.MemberId) // Fails unless meta-1 leads.
		return status.Leader == status.Header.MemberId && string(cluster.readMemberState("meta-0")["sync_counter"]) != counter
	})
	// An entry that only meta-0 has makes it win the next election.
	cluster.KillNodes("meta-1")
	_, err := etcd.Put(newExpiringContext(t), "/test/filler", "")
	require.Error(t, err)
	cluster.KillNodes("meta-0")
	cluster.corruptStoredValue("meta-0")

	cluster.launchNodes("meta-0", "meta-2")
	harness.WaitUntil(t, "meta-0 has refused its database or sent it", func() bool {
		output, err := os.ReadFile(cluster.SelectNodes("meta-0")[0].LogFile)
		require.NoError(t, err)
		_, err = cluster.connectEtcd("meta-2").Get(newExpiringContext(t), probeKey)
		return err == nil || bytes.Contains(output, []byte("the checksum at revision"))
	})
	cluster.launchNodes("meta-1")
	cluster.requireIntactValue("meta-1", "meta-2", "meta-0")
}

func TestMetaNodeWithoutAQuorumIsNotReady(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.PauseNodes("meta-1", "meta-2")
	harness.WaitUntil(t, "meta-0 is not ready", func() bool { return !isNodeReady(t, cluster.Cluster, "meta-0") })
	cluster.ResumeNodes("meta-1")
	harness.WaitUntil(t, "meta-0 is ready", func() bool { return isNodeReady(t, cluster.Cluster, "meta-0") })
}

func TestMetaNodeWithAHungDiskIsReportedAndNotReady(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	cluster.AddFaults("meta-0", faults.Rule{Point: "meta.disk_probe", Action: faults.Hang})
	harness.WaitUntil(t, "status reports the disk", func() bool {
		output, _ := cluster.RunCommand("status")
		return strings.Contains(output, "meta-0 has a slow or hung disk")
	})
	require.False(t, isNodeReady(t, cluster, "meta-0"))
	cluster.ClearFaults()
	harness.WaitUntil(t, "meta-0 is ready", func() bool { return isNodeReady(t, cluster, "meta-0") })
}

// startClusterWithAnAbsentPeer returns once meta-0 and meta-2 have permanent records of the absence of the paused meta-1.
func startClusterWithAnAbsentPeer(t *testing.T, config devcluster.Config) metaCluster {
	cluster := startClusterWithASilentPeer(t, config)
	// A clean stop makes a lease permanent.
	cluster.StopNodes("meta-0", "meta-2")
	cluster.StartNodes("meta-0", "meta-2")
	return cluster
}

// startClusterWithASilentPeer returns once meta-0 and meta-2 have leased records of the absence of the paused meta-1.
func startClusterWithASilentPeer(t *testing.T, config devcluster.Config) metaCluster {
	cluster := startMetaCluster(t, config)
	cluster.PauseNodes("meta-1")
	cluster.waitForRecordedAbsence("meta-0", "meta-1")
	cluster.waitForRecordedAbsence("meta-2", "meta-1")
	return cluster
}

func TestMetaDiskCopiedWhileBothPeersAreAwayIsNotUsed(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithAnAbsentPeer(t, devcluster.Config{})
	cluster.PauseNodes("meta-0")
	var isAcknowledged bool
	cluster.rollBackPausedNode(func() {
		ctx, cancel := context.WithTimeout(t.Context(), metaStartDuration)
		defer cancel()
		etcd := cluster.connectEtcd("meta-1")
		isAcknowledged = nil == wait.PollUntil(ctx, 100*time.Millisecond, func() bool {
			_, err := etcd.Put(clientv3.WithRequireLeader(ctx), probeKey, intactValue)
			return err == nil
		})
	})
	cluster.launchNodes("meta-0", "meta-2")
	keyCount := cluster.runOperation("meta-0", clientv3.OpGet(probeKey)).Get().Count
	require.True(t, !isAcknowledged || keyCount == 1, "the meta nodes serve without a committed key")
}

func TestMetaDiskCopiedWithALeasedAbsenceWaitsForTheReturnedPeer(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithASilentPeer(t, devcluster.Config{})
	cluster.PauseNodes("meta-0")
	cluster.rollBackPausedNode(func() { cluster.putIntactValue() })
	cluster.launchNodes("meta-0", "meta-2")
	cluster.requireNoService("meta-0")
	cluster.launchNodes("meta-1")
	cluster.requireIntactValue("meta-0", "meta-1", "meta-2")
}

func TestReturnedMetaNodeIsReadmitted(t *testing.T) {
	t.Parallel()
	for name, readmit := range map[string]func(metaCluster){
		"before its readiness": func(cluster metaCluster) {
			cluster.KillNodes("meta-1")
			cluster.StartNodes("meta-1")
			cluster.KillNodes("meta-2")
		},
		"by a peer with an empty disk": func(cluster metaCluster) {
			cluster.KillNodes("meta-2")
			require.NoError(cluster.t, os.RemoveAll(cluster.getEtcdDirectory("meta-2")))
			cluster.ResumeNodes("meta-1")
			cluster.launchNodes("meta-2")
		},
		"without a lost peer": func(cluster metaCluster) {
			cluster.KillNodes("meta-2", "meta-0")
			cluster.ResumeNodes("meta-1")
			cluster.launchNodes("meta-0")
			cluster.declareLost("meta-2")
		},
		"without a lost peer or a restart": func(cluster metaCluster) {
			cluster.KillNodes("meta-2")
			cluster.ResumeNodes("meta-1")
			cluster.declareLost(cluster.GetMetaEndpoints()[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startClusterWithAnAbsentPeer(t, devcluster.Config{})
			readmit(cluster)
			cluster.putIntactValue()
			cluster.requireIntactValue("meta-1")
		})
	}
}

// slowDiskPeer answers only the calls that need no disk in time.
type slowDiskPeer struct {
	metapb.UnimplementedMembershipServer
	isHung *atomic.Bool
}

func (p slowDiskPeer) GetMemberStatus(context.Context, *metapb.GetMemberStatusRequest) (*metapb.MemberStatus, error) {
	return &metapb.MemberStatus{Name: "meta-1", Initialized: true, Voter: true, HasHungDisk: p.isHung.Load()}, nil
}

func (slowDiskPeer) ExchangeSyncCounter(ctx context.Context, _ *metapb.SyncCounter) (*metapb.SyncCounter, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestMetaNodeWithASlowDiskIsAbsentOnlyOnceThatHangs(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.KillNodes("meta-1")
	var isHung atomic.Bool
	listener, err := net.Listen("tcp", cluster.SelectNodes("meta-1")[0].EtcdClientAddress)
	require.NoError(t, err)
	server := grpc.NewServer()
	metapb.RegisterMembershipServer(server, slowDiskPeer{isHung: &isHung})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	time.Sleep(12 * time.Second)
	harness.WaitUntil(t, "meta-1 is not absent", func() bool { return string(cluster.readMemberState("meta-0")["absent_peers"]) == "{}" })
	isHung.Store(true)
	cluster.waitForRecordedAbsence("meta-0", "meta-1")
}

func TestLearnerIsReadmittedBesideAnAbsentVoter(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithAnAbsentPeer(t, devcluster.Config{})
	ctx, etcd := harness.NewContext(t), cluster.connectEtcd("meta-0")
	// The learner has no process, so meta-0 gets its return from its state file.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var learnerID uint64
	harness.WaitUntil(t, "the learner is added", func() bool {
		added, err := etcd.MemberAddAsLearner(ctx, []string{"http://" + listener.Addr().String()})
		if err == nil {
			learnerID = added.Member.ID
		}
		return err == nil
	})
	cluster.StopNodes("meta-0")
	cluster.setMemberStateField("meta-0", "returned_peers", fmt.Appendf(nil, `{"%d":1}`, learnerID))
	cluster.launchNodes("meta-0")
	harness.WaitUntil(t, "the learner is readmitted", func() bool { return string(cluster.readMemberState("meta-0")["returned_peers"]) == "{}" })
}
