package lognode

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// Meta nodes that start from old disks lack the newer collections, whose unflushed writes exist only in the log.
func TestAbsentCollectionKeepsItsReplicasUntilItHasATombstone(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	n, live, absent := c.nodes[0], c.createCollection(1, 1), c.createCollection(1, 1)
	c.appendWrite(live, newWrite(0, "a"))
	c.appendWrite(absent, newWrite(0, "a"))
	c.stopNode(n)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: c.meta.Endpoints})
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.Delete(t.Context(), "/veclog/catalog/collections/"+absent.Name)
	require.NoError(t, err)
	countStoredGroups := func() int {
		c.startNode(n)
		c.waitUntilReady(n)
		c.appendWrite(live, newWrite(0, "b"))
		c.stopNode(n)
		store, err := logstore.Open(logstore.Config{Directory: filepath.Join(n.directory, walDirectoryName), FileSize: int64(c.config.FileSize), CacheBytes: int64(c.config.CacheSize)})
		require.NoError(t, err)
		defer store.Close()
		return len(store.ListGroups())
	}
	require.Equal(t, 2, countStoredGroups())

	const batchSize = 100
	for first := 1; first <= metastore.MaxTombstoneCount; first += batchSize {
		var tombstones []clientv3.Op
		for index := range batchSize {
			tombstones = append(tombstones, clientv3.OpPut(fmt.Sprintf("/veclog/catalog/dropped/%016x", first+index), ""))
		}
		_, err := etcd.Txn(t.Context()).Then(tombstones...).Commit()
		require.NoError(t, err)
	}
	require.Equal(t, 2, countStoredGroups())

	_, err = etcd.Put(t.Context(), fmt.Sprintf("/veclog/dropped/%016x", absent.Id), "")
	require.NoError(t, err)
	require.Equal(t, 1, countStoredGroups(), "an archived tombstone deletes the replicas")
}

func TestTombstoneLookupDelaysNoCatalogChange(t *testing.T) {
	c := startTestCluster(t, 1, nil)
	n, absent := c.nodes[0], c.createCollection(1, 1)
	c.appendWrite(absent, newWrite(0, "a"))
	// The node still receives catalog changes, but gets no answer to a lookup.
	n.runtime.Faults.SetRules(faults.Rule{Point: faults.NetworkSend, Subject: c.meta.Endpoints[0], Action: faults.Hang})
	etcd, err := clientv3.New(clientv3.Config{Endpoints: c.meta.Endpoints})
	require.NoError(t, err)
	defer etcd.Close()
	_, err = etcd.Delete(t.Context(), "/veclog/catalog/collections/"+absent.Name)
	require.NoError(t, err)
	c.waitUntil("the collection is absent", func() bool { return n.runtime.Catalog.GetState().Collections[absent.Id] == nil })
	require.EqualValues(t, 1, c.appendWrite(c.createCollection(1, 1), newWrite(0, "a")))
}
