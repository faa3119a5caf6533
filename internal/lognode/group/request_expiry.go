package group

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
)

// A request ID keeps its outcome for a retry window after its last attempt, because each attempt renews its entries. A refused
// attempt renews nothing, and a gateway refuses most attempts without asking the log once any of their shards has refused one:
//
//  1. An insert of k with a request ID commits, but its caller does not get the response.
//  2. The object store hangs, the backlog fills, and every resend is refused for 6 minutes. Another caller deletes k.
//  3. The store recovers. The next resend finds no entry, and inserts k again.
//
// So the time in which a shard of the collection refuses inserts, has no leader, or has its replica paused, does not count
// towards the age of those entries. Every replica decides by the state of its own node, because any of them can lead in step 3.

const (
	// backlogMarginDivisor makes a backlog count as full slightly below its limit, because a follower does not see the refused records.
	backlogMarginDivisor = 8
	// outageLifetime is the longest time between two reports of one outage.
	outageLifetime = ticksPerIdleMaintenance * TickInterval
	// maxMaintenanceInterval is exceeded only by a replica that has not run. On resuming, it still knows its former leader.
	maxMaintenanceInterval = 2 * outageLifetime
)

// requestExpiry is the state of a group at its last postponeRequestExpiry.
type requestExpiry struct {
	checkTime       time.Time
	retryEntryCount int64
}

// postponeRequestExpiry must precede the expiry of retry entries in each maintenance.
func (g *Group) postponeRequestExpiry() {
	control, previous, now := g.host.admission, g.expiry, g.worker.now
	g.expiry = requestExpiry{checkTime: now, retryEntryCount: g.state.retryEntryCount}
	wasPaused := !previous.checkTime.IsZero() && now.Sub(previous.checkTime) > maxMaintenanceInterval
	refusesInserts := slices.ContainsFunc(g.state.shards, func(s *shardLog) bool { return control.hasLastingRefusal(g, s) })
	if wasPaused || refusesInserts || g.leaderID == raft.None {
		g.collection.outageTime.Store(new(now))
	}
	outageTime := g.collection.outageTime.Load()
	if outageTime == nil || previous.checkTime.IsZero() || previous.checkTime.Sub(*outageTime) > outageLifetime {
		return
	}
	isGrowing := g.state.retryEntryCount > previous.retryEntryCount
	for _, s := range g.state.shards {
		// An overload can admit many writes between its refusals, which must not fill the table.
		if !isGrowing || !control.isRetryTableHalfFull(g, s) {
			s.retries.PostponeRequestExpiry(now.Sub(previous.checkTime), g.state.getLogTime())
		}
	}
}

// hasLastingRefusal reports whether this replica, as a leader, would refuse inserts for a reason that can outlast a retry window.
// A full queue empties within milliseconds, and a full retry table needs its entries to expire.
func (a *admissionControl) hasLastingRefusal(g *Group, s *shardLog) bool {
	size := s.backlogBytes / backlogMarginDivisor
	if g.worker.now.Sub(s.refusalTime) <= refusalLifetime {
		size = max(size, s.refusedSize)
	}
	reason := a.checkSize(g, s, size).insertReason
	return reason != admission.Admitted && reason != admission.Queue
}
