package lognode

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/outlier"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

const (
	// maxProposedBatches limits a group's unapplied entries. Records that arrive meanwhile share the next
	// entry, so the cost per entry is spread over more rows as the load rises.
	maxProposedBatches = 2
	// targetEntryBytes is the size at which a batch takes no further record.
	targetEntryBytes = 1 << 20
)

// proposalQueue holds a leader's writes between position assignment and apply.
type proposalQueue struct {
	// batches is in log order. The first proposedCount are in the Raft log.
	batches       []*batch
	proposedCount int
	// lastIndex is the index of the leader's last entry.
	lastIndex uint64
	// membershipIndex is the index of the last membership change that this leadership proposed.
	membershipIndex uint64
	// spare is an applied batch whose slices can be reused.
	spare *batch
}

// batch is the content of one Raft entry, with the writes that wait for it.
type batch struct {
	index   uint64
	records []positionedRecord
	size    int
	waiters []waiter
	// retries are duplicates of unapplied writes of this batch or an earlier one.
	retries []waiter
	// openedAt is when the first record was admitted.
	openedAt time.Time
}

type waiter struct {
	stream   *appendStream
	writeID  uint64
	position uint64
}

// appendTask is one record of an append request.
type appendTask struct {
	group        *group
	stream       *appendStream
	firstWriteID uint64
	shardIndex   uint32
	record       record.Record
}

// getOpenBatch returns the batch that takes the next record.
func (q *proposalQueue) getOpenBatch() *batch {
	if count := len(q.batches); count > q.proposedCount && q.batches[count-1].size < targetEntryBytes {
		return q.batches[count-1]
	}
	open := q.spare
	if open == nil {
		open = &batch{}
	}
	q.batches, q.spare = append(q.batches, open), nil
	return open
}

// appendRecord deduplicates and admits the writes of a record, and queues those that are new.
func (g *group) appendRecord(task *appendTask) {
	if !g.isServing() {
		task.stream.failWrites(task.firstWriteID, task.record.WriteCount(), failureNotLeader)
		return
	}
	s := g.getShard(task.shardIndex)
	queued := positionedRecord{Record: task.record, shardIndex: task.shardIndex, firstPosition: s.retries.GetLastPosition() + 1}
	accepted := g.assignPositions(s, task)
	if len(accepted) == 0 {
		return
	}
	if len(accepted) < task.record.WriteCount() {
		queued.Record = task.record.SelectWrites(accepted)
	}
	open := g.proposals.getOpenBatch()
	if len(open.records) == 0 {
		open.openedAt = g.worker.now
	}
	open.records = append(open.records, queued)
	open.size += len(queued.Bytes())
	g.addQueuedBytes(int64(len(queued.Bytes())))
	g.markDirty()
}

// assignPositions answers or registers a waiter for each write, and returns the indexes of the new ones.
func (g *group) assignPositions(s *shardLog, task *appendTask) []int {
	accepted := g.worker.writeIndexes[:0]
	logTime := g.getLogTime()
	verdict := g.node.admission.checkRecord(g, s, task.record)
	endRow := 0
	for index := range task.record.WriteCount() {
		header, rowCount := task.record.GetWrite(index)
		endRow += rowCount
		writeID := task.firstWriteID + uint64(index)
		if g.answerRetry(s, &header, rowCount == 0, task.stream, writeID) {
			continue
		}
		// A claim counts as a delete, because it may precede one.
		isDelete := task.record.AreRowsDeletes(endRow-rowCount, endRow)
		if refusal := g.node.admission.admitWrite(s, verdict, &header, rowCount, isDelete); refusal != nil {
			task.stream.failWrites(writeID, 1, refusal)
			continue
		}
		position := s.retries.GetLastPosition() + uint64(rowCount)
		if rowCount == 0 {
			s.retries.ProposeClaim(&header, logTime)
		} else {
			s.retries.Insert(&header, position, logTime)
		}
		open := g.proposals.getOpenBatch()
		open.waiters = append(open.waiters, waiter{stream: task.stream, writeID: writeID, position: position})
		accepted = append(accepted, index)
	}
	g.worker.writeIndexes = accepted
	return accepted
}

// answerRetry reports whether the retry table determines the result of the write.
func (g *group) answerRetry(s *shardLog, header *record.WriteHeader, isClaim bool, stream *appendStream, writeID uint64) bool {
	var outcome retrytable.Outcome
	var position uint64
	if isClaim {
		outcome, position = s.retries.LookupClaim(header)
	} else {
		outcome, position = s.retries.Lookup(header)
	}
	if outcome == retrytable.Absent && header.Sequence != 0 && g.isProducerClosed(header.Producer) {
		outcome = retrytable.Expired
	} else if outcome == retrytable.Absent && header.IsProducerClose() && !g.hasProducer(header.Producer) {
		// Nothing is to be freed, so the log need not record the close.
		g.worker.output.acknowledgeWaiters([]waiter{{stream: stream, writeID: writeID}})
		return true
	}
	switch outcome {
	case retrytable.Absent:
		return false
	case retrytable.Mismatch:
		stream.failWrites(writeID, 1, failureMismatch)
	case retrytable.Expired:
		stream.failWrites(writeID, 1, failureExpired)
	case retrytable.Duplicate:
		g.node.metrics.duplicateWrites.Inc()
		retry := waiter{stream: stream, writeID: writeID, position: position}
		if position <= s.head {
			g.worker.output.acknowledgeWaiters([]waiter{retry})
		} else {
			newest := g.proposals.batches[len(g.proposals.batches)-1]
			newest.retries = append(newest.retries, retry)
		}
	}
	return true
}

func (g *group) proposeBatches() {
	q, w := &g.proposals, g.worker
	for q.proposedCount < min(len(q.batches), maxProposedBatches) {
		next := q.batches[q.proposedCount]
		// Raft copies the data of a proposal, so the buffer can be reused.
		data := appendEntry(w.entryBuffer[:0], g.getLogTime(), next.records)
		if cap(data) <= 4*targetEntryBytes {
			w.entryBuffer = data
		}
		if g.raft.Propose(data) != nil {
			// Leadership is lost or in transfer. The batch waits for the outcome.
			return
		}
		q.lastIndex++
		next.index = q.lastIndex
		q.proposedCount++
		g.node.metrics.proposedEntries.Inc()
	}
}

// publishCommittedHeads does not wait for the apply, because followers can commit an entry, and deliver
// it to their subscribers, before it is durable on the leader.
func (g *group) publishCommittedHeads() {
	for _, proposed := range g.proposals.batches[:g.proposals.proposedCount] {
		if proposed.index > g.commitIndex {
			return
		}
		for index := range proposed.records {
			r := &proposed.records[index]
			if head := &g.getShard(r.shardIndex).committedHead; r.getLastPosition() > head.Load() {
				head.Store(r.getLastPosition())
			}
		}
		g.collection.headVersion.Add(1)
	}
}

// acknowledgeBatch completes the writes of the entry at appliedIndex, if this leadership proposed it.
func (g *group) acknowledgeBatch() {
	q := &g.proposals
	if q.proposedCount == 0 || q.batches[0].index != g.appliedIndex {
		return
	}
	applied := q.batches[0]
	q.batches = slices.Delete(q.batches, 0, 1)
	q.proposedCount--
	g.worker.output.acknowledgeWaiters(applied.waiters)
	g.worker.output.acknowledgeWaiters(applied.retries)
	g.addQueuedBytes(-int64(applied.size))
	g.transfer.load.Add(outlier.Load{MaxLatency: g.worker.now.Sub(applied.openedAt), CommittedBytes: int64(applied.size)})
	g.node.metrics.committedWrites.Add(float64(len(applied.waiters)))
	g.node.replayPacer.RecordCommit(g.worker.now, g.worker.now.Sub(applied.openedAt))
	*applied = batch{records: resetSlice(applied.records), waiters: resetSlice(applied.waiters)}
	q.spare = applied
}

// abandonBatches fails every unapplied write and removes it from the retry table. A write that commits
// under the next leader enters the table again when it is applied.
func (g *group) abandonBatches() {
	for index, abandoned := range g.proposals.batches {
		writeFailure, retryFailure := failureNotLeader, failureUnknownOutcome
		if g.closeCode == logpb.Code_CODE_DROPPED {
			writeFailure, retryFailure = failureDropped, failureDropped
		} else if index < g.proposals.proposedCount {
			writeFailure = failureUnknownOutcome
		}
		failWaiters(abandoned.waiters, writeFailure)
		failWaiters(abandoned.retries, retryFailure)
		for _, r := range abandoned.records {
			s := g.getShard(r.shardIndex)
			for writeIndex := range r.WriteCount() {
				header, _ := r.GetWrite(writeIndex)
				s.retries.RollBack(&header, s.head)
			}
		}
		g.addQueuedBytes(-int64(abandoned.size))
	}
	g.proposals = proposalQueue{}
}
