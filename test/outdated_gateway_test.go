package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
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

func TestGatewayWithoutMetaNodesReadsNoRetiredCollection(t *testing.T) {
	t.Parallel()
	for name, partitionMode := range map[string]client.WriteMode{"before the fence": client.Fenced, "before the retirement": client.Retired} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, connected, partitioned := startSwitchedCluster(t)
			createSmallCollection(t, connected, "other", 1)
			require.Len(t, getRows(t, partitioned, "live", "v2"), 1)
			require.Empty(t, getRows(t, partitioned, "other", "v2"))
			// A gateway reads only strongly at its start.
			time.Sleep(fanout.MaxStaleness)
			var state client.WriteState
			for _, mode := range []client.WriteMode{client.Fenced, client.Retired} {
				if mode == partitionMode {
					c.PartitionNodes("gateway-1", "meta")
				}
				var err error
				state, err = connected.SetWriteState(harness.NewContext(t), &veclogv1.SetWriteStateRequest{
					Collection: "v2", Mode: string(mode), Peer: "remote", PeerId: "0000000000001234", ExpectedEpoch: new(state.Epoch),
					FenceTimeout: durationpb.New(time.Hour),
				})
				require.NoError(t, err)
			}
			for _, name := range []string{"live", "v2"} {
				_, err := partitioned.Get(harness.NewContext(t), name, []string{"v2"}, client.WithoutRetries())
				requireRetryable(t, err)
				_, err = partitioned.Get(harness.NewContext(t), name, []string{"v2"}, client.WithoutRetries(), client.WithStrongConsistency())
				requireRetryable(t, err)
			}
			insertRows(t, partitioned, "other", client.Row{Key: "later", Vector: []float32{1}})
			require.Len(t, getRows(t, partitioned, "other", "later"), 1)
		})
	}
}
