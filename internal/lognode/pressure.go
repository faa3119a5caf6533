package lognode

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
)

// A group's log is pinned from the oldest unsealed row of any of its shards, so a cold shard with a long seal
// interval pins all that a busy shard writes. Each replica therefore requests seals when its own node runs short.
const (
	pressureCheckInterval = ticksPerSlowTick * tickInterval
	// sealRequestTimeout only ends the wait. A flush node keeps the request.
	sealRequestTimeout = time.Second
)

// pinnedGroup lists the shards that pin a group's log, with their heads.
type pinnedGroup struct {
	group     *group
	size      admission.LogSize
	shards    []uint32
	positions []uint64
}

func (u *nodeUsage) addPinnedLog(added, removed admission.LogSize) {
	if added != removed {
		u.pinnedBytes.Add(added.Bytes - removed.Bytes)
		u.pinnedEntryCount.Add(added.EntryCount - removed.EntryCount)
	}
}

func (g *group) setPinnedLog(lastFlushed *mark) {
	pinned := admission.LogSize{Bytes: g.appliedBytes - lastFlushed.appliedBytes, EntryCount: int64(g.appliedIndex - lastFlushed.index)}
	g.node.usage.addPinnedLog(pinned, g.pinned)
	g.pinned = pinned
}

func (n *logNode) getPinnedLimit() admission.LogSize {
	return n.admission.insertLimits.GetPinnedLimit(n.usage.walBytes.Load(), n.usage.freeDiskBytes.Load())
}

// relieveLogPressure seals the groups that pin the most, until the others pin half of the limit.
func (n *logNode) relieveLogPressure() {
	limit := n.getPinnedLimit()
	// The node's total only avoids the visit to every group. Maintenance can lower it before the workers answer.
	total := admission.LogSize{Bytes: n.usage.pinnedBytes.Load(), EntryCount: n.usage.pinnedEntryCount.Load()}
	if total.GetFraction(limit) < 1 {
		return
	}
	groups, err := collectFromGroups(n.ctx, n, func(g *group) (pinnedGroup, bool) {
		pinned := pinnedGroup{group: g, size: g.pinned}
		for _, s := range g.shards {
			if s.checkpoint < s.head && !g.collection.frozen.Load() {
				pinned.shards, pinned.positions = append(pinned.shards, s.id.Index), append(pinned.positions, s.head)
			}
		}
		return pinned, g.pinned != admission.LogSize{}
	})
	if err == nil {
		n.requestSeals(selectGroupsToSeal(groups, limit))
	}
}

// selectGroupsToSeal returns no group if groups together pin less than limit. Otherwise it returns those that
// pin the most, until the rest pin at most half of limit. It reorders groups.
func selectGroupsToSeal(groups []pinnedGroup, limit admission.LogSize) []pinnedGroup {
	slices.SortFunc(groups, func(a, b pinnedGroup) int { return cmp.Compare(a.size.GetFraction(limit), b.size.GetFraction(limit)) })
	var total admission.LogSize
	unsealedCount := 0
	for _, pinned := range groups {
		total.Bytes += pinned.size.Bytes
		total.EntryCount += pinned.size.EntryCount
		if total.GetFraction(limit) <= 0.5 {
			unsealedCount++
		}
	}
	if total.GetFraction(limit) < 1 {
		return nil
	}
	return groups[unsealedCount:]
}

// requestSeals ignores failures, because the next check repeats the requests.
func (n *logNode) requestSeals(groups []pinnedGroup) {
	type destination struct {
		node         string
		collectionID uint64
	}
	requests := map[destination]*flushpb.SealRequest{}
	for _, pinned := range groups {
		placements := pinned.group.collection.placement.Load().Shards
		for index, shardIndex := range pinned.shards {
			key := destination{placements[shardIndex].FlushNode, pinned.group.id.Collection}
			if requests[key] == nil {
				requests[key] = &flushpb.SealRequest{CollectionId: key.collectionID}
			}
			request := requests[key]
			request.Shards, request.Positions = append(request.Shards, shardIndex), append(request.Positions, pinned.positions[index])
		}
	}
	ctx, cancel := context.WithTimeout(n.ctx, sealRequestTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for key, request := range requests {
		if connection, err := n.runtime.Connect(key.node); err == nil {
			n.metrics.pressureSeals.Add(float64(len(request.Shards)))
			calls.Go(func() { _, _ = flushpb.NewFlushClient(connection).Seal(ctx, request) })
		}
	}
	calls.Wait()
}
