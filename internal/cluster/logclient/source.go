package logclient

import (
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

// Any replica can serve a subscription. The client reads from a follower in its own zone that the leader announces
// as in sync, or else from the leader (journal/subscription-sources.md).

// exclusionDuration is the time for which a group is read from its leader after a follower has ended a subscription.
const exclusionDuration = 5 * time.Second

// getSourceLocked returns the peer that should serve the subscriptions of group, or nil.
func (c *Client) getSourceLocked(group shard.GroupID) *peer {
	table, current := &c.subscriptions, c.leaders.getLeader(group)
	if _, isExcluded := table.exclusionEnds[group]; isExcluded || current.peer == nil || table.localSources[current.peer.name] != nil {
		return current.peer
	}
	for _, name := range current.inSyncFollowers {
		// A consumer that asks for batches gains nothing from a link between zones.
		if p := table.localSources[name]; p != nil && (table.config.DeliveryInterval > 0 || !slices.Contains(current.lateFollowers, name)) {
			return p
		}
	}
	return current.peer
}

// updateSources follows the links and zones of the log nodes.
func (c *Client) updateSources(now time.Time, peers map[string]*peer, state *metastore.CatalogState) {
	table := &c.subscriptions
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.localSources = maps.Clone(peers)
	maps.DeleteFunc(table.localSources, func(name string, p *peer) bool {
		return c.zone == "" || state.Nodes[name].Zone != c.zone || !p.link.direct.IsUp()
	})
	maps.DeleteFunc(table.exclusionEnds, func(_ shard.GroupID, end time.Time) bool { return now.After(end) })
	if len(table.exclusionEnds) > 0 {
		c.retryNeeded.Notify()
	}
}

func (c *Client) countCrossZoneSubscriptions() (count int) {
	nodes := c.getCatalogState().Nodes
	c.subscriptions.mutex.Lock()
	defer c.subscriptions.mutex.Unlock()
	for s := range c.subscriptions.open {
		if s.peer != nil && nodes[s.peer.name].GetZone() != c.zone {
			count++
		}
	}
	return count
}
