package test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// putChecksummedValue returns the state of meta-0 once its checksum covers intactValue.
func (c metaCluster) putChecksummedValue() (state map[string]json.RawMessage) {
	revision := c.putIntactValue()
	harness.WaitUntil(c.t, "the checksum of meta-0 covers the value", func() bool {
		var checksum etcdserver.Checksum
		state = c.readMemberState("meta-0")
		return json.Unmarshal(state["checksum"], &checksum) == nil && checksum.Revision >= revision
	})
	return state
}

// corruptMappedValue overwrites intactValue in place, so that the running node reads corruptValue.
func (c metaCluster) corruptMappedValue(name string) {
	path := filepath.Join(c.getEtcdDirectory(name), "member/snap/db")
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.True(c.t, bytes.Contains(content, []byte(intactValue)))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	for offset := bytes.LastIndex(content, []byte(intactValue)); offset >= 0; offset = bytes.LastIndex(content[:offset], []byte(intactValue)) {
		_, err = file.WriteAt([]byte(corruptValue), int64(offset))
		require.NoError(c.t, err)
	}
}

func TestMetaNodeDoesNotWaitForARemovedPeer(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 2}), t}
	state := cluster.putChecksummedValue()
	runOnFirstGateway(t, cluster.Cluster, "drain", "meta-1")
	cluster.KillNodes("meta")
	// The kill may precede the next write of member.json.
	for _, field := range []string{"peer_endpoints", "peer_ids", "absent_peers"} {
		cluster.setMemberStateField("meta-0", field, state[field])
	}
	cluster.launchNodes("meta-0")
	cluster.requireIntactValue("meta-0")
}

func TestMetaNodesAreUpgradedBesideALongDeadPeer(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.KillNodes("meta-2")
	cluster.putIntactValue()
	for _, name := range []string{"meta-0", "meta-1"} {
		cluster.StopNodes(name)
		// Earlier releases do not write these fields.
		for _, field := range []string{"peer_ids", "absent_peers", "learner_endpoints", "checksum"} {
			cluster.setMemberStateField(name, field, nil)
		}
		cluster.launchNodes(name)
		cluster.requireIntactValue(name)
	}
}

func TestRunningMetaNodeDoesNotServeACorruptValue(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.putChecksummedValue()
	cluster.corruptMappedValue("meta-0")
	cluster.requireIntactValue("meta-0", "meta-1", "meta-2")
}

func TestJoiningMetaNodeDoesNotKeepTheDatabaseOfACorruptLeader(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	ctx, etcd, peer := harness.NewContext(t), cluster.connectEtcd("meta-0"), cluster.connectEtcd("meta-1")
	cluster.StopNodes("meta-2")
	require.NoError(t, os.RemoveAll(cluster.getEtcdDirectory("meta-2")))
	cluster.putChecksummedValue()
	harness.WaitUntil(t, "meta-0 leads", func() bool {
		status, err := etcd.Status(ctx, etcd.Endpoints()[0])
		require.NoError(t, err)
		_, _ = peer.MoveLeader(ctx, status.Header.MemberId) // Fails unless meta-1 leads.
		return status.Leader == status.Header.MemberId
	})
	cluster.corruptMappedValue("meta-0")
	cluster.launchNodes("meta-2")
	cluster.requireIntactValue("meta-2", "meta-1", "meta-0")
}
