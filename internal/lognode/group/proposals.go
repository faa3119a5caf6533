package group

import (
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/conflict"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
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
	window          admission.ProposalWindow
	// holdEnd is the end of the last wait for the replicas. It is in the future during one.
	holdEnd time.Time
	// spare is an applied batch whose slices can be reused.
	spare *batch
}

// batch is the content of one Raft entry, with the writes that wait for it.
type batch struct {
	index   uint64
	records []logentry.Record
	size    int
	waiters []waiter
	// retries are duplicates of, or conflicts with, unapplied writes of this batch or an earlier one.
	retries []waiter
	// admittedAt is when the first record was admitted. readyAt is that time, or the end of a later wait for the replicas.
	admittedAt, readyAt time.Time
}

type waiter struct {
	stream   *AppendStream
	writeID  uint64
	position uint64
	// result is nil unless a conditional write has skipped rows or is stale.
	result *logpb.ConditionResult
}

// renewalList holds the renewals that the duplicates of one record need, and the senders that wait for them.
type renewalList struct {
	writes  []record.Write
	senders []waiter
}

// AppendTask is one record of an append request.
type AppendTask struct {
	group        *Group
	stream       *AppendStream
	firstWriteID uint64
	shardIndex   uint32
	record       record.Record
	// The retry ages of the record were measured at ageTime or later, and are valid until deadline.
	ageTime, deadline time.Time
}

// GetWorker returns the worker that must call Run.
func (t *AppendTask) GetWorker() *Worker { return t.group.worker }

// GetSize returns the size of the record in bytes.
func (t *AppendTask) GetSize() int { return len(t.record.Bytes()) }

// Run answers each write of the record on the task's stream, now or when its outcome is known.
func (t *AppendTask) Run() {
	if t.group.isServing() && !t.group.worker.now.After(t.deadline) {
		t.group.leader.appendRecord(t)
	} else {
		t.stream.failWrites(t.firstWriteID, t.record.WriteCount(), failureNotLeader)
	}
}

// getOpenBatch returns the batch that takes the next record. It must be called once per record: another goroutine
// changes the window, so a second call could separate the record from the writes that wait for its commit.
func (l *leader) getOpenBatch() *batch {
	q := &l.proposals
	if count := len(q.batches); count > q.proposedCount && !l.isBatchFull(q.batches[count-1]) {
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
func (l *leader) appendRecord(task *AppendTask) {
	g := l.group
	s := g.state.getShard(task.shardIndex)
	queued := logentry.Record{Record: task.record, ShardIndex: task.shardIndex, FirstPosition: s.retries.GetLastPosition() + 1}
	var renewals renewalList
	if accepted, skips, open := l.assignPositions(s, task, &renewals); len(accepted) > 0 {
		if len(accepted) < task.record.WriteCount() || len(skips) > 0 {
			queued.Record = task.record.SelectWrites(accepted, skips)
		}
		l.queueRecord(open, queued)
	}
	if len(renewals.writes) > 0 {
		open := l.getOpenBatch()
		open.retries = append(open.retries, renewals.senders...)
		queued.Record, queued.FirstPosition = task.record.Format().Build(renewals.writes), s.retries.GetLastPosition()+1
		l.queueRecord(open, queued)
	}
}

func (l *leader) queueRecord(open *batch, queued logentry.Record) {
	g := l.group
	if len(open.records) == 0 {
		open.readyAt, open.admittedAt = g.worker.now, g.worker.now
	}
	open.records = append(open.records, queued)
	open.size += len(queued.Bytes())
	l.addQueuedBytes(int64(len(queued.Bytes())))
	g.markDirty()
}

// assignPositions answers or registers a waiter for each write, and returns the indexes of the new ones.
// skips has the outdated rows of those, by the same index. open holds their waiters, and is nil if there are none.
func (l *leader) assignPositions(s *shardLog, task *AppendTask, renewals *renewalList) (accepted []int, skips map[int]record.RowSkip, open *batch) {
	g := l.group
	accepted = g.worker.writeIndexes[:0]
	logTime := g.state.getLogTime()
	decision := g.host.admission.checkRecord(g, s, task.record)
	tracker, keyHashes, versions := l.trackRecord(s, task.record)
	checkpoint := g.host.Catalog.checkpoints.get(s.id)
	endRow, isLogClosed := 0, g.state.isLogClosed()
	acceptWrite := func(index int, sender waiter) {
		if open == nil {
			open = l.getOpenBatch()
		}
		open.waiters, accepted = append(open.waiters, sender), append(accepted, index)
	}
	for index := range task.record.WriteCount() {
		header, rowCount := task.record.GetWrite(index)
		endRow += rowCount
		condition, sender := task.record.GetCondition(index), waiter{stream: task.stream, writeID: task.firstWriteID + uint64(index)}
		if header.Kind == record.WriteFence && !isLogClosed {
			if sender.position = s.retries.GetLastPosition(); l.proposeFence(&header, sender) {
				acceptWrite(index, sender)
			}
			continue
		}
		if l.answerRetry(s, &header, rowCount, condition, task.record.GetParent(index), sender, decision, renewals) {
			continue
		}
		if isLogClosed {
			task.stream.failWrites(sender.writeID, 1, failureDropped)
			continue
		}
		if header.Kind == record.RowWrite && !l.fence.AdmitsProducer(header.Producer) {
			task.stream.failWrites(sender.writeID, 1, failureFenced)
			continue
		}
		if g.state.precedesReplacement(&header, task.ageTime) {
			task.stream.failWrites(sender.writeID, 1, failureReplaced)
			continue
		}
		if s.requiresVersions(&header, rowCount, condition) {
			task.stream.failWrites(sender.writeID, 1, failureVersionsRequired)
			continue
		}
		// Consumers start after the checkpoint, and would never read these positions.
		if rowCount > 0 && s.retries.GetLastPosition() < checkpoint {
			task.stream.failWrites(sender.writeID, 1, failureBehindCheckpoint)
			continue
		}
		// A control write counts as a delete, because it may precede one.
		isDelete := task.record.AreRowsDeletes(endRow-rowCount, endRow)
		var tracked conflict.Write
		var skip record.RowSkip
		if tracker != nil {
			tracked = conflict.Write{Header: header, Condition: condition, KeyHashes: keyHashes[endRow-rowCount : endRow], Versions: versions[endRow-rowCount : endRow]}
			skip = tracker.SkipOutdatedRows(&tracked)
			condition, rowCount = tracked.Condition, len(tracked.KeyHashes)
		}
		if refusal := g.host.admission.admitWrite(s, decision, &header, rowCount, isDelete); refusal != nil {
			task.stream.failWrites(sender.writeID, 1, refusal)
			continue
		}
		if tracker != nil && !l.resolveConflicts(s, tracker, tracked, sender) {
			continue
		}
		s.hasVersions = s.hasVersions || task.record.HasVersions()
		if skip.Condition != nil {
			if skips == nil {
				skips = map[int]record.RowSkip{}
			}
			skips[index] = skip
		}
		sender.position = s.retries.GetLastPosition() + uint64(rowCount)
		if rowCount == 0 {
			s.retries.ProposeEmptyWrite(&header, logTime)
		} else {
			s.retries.Insert(&header, sender.position, logTime)
			s.retries.InsertSkippedRows(&header, sender.position, condition)
		}
		if condition != nil {
			sender.result = newConditionResult(condition.SkippedRows)
		}
		acceptWrite(index, sender)
	}
	g.worker.writeIndexes = accepted
	return accepted, skips, open
}

// answerRetry reports whether the retry table determines the result of the write. It leaves the answer to a
// duplicate of a request ID to renewals.
func (l *leader) answerRetry(s *shardLog, header *record.WriteHeader, rowCount int, condition *record.Condition, parent *record.WriteID,
	sender waiter, decision admissionDecision, renewals *renewalList,
) bool {
	g := l.group
	var outcome retrytable.Outcome
	switch outcome, sender.position = s.retries.Lookup(header); {
	case outcome == retrytable.Absent && (header.Sequence != 0 || parent != nil):
		// A sequence fence below the recorded one is committed too. One of a closed producer is a Mismatch.
		isFenced := header.Kind == record.RowWrite && header.Sequence != 0 && g.isWriteFenced(record.WriteID{Producer: header.Producer, Sequence: header.Sequence})
		// Like any sequence, a parent is also fenced by a later write of its producer in this shard.
		if isFenced || parent != nil && (g.isWriteFenced(*parent) || parent.Sequence < s.retries.GetLowestPendingSequence(parent.Producer)) {
			outcome = retrytable.Expired
		}
	case header.Kind == record.OptionalProducerClose && !g.state.hasProducer(header.Producer):
		// Nothing is to be freed or rejected, so the log need not record the close.
		g.worker.output.acknowledgeWaiters([]waiter{sender})
		return true
	case header.Kind == record.ProducerClose || header.Kind == record.OptionalProducerClose:
		// Every close is recorded, so that it lasts for a whole retry window after its acknowledgement.
		outcome = retrytable.Absent
	}
	switch outcome {
	case retrytable.Absent:
		return false
	case retrytable.Mismatch:
		sender.stream.failWrites(sender.writeID, 1, failureMismatch)
	case retrytable.Expired:
		sender.stream.failWrites(sender.writeID, 1, failureExpired)
	case retrytable.Duplicate:
		g.host.metrics.DuplicateWrites.Inc()
		isApplied := sender.position <= s.head
		storedPosition := sender.position
		if condition != nil {
			describeDuplicate(s, &sender, rowCount+len(condition.SkippedKeyHashes))
		}
		if header.Sequence != 0 || g.state.isLogClosed() {
			l.acknowledgeWhenApplied(sender, isApplied)
		} else if refusal := g.host.admission.admitRenewal(decision); refusal != nil {
			sender.stream.failWrites(sender.writeID, 1, refusal)
		} else {
			renewals.writes, renewals.senders = append(renewals.writes, s.retries.BuildRenewal(header, storedPosition)), append(renewals.senders, sender)
		}
	}
	return true
}

// isWriteFenced reports whether the group rejects a sequence. Its first shard holds the closes and the sequence fences of all its shards.
func (g *Group) isWriteFenced(header record.WriteID) bool {
	return g.state.isProducerClosed(header.Producer) || header.Sequence < g.state.shards[0].retries.GetLowestPendingSequence(header.Producer)
}

// acknowledgeWhenApplied answers now if isApplied is set, and otherwise once every queued write is applied.
func (l *leader) acknowledgeWhenApplied(sender waiter, isApplied bool) {
	if isApplied {
		l.group.worker.output.acknowledgeWaiters([]waiter{sender})
	} else {
		newest := l.proposals.batches[len(l.proposals.batches)-1]
		newest.retries = append(newest.retries, sender)
	}
}

func (l *leader) proposeBatches() {
	g := l.group
	q, w := &l.proposals, g.worker
	for q.proposedCount < len(q.batches) {
		next := q.batches[q.proposedCount]
		if !l.admitProposal(next) {
			return
		}
		// Raft copies the data of a proposal, so the buffer can be reused.
		data := logentry.Append(w.entryBuffer[:0], g.state.getLogTime(), g.collection.getBranchID(), next.records)
		if cap(data) <= 4*maxBatchBytes {
			w.entryBuffer = data
		}
		if g.raft.Propose(data) != nil {
			// Leadership is lost or in transfer. The batch waits for the outcome.
			return
		}
		q.lastIndex++
		next.index, next.readyAt = q.lastIndex, q.getReadyTime(q.proposedCount)
		q.window.RecordProposal(w.now, next.size)
		q.proposedCount++
		g.host.metrics.ProposedEntries.Inc()
	}
}

// publishCommittedHeads does not wait for the apply, because followers can commit an entry, and deliver
// it to their subscribers, before it is durable on the leader.
func (l *leader) publishCommittedHeads() {
	g := l.group
	for _, proposed := range l.proposals.batches[:l.proposals.proposedCount] {
		if proposed.index > g.commitIndex {
			return
		}
		for index := range proposed.records {
			r := &proposed.records[index]
			if head := &g.state.getShard(r.ShardIndex).committedHead; r.GetLastPosition() > head.Load() {
				head.Store(r.GetLastPosition())
			}
		}
		g.collection.headVersion.Add(1)
	}
}

// acknowledgeBatch completes the writes of the entry at appliedIndex, if this leadership proposed it.
func (l *leader) acknowledgeBatch() {
	g := l.group
	q := &l.proposals
	if q.proposedCount == 0 || q.batches[0].index != g.state.appliedIndex {
		return
	}
	applied := q.batches[0]
	q.batches = slices.Delete(q.batches, 0, 1)
	q.proposedCount--
	g.worker.output.acknowledgeWaiters(applied.waiters)
	g.worker.output.acknowledgeWaiters(applied.retries)
	l.addQueuedBytes(-int64(applied.size))
	g.host.slowness.AddWrites(g.worker.now.Sub(applied.readyAt), applied.size)
	l.timeAppliedEntry(applied.readyAt)
	g.host.metrics.CommittedWrites.Add(float64(len(applied.waiters)))
	g.host.ReplayPacer.RecordCommit(g.worker.now, g.worker.now.Sub(applied.admittedAt), applied.size)
	*applied = batch{records: resetSlice(applied.records), waiters: resetSlice(applied.waiters)}
	q.spare = applied
}

// abandonBatches fails every unapplied write and removes it from the retry table. A write that commits
// under the next leader enters the table again when it is applied.
func (l *leader) abandonBatches() {
	for index, abandoned := range l.proposals.batches {
		writeFailure, retryFailure := failureNotLeader, failureUnknownOutcome
		if l.group.closeCode == logpb.Code_CODE_DROPPED {
			writeFailure, retryFailure = failureDropped, failureDropped
		} else if index < l.proposals.proposedCount {
			writeFailure = failureUnknownOutcome
		}
		failWaiters(abandoned.waiters, writeFailure)
		failWaiters(abandoned.retries, retryFailure)
		for _, r := range abandoned.records {
			s := l.group.state.getShard(r.ShardIndex)
			for writeIndex := range r.WriteCount() {
				header, _ := r.GetWrite(writeIndex)
				s.retries.RollBack(&header, s.head)
			}
		}
		l.addQueuedBytes(-int64(abandoned.size))
	}
}
