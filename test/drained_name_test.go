package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// This is a StatefulSet's scale-down and scale-up, first with the pod's volume and then without it.
func TestCompletedDrainAppliesOnlyToTheOldDirectory(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]devcluster.Config{
		"query-2":   {MetaNodeCount: 1, QueryNodeCount: 3},
		"log-3":     {MetaNodeCount: 1, LogNodeCount: 4},
		"flush-1":   {MetaNodeCount: 1},
		"gateway-1": {MetaNodeCount: 1, GatewayCount: 2},
		"meta-3":    {MetaNodeCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, config)
			collection := cluster.CreateCollection(client.Collection{ShardCount: 8, LogGroupCount: 8})
			collection.InsertKeys(0, 100)
			_, catalog := cluster.OpenMetadata()
			stopAndWaitForRemoval := func() {
				cluster.StopNodes(name)
				harness.WaitUntil(t, "the node's record is deleted", func() bool { return catalog.GetState().Nodes[name] == nil })
			}
			runOnFirstGateway(t, cluster, "drain", name)
			stopAndWaitForRemoval()

			// A drained meta node cannot register, so it is not ready and logs the remedy.
			if !strings.HasPrefix(name, "meta") {
				require.NoError(t, cluster.LaunchNode(name))
				harness.WaitUntil(t, "the status names the node", func() bool {
					status, err := cluster.Client.GetStatus(t.Context())
					return err == nil && slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "drain --cancel "+name) })
				})
				require.Zero(t, placement.CountAssignments(catalog.GetState().Placements)[name])
				stopAndWaitForRemoval()
			}

			cluster.DeleteNodeData(name)
			require.NoError(t, cluster.LaunchNode(name))
			holdsShards := !strings.HasPrefix(name, "meta") && !strings.HasPrefix(name, "gateway")
			harness.WaitUntil(t, "the node is in service", func() bool {
				state := catalog.GetState()
				return state.LiveNodes[name] && !state.Draining[name] && (!holdsShards || placement.CountAssignments(state.Placements)[name] > 0)
			})
			collection.InsertKeys(100, 100)
			collection.Flush()
		})
	}
}
