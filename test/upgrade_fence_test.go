package test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/admin/restore"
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

func TestDropAndRestoreLoseNoWriteAtFeatureVersion2(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, GatewayCount: 2})
	holdEmptyClusterAtVersion(t, cluster, feature.Version2)
	config, model := prepareEmptyTarget(t, cluster)
	_, err := restore.Run(harness.NewContext(t), config)
	require.ErrorContains(t, err, "requires feature version 4")

	_, catalog := cluster.OpenMetadata()
	id := catalog.GetState().CollectionsByName["a"].Id
	cluster.PartitionNodes("gateway-1", "meta")
	harness.WaitUntil(t, "the gateway's lease expires", func() bool { return !catalog.GetState().LiveNodes["gateway-1"] })
	failureCount := cluster.SumMetric("flush", "veclog_flush_failures_total")
	require.NoError(t, cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]}).DropCollection(t.Context(), "a"))
	harness.WaitUntil(t, "an attempt to complete the drop ends", func() bool {
		return catalog.GetState().Dropped[id] || cluster.SumMetric("flush", "veclog_flush_failures_total") > failureCount
	})
	require.False(t, catalog.GetState().Dropped[id], "the drop is complete although a gateway can acknowledge writes")
	if _, err := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]}).Insert(newExpiringContext(t), "a", []client.Row{lateRow}); err == nil {
		model[lateRow.Key] = lateRow
	}
	cluster.ClearFaults()
	requireCommand(t, cluster, "collection", "undrop", "a")
	require.Len(t, getRows(t, cluster.Client, "a", slices.Collect(maps.Keys(model))...), len(model))
}
