package flushnode

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

const (
	electionWaitPerGroup = 4 * time.Millisecond
	maxElectionWait      = 30 * time.Second
	electionPollInterval = 100 * time.Millisecond
	// maxLeaderlessFraction keeps a few groups without a quorum from delaying all shards.
	maxLeaderlessFraction = 0.1
)

// waitForElections precedes a node's first fences. After a restart of all nodes, those would compete with the elections, which both
// calls and seals wait for (journal/many-elections.md). The timeout lets compaction and erasure continue without the log.
func waitForElections(ctx context.Context, state *metastore.CatalogState, getLeadership func(shard.GroupID) logclient.Leadership) {
	var groups []shard.GroupID
	for collectionID, placement := range state.Placements {
		for index := range placement.Groups {
			groups = append(groups, shard.GroupID{Collection: collectionID, Index: uint32(index)})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(len(groups))*electionWaitPerGroup, maxElectionWait))
	defer cancel()
	_ = wait.PollUntil(ctx, electionPollInterval, func() bool {
		leaderlessCount := 0
		for _, id := range groups {
			if getLeadership(id).NodeName == "" {
				leaderlessCount++
			}
		}
		return float64(leaderlessCount) <= maxLeaderlessFraction*float64(len(groups))
	})
}
