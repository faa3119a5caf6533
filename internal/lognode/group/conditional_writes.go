package group

import (
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/conflict"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

// maxTrackedKeyCount is the size of one generation of the conflict trackers of a group's shards together.
const maxTrackedKeyCount = 1 << 18

var failureKeyReserved = &failure{code: logpb.Code_CODE_KEY_RESERVED, message: "an older conditional write has reserved a key"}

// trackRecord returns the shard's conflict tracker and the key hash and the version of each row of r, which are valid
// until the next call. The tracker is nil, and plain writes cost nothing, unless this leadership has had a recent conditional write.
func (l *leader) trackRecord(s *shardLog, r record.Record) (tracker *conflict.Tracker, keyHashes []uint64, versions []conflict.RowVersion) {
	state, worker := &l.group.state, l.group.worker
	if tracker = l.trackers[s]; tracker == nil && r.HasConditions() {
		tracker = conflict.New(s.retries.GetLastPosition(), max(maxTrackedKeyCount/len(state.shards), 1), state.getLogTime())
		l.trackers[s] = tracker
	}
	if tracker == nil {
		return nil, nil, nil
	}
	worker.keyHashes, worker.versions = worker.keyHashes[:0], worker.versions[:0]
	for _, row := range r.RowsWithoutVectors() {
		worker.keyHashes, worker.versions = append(worker.keyHashes, record.HashKey(row.Key)), append(worker.versions, conflict.NewRowVersion(&row))
	}
	return tracker, worker.keyHashes, worker.versions
}

var failureVersionsRequired = &failure{code: logpb.Code_CODE_VERSIONS_REQUIRED, message: "the shard has rows with versions, which the gateway must read first"}

// requiresVersions reports whether a write must be refused because it could erase the versions of its keys.
//
// Every row in the log carries its key's version, and a write without one must keep that. The gateway finds it by a read,
// which a plain write omits. Invariant: after the first row with a version, a shard's log has no plain write, except a
// mirror's. A setting in the catalog would not ensure that:
//
//  1. Gateway A sends a plain insert of k, which is delayed.
//  2. Gateway B announces that the collection has versions, and writes k with version 5.
//  3. The insert of step 1 arrives, and k has no version. A later write with version 4 applies.
//
// The leader refuses step 3, and A repeats the insert with a read.
func (s *shardLog) requiresVersions(header *record.WriteHeader, rowCount int, condition *record.Condition) bool {
	return s.hasVersions && rowCount > 0 && condition == nil && !header.Producer.IsMirror()
}

// resolveConflicts records an admitted write in tracker and returns true, or answers it through sender and returns false.
func (l *leader) resolveConflicts(s *shardLog, tracker *conflict.Tracker, write conflict.Write, sender waiter) (isAccepted bool) {
	lastPosition, logTime := s.retries.GetLastPosition(), l.group.state.getLogTime()
	decision, keyHash := tracker.Check(write, lastPosition, logTime)
	switch decision {
	case conflict.Accepted:
		tracker.RecordWrite(write, lastPosition, logTime)
	case conflict.Reserved:
		sender.stream.failWrites(sender.writeID, 1, failureKeyReserved)
	case conflict.Stale:
		l.group.host.metrics.StaleWrites.Inc()
		sender.position, sender.result = lastPosition, &logpb.ConditionResult{IsStale: true, StaleKeyHash: keyHash}
		// The gateway will wait for a view at this position, so it must be committed first.
		l.acknowledgeWhenApplied(sender, lastPosition <= s.head)
	}
	return decision == conflict.Accepted
}

// describeDuplicate completes the answer to a conditional write that has the given position in the retry table.
func describeDuplicate(s *shardLog, retry *waiter, requestedRowCount int) {
	retry.result = newConditionResult(s.retries.GetSkippedRows(retry.position, requestedRowCount))
	if retrytable.IsEmptyWritePosition(retry.position) {
		// The position must cover the rows that made the first attempt skip.
		retry.position = max(s.head, min(retry.position, s.retries.GetLastPosition()))
	}
}

// newConditionResult returns nil if no row is skipped.
func newConditionResult(skippedRows record.RowSet) *logpb.ConditionResult {
	if len(skippedRows) == 0 {
		return nil
	}
	return &logpb.ConditionResult{SkippedRows: append([]byte(nil), skippedRows...)}
}

func (l *leader) expireTrackers() {
	for _, s := range l.group.state.shards {
		if tracker := l.trackers[s]; tracker != nil && tracker.Expire(s.retries.GetLastPosition(), l.group.state.getLogTime()) {
			delete(l.trackers, s)
		}
	}
}
