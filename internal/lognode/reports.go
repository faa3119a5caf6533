package lognode

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
	"github.com/gunnarsen-visual/veclog/internal/lognode/verification"
)

// joinTimeout is how long a node waits for a leader to add a replica. After that, unless a live peer is
// unreachable, the node reports that the group has no quorum.
const joinTimeout = 15 * time.Second

// reportServer serves the coordinator.
type reportServer struct {
	metapb.UnimplementedReplicaReporterServer
	node *logNode
}

// GetReplicaReport implements metapb.ReplicaReporterServer.
func (s *reportServer) GetReplicaReport(ctx context.Context, request *metapb.GetReplicaReportRequest) (*metapb.ReplicaReport, error) {
	listGroups := func(w *group.Worker) iter.Seq[*group.Group] { return w.ListCollectionGroups(request.CollectionId) }
	groups, err := collectFromListedGroups(ctx, s.node, listGroups, group.ReportMembers)
	return &metapb.ReplicaReport{Groups: groups, LogCondition: s.node.host.GetCondition()}, err
}

// reportReadiness turns the node ready once it is a caught-up voter of its groups, so that a rolling
// restart does not stop the next node too early. It waits for the end of each move whose source it is, unless it is such a voter.
func (n *logNode) reportReadiness() {
	var awaitedNodes []string
	for start := time.Now(); n.ctx.Err() == nil; time.Sleep(group.TickInterval / 2) {
		if current := n.listAwaitedNodes(n.ctx); !slices.Equal(current, awaitedNodes) {
			if awaitedNodes = current; len(current) > 0 {
				n.logger.Warn("replicas wait for log nodes that may hold the only copy of acknowledged writes; start those nodes or, if they are lost, run `veclog declare-lost`", "awaited_nodes", current)
			}
		}
		missing := n.host.Catalog.ListMissingReplicas()
		if n.awaitsReplica(missing, time.Since(start)) {
			continue
		}
		// behind has an element for each replica that is not a caught-up voter, which is true if it is catching up.
		behind, err := collectFromGroups(n.ctx, n, func(g *group.Group) (bool, bool) {
			replica := group.GetStatus(g)
			return replica.IsCatchingUp, replica.IsCatchingUp || replica.LacksLeader
		})
		if err != nil || slices.Contains(behind, true) {
			continue
		}
		lacksQuorum := len(missing)+len(behind) > 0
		if n.runtime.LacksQuorum.Store(lacksQuorum); !lacksQuorum {
			n.runtime.SetReady(!n.host.IsStopping())
			return
		}
	}
}

// awaitsReplica reports whether a leader may still add or replace one of the missing replicas.
func (n *logNode) awaitsReplica(missing map[shard.GroupID]*metapb.GroupPlacement, waited time.Duration) bool {
	liveNodes := n.runtime.Catalog.GetState().LiveNodes
	isPartitioned := func(node string) bool {
		return node != n.name && liveNodes[node] && n.host.Peers.Get(node).GetDisk() == nil
	}
	for id, placement := range missing {
		if waited < joinTimeout || slices.ContainsFunc(placement.Nodes, isPartitioned) || !slices.Contains(placement.Nodes, n.name) && n.hasLeader(id, placement.Nodes) {
			return true
		}
	}
	return false
}

// hasLeader asks nodes whether one of them leads the group.
func (n *logNode) hasLeader(id shard.GroupID, nodes []string) bool {
	sources := map[verification.Source]bool{}
	for _, node := range nodes {
		sources[verification.Source{Node: node, CollectionID: id.Collection}] = true
	}
	return slices.ContainsFunc(n.describeRemoteReplicas(sources)[id], func(remote *peerpb.ReplicaDescription) bool { return remote.LastProposed != nil })
}
