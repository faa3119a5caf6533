package test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"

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
	var content []byte
	// A commit could otherwise reuse a page between the read and the write.
	defer c.ResumeNodes(name)
	harness.WaitUntil(c.t, "the database of "+name+" has the value", func() bool {
		c.ResumeNodes(name)
		time.Sleep(10 * time.Millisecond)
		c.PauseNodes(name)
		content, _ = os.ReadFile(path) // A failed read is repeated.
		return bytes.Contains(content, []byte(intactValue)) || bytes.Contains(content, []byte(corruptValue))
	})
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	defer file.Close()
	for offset := bytes.LastIndex(content, []byte(intactValue)); offset >= 0; offset = bytes.LastIndex(content[:offset], []byte(intactValue)) {
		_, err = file.WriteAt([]byte(corruptValue), int64(offset))
		require.NoError(c.t, err)
	}
}

// corruptUntilDetected repeats corruptMappedValue, because a concurrent commit can move the value to another page.
func (c metaCluster) corruptUntilDetected(name string) {
	harness.WaitUntil(c.t, name+" has detected its corruption", func() bool {
		c.corruptMappedValue(name)
		output, err := os.ReadFile(c.SelectNodes(name)[0].LogFile)
		require.NoError(c.t, err)
		return bytes.Contains(output, []byte("checksum")) || bytes.Contains(output, []byte("differs from every record"))
	})
}

func TestMetaNodeDoesNotWaitForARemovedPeer(t *testing.T) {
	t.Parallel()
	extraFlags := map[string][]string{}
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 2, ExtraFlags: extraFlags}), t}
	state := cluster.putChecksummedValue()
	runOnFirstGateway(t, cluster.Cluster, "drain", "meta-1")
	cluster.KillNodes("meta")
	// The kill may precede the next write of member.json.
	for _, field := range []string{"peer_endpoints", "peer_ids", "absent_peers"} {
		cluster.setMemberStateField("meta-0", field, state[field])
	}
	cluster.startWithoutOtherEndpoints(extraFlags)
	cluster.requireIntactValue("meta-0")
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

func TestCorruptMetaNodeVotesUntilItsPeersHaveAQuorumWithoutIt(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.StopNodes("meta-2")
	require.NoError(t, os.RemoveAll(cluster.getEtcdDirectory("meta-2")))
	cluster.putChecksummedValue()
	cluster.corruptUntilDetected("meta-0")
	cluster.requireIntactValue("meta-1")
	cluster.launchNodes("meta-2")
	cluster.requireIntactValue("meta-2", "meta-1", "meta-0")
}

// etcd skips the entries up to the applied index of its database, and still answers reads.
func TestMetaNodeWithACorruptAppliedIndexServesNoOutdatedValue(t *testing.T) {
	t.Parallel()
	for _, skippedCount := range []uint64{1 << 6, 1 << 24} {
		t.Run(fmt.Sprint(skippedCount), func(t *testing.T) {
			t.Parallel()
			cluster := startMetaCluster(t, devcluster.Config{})
			cluster.StopNodes("meta-0")
			database, err := bbolt.Open(filepath.Join(cluster.getEtcdDirectory("meta-0"), "member/snap/db"), 0o600, nil)
			require.NoError(t, err)
			require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
				bucket, key := transaction.Bucket(schema.Meta.Name()), schema.MetaConsistentIndexKeyName
				return bucket.Put(key, binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(bucket.Get(key))+skippedCount))
			}))
			require.NoError(t, database.Close())
			cluster.runOperation("meta-1", clientv3.OpPut(probeKey, intactValue))
			// These entries change no key.
			etcd := cluster.connectEtcd("meta-1")
			for range 1 << 6 {
				_, _ = etcd.Delete(harness.NewContext(t), "/test/absent") // A failure only weakens the test.
			}
			cluster.launchNodes("meta-0")
			cluster.requireIntactValue("meta-0")
		})
	}
}

func TestRunningMetaNodeDoesNotServeTheSnapshotOfACorruptLeader(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.PauseNodes("meta-2")
	cluster.waitForRecordedAbsence("meta-0", "meta-2")
	cluster.waitForRecordedAbsence("meta-1", "meta-2")
	cluster.putChecksummedValue()
	cluster.exceedRetainedEntries()
	// Both are corrupt, so that either sends a corrupt database and neither confirms it.
	cluster.corruptUntilDetected("meta-0")
	cluster.corruptUntilDetected("meta-1")
	cluster.ResumeNodes("meta-2")
	harness.WaitUntil(t, "meta-2 has received a snapshot", func() bool {
		content, err := os.ReadFile(filepath.Join(cluster.getEtcdDirectory("meta-2"), "member/snap/db"))
		return err == nil && bytes.Contains(content, []byte(corruptValue))
	})
	cluster.requireNoService("meta-2")
}

func TestRunningMetaNodeServesAfterASnapshot(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.PauseNodes("meta-2")
	cluster.waitForRecordedAbsence("meta-0", "meta-2")
	cluster.waitForRecordedAbsence("meta-1", "meta-2")
	cluster.putIntactValue()
	cluster.exceedRetainedEntries()
	cluster.ResumeNodes("meta-2")
	cluster.requireIntactValue("meta-2")
	require.NoDirExists(t, cluster.getEtcdDirectory("meta-2")+".quarantine")
}

func TestMetaNodeThatDiedBeforeItsRegistrationCanBeDrained(t *testing.T) {
	t.Parallel()
	cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 4}), t}
	cluster.StopNodes("meta-2")
	cluster.runOperation("meta-0", clientv3.OpDelete("/veclog/catalog/nodes/meta-2"))
	runOnFirstGateway(t, cluster.Cluster, "drain", "meta-2")
	list, err := cluster.connectEtcd("meta-0").MemberList(harness.NewContext(t))
	require.NoError(t, err)
	require.Len(t, list.Members, 3)
}

// The last entries are newer than every announced sync counter.
func TestMetaNodeThatLostItsLastEntriesDoesNotCrash(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	ctx, etcd, peer := harness.NewContext(t), cluster.connectEtcd("meta-1"), cluster.connectEtcd("meta-0")
	harness.WaitUntil(t, "meta-0 follows", func() bool {
		status, err := etcd.Status(ctx, etcd.Endpoints()[0])
		require.NoError(t, err)
		_, _ = peer.MoveLeader(ctx, status.Header.MemberId) // Fails unless meta-0 leads.
		return status.Leader != 0 && string(cluster.readMemberState("meta-0")["member_id"]) != fmt.Sprint(status.Leader)
	})
	directory, oldCopy := cluster.getEtcdDirectory("meta-0"), filepath.Join(cluster.DataDirectory, "old-copy")
	cluster.PauseNodes("meta-0")
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(directory)))
	cluster.ResumeNodes("meta-0")
	cluster.putIntactValue()
	cluster.putIntactValue()
	cluster.KillNodes("meta-0")
	counter := cluster.readMemberState("meta-0")["sync_counter"]
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(oldCopy, directory))
	cluster.setMemberStateField("meta-0", "sync_counter", counter)
	cluster.StartNodes("meta-0")
	cluster.requireIntactValue("meta-0")
}
