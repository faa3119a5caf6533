package logclient

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/shard"
)

const (
	// maxFollowerSilence is how long a follower may deliver nothing while a confirmed head is ahead.
	maxFollowerSilence = 200 * time.Millisecond
	// leaderFallbackDuration is how long a subscription then stays with the leader.
	leaderFallbackDuration = 10 * time.Second
)

// followerState tracks the progress of a subscription with SubscriptionConfig.FromFollowers.
type followerState struct {
	// The subscription was last seen to advance, or to be at the head, at progressTime and position.
	position      uint64
	progressTime  time.Time
	fallbackUntil time.Time
}

// recordHeads keeps the confirmed heads that reveal a silent follower.
func (t *subscriptionTable) recordHeads(collectionID uint64, shards []uint32, heads []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.config.FromFollowers {
		return
	}
	for index, shardIndex := range shards {
		t.heads[shard.ID{Collection: collectionID, Index: shardIndex}] = heads[index]
	}
}

func (s *Subscription) getShardID() shard.ID {
	return shard.ID{Collection: s.group.collection, Index: s.shardIndex}
}

// chooseFollowerLocked returns the first node of the placement other than leader, or leader if that
// follower has been silent.
func (s *Subscription) chooseFollowerLocked(leader *peer, now time.Time) *peer {
	table, state := &s.client.subscriptions, &s.follower
	position := s.position.Load()
	if position != state.position || position >= table.heads[s.getShardID()] || state.progressTime.IsZero() {
		state.position, state.progressTime = position, now
	} else if now.Sub(state.progressTime) > maxFollowerSilence {
		state.fallbackUntil = now.Add(leaderFallbackDuration)
	}
	groups := s.client.getSnapshot().Placements[s.group.collection].GetGroups()
	if now.Before(state.fallbackUntil) || s.group.index >= uint64(len(groups)) {
		return leader
	}
	for _, name := range groups[s.group.index].Nodes {
		if follower := table.peers[name]; follower != nil && follower != leader {
			return follower
		}
	}
	return leader
}
