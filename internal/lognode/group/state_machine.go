package group

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

// stateMachine is the result of a replica's applied entries. It does not know Raft.
type stateMachine struct {
	host       *Host
	worker     *Worker
	collection *Collection
	// shards[i] is the shard with index i*LogGroupCount plus the group's index.
	shards       []*shardLog
	appliedIndex uint64
	// appliedTerm is the term of the last entry that this process has applied.
	appliedTerm uint64
	// appliedBytes counts the record bytes applied since the replica was opened.
	appliedBytes int64
	// membership is as of appliedIndex. Values are immutable.
	membership *peerpb.Membership
	clock      logClock
	// fence is committed, and can be newer than appliedIndex.
	fence record.Fence
	// replacementTime is the log time at which a mirror last began to replace the rows of the demoted collection, or 0.
	replacementTime time.Duration
	// publishedFence is a copy of fence for other goroutines. Nil stands for the zero value.
	publishedFence atomic.Pointer[record.Fence]
	// branches holds the latest applied branches, the newest last. Other goroutines read it.
	branches atomic.Pointer[[]*peerpb.LogBranch]
	// sparseIndex is never empty. Its first entry is at the index through which the log is truncated.
	sparseIndex []sparseIndexEntry
	// pinned is the log after the last flushed index entry, as of the last maintenance.
	pinned admission.LogSize
	// retryEntryCount is the sum of shardLog.retryEntryCount.
	retryEntryCount int64
	// storedEntryCount is the number of applied entries that are not truncated, as of the last countStoredEntries.
	storedEntryCount int64
	// truncationDeadline is zero unless a truncation is waiting for more bytes.
	truncationDeadline time.Time
}

// shardLog is the state of one shard within its group.
type shardLog struct {
	id shard.ID
	// committedHead is the last position known to be committed. A leader advances it before any other
	// node can learn of the commit.
	committedHead atomic.Uint64
	// publishedBytes counts the record bytes offered to subscriptions, for streams to read.
	publishedBytes atomic.Int64
	// appliedHead is a copy of head for other goroutines.
	appliedHead atomic.Uint64
	// head is the last applied position.
	head       uint64
	checkpoint uint64
	// appliedBytes counts the record bytes applied since the replica was opened.
	appliedBytes int64
	// backlogBytes estimates the record bytes in (checkpoint, head].
	backlogBytes int64
	// refusedSize is the size of the last refused record, until one as large is admitted, or any after refusalLifetime.
	refusedSize int64
	refusalTime time.Time
	stall       admission.StallDetector
	queryLag    admission.LagTracker
	// retries also holds a leader's unapplied writes, so its last position is the last one assigned.
	retries *retrytable.Table
	// retryEntryCount is the size of retries as of the last takeRetryEntryChange.
	retryEntryCount int64
	subscriptions   []*Subscription
	// hasVersions is set from the first row with a version on. A leader sets it when it accepts one, even if that never commits.
	hasVersions bool
}

// logClock derives the log time from the last applied timestamp and the local monotonic clock. Log time
// never runs faster than real time, whatever the wall clocks of the nodes say.
type logClock struct {
	logTime    time.Duration
	observedAt time.Time
}

func (m *stateMachine) getLogTime() time.Duration {
	return m.clock.logTime + m.worker.now.Sub(m.clock.observedAt)
}

// getShardSlot returns the index in shards of the shard with the given index in the collection.
func (m *stateMachine) getShardSlot(shardIndex uint32) int {
	return int(shardIndex / m.collection.schema.LogGroupCount)
}

func (m *stateMachine) getShard(shardIndex uint32) *shardLog {
	return m.shards[m.getShardSlot(shardIndex)]
}

func (m *stateMachine) applyRecords(data []byte, isServing bool) error {
	logTime, records, err := logentry.Decode(data, m.worker.decodedRecords)
	if err != nil {
		return err
	}
	if !isServing {
		m.clock = logClock{logTime: logTime, observedAt: m.worker.now}
	}
	if len(records) > 0 {
		m.applyBranch(logentry.GetBranchID(data))
	}
	previousBytes, retryEntryChange := m.appliedBytes, int64(0)
	for index := range records {
		if err := m.applyRecord(&records[index], logTime, isServing); err != nil {
			return err
		}
		retryEntryChange += m.getShard(records[index].ShardIndex).takeRetryEntryChange()
	}
	m.addRetryEntries(retryEntryChange)
	m.addBacklogBytes(m.appliedBytes - previousBytes)
	m.worker.decodedRecords = resetSlice(records)
	return nil
}

func (m *stateMachine) applyRecord(r *logentry.Record, logTime time.Duration, isServing bool) error {
	slot := m.getShardSlot(r.ShardIndex)
	if slot >= len(m.shards) || m.shards[slot].id.Index != r.ShardIndex {
		return fmt.Errorf("shard %d does not belong to the group", r.ShardIndex)
	}
	s := m.shards[slot]
	if r.FirstPosition != s.head+1 {
		return fmt.Errorf("record of shard %d starts at position %d, expected %d", r.ShardIndex, r.FirstPosition, s.head+1)
	}
	// A leader inserted its writes when it proposed them, but must still commit the empty ones.
	if position := s.head; position >= s.retries.GetLastPosition() || r.HasEmptyWrites() && isServing {
		for index := range r.WriteCount() {
			header, rowCount := r.GetWrite(index)
			if header.Kind == record.Renewal {
				s.retries.CommitRenewal(&header, r.GetCondition(index), logTime)
			} else if header.Kind == record.WriteFence {
				m.applyFence(header.GetFence(), logTime)
			} else if position += uint64(rowCount); rowCount == 0 {
				m.applyEmptyWrite(s, &header, logTime)
			} else {
				s.retries.Insert(&header, position, logTime)
				s.retries.InsertSkippedRows(&header, position, r.GetCondition(index))
			}
		}
	}
	s.head, s.hasVersions = r.GetLastPosition(), s.hasVersions || r.HasVersions()
	s.appliedHead.Store(s.head)
	size := int64(len(r.Bytes()))
	s.appliedBytes += size
	s.backlogBytes += size
	m.appliedBytes += size
	r.EntryTerm, r.EntryIndex = m.appliedTerm, m.appliedIndex
	m.publishRecord(s, r)
	return nil
}

// A producer's close is an entry for its ID in the group's first shard. That one entry replaces the producer's entries
// in all shards of the group, and rejects an attempt that is still in transit.

func (m *stateMachine) applyEmptyWrite(s *shardLog, header *record.WriteHeader, logTime time.Duration) {
	s.retries.CommitEmptyWrite(header, logTime)
	if s != m.shards[0] || !header.Kind.IsClose() {
		return
	}
	var retryEntryChange int64
	for _, member := range m.shards {
		member.retries.RemoveProducer(header.Producer)
		retryEntryChange += member.takeRetryEntryChange()
	}
	m.addRetryEntries(retryEntryChange)
}

func (m *stateMachine) isProducerClosed(id record.ProducerID) bool {
	return m.shards[0].retries.IsClosed(id)
}

// isLogClosed is true on a leader from the proposal of the close on, so no write follows it in the log.
func (m *stateMachine) isLogClosed() bool { return m.isProducerClosed(record.AllProducers) }

func (m *stateMachine) hasProducer(id record.ProducerID) bool {
	return slices.ContainsFunc(m.shards, func(s *shardLog) bool { return s.retries.HasProducer(id) })
}
