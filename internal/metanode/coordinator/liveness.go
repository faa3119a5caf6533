package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

const (
	// gracePeriod lets nodes register again after an election or an outage of the meta nodes.
	gracePeriod = metastore.LeaseTTL
	// restartDelay is longer than a process restart. A flush node has no state, so it is replaced after it.
	restartDelay = time.Second
	// A query node is not replaced before its segments could be copied at rebuildRate, in bytes per second. The wait is
	// thus proportional to the rebuild that it may save. maxRebuildDelay covers the reboot of a machine.
	rebuildRate     = 200e6
	maxRebuildDelay = 10 * time.Minute
	// A returning node is no target of rebalancing for recoveryDelayPerShard times the cluster's shards. Every node processes each
	// change of the placements, which would delay the elections and loads that calls wait for (journal/many-elections.md).
	recoveryDelayPerShard = 5 * time.Millisecond
	maxRecoveryDelay      = time.Minute
)

// livenessTracker turns the absence of a lease, or unreachable storage, into placement.Suspect and later placement.Dead.
type livenessTracker struct {
	replacementDelay time.Duration
	// No node becomes dead before graceEnd.
	graceEnd time.Time
	// absences holds the registered nodes without a lease or without storage.
	absences map[string]absence
	// registrationTimes holds the time at which this tracker first saw each registered node.
	registrationTimes map[string]time.Time
	// returnTimes holds that time, or the last one at which the node was absent.
	returnTimes map[string]time.Time
}

type absence struct {
	startTime      time.Time
	isDown, isDead bool
	// rebuildDelay is nil until measureAbsentQueryNodes has read the size of the node's segments.
	rebuildDelay *time.Duration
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
	absences, registrationTimes, returnTimes := map[string]absence{}, map[string]time.Time{}, map[string]time.Time{}
	var recoveryDelay time.Duration
	for _, collection := range state.Collections {
		recoveryDelay = min(recoveryDelay+time.Duration(collection.ShardCount)*recoveryDelayPerShard, maxRecoveryDelay)
	}
	// While no flush node reaches the store, a move would only discard write buffers.
	usableFlushNodes := state.ListUsableFlushNodes()
	for _, name := range slices.Sorted(maps.Keys(state.Nodes)) {
		record := state.Nodes[name]
		node := placement.Node{Name: name, Zone: record.Zone, Capacity: int(record.Capacity), Draining: state.Draining[name]}
		registrationTimes[name] = cmp.Or(t.registrationTimes[name], now)
		node.IsNew = now.Sub(registrationTimes[name]) < gracePeriod
		returnTimes[name] = cmp.Or(t.returnTimes[name], now)
		isUnusable := record.Role == metapb.RoleFlush && len(usableFlushNodes) > 0 && !slices.Contains(usableFlushNodes, name)
		if isLive := state.LiveNodes[name]; !isLive || isUnusable {
			absences[name], returnTimes[name] = t.extendAbsence(record, isLive, now), now
			node.Liveness, node.IsDown = placement.Suspect, absences[name].isDown
			if absences[name].isDead {
				node.Liveness = placement.Dead
			}
		}
		node.IsRecovering = now.Sub(returnTimes[name]) < recoveryDelay
		nodes[record.Role] = append(nodes[record.Role], node)
	}
	t.absences, t.registrationTimes, t.returnTimes = absences, registrationTimes, returnTimes
	return nodes
}

func (t *livenessTracker) extendAbsence(record *metapb.Node, hasLease bool, now time.Time) absence {
	current, wasAbsent := t.absences[record.Name]
	if !wasAbsent {
		current.startTime = now
	}
	delay := t.replacementDelay
	if record.Role == metapb.RoleFlush && !hasLease {
		delay = restartDelay
	}
	if record.Role == metapb.RoleQuery {
		delay = max(delay, *cmp.Or(current.rebuildDelay, new(maxRebuildDelay)))
	}
	hasLasted := func(duration time.Duration) bool {
		return now.Sub(current.startTime) >= duration && !now.Before(t.graceEnd)
	}
	current.isDown, current.isDead = current.isDown || hasLasted(restartDelay), current.isDead || hasLasted(delay)
	return current
}

// manifestVisitor is metastore.Store.VisitManifests.
type manifestVisitor func(context.Context, func(shard.ID, manifest.Manifest)) error

// measureAbsentQueryNodes sets the rebuildDelay of each query node that has been absent for replacementDelay. It reads
// the manifests once for an absence, and not at all for a restart. After an error the next call tries again.
func (t *livenessTracker) measureAbsentQueryNodes(ctx context.Context, state *metastore.CatalogState, now time.Time, visitManifests manifestVisitor) error {
	sizes := map[string]int64{}
	for name, current := range t.absences {
		if state.Nodes[name].GetRole() == metapb.RoleQuery && current.rebuildDelay == nil && now.Sub(current.startTime) >= t.replacementDelay {
			sizes[name] = 0
		}
	}
	if len(sizes) == 0 {
		return nil
	}
	if err := visitManifests(ctx, func(id shard.ID, current manifest.Manifest) {
		if shards := state.Placements[id.Collection].GetShards(); int(id.Index) < len(shards) {
			for _, name := range shards[id.Index].QueryNodes {
				if _, isAbsent := sizes[name]; isAbsent {
					sizes[name] += compaction.SumSizes(current.Segments)
				}
			}
		}
	}); err != nil {
		return fmt.Errorf("measure the segments of absent query nodes: %w", err)
	}
	for name, size := range sizes {
		current := t.absences[name]
		current.rebuildDelay = new(min(time.Duration(float64(size)/rebuildRate*float64(time.Second)), maxRebuildDelay))
		t.absences[name] = current
	}
	return nil
}
