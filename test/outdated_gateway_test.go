package test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestGatewayServesNoAliasOfAnOldMetaDisk(t *testing.T) {
	t.Parallel()
	for name, laggingNodes := range map[string][]string{"all log nodes": nil, "beside a lagging log node": {"log-2"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := metaCluster{harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2}), t}
			for _, name := range []string{"current", "former"} {
				createSmallCollection(t, cluster.Client, name, 1)
				insertRows(t, cluster.Client, name, client.Row{Key: name, Vector: []float32{1}})
			}
			setAlias(t, cluster.Client, "photos", "former")
			cluster.KillNodes(append(laggingNodes, "meta")...)
			restoreVolumes := copyVolumes(t, cluster.Cluster, "meta")
			cluster.StartNodes("meta")
			raiseRevision := func(count int64) {
				for range count {
					cluster.runOperation("meta-0", clientv3.OpPut(probeKey, ""))
				}
			}
			// The old disk must not reach the running nodes' revision before they have seen it.
			raiseRevision(50)
			setAlias(t, cluster.Client, "photos", "current")
			lostRevision := cluster.runOperation("meta-0", clientv3.OpGet("/veclog/catalog/aliases/photos")).Get().Kvs[0].ModRevision
			for _, name := range []string{"log-0", "log-1"} {
				harness.WaitUntil(t, name+" has marked the switch", func() bool {
					stored := cluster.runOperation("meta-0", clientv3.OpGet(metastore.HistoryMarkerPrefix+name)).Get()
					return stored.Count > 0 && stored.Kvs[0].ModRevision > lostRevision
				})
			}
			cluster.KillNodes("meta", "gateway-1")
			restoreVolumes()
			cluster.StartNodes("meta")
			cluster.waitForLogMessage("gateway-0", "ignoring metadata until this node is restarted")
			for _, name := range []string{"log-0", "log-1"} {
				cluster.waitForLogMessage(name, "lacks the history that this node has seen")
			}
			if laggingNodes == nil {
				// The gateway's registration then has a later revision than the log nodes have seen.
				raiseRevision(lostRevision)
			}
			cluster.StartNodes(append(laggingNodes, "gateway-1")...)

			restarted := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[1:]})
			ctx, cancel := context.WithTimeout(t.Context(), metastore.ProcessLeaseDuration)
			defer cancel()
			_, err := restarted.Get(ctx, "photos", []string{"former"}, client.WithStrongConsistency())
			require.Error(t, err)
			running := cluster.NewClient(client.Config{Addresses: cluster.GetGRPCAddresses()[:1]})
			require.Len(t, getRows(t, running, "photos", "current"), 1, "a gateway that ignores the old disk keeps its leases")
		})
	}
}
