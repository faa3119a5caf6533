package headpoll

import (
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
)

// A failing group is read again after a quarter of the time for which it has failed, and after maxBackoff at the latest.
const (
	backoffDivisor = 4
	maxBackoff     = 2 * time.Second
)

// noVersion matches no state of a log node.
const noVersion = 0

type polledCollection struct {
	*Collection
	id            uint64
	groups        []*polledGroup
	insertRefusal string
}

// polledGroup is the state of the node's shards in one log group.
type polledGroup struct {
	index        uint32
	shardIndexes []uint32
	leadership   logclient.Leadership
	// readDueTime is the earliest time of the next read.
	readDueTime time.Duration
	// version is that of the last read, or noVersion if a shard had not applied the head that it returned.
	version uint64
	proof   *IdleProof
	// idleTime is that of the latest poll at which proof was on schedule.
	idleTime time.Duration
	// firstFailureTime is valid while isFailing.
	isFailing        bool
	firstFailureTime time.Duration
}

func newPolledCollection(id uint64, source *Collection) *polledCollection {
	groups := map[uint32]*polledGroup{}
	for shardIndex := range source.Shards {
		index := shard.GetLogGroup(shardIndex, source.LogGroupCount)
		if groups[index] == nil {
			groups[index] = &polledGroup{index: index}
		}
		groups[index].shardIndexes = append(groups[index].shardIndexes, shardIndex)
	}
	return &polledCollection{Collection: source, id: id, groups: slices.Collect(maps.Values(groups))}
}

// removeGroups ends all further calls for the collection, and makes the poller ignore the results of running ones.
func (c *polledCollection) removeGroups() {
	for _, group := range c.groups {
		group.setLeadership(logclient.Leadership{})
	}
}

// isReadDue holds for an idle group only during an insert refusal, which a read carries to the leader.
func (c *polledCollection) isReadDue(group *polledGroup, now time.Duration) bool {
	return group.leadership.NodeName != "" && now >= group.readDueTime && (!group.isIdle() || c.insertRefusal != "")
}

// measureLag returns how far the median serving shard's proof is behind its schedule, and updates each group's idleTime.
// The median ignores one slow log node, which delays the node's mirrors too.
func (c *polledCollection) measureLag(now time.Duration) time.Duration {
	isOnSchedule := true
	for _, group := range c.groups {
		if group.isIdle() && group.proof.GetTime() >= now-2*confirmationInterval {
			group.idleTime = now
		} else {
			isOnSchedule = false
		}
	}
	if isOnSchedule {
		return 0
	}
	freshTimes := make([]time.Duration, 0, len(c.Shards))
	for _, group := range c.groups {
		for _, shardIndex := range group.shardIndexes {
			if progress := c.Shards[shardIndex].GetProgress(); progress.IsServing {
				freshTimes = append(freshTimes, max(progress.FreshTime, group.idleTime))
			}
		}
	}
	if len(freshTimes) == 0 {
		return 0
	}
	slices.Sort(freshTimes)
	return now - ReadInterval - freshTimes[len(freshTimes)/2]
}

func (g *polledGroup) isIdle() bool { return g.proof != nil && !g.proof.isRevoked }

// setLeadership makes the group busy, and its read due, if leadership is new.
func (g *polledGroup) setLeadership(leadership logclient.Leadership) {
	if leadership == g.leadership {
		return
	}
	if g.proof != nil {
		g.proof.isRevoked = true
	}
	*g = polledGroup{index: g.index, shardIndexes: g.shardIndexes, leadership: leadership, idleTime: g.idleTime}
}

// recordFailure returns the delay until the next read.
func (g *polledGroup) recordFailure(now time.Duration) (backoff time.Duration) {
	if !g.isFailing {
		g.isFailing, g.firstFailureTime = true, now
	}
	backoff = min((now-g.firstFailureTime)/backoffDivisor, maxBackoff)
	g.version, g.readDueTime = noVersion, now+backoff
	return backoff
}

// recordHeads reports whether the group can become idle.
func (g *polledGroup) recordHeads(version uint64, now time.Duration) (canBecomeIdle bool) {
	canBecomeIdle = version != noVersion && version == g.version && !g.isIdle()
	g.version, g.isFailing, g.readDueTime = version, false, min(g.readDueTime, getNextMultiple(now, ReadInterval))
	return canBecomeIdle
}
