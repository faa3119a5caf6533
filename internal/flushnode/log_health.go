package flushnode

import (
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/probe"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/relay"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	logProbeInterval = time.Second
	logProbeTimeout  = time.Second
	// maxLogProbeFailureCount probes outlast the lease of a crashed log node, which is no fault of this node.
	maxLogProbeFailureCount = 5
)

// monitorLogLinks publishes in the node's record how many live log nodes it cannot reach, so that the coordinator can move its
// shards to flush nodes that reach more.
func (n *flushNode) monitorLogLinks(ctx context.Context) {
	failureCounts := map[string]int{}
	for wait.Sleep(ctx, logProbeInterval) == nil {
		catalog := n.runtime.Catalog.GetState()
		names := slices.DeleteFunc(catalog.ListNodeNames(metapb.RoleLog), func(name string) bool { return !catalog.LiveNodes[name] })
		previousCounts, unreachableCount := failureCounts, uint32(0)
		failureCounts = map[string]int{}
		for _, name := range n.listUnreachableNodes(ctx, names) {
			if failureCounts[name] = previousCounts[name] + 1; failureCounts[name] >= maxLogProbeFailureCount {
				unreachableCount++
			}
		}
		if ctx.Err() == nil {
			n.runtime.Registration.SetUnreachableLogNodeCount(unreachableCount)
		}
	}
}

// listUnreachableNodes returns the log nodes in names that answer neither directly nor through one that does.
func (n *flushNode) listUnreachableNodes(ctx context.Context, names []string) []string {
	silentNames := node.SelectConcurrently(names, func(name string) bool { return !probe.Send(ctx, logProbeTimeout, name, n.pingNode) })
	relayNames := slices.DeleteFunc(names, func(name string) bool { return slices.Contains(silentNames, name) })
	return node.SelectConcurrently(silentNames, func(name string) bool {
		return probe.FindFirst(ctx, logProbeTimeout, relayNames, func(ctx context.Context, relayName string) bool {
			connection, err := relay.Connect(n.runtime, relayName, name)
			if err != nil {
				return false
			}
			defer connection.Close()
			return rpc.PingNode(ctx, connection)
		}) == ""
	})
}

func (n *flushNode) pingNode(ctx context.Context, name string) bool {
	connection, err := n.runtime.Connect(name)
	return err == nil && rpc.PingNode(ctx, connection)
}
