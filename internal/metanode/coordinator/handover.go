package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

const (
	linkCheckInterval = time.Second
	// handoverCheckCount consecutive checks outlast a pause or a restart of a node.
	handoverCheckCount = 3
)

// calledRoles are the roles without whose answers the coordinator places and moves no shard.
var calledRoles = []string{metapb.RoleLog, metapb.RoleQuery}

// watchLinks hands the role over while another meta node reaches more nodes, until ctx ends.
func (c *coordinator) watchLinks(ctx context.Context) {
	for checkCount := 0; wait.Sleep(ctx, linkCheckInterval) == nil; {
		state := c.runtime.Catalog.GetState()
		successor := c.findSuccessor(ctx, state)
		if successor == "" {
			checkCount = 0
		} else if checkCount++; checkCount >= handoverCheckCount {
			commitCtx, cancel := context.WithTimeout(ctx, reconcileTimeout)
			err := c.runtime.Meta.HandOverCoordinator(commitCtx, state, successor)
			cancel()
			c.runtime.Logger.Warn("handing the coordinator's role to a meta node that reaches more nodes", "successor", successor, "error", err)
		}
	}
}

// findSuccessor returns the working meta node with the fewest unreachable nodes, if this coordinator has more.
func (c *coordinator) findSuccessor(ctx context.Context, state *metastore.CatalogState) (successor string) {
	if state.Coordinator != c.runtime.Name {
		return ""
	}
	pingCtx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	lowestCount := len(c.runtime.ListUnreachableNodes(pingCtx, calledRoles...))
	if lowestCount == 0 {
		return ""
	}
	candidates := slices.DeleteFunc(listLiveNodes(state, metapb.RoleMeta), func(name string) bool { return name == c.runtime.Name || state.Draining[name] })
	reports := callNodes(ctx, c.runtime, candidates, func(ctx context.Context, connection *grpc.ClientConn) (*nodepb.NodeHealth, error) {
		return nodepb.NewMonitorClient(connection).GetHealth(ctx, &nodepb.GetHealthRequest{})
	})
	for _, name := range slices.Sorted(maps.Keys(reports)) {
		report := reports[name]
		isWorking := !report.IsUnready && !report.IsMetadataUnreachable && !report.LacksEtcdLeader && report.Disk == nil
		if isWorking && len(report.UnreachableNodes) < lowestCount {
			successor, lowestCount = name, len(report.UnreachableNodes)
		}
	}
	return successor
}
