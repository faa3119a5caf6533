// Package verification keeps a replica that may have lost acknowledged entries from forming a quorum without them.
//
// The disk check cannot prove that a disk is complete after a crash: the only peer that saw its last writes may be absent, may
// have crashed before it stored their sync counter, or, as a follower, may never have received it. A Verifier therefore
// compares each replica with the logs of the other voters. An Excluder records when a failed peer's log is not needed for
// that. Both perform I/O only through Operations. docs/design.md gives the failure history that the protocol prevents.
//
// Exclusions follow these rules:
//
//   - A node excludes a peer for a group once the group's other voters have stored every entry that the two may have
//     committed. After a restart, neither waits for the other's report.
//   - The two exchange no Raft message until the exclusion is removed from the metadata or, without meta nodes, revoked on
//     both and on the other voters. Two followers could still commit through their leader. While another voter is unavailable
//     to a follower, the leader therefore counts that follower's copy of an entry only once its own copy is durable.
//   - Without a quorum of meta nodes, a node stores its exclusion on the other log nodes after witnessedExclusionDelay. Only
//     its own next start looks for the exclusion there.
//   - Revocations accompany Raft messages and reports, so a replica that joins later, or whose disk has lost a revocation,
//     stores them before it votes. A voter that was removed from the group can lack a revocation. A restarted node therefore
//     relies on an exclusion only if another voter has reported, and every reporting voter still has a replica of the group.
package verification

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

// Operations is the I/O of this package. Every method has a timeout.
type Operations interface {
	// DescribeReplicas omits the sources that do not answer, or whose sync counter for this node's disk is not yet checked.
	// A source may be this node.
	DescribeReplicas(sources []Source) map[Source]*peerpb.DescribeReplicasResponse
	// PublishSyncCounters records the current sync counters of this node and of the peer in the metadata.
	PublishSyncCounters(peerName string) error
	// PutExclusions replaces this node's exclusions in the metadata. After an error, it may still take effect.
	PutExclusions(exclusions *metapb.LogExclusions) error
	// StoreExclusion returns once the peer has stored version under key, together with this node's sync counter as of the first such call or later.
	StoreExclusion(peerName, key string, version uint64) error
	// RevokeExclusions returns once the node, which may be this one, has stored request.
	RevokeExclusions(nodeName string, request *peerpb.RevokeExclusionsRequest) error
}

func formatRevocationKey(nodeName, excludedName string) string { return nodeName + "/" + excludedName }

// Source is a node to ask about its replicas of one collection.
type Source struct {
	Node         string
	CollectionID uint64
}

// sourceSet collects the sources of one Operations.DescribeReplicas call.
type sourceSet map[Source]bool

func (s sourceSet) addNodes(id shard.GroupID, nodes ...string) {
	for _, node := range nodes {
		s[Source{node, id.Collection}] = true
	}
}

func (s sourceSet) listSorted() []Source {
	return slices.SortedFunc(maps.Keys(s), func(a, b Source) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.CollectionID, b.CollectionID))
	})
}

// groupReports holds the descriptions of one group's replicas by node. The value is nil for a node that has answered without a replica.
type groupReports map[string]*peerpb.ReplicaDescription

// selectReports returns what those of nodes that have answered report about one group.
func selectReports(responses map[Source]*peerpb.DescribeReplicasResponse, id shard.GroupID, nodes ...string) groupReports {
	reports := groupReports{}
	for _, node := range nodes {
		if response := responses[Source{node, id.Collection}]; response != nil {
			reports[node] = nil
			if index := slices.IndexFunc(response.Replicas, func(r *peerpb.ReplicaDescription) bool { return r.Group == id.Index }); index >= 0 {
				reports[node] = response.Replicas[index]
			}
		}
	}
	return reports
}

func getStoredLogEnd(report *peerpb.ReplicaDescription) *peerpb.EntryID {
	return &peerpb.EntryID{Term: report.GetLastTerm(), Index: report.GetLastIndex()}
}

// getLogEnd includes the entries that a leader has not stored yet. It can still commit them with an earlier acknowledgement.
func getLogEnd(report *peerpb.ReplicaDescription) *peerpb.EntryID {
	return getLaterLogEnd(getStoredLogEnd(report), report.GetLastProposed())
}

func getLaterLogEnd(ends ...*peerpb.EntryID) *peerpb.EntryID {
	return slices.MaxFunc(ends, group.CompareLogEnds)
}

// listMemberships returns the memberships that may be current: the latest applied one, and then the later ones of the longest log.
func (r groupReports) listMemberships() []*peerpb.Membership {
	var latest, longest *peerpb.ReplicaDescription
	for _, node := range slices.Sorted(maps.Keys(r)) {
		report := r[node]
		if report.GetAppliedIndex() > latest.GetAppliedIndex() {
			latest = report
		}
		if cmp.Or(group.CompareLogEnds(getStoredLogEnd(report), getStoredLogEnd(longest)), cmp.Compare(report.GetAppliedIndex(), longest.GetAppliedIndex())) > 0 {
			longest = report
		}
	}
	return append([]*peerpb.Membership{latest.GetMembership()}, longest.GetUnappliedMemberships()...)
}

// listVoters repeats a voter of several memberships.
func listVoters(memberships ...*peerpb.Membership) (voters []*peerpb.Member) {
	for _, membership := range memberships {
		for _, member := range membership.GetMembers() {
			if !member.Learner {
				voters = append(voters, member)
			}
		}
	}
	return voters
}

func (r groupReports) listVoterNodes() (nodes []string) {
	for _, voter := range listVoters(r.listMemberships()...) {
		nodes = append(nodes, voter.Node)
	}
	return sortUnique(nodes)
}

func sortUnique(names []string) []string {
	slices.Sort(names)
	return slices.Compact(names)
}
