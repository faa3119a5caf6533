package group

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

// Replicas that return from old disks assign positions again, and so they do terms and indexes. A leader therefore writes the random
// branch ID of its process into its entries. A branch is a run of entries with one ID.
//
// Invariant: two logs that have the same branch ID at one position of a shard are equal through that position. A process never loses
// a committed entry, so it commits each position at most once. The branch ID thus identifies the history of a position:
//
//  1. A feed's cursor is at position 200, in branch A. The disks return from copies that end at position 100.
//  2. A new process assigns the positions 101 to 300, in branch B.
//  3. The cursor is refused, because position 200 is no longer in branch A.

// maxBranchCount bounds the branches of a group. The branch of an earlier position is unknown.
const maxBranchCount = 128

// listBranches may be called from any goroutine. The result is immutable.
func (m *stateMachine) listBranches() []*peerpb.LogBranch {
	if branches := m.branches.Load(); branches != nil {
		return *branches
	}
	return nil
}

// applyBranch precedes the records of the entry at appliedIndex.
func (m *stateMachine) applyBranch(id uint32) {
	branches := m.listBranches()
	if len(branches) == 0 && id == 0 || len(branches) > 0 && branches[len(branches)-1].Id == id {
		return
	}
	next := &peerpb.LogBranch{Id: id, FirstIndex: m.appliedIndex}
	for _, s := range m.shards {
		next.StartPositions = append(next.StartPositions, s.head)
	}
	m.branches.Store(new(append(slices.Clip(branches[max(0, len(branches)-maxBranchCount+1):]), next)))
}

// listBranchesThrough returns the branches of a snapshot at index.
func (m *stateMachine) listBranchesThrough(index uint64) []*peerpb.LogBranch {
	return slices.DeleteFunc(slices.Clone(m.listBranches()), func(branch *peerpb.LogBranch) bool { return branch.FirstIndex > index })
}

// findBranches may be called from any goroutine. committedHead is the shard's confirmed head.
func (m *stateMachine) findBranches(shardIndex uint32, committedHead uint64, positions []uint64) *logpb.BranchAnswer {
	// The applied head is read first, so the branches cover it.
	appliedHead, slot := m.getShard(shardIndex).appliedHead.Load(), m.getShardSlot(shardIndex)
	branches, answer := m.listBranches(), &logpb.BranchAnswer{BranchIds: make([]uint32, len(positions))}
	for index, position := range positions {
		if position > committedHead {
			continue
		} else if position > appliedHead {
			return &logpb.BranchAnswer{}
		}
		for _, branch := range slices.Backward(branches) {
			if branch.StartPositions[slot] < position {
				answer.BranchIds[index] = branch.Id
				break
			}
		}
	}
	return answer
}

// addBranchAnswers answers the queries of the shards that response confirms.
func (c *Collection) addBranchAnswers(response *logpb.ReadHeadsResponse, queries map[uint32]*logpb.BranchQuery) {
	response.BranchAnswers = make(map[uint32]*logpb.BranchAnswer, len(response.Shards))
	for index, shardIndex := range response.Shards {
		answer := &logpb.BranchAnswer{}
		if g := c.GetGroupOfShard(shardIndex); g != nil {
			answer = g.state.findBranches(shardIndex, response.Heads[index], queries[shardIndex].GetPositions())
		}
		response.BranchAnswers[shardIndex] = answer
	}
}

// getBranchID returns the ID for the entries that the node proposes, or 0 below feature version 6.
func (c *Collection) getBranchID() uint32 {
	if !c.writesBranches.Load() {
		return 0
	}
	return c.branchID
}
