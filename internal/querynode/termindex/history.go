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
}

// discardOtherHistories detaches the restored runs of each shard whose log no longer has the stored branch. It runs beside the loading
// of the shards, which serve only once their logs answer too.
func (c *Collection) discardOtherHistories(stored map[uint32]storedBranch) {
	if c.node.ReadBranches == nil || len(stored) == 0 {
		return
	}
	answers, _ := c.node.ReadBranches(c.ctx, c.schema, listBranchPositions(stored)) // It fails only once the collection has ended.
	for shardIndex, answer := range answers {
		if branch := stored[shardIndex]; answer.Head < branch.Position || branch.ID != 0 && answer.BranchIDs[0] != 0 && answer.BranchIDs[0] != branch.ID {
			c.logger.Warn("the log has returned to an earlier state; indexing the shard's terms again", "shard", shardIndex)
			for _, target := range c.getColumns() {
				target.trimShard(shardIndex, 0)
				target.builds.request()
			}
		}
	}
}

func listBranchPositions(branches map[uint32]storedBranch) map[uint32][]uint64 {
	positions := make(map[uint32][]uint64, len(branches))
	for shardIndex, branch := range branches {
		positions[shardIndex] = []uint64{branch.Position}
	}
	return positions
}
