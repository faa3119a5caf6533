package lognode

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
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
	groups, err := collectFromGroups(ctx, s.node, func(g *group) (*metapb.GroupReport, bool) {
		if g.id.Collection != request.CollectionId || !g.isServing() || g.proposals.membershipIndex > g.appliedIndex {
			return nil, false
		}
		report := &metapb.GroupReport{Group: g.id.Index}
		for _, member := range g.listMembers(g.election.expectedMatch) {
			if member.lost {
				return nil, false
			}
			if member.Learner {
				report.Learners = append(report.Learners, member.Node)
			} else {
				report.Voters = append(report.Voters, member.Node)
			}
		}
		return report, true
	})
	return &metapb.ReplicaReport{Groups: groups}, err
}

// reportReadiness turns the node ready once it is a caught-up voter of its groups, so that a rolling
// restart does not stop the next node too early.
func (n *logNode) reportReadiness() {
	for start := time.Now(); n.ctx.Err() == nil; time.Sleep(tickInterval / 2) {
		missing := n.listMissingReplicas()
		if n.awaitsReplica(missing, time.Since(start)) {
			continue
		}
		// behind has an element for each replica that is not a caught-up voter, which is true if it is catching up.
		behind, err := collectFromGroups(n.ctx, n, func(g *group) (bool, bool) { return g.isCatchingUp(), g.isCatchingUp() || g.lacksLeader() })
		if err != nil || slices.Contains(behind, true) {
			continue
		}
		lacksQuorum := len(missing)+len(behind) > 0
		if n.runtime.LacksQuorum.Store(lacksQuorum); !lacksQuorum {
			n.runtime.SetReady(!n.stopping.Load())
			return
		}
	}
}

// listMissingReplicas returns the placements that assign this node a replica that it does not hold.
func (n *logNode) listMissingReplicas() (missing []*metapb.GroupPlacement) {
	for _, c := range n.catalog.Load().collections {
		for index, placement := range c.placement.Load().Groups {
			if c.groups[index].Load() == nil && slices.Contains(placement.Nodes, n.name) {
				missing = append(missing, placement)
			}
		}
	}
	return missing
}

// awaitsReplica reports whether a leader may still add one of the missing replicas.
func (n *logNode) awaitsReplica(missing []*metapb.GroupPlacement, waited time.Duration) bool {
	liveNodes := n.runtime.Catalog.Snapshot().LiveNodes
	isPartitioned := func(node string) bool { return node != n.name && liveNodes[node] && n.getPeer(node).getDisk() == nil }
	return slices.ContainsFunc(missing, func(placement *metapb.GroupPlacement) bool {
		return waited < joinTimeout || slices.ContainsFunc(placement.Nodes, isPartitioned)
	})
}

// lacksLeader is false for a replica that the placement no longer assigns to this node.
func (g *group) lacksLeader() bool {
	return g.leaderID == raft.None && slices.Contains(g.getPlacement().Nodes, g.node.name)
}

// isCatchingUp is false for a group without a quorum, because the replica has nothing to catch up with.
func (g *group) isCatchingUp() bool {
	if g.collection.frozen.Load() || !slices.Contains(g.getPlacement().Nodes, g.node.name) {
		return false
	}
	if g.leaderID == raft.None {
		return g.election.leaderlessTicks <= fastElectionTicks
	}
	member := findMember(g.membership, g.replicaID)
	return member == nil || member.Learner || g.appliedIndex < g.firstLeaderCommit
}
