package group

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

func TestThrottledFollowerReplacesAFailedLeaderButNotAResignedOne(t *testing.T) {
	for _, test := range []struct {
		groupCount                 int
		isWritten, hasLeaderFailed bool
		expectsCampaign            bool
	}{
		{groupCount: minThrottledGroupCount},
		{groupCount: minThrottledGroupCount - 1, expectsCampaign: true},
		{groupCount: minThrottledGroupCount, isWritten: true, expectsCampaign: true},
		{groupCount: minThrottledGroupCount, hasLeaderFailed: true, expectsCampaign: true},
	} {
		g := newIdleGroup(t)
		g.collection, g.leaderID = &Collection{}, 2
		g.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(1))})
		g.worker.orderedGroups, g.worker.tickCount = slices.Repeat([]*Group{g}, test.groupCount), activeTicks
		if test.isWritten {
			g.activity.writeTick = g.worker.tickCount
		}
		g.router.routes[2].leaderLoad.Store(&peerpb.LeaderLoad{DelaysReturn: true})
		g.router.routes[2].available.Store(!test.hasLeaderFailed)
		g.election.replaceUnavailableLeader()
		require.Equal(t, test.expectsCampaign, g.raft.BasicStatus().RaftState == raft.StateCandidate, "%+v", test)
	}
}

func TestLeaderlessReplicaIsThrottledOnlyWhileItAwaitsReports(t *testing.T) {
	g := newIdleGroup(t)
	g.worker.orderedGroups, g.worker.tickCount = slices.Repeat([]*Group{g}, minThrottledGroupCount), activeTicks
	require.False(t, g.isThrottled())
	g.SetRequirement(&peerpb.ReplicaRequirement{AwaitedNodes: []string{"other"}})
	require.True(t, g.isThrottled())
}

// newIdleFollower returns one of many groups, which has been idle for activeTicks.
func newIdleFollower(t *testing.T, placement *metapb.Placement) *Group {
	g := newIdleGroup(t)
	g.collection, g.leaderID = &Collection{}, 2
	g.collection.placement.Store(placement)
	g.worker.orderedGroups = slices.Repeat([]*Group{g}, minThrottledGroupCount)
	for range activeTicks + 1 {
		g.updateActivity()
		g.worker.tickCount++
	}
	require.False(t, g.updateActivity())
	return g
}

func TestOnlyItsOwnPlacementActivatesAGroup(t *testing.T) {
	buildPlacement := func(logNode, flushNode string) *metapb.Placement {
		return &metapb.Placement{Groups: []*metapb.GroupPlacement{{Nodes: []string{logNode}}}, Shards: []*metapb.ShardPlacement{{FlushNode: flushNode}}}
	}
	g := newIdleFollower(t, buildPlacement("log-0", "flush-0"))
	g.collection.placement.Store(buildPlacement("log-0", "flush-1"))
	require.False(t, g.updateActivity())
	g.collection.placement.Store(buildPlacement("log-1", "flush-1"))
	require.True(t, g.updateActivity())
}

func TestRecordsEndTheThrottlingButAnElectionsEntryDoesNot(t *testing.T) {
	g := newIdleFollower(t, &metapb.Placement{Groups: []*metapb.GroupPlacement{{}}})
	g.state.appliedIndex++
	require.True(t, g.updateActivity())
	require.True(t, g.isThrottled())
	g.state.appliedIndex, g.state.appliedBytes = g.state.appliedIndex+1, 100
	require.True(t, g.updateActivity())
	require.False(t, g.isThrottled())
}

func TestOnlyASmallBacklogAmongManyGroupsNeedsNoTurn(t *testing.T) {
	g := newIdleGroup(t)
	g.state.sparseIndex = []sparseIndexEntry{{index: 1}, {index: 10, appliedBytes: 1}}
	g.state.appliedBytes = 1 + maxSmallBacklogBytes
	require.True(t, g.needsTurn(10))
	g.worker.orderedGroups = slices.Repeat([]*Group{g}, minThrottledGroupCount)
	require.False(t, g.needsTurn(10))
	require.True(t, g.needsTurn(9))
}
