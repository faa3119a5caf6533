package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// gracePeriod lets nodes register again after an election or an outage of the meta nodes.
	gracePeriod = metastore.LeaseTTL
	// flushReplacementDelay is short because a flush node has no state, but longer than a process restart.
	flushReplacementDelay = time.Second
)

// livenessTracker turns the absence of a lease, or unreachable storage, into placement.Suspect and later placement.Dead.
type livenessTracker struct {
	replacementDelay time.Duration
	// No node becomes dead before graceEnd.
	graceEnd time.Time
	// absences holds the registered nodes without a lease or without storage.
	absences map[string]absence
}

type absence struct {
	startTime time.Time
	isDead    bool
}

func newLivenessTracker(now time.Time, replacementDelay time.Duration) *livenessTracker {
	tracker := &livenessTracker{replacementDelay: replacementDelay}
	tracker.startGracePeriod(now)
	return tracker
}

func (t *livenessTracker) startGracePeriod(now time.Time) {
	t.graceEnd = now.Add(gracePeriod)
}

// classifyNodes returns the registered nodes by role, ordered by name.
func (t *livenessTracker) classifyNodes(state *metastore.CatalogState, now time.Time) map[string][]placement.Node {
	nodes := map[string][]placement.Node{}
	absences := map[string]absence{}
	// While no flush node reaches the store, a move would only discard write buffers.
	usableFlushNodes := state.ListUsableFlushNodes()
	for _, name := range slices.Sorted(maps.Keys(state.Nodes)) {
		record := state.Nodes[name]
		node := placement.Node{Name: name, Zone: record.Zone, Capacity: int(record.Capacity), Draining: state.Draining[name]}
		isUnusable := record.Role == metapb.RoleFlush && len(usableFlushNodes) > 0 && !slices.Contains(usableFlushNodes, name)
		if isLive := state.LiveNodes[name]; !isLive || isUnusable {
			absences[name] = t.extendAbsence(record, isLive, now)
			node.Liveness = placement.Suspect
			if absences[name].isDead {
				node.Liveness = placement.Dead
			}
		}
		nodes[record.Role] = append(nodes[record.Role], node)
	}
	t.absences = absences
	return nodes
}

func (t *livenessTracker) extendAbsence(record *metapb.Node, hasLease bool, now time.Time) absence {
	current, wasAbsent := t.absences[record.Name]
	if !wasAbsent {
		current.startTime = now
	}
	delay := t.replacementDelay
	if record.Role == metapb.RoleFlush && !hasLease {
		delay = flushReplacementDelay
	}
	current.isDead = current.isDead || now.Sub(current.startTime) >= delay && !now.Before(t.graceEnd)
	return current
}
