package group

import (
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

// ReplicaUsage holds totals over a node's replicas, of one collection or of all.
type ReplicaUsage struct {
	// BacklogBytes is the sum of shardLog.backlogBytes.
	BacklogBytes atomic.Int64
	// QueuedBytes is the sum of leader.queuedBytes.
	QueuedBytes atomic.Int64
	// RetryEntryCount is the sum of stateMachine.retryEntryCount.
	RetryEntryCount atomic.Int64
}

// NodeUsage holds the totals over all replicas of a node.
type NodeUsage struct {
	ReplicaUsage
	// PinnedBytes and PinnedEntryCount are the sums of stateMachine.pinned.
	PinnedBytes, PinnedEntryCount atomic.Int64
	// HasFullShard is set by the maintenance of a group for which DescribeFullShards has a result. Its reader clears it.
	HasFullShard atomic.Bool
	// These are copies of the store's usage, which is too slow to read for each record.
	FreeDiskBytes, WALBytes, StoredEntryCount atomic.Int64
	walSpace                                  walSpace
}

func (u *NodeUsage) sampleStore(store *logstore.Store) {
	usage := store.GetUsage()
	u.FreeDiskBytes.Store(usage.FreeBytes)
	u.WALBytes.Store(usage.DiskBytes)
	u.StoredEntryCount.Store(usage.EntryCount)
	u.walSpace.limitBytes.Store(usage.SpareBytes - usage.FileSize/2)
	u.walSpace.fileSize.Store(usage.FileSize)
}

func (u *NodeUsage) addPinnedLog(added, removed admission.LogSize) {
	if added != removed {
		u.PinnedBytes.Add(added.Bytes - removed.Bytes)
		u.PinnedEntryCount.Add(added.EntryCount - removed.EntryCount)
	}
}

// GetPinnedLimit returns how much log may wait for seal intervals before the node requests seals.
func (h *Host) GetPinnedLimit() admission.LogSize {
	return h.admission.insertLimits.GetPinnedLimit(h.Usage.WALBytes.Load(), h.Usage.FreeDiskBytes.Load())
}

func (m *stateMachine) addBacklogBytes(change int64) {
	m.collection.usage.BacklogBytes.Add(change)
	m.host.Usage.BacklogBytes.Add(change)
}

func (m *stateMachine) addRetryEntries(change int64) {
	if change != 0 {
		m.retryEntryCount += change
		m.collection.usage.RetryEntryCount.Add(change)
		m.host.Usage.RetryEntryCount.Add(change)
	}
}

func (m *stateMachine) countStoredEntries() {
	count := int64(m.appliedIndex - m.sparseIndex[0].index)
	m.collection.storedEntryCount.Add(count - m.storedEntryCount)
	m.storedEntryCount = count
}

func (m *stateMachine) setPinnedLog(lastFlushed *sparseIndexEntry) {
	pinned := admission.LogSize{Bytes: m.appliedBytes - lastFlushed.appliedBytes, EntryCount: int64(m.appliedIndex - lastFlushed.index)}
	m.host.Usage.addPinnedLog(pinned, m.pinned)
	m.pinned = pinned
}

func (l *leader) addQueuedBytes(change int64) {
	l.queuedBytes += change
	l.group.collection.usage.QueuedBytes.Add(change)
	l.group.host.Usage.QueuedBytes.Add(change)
}

// takeRetryEntryChange returns by how many entries the retry table has grown since the previous call.
func (s *shardLog) takeRetryEntryChange() int64 {
	previous := s.retryEntryCount
	s.retryEntryCount = int64(s.retries.Len())
	return s.retryEntryCount - previous
}
