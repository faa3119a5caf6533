package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

// After a crash, a disk that has passed the disk check may still lack entries that its replicas acknowledged. Such a replica
// has a peerpb.ReplicaRequirement, which this file enforces. Package verification derives it, and removes it.

// CompareLogEnds orders the ends of two logs as an election does. Nil is the end of an empty log.
func CompareLogEnds(a, b *peerpb.EntryID) int {
	return decodeEntryID(a).compare(decodeEntryID(b))
}

func decodeEntryID(id *peerpb.EntryID) entryID {
	return entryID{term: id.GetTerm(), index: id.GetIndex()}
}

// RequireVerification gives a requirement to every replica of the collections that this process opens or creates.
// It must precede Catalog.Apply.
func (h *Host) RequireVerification(collectionIDs []uint64) {
	h.unverifiedCollections = map[uint64]bool{}
	for _, id := range collectionIDs {
		h.unverifiedCollections[id] = true
	}
}

// GetRequirement returns nil for a replica that holds all that it has acknowledged. It may be called from any goroutine.
func (g *Group) GetRequirement() *peerpb.ReplicaRequirement { return g.requirement.Load() }

// GetFlushedTerm returns the latest term of an entry that a manifest of the group's shards names, or 0. It may be called from any goroutine.
func (g *Group) GetFlushedTerm() (term uint64) {
	schema := g.collection.schema
	for index := g.id.Index; index < schema.ShardCount; index += schema.LogGroupCount {
		term = max(term, g.host.Catalog.checkpoints.getTerm(shard.ID{Collection: g.id.Collection, Index: index}))
	}
	return term
}

// SetRequirement may be called from any goroutine.
func (g *Group) SetRequirement(requirement *peerpb.ReplicaRequirement) {
	g.requirement.Store(requirement)
}

// ListIgnoredSenders returns the node of the last message that did not meet the requirement, if any. That node holds a replica,
// which an empty one cannot locate otherwise. It may be called from any goroutine.
func (g *Group) ListIgnoredSenders() []string {
	if sender := g.ignoredSender.Load(); sender != nil {
		return []string{sender.name}
	}
	return nil
}

// admitsTerm reports whether the replica may follow, or confirm, a leader of term.
func admitsTerm(requirement *peerpb.ReplicaRequirement, term uint64) bool {
	return len(requirement.GetAwaitedNodes()) == 0 && term >= requirement.GetLogEnd().GetTerm()
}

// meetsRequirement reports whether Raft may see message.
func (g *Group) meetsRequirement(message *raftpb.Message) bool {
	requirement := g.GetRequirement()
	if requirement == nil {
		return true
	}
	if len(requirement.AwaitedNodes) > 0 {
		return false
	}
	switch required := decodeEntryID(requirement.LogEnd); message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		return admitsTerm(requirement, message.GetTerm())
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return entryID{term: message.GetLogTerm(), index: message.GetIndex()}.compare(required) >= 0
	case raftpb.MsgPreVoteResp:
		return message.GetReject() || g.election.lastEntry.compare(required) >= 0
	case raftpb.MsgTimeoutNow:
		return g.lastQueuedEntry.compare(required) >= 0
	default:
		return true
	}
}

// awaitsReachableNodes reports whether the replica waits for reports, and all their nodes answer probes.
func (g *Group) awaitsReachableNodes() bool {
	nodes := g.GetRequirement().GetAwaitedNodes()
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(node string) bool {
		return node != g.host.config.Name && !g.host.Peers.Get(node).IsReachable()
	})
}

// ListAwaitedNodes returns the other nodes for whose reports or logs the requirement keeps the replica without a leader.
// It runs on the group's worker.
func ListAwaitedNodes(g *Group) []string {
	requirement := g.GetRequirement()
	if requirement == nil || g.election.leaderlessTicks <= fastElectionTicks {
		return nil
	}
	nodes := slices.Clone(requirement.AwaitedNodes)
	if len(nodes) == 0 {
		nodes = []string{requirement.LogNode}
	}
	return slices.DeleteFunc(nodes, func(node string) bool { return node == "" || node == g.host.config.Name })
}
