package group

import (
	"slices"
	"sort"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
)

const (
	// indexIntervalPerShard bounds the bytes that a subscription scans before its first record.
	indexIntervalPerShard = 128 << 10
	// spareIndexEntryCount is the number of index entries that a group may keep beyond those that its bytes require.
	spareIndexEntryCount = 48
	// snapshotAmortization is the preferred ratio of the bytes that a truncation frees to those that it writes.
	snapshotAmortization = 4
)

// sparseIndexEntry is a group's state after the entry at index. The sparse index maps positions to Raft
// indexes, and the log is truncated only at one of its entries.
type sparseIndexEntry struct {
	index        uint64
	appliedBytes int64
	logTime      time.Duration
	membership   *peerpb.Membership
	// shards is parallel to stateMachine.shards.
	shards []shardOffset
	// flushedAt is the time at which every shard's checkpoint was first seen to cover the index entry.
	flushedAt time.Time
}

type shardOffset struct {
	position     uint64
	appliedBytes int64
}

func (m *stateMachine) getLastIndexEntry() *sparseIndexEntry {
	return &m.sparseIndex[len(m.sparseIndex)-1]
}

func (m *stateMachine) addIndexEntry() {
	shards := make([]shardOffset, len(m.shards))
	for slot, s := range m.shards {
		shards[slot] = shardOffset{position: s.head, appliedBytes: s.appliedBytes}
	}
	m.sparseIndex = append(m.sparseIndex, sparseIndexEntry{index: m.appliedIndex, appliedBytes: m.appliedBytes, logTime: m.getLogTime(), membership: m.membership, shards: shards})
}

// getIndexInterval returns the distance at which the group needs another index entry.
func (m *stateMachine) getIndexInterval() int64 { return indexIntervalPerShard * int64(len(m.shards)) }

// thinSparseIndex makes the size of the index depend on the retained bytes, and not on their age. It removes the entries
// whose neighbors are closest, which opens no gap wider than intervalBytes. The first and the last two entries stay.
func thinSparseIndex(sparseIndex []sparseIndexEntry, intervalBytes int64) []sparseIndexEntry {
	maxCount := spareIndexEntryCount + 2*int((sparseIndex[len(sparseIndex)-1].appliedBytes-sparseIndex[0].appliedBytes)/intervalBytes)
	getGap := func(index int) int64 { return sparseIndex[index+1].appliedBytes - sparseIndex[index-1].appliedBytes }
	for len(sparseIndex) > maxCount {
		closest := 1
		for index := 2; index < len(sparseIndex)-2; index++ {
			if getGap(index) < getGap(closest) {
				closest = index
			}
		}
		sparseIndex = slices.Delete(sparseIndex, closest, closest+1)
	}
	return sparseIndex
}

// findIndexEntry returns the index of the last index entry at or before position in the shard at slot, or -1.
func findIndexEntry(sparseIndex []sparseIndexEntry, slot int, position uint64) int {
	return sort.Search(len(sparseIndex), func(index int) bool { return sparseIndex[index].shards[slot].position > position }) - 1
}

// estimateBacklog returns the bytes between checkpoint and the last index entry, interpolated between index entries.
func estimateBacklog(sparseIndex []sparseIndexEntry, slot int, checkpoint uint64) int64 {
	totalBytes := sparseIndex[len(sparseIndex)-1].shards[slot].appliedBytes
	switch index := findIndexEntry(sparseIndex, slot, checkpoint); index {
	case -1:
		return totalBytes - sparseIndex[0].shards[slot].appliedBytes
	case len(sparseIndex) - 1:
		return 0
	default:
		before, after := sparseIndex[index].shards[slot], sparseIndex[index+1].shards[slot]
		fraction := float64(checkpoint-before.position) / float64(after.position-before.position)
		return totalBytes - before.appliedBytes - int64(fraction*float64(after.appliedBytes-before.appliedBytes))
	}
}

// chooseTruncation returns the index of the last index entry through which the log may be truncated. Flushed
// entries stay for lagging readers and followers until they exceed marginBytes or marginTime.
func chooseTruncation(sparseIndex []sparseIndexEntry, now time.Time, marginBytes int64, marginTime time.Duration) int {
	lastFlushed := 0
	for lastFlushed+1 < len(sparseIndex) && !sparseIndex[lastFlushed+1].flushedAt.IsZero() {
		lastFlushed++
	}
	chosen := 0
	for chosen < lastFlushed &&
		(sparseIndex[lastFlushed].appliedBytes-sparseIndex[chosen].appliedBytes > marginBytes || now.Sub(sparseIndex[chosen+1].flushedAt) >= marginTime) {
		chosen++
	}
	return chosen
}

// followCheckpoints updates the backlog and the pinned log, and expires retry entries.
func (m *stateMachine) followCheckpoints() {
	if m.appliedIndex > m.getLastIndexEntry().index {
		m.addIndexEntry()
		m.sparseIndex = thinSparseIndex(m.sparseIndex, m.getIndexInterval())
	}
	var retryEntryChange, backlogChange int64
	for slot, s := range m.shards {
		s.checkpoint = max(s.checkpoint, m.host.Catalog.checkpoints.getTruncationLimit(s.id))
		s.stall.RecordCheckpoint(m.worker.now, s.checkpoint, s.head, time.Duration(m.collection.schema.SealIntervalNs))
		backlogBytes := estimateBacklog(m.sparseIndex, slot, s.checkpoint)
		backlogChange += backlogBytes - s.backlogBytes
		s.backlogBytes = backlogBytes
		// The close of a log must not expire, and its tables no longer grow.
		if !m.isLogClosed() {
			s.retries.Expire(m.getLogTime())
		}
		retryEntryChange += s.takeRetryEntryChange()
	}
	m.addBacklogBytes(backlogChange)
	m.addRetryEntries(retryEntryChange)
	m.setPinnedLog(m.stampFlushedEntries())
}

// stampFlushedEntries returns the last index entry through which the log needs no further seal.
func (m *stateMachine) stampFlushedEntries() *sparseIndexEntry {
	flushedCount := len(m.sparseIndex)
	for slot, s := range m.shards {
		flushedCount = min(flushedCount, findIndexEntry(m.sparseIndex, slot, s.checkpoint)+1)
	}
	for index := flushedCount - 1; index >= 0 && m.sparseIndex[index].flushedAt.IsZero(); index-- {
		m.sparseIndex[index].flushedAt = m.worker.now
	}
	return &m.sparseIndex[max(flushedCount-1, 0)]
}

// getLagAfterEntry returns a lower bound for the age of the oldest record that follows a position between
// the index entry at entryIndex and the next.
func (m *stateMachine) getLagAfterEntry(entryIndex int) time.Duration {
	if entryIndex+1 == len(m.sparseIndex) {
		return 0
	}
	return m.getLogTime() - m.sparseIndex[entryIndex+1].logTime
}
