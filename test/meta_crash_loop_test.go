package test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestKilledStartsDoNotDiscardAnIntactMetaDisk(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.putIntactValue()
	cluster.KillNodes("meta-0")
	cluster.waitForRecordedAbsence("meta-1", "meta-0")
	cluster.waitForRecordedAbsence("meta-2", "meta-0")
	cluster.KillNodes("meta")
	// The mocks confirm the disk and never vote, so no start finishes.
	stopMocks := []func(){cluster.serveSlowWitness("meta-1"), cluster.serveSlowWitness("meta-2")}
	for range 2 {
		cluster.launchNodes("meta-0")
		harness.WaitUntil(t, "meta-0 runs etcd", func() bool {
			_, err := cluster.connectEtcd("meta-0").MemberList(newExpiringContext(t), clientv3.WithSerializable())
			return err == nil
		})
		cluster.KillNodes("meta-0")
	}
	for _, stop := range stopMocks {
		stop()
	}
	cluster.StartNodes("meta-1", "meta-2")
	cluster.StartNodes("meta-0")
	cluster.requireIntactValue("meta-0")
	require.NoDirExists(t, cluster.getEtcdDirectory("meta-0")+".quarantine")
}

func TestMetaNodeReplacesDataThatEtcdRefusesTwice(t *testing.T) {
	t.Parallel()
	cluster := startMetaCluster(t, devcluster.Config{})
	cluster.putIntactValue()
	cluster.KillNodes("meta-0")
	// No checksum covers the storage version.
	database, err := bbolt.Open(filepath.Join(cluster.getEtcdDirectory("meta-0"), "member/snap/db"), 0o600, nil)
	require.NoError(t, err)
	require.NoError(t, database.Update(func(transaction *bbolt.Tx) error {
		return transaction.Bucket(schema.Meta.Name()).Put(schema.MetaStorageVersionName, []byte("9.9.0"))
	}))
	require.NoError(t, database.Close())
	for range 2 {
		cluster.launchNodes("meta-0")
		cluster.WaitForCrash("meta-0")
	}
	cluster.StartNodes("meta-0")
	cluster.requireIntactValue("meta-0")
	require.DirExists(t, cluster.getEtcdDirectory("meta-0")+".quarantine")
}
