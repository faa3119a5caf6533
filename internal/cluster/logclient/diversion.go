package logclient

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// A leader delivers records soonest, but any replica can. While the stream from one log node is congested, the
// client reads some of that node's groups from other replicas. That needs no election, and also bypasses
// a link that is slow for only this client (journal/slow-log-node.md).

const (
	// minCongestionDuration separates a backlog from a burst, and one diversion from the next.
	minCongestionDuration = 300 * time.Millisecond
	// A diversion ends after progressTimeout without a record, because only a leader's failure is announced.
	progressTimeout      = 300 * time.Millisecond
	maxDiversionDuration = time.Minute
	// exclusionDuration is the time for which no group is diverted to a node that was congested or silent.
	exclusionDuration = 5 * time.Second
)

// diversion names the replica that serves a group's subscriptions for as long as leader leads it.
type diversion struct {
	replica, leader *peer
	expiry          time.Time
	// positionSum is the sum of the group's subscription positions, which last changed at progressTime.
	positionSum  uint64
	progressTime time.Time
}

// streamHealth is what the responses of one subscription stream have shown.
type streamHealth struct {
	// Every response after congestedSince was marked as congested. The last arrived at congestedUntil.
	congestedSince, congestedUntil time.Time
	catchingUpUntil, excludedUntil time.Time
}

func (h *streamHealth) recordResponse(now time.Time, response *logpb.SubscribeResponse) {
	if h.congestedUntil = now; !response.IsCongested || h.congestedSince.IsZero() {
		h.congestedSince = now
	}
	if response.IsCatchingUp {
		h.catchingUpUntil = now.Add(exclusionDuration)
	}
}

// getSourceLocked returns the peer that should serve the subscriptions of group, or nil.
func (c *Client) getSourceLocked(group shard.GroupID) *peer {
	leader := c.leaders.getPeer(group)
	if diverted := c.subscriptions.diversions[group]; diverted != nil && diverted.leader == leader {
		return diverted.replica
	}
	return leader
}

func (c *Client) updateDiversions(now time.Time, peers map[string]*peer, snapshot *metastore.Snapshot) {
	c.subscriptions.mutex.Lock()
	defer c.subscriptions.mutex.Unlock()
	c.subscriptions.endDiversionsLocked(now)
	for _, p := range peers {
		if health := &p.subscriptions.health; health.congestedUntil.Sub(health.congestedSince) >= minCongestionDuration {
			health.congestedSince, health.excludedUntil = now, now.Add(exclusionDuration)
			c.divertGroupsLocked(now, p, peers, snapshot)
		}
	}
	if len(c.subscriptions.diversions) > 0 {
		c.retryNeeded.Notify()
	}
}

func (t *subscriptionTable) endDiversionsLocked(now time.Time) {
	if len(t.diversions) == 0 {
		return
	}
	positionSums := map[shard.GroupID]uint64{}
	for s := range t.open {
		positionSums[s.group] += s.position.Load()
	}
	for group, diverted := range t.diversions {
		if positionSums[group] != diverted.positionSum {
			diverted.positionSum, diverted.progressTime = positionSums[group], now
		}
		health := &diverted.replica.subscriptions.health
		if now.Sub(diverted.progressTime) >= progressTimeout || now.Before(health.catchingUpUntil) {
			health.excludedUntil = now.Add(exclusionDuration)
			delete(t.diversions, group)
		} else if now.After(diverted.expiry) {
			delete(t.diversions, group)
		}
	}
}

// divertGroupsLocked moves half of the groups that congested serves, each to its replica that serves the fewest.
func (c *Client) divertGroupsLocked(now time.Time, congested *peer, peers map[string]*peer, snapshot *metastore.Snapshot) {
	sources, groupCounts := map[shard.GroupID]*peer{}, map[*peer]int{}
	for _, s := range c.subscriptions.attached {
		if sources[s.group] == nil {
			sources[s.group] = s.peer
			groupCounts[s.peer]++
		}
	}
	keptCount := groupCounts[congested] / 2
	for group, source := range sources {
		placements := snapshot.Placements[group.Collection].GetGroups()
		if source != congested || groupCounts[congested] == keptCount || group.Index >= uint32(len(placements)) {
			continue
		}
		var best *peer
		for _, name := range placements[group.Index].Nodes {
			candidate := peers[name]
			if candidate != nil && name != placements[group.Index].Move.GetTarget() && now.After(candidate.subscriptions.health.excludedUntil) &&
				(best == nil || groupCounts[candidate] < groupCounts[best]) {
				best = candidate
			}
		}
		if best != nil {
			groupCounts[congested]--
			groupCounts[best]++
			c.diversionCount.Add(1)
			c.subscriptions.diversions[group] = &diversion{replica: best, leader: c.leaders.getPeer(group), expiry: now.Add(maxDiversionDuration), progressTime: now}
		}
	}
}
