package group

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestFollowerLeavesTheInSyncSetLateAndJoinsItWhenCurrent(t *testing.T) {
	// The commit index rises by one per tick.
	commitIndex := uint64(100)
	set := newInSyncSet(commitIndex)
	updateWithLag := func(lagTicks uint64) (isChanged bool) {
		commitIndex++
		return set.update(commitIndex, []followerMatch{{"current", commitIndex}, {"lagging", commitIndex - lagTicks}})
	}
	require.True(t, updateWithLag(0))
	for lagTicks := range uint64(maxInSyncLagTicks) {
		require.False(t, updateWithLag(lagTicks+1))
	}
	require.True(t, updateWithLag(maxInSyncLagTicks+1))
	require.False(t, updateWithLag(2))
	require.Equal(t, []string{"current"}, set.nodes)
	require.True(t, updateWithLag(1))
	require.Equal(t, []string{"current", "lagging"}, set.nodes)
	require.True(t, set.update(commitIndex, nil))
}

func TestOnlyTheLastCommitNoticeOfASubscribedFollowerIsUrgent(t *testing.T) {
	follower, leader := newIdleGroup(t), newIdleGroup(t)
	follower.state.shards = []*shardLog{{}, {}}
	for _, subscriptions := range [][]*Subscription{{{}}, nil} {
		follower.state.shards[1].subscriptions = subscriptions
		response := &raftpb.Message{From: new(uint64(2))}
		follower.router.reportSubscribers(response)
		leader.router.observeSubscribers(response)
		notice := &raftpb.Message{To: new(uint64(2)), Index: new(uint64(7)), Commit: new(uint64(6))}
		require.False(t, leader.router.isNoticeUrgent(notice))
		notice.Commit = notice.Index
		require.Equal(t, subscriptions != nil, leader.router.isNoticeUrgent(notice))
	}
}

func TestCatchUpsOfPreferredLeadersComeFirst(t *testing.T) {
	var queue catchUpQueue
	for follower, isPreferredLeader := range []bool{false, true, false, true} {
		queue.add(&catchUp{follower: uint64(follower), isPreferredLeader: isPreferredLeader})
	}
	for _, expected := range []uint64{1, 3, 0, 2} {
		require.Equal(t, expected, queue.getFirst().follower)
		queue.remove(queue.getFirst())
	}
	require.Nil(t, queue.getFirst())
}
