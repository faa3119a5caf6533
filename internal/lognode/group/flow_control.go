package group

import (
	"slices"
	"time"
)

// A leader proposes a backlog of writes no faster than its replicas take it (journal/pause-recovery.md).

const (
	// A group proposes only full entries while maxProposedBatches are unapplied, and none at maxProposedBytes. Records that
	// arrive meanwhile share the next entry, so the cost per entry is spread over more rows as the load rises.
	// The count covers the gateways' frames of one round trip between zones (journal/write-latency.md).
	maxProposedBatches = 8
	maxProposedBytes   = 2 * maxBatchBytes
	// If commits are slow, a batch that has waited for maxBatchDelay may be one of maxDelayedBatches.
	maxBatchDelay     = 5 * time.Millisecond
	maxDelayedBatches = 3 * maxProposedBatches
	// A batch takes no further record at maxBatchBytes, or at 1/batchesPerWindow of the window.
	maxBatchBytes    = 1 << 20
	batchesPerWindow = 8
	// The bytes that are uncommitted or that the query replicas lack may fill unappliedWindowPercent of the window.
	unappliedWindowPercent = 160
	// In an overload, a follower may be maxFollowerLag behind the commits. That exceeds the queue of a full link.
	maxFollowerLag = 100 * time.Millisecond
	// holdInterval is the time after which a leader that waits for its replicas checks them again.
	holdInterval = 5 * time.Millisecond
)

func (l *leader) getWindowSize() int {
	return l.proposals.window.GetSize(l.group.worker.now, l.queuedBytes, time.Duration(l.group.host.syncLatency.Load()))
}

func (l *leader) isBatchFull(b *batch) bool {
	return b.size >= min(l.getWindowSize()/batchesPerWindow, maxBatchBytes)
}

// admitProposal reports whether next may be proposed now. If not, a commit or a timer will start another round.
func (l *leader) admitProposal(next *batch) bool {
	g, q := l.group, &l.proposals
	proposedBytes, windowBytes := 0, l.getWindowSize()
	for _, proposed := range q.batches[:q.proposedCount] {
		proposedBytes += proposed.size
	}
	isDue := l.isBatchFull(next) || q.proposedCount < maxDelayedBatches && g.worker.now.Sub(next.admittedAt) >= maxBatchDelay
	// The transfer of a second entry overlaps the fsync of a large first one.
	isPipelineFull := q.proposedCount >= maxProposedBatches && !isDue || q.proposedCount >= 2 && proposedBytes >= min(windowBytes, maxProposedBytes)
	if isPipelineFull || g.worker.now.Before(q.holdEnd) {
		return false
	}
	unappliedBytes := l.estimateUnappliedBytes(next)
	if (unappliedBytes == 0 || proposedBytes+unappliedBytes < windowBytes*unappliedWindowPercent/100) && !l.mustAwaitFollower() {
		return true
	}
	q.holdEnd = g.worker.now.Add(holdInterval)
	g.host.environment.AfterFunc(holdInterval, func() { g.worker.Post(g.markDirty) })
	return false
}

// estimateUnappliedBytes returns the size of the committed rows that the query replicas lack, if they resemble those of next.
func (l *leader) estimateUnappliedBytes(next *batch) int {
	var rowCount, unappliedRowCount uint64
	for index := range next.records {
		rowCount += next.records[index].GetLastPosition() + 1 - next.records[index].FirstPosition
	}
	for _, s := range l.group.state.shards {
		unappliedRowCount += s.queryLag.CountUnappliedRows(l.group.worker.now)
	}
	return int(unappliedRowCount * uint64(next.size) / max(rowCount, 1))
}

// mustAwaitFollower is true if an in-sync follower is late while most nodes are saturated. The quorum would otherwise
// leave one of them behind, and its catch-up would follow the overload. A slow follower cannot set the pace for long:
// the wait does not count as latency, so the overload expires. A node that has resigned or already catches up is not awaited.
func (l *leader) mustAwaitFollower() bool {
	return slices.ContainsFunc(l.delays.followers, func(follower *followerDelay) bool {
		return follower.awaited.index > follower.matchIndex && l.group.worker.now.Sub(follower.awaited.committedAt) > maxFollowerLag &&
			!follower.peer.followerSamples.getLast().HasBacklog && !follower.peer.isResigned()
	}) && l.group.host.slowness.IsOverloaded()
}

// getReadyTime returns the time from which a batch has waited only for this node and its quorum.
func (q *proposalQueue) getReadyTime(index int) time.Time {
	if readyAt := q.batches[index].readyAt; index < q.proposedCount || readyAt.After(q.holdEnd) {
		return readyAt
	}
	return q.holdEnd
}
