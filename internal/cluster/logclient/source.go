package logclient

import (
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

// Any replica can serve a subscription. The candidates are the leader and the followers that it announces as in
// sync. The client reads from one in its own zone, or else from the leader. While the stream from a node is
// congested, it moves some of that node's groups to other candidates (journal/subscription-sources.md).

const (
	// minCongestionDuration separates a backlog from a burst, and one move of groups from the next.
	minCongestionDuration = 300 * time.Millisecond
	// congestionOverrideDuration is the time for which a group stays away from a congested node.
	congestionOverrideDuration = time.Minute
	// exclusionDuration is the time for which no group moves to a node that was congested or has ended a subscription.
	exclusionDuration = 5 * time.Second
)

// source is a log node that may serve subscriptions as a follower.
type source struct {
	peer    *peer
	isLocal bool
}

// sourceOverride replaces a group's default source until expiry, for as long as replica is a candidate.
type sourceOverride struct {
	// replica is nil for the current leader.
	replica *peer
	expiry  time.Time
}

// streamCongestion is what the responses of one subscription stream have shown.
type streamCongestion struct {
	// Every response after start was marked as congested. The last arrived at end.
	start, end    time.Time
	excludedUntil time.Time
}

func (c *streamCongestion) recordResponse(now time.Time, isCongested bool) {
	if c.end = now; !isCongested || c.start.IsZero() {
		c.start = now
	}
}

// listCandidatesLocked returns the leader of group and then its in-sync followers, or nil if no leader is known.
func (c *Client) listCandidatesLocked(group shard.GroupID, candidates []*peer) []*peer {
	current := c.leaders.getLeader(group)
	if current.peer == nil {
		return nil
	}
	candidates = append(candidates, current.peer)
	for _, name := range current.inSyncFollowers {
		if follower := c.subscriptions.sources[name].peer; follower != nil {
			candidates = append(candidates, follower)
		}
	}
	return candidates
}

// getSourceLocked returns the peer that should serve the subscriptions of group, or nil.
func (c *Client) getSourceLocked(group shard.GroupID) *peer {
	candidates := c.listCandidatesLocked(group, make([]*peer, 0, 4))
	if len(candidates) == 0 {
		return nil
	}
	if override, isOverridden := c.subscriptions.overrides[group]; isOverridden && override.replica == nil {
		return candidates[0]
	} else if slices.Contains(candidates, override.replica) {
		return override.replica
	}
	return candidates[max(slices.IndexFunc(candidates, func(p *peer) bool { return c.subscriptions.sources[p.name].isLocal }), 0)]
}

// updateSources follows the links, zones and congestion of the log nodes.
func (c *Client) updateSources(now time.Time, peers map[string]*peer, snapshot *metastore.Snapshot) {
	table := &c.subscriptions
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.sources = make(map[string]source, len(peers))
	for name, p := range peers {
		if !p.link.isBroken.Load() {
			table.sources[name] = source{peer: p, isLocal: c.zone != "" && snapshot.Nodes[name].Zone == c.zone}
		}
	}
	maps.DeleteFunc(table.overrides, func(_ shard.GroupID, override sourceOverride) bool { return now.After(override.expiry) })
	for _, p := range peers {
		if congestion := &p.subscriptions.congestion; congestion.end.Sub(congestion.start) >= minCongestionDuration {
			congestion.start, congestion.excludedUntil = now, now.Add(exclusionDuration)
			c.offloadSourceLocked(now, p)
		}
	}
	if len(table.overrides) > 0 {
		c.retryNeeded.Notify()
	}
}

// offloadSourceLocked moves half of the groups that congested serves, each to its candidate that serves the fewest.
func (c *Client) offloadSourceLocked(now time.Time, congested *peer) {
	sources, groupCounts := map[shard.GroupID]*peer{}, map[*peer]int{}
	for _, s := range c.subscriptions.attached {
		if sources[s.group] == nil {
			sources[s.group] = s.peer
			groupCounts[s.peer]++
		}
	}
	keptCount := groupCounts[congested] / 2
	for group, current := range sources {
		if current != congested || groupCounts[congested] == keptCount {
			continue
		}
		candidates := slices.DeleteFunc(c.listCandidatesLocked(group, nil), func(p *peer) bool { return now.Before(p.subscriptions.congestion.excludedUntil) })
		if len(candidates) > 0 {
			best := slices.MinFunc(candidates, func(x, y *peer) int { return groupCounts[x] - groupCounts[y] })
			groupCounts[congested]--
			groupCounts[best]++
			c.sourceOverrideCount.Add(1)
			c.subscriptions.overrides[group] = sourceOverride{replica: best, expiry: now.Add(congestionOverrideDuration)}
		}
	}
}

func (c *Client) countCrossZoneSubscriptions() (count int) {
	nodes := c.getSnapshot().Nodes
	c.subscriptions.mutex.Lock()
	defer c.subscriptions.mutex.Unlock()
	for _, s := range c.subscriptions.attached {
		if nodes[s.peer.name].GetZone() != c.zone {
			count++
		}
	}
	return count
}
