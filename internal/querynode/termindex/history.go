package termindex

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// A sealed position changes its row only if the whole cluster returns to an earlier state, object store included. A node that keeps
// its disk then has terms of rows that no longer exist, so the state file names the branch of each log that it was built from.

// branchTimeout bounds the delay of a save while a log has no leader. The state is then saved without branches.
const branchTimeout = time.Second

// BranchReader has the contract of logclient.ReadBranches.
type BranchReader func(ctx context.Context, schema *metapb.Collection, positions map[uint32][]uint64) (map[uint32]logclient.Branches, error)

// storedBranch identifies the history of a shard's log through the highest position that the state file depends on.
type storedBranch struct {
	Position uint64
	ID       uint32
}

// labelBranches sets the IDs of state.Branches that the logs report.
func (c *Collection) labelBranches(state storedState) {
	if c.node.ReadBranches == nil || len(state.Branches) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(c.ctx, branchTimeout)
	defer cancel()
	answers, _ := c.node.ReadBranches(ctx, c.schema, listBranchPositions(state.Branches)) // The answered shards are valid after an error.
	for shardIndex, answer := range answers {
		state.Branches[shardIndex] = storedBranch{state.Branches[shardIndex].Position, answer.BranchIDs[0]}
	}
	for shardIndex, branch := range c.unverifiedBranches.Range {
		state.Branches[shardIndex.(uint32)] = branch.(storedBranch)
	}
}

// discardOtherHistory detaches the restored runs of a shard unless its log still has the stored branch. It precedes the shard's
// first read. If the log does not answer within maxLoadDelay, the terms are built again.
func (s *Shard) discardOtherHistory(ctx context.Context) {
	c := s.collection
	stored, isUnverified := c.unverifiedBranches.Load(s.index)
	if !isUnverified || c.node.ReadBranches == nil {
		return
	}
	branch := stored.(storedBranch)
	readCtx, cancel := context.WithTimeout(ctx, maxLoadDelay)
	defer cancel()
	answers, _ := c.node.ReadBranches(readCtx, c.schema, map[uint32][]uint64{s.index: {branch.Position}}) // An error leaves no answer.
	answer, isAnswered := answers[s.index]
	if !isAnswered || answer.Head < branch.Position || branch.ID != 0 && answer.BranchIDs[0] != 0 && answer.BranchIDs[0] != branch.ID {
		if c.ctx.Err() != nil {
			return
		}
		c.logger.Warn("the log does not confirm the stored terms; indexing the shard's terms again", "shard", s.index, "is_answered", isAnswered)
		s.trimColumns(0)
	}
	c.unverifiedBranches.Delete(s.index)
}

func listBranchPositions(branches map[uint32]storedBranch) map[uint32][]uint64 {
	positions := make(map[uint32][]uint64, len(branches))
	for shardIndex, branch := range branches {
		positions[shardIndex] = []uint64{branch.Position}
	}
	return positions
}
