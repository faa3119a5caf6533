package lognode

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/flushpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

// A group's log is pinned from the oldest unsealed row of any of its shards, so a cold shard with a long seal
// interval pins all that a busy shard writes. Each replica therefore requests seals when its own node runs short.
const (
	pressureCheckInterval = group.MaintenanceInterval
	// sealRequestTimeout only ends the wait. A flush node keeps the request.
	sealRequestTimeout = time.Second
)

// reduceLogPressure seals the groups that pin the most, until the others pin half of the limit.
func (n *logNode) reduceLogPressure() {
	limit := n.host.GetPinnedLimit()
	// The node's total only avoids the visit to every group. Maintenance can lower it before the workers answer.
	total := admission.LogSize{Bytes: n.host.Usage.PinnedBytes.Load(), EntryCount: n.host.Usage.PinnedEntryCount.Load()}
	if total.GetFraction(limit) < 1 {
		return
	}
	groups, err := collectFromGroups(n.ctx, n, group.DescribePinnedLog)
	if err == nil {
		n.requestSeals(selectGroupsToSeal(groups, limit))
	}
}

// sealFullShards keeps max-shard-backlog from refusing writes until the end of a seal interval.
func (n *logNode) sealFullShards() {
	if !n.host.Usage.HasFullShard.Swap(false) {
		return
	}
	if groups, err := collectFromGroups(n.ctx, n, group.DescribeFullShards); err == nil {
		n.requestSeals(groups)
	}
}

// selectGroupsToSeal returns no group if groups together pin less than limit. Otherwise it returns those that
// pin the most, until the rest pin at most half of limit. It reorders groups.
func selectGroupsToSeal(groups []group.PinnedLog, limit admission.LogSize) []group.PinnedLog {
	slices.SortFunc(groups, func(a, b group.PinnedLog) int {
		return cmp.Compare(a.Size.GetFraction(limit), b.Size.GetFraction(limit))
	})
	var total admission.LogSize
	unsealedCount := 0
	for _, pinned := range groups {
		total.Bytes += pinned.Size.Bytes
		total.EntryCount += pinned.Size.EntryCount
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
func (n *logNode) requestSeals(groups []group.PinnedLog) {
	type destination struct {
		node         string
		collectionID uint64
	}
	requests := map[destination]*flushpb.SealRequest{}
	for _, pinned := range groups {
		for index, shardIndex := range pinned.Shards {
			key := destination{pinned.FlushNodes[index], pinned.CollectionID}
			if requests[key] == nil {
				requests[key] = &flushpb.SealRequest{CollectionId: key.collectionID}
			}
			request := requests[key]
			request.Shards, request.Positions = append(request.Shards, shardIndex), append(request.Positions, pinned.Positions[index])
		}
	}
	ctx, cancel := context.WithTimeout(n.ctx, sealRequestTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for key, request := range requests {
		if connection, err := n.runtime.Connect(key.node); err == nil {
			n.host.GetMetrics().PressureSeals.Add(float64(len(request.Shards)))
			calls.Go(func() { _, _ = flushpb.NewFlushClient(connection).Seal(ctx, request) })
		}
	}
	calls.Wait()
}
