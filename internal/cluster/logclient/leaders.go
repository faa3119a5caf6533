package logclient

import (
	"context"
	"maps"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func getGroupID(collection *metapb.Collection, shardIndex uint32) shard.GroupID {
	return shard.GroupID{Collection: collection.Id, Index: shard.GetLogGroup(shardIndex, collection.LogGroupCount)}
}

type leader struct {
	peer                           *peer
	term                           uint64
	inSyncFollowers, lateFollowers []string
}

// leaderTable holds each group's announcement with the highest term.
type leaderTable struct {
	mutex   sync.RWMutex
	leaders map[shard.GroupID]leader
	// version increases with every change of leaders.
	version uint64
	// changed is closed and replaced after every announcement.
	changed chan struct{}
}

// getPeer returns nil if no leader of group is known.
func (t *leaderTable) getPeer(group shard.GroupID) *peer { return t.getLeader(group).peer }

// getLeader returns the zero value if no leader of group is known.
func (t *leaderTable) getLeader(group shard.GroupID) leader {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.leaders[group]
}

func (t *leaderTable) getVersion() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.version
}

func (t *leaderTable) getChanged() <-chan struct{} {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.changed
}

func (t *leaderTable) recordLeaderships(p *peer, leaderships []*logpb.Leadership) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.lifetime.Err() != nil {
		return
	}
	for _, leadership := range leaderships {
		if group := (shard.GroupID{Collection: leadership.CollectionId, Index: leadership.Group}); leadership.Term >= t.leaders[group].term {
			if leadership.Term > t.leaders[group].term || p != t.leaders[group].peer {
				t.version++
			}
			t.leaders[group] = leader{p, leadership.Term, leadership.InSyncFollowers, leadership.LateFollowers}
		}
	}
	close(t.changed)
	t.changed = make(chan struct{})
}

// removeObsolete forgets the leaders of dropped collections and those on removed nodes.
func (t *leaderTable) removeObsolete(dropped map[uint64]bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.leaders, func(group shard.GroupID, current leader) bool {
		isObsolete := dropped[group.Collection] || current.peer.lifetime.Err() != nil
		if isObsolete {
			t.version++
		}
		return isObsolete
	})
}

func (p *peer) watchLeaders(ctx context.Context, log logpb.LogClient) error {
	stream, err := log.WatchLeaders(ctx, new(logpb.WatchLeadersRequest))
	if err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		p.client.leaders.recordLeaderships(p, response.Leaderships)
	}
}

// GetLeader returns the name of the last announced leader of a shard, or "" if there is none.
func (c *Client) GetLeader(collection *metapb.Collection, shardIndex uint32) string {
	return c.GetLeadership(getGroupID(collection, shardIndex)).NodeName
}

// Leadership identifies one leader's term in a group. The zero value means that no leader is known.
type Leadership struct {
	NodeName string
	Term     uint64
}

// GetLeadership returns the last announced leadership of group.
func (c *Client) GetLeadership(group shard.GroupID) Leadership {
	if current := c.leaders.getLeader(group); current.peer != nil {
		return Leadership{current.peer.name, current.term}
	}
	return Leadership{}
}

// GetLeadershipVersion returns a number that increases with every change of a leadership, and a channel that the next announcement closes.
func (c *Client) GetLeadershipVersion() (version uint64, announced <-chan struct{}) {
	announced = c.leaders.getChanged()
	return c.leaders.getVersion(), announced
}
