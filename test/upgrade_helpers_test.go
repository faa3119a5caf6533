package test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// holdEmptyClusterAtVersion gives a cluster without collections the state of a rolling upgrade from version.
func holdEmptyClusterAtVersion(t *testing.T, cluster *harness.Cluster, version feature.Version) {
	metadata, catalog := cluster.OpenMetadata()
	metadata.RegisterNode(t.Context(), &metapb.Node{Name: "old", FeatureVersion: uint32(version)})
	harness.WaitUntil(t, "the old node is registered", func() bool { return catalog.GetState().LiveNodes["old"] })
	etcd, err := clientv3.New(clientv3.Config{Endpoints: cluster.GetMetaEndpoints()})
	require.NoError(t, err)
	defer etcd.Close()
	value, err := (&metapb.Cluster{Id: catalog.GetState().ClusterID, FeatureVersion: uint32(version)}).MarshalVT()
	require.NoError(t, err)
	_, err = etcd.Put(t.Context(), "/veclog/catalog/cluster", string(value))
	require.NoError(t, err)
}
