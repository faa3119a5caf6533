// Package admission decides whether a log leader takes a new write. It has no clock, goroutine or I/O.
//
// A shared budget is divided by dynamic thresholds: a shard or a collection may hold only a fixed
// multiple of what is still free. A hot one is therefore refused while the others still have room,
// and no share is set aside for those that are idle. journal/admission-control.md compares alternatives.
package admission

import "time"

const (
	// Alone, a shard can take 4/5 of a budget, and a collection 8/9.
	shardFreeMultiple      = 4
	collectionFreeMultiple = 8
	// Deletes may exceed each size limit by 1/deleteHeadroomDivisor, and use half the disk reserve.
	deleteHeadroomDivisor = 16
	// deleteLagMultiple scales the query lag limit for deletes.
	deleteLagMultiple = 10
	// diskShareDivisor leaves free space in proportion to the backlog, because flushing it needs
	// space first if the object store or a query cache is on the same volume.
	diskShareDivisor = 2
)

// Reason is the limit that refuses a write, or Admitted.
type Reason uint8

// Reasons with a longer retry delay come first, and take precedence.
const (
	Admitted Reason = iota
	// KeyIndexMemory is decided by a query node, and never refuses a delete.
	KeyIndexMemory
	ShardBacklog
	NodeBacklog
	DiskSpace
	ReplicaDiskSpace
	StoredEntries
	RetryEntries
	QueryLag
	Queue
	ReasonCount
)

var reasonNames = [ReasonCount]string{
	"admitted", "index_memory", "shard_backlog", "node_backlog", "disk_space", "replica_disk_space", "stored_entries", "retry_entries", "query_lag", "queue",
}

// String returns the reason as a metric label.
func (r Reason) String() string { return reasonNames[r] }

// GetRetryDelay returns about the shortest time in which the cause of a refusal can end.
func (r Reason) GetRetryDelay() time.Duration {
	switch r {
	case Queue:
		return 50 * time.Millisecond
	case QueryLag:
		return 200 * time.Millisecond
	default:
		return time.Second
	}
}

// Limits holds the thresholds at which inserts are refused.
type Limits struct {
	BacklogBytes, ShardBacklogBytes   int64
	QueuedBytes                       int64
	DiskReserveBytes                  int64
	StoredEntryCount, RetryEntryCount int64
	QueryLag                          time.Duration
	// ignoresShares lets a write use all that is free. A shard that filled its share early is far
	// above it once others have grown, so a slightly higher limit alone would not admit its deletes.
	ignoresShares bool
}

// RelaxForDeletes returns the limits for writes that only delete, so that a takedown succeeds while
// inserts are refused.
func (l Limits) RelaxForDeletes() Limits {
	for _, limit := range []*int64{&l.BacklogBytes, &l.ShardBacklogBytes, &l.QueuedBytes, &l.StoredEntryCount, &l.RetryEntryCount} {
		*limit += *limit / deleteHeadroomDivisor
	}
	l.ignoresShares = true
	l.DiskReserveBytes /= 2
	l.QueryLag *= deleteLagMultiple
	return l
}

// Usage is the consumption of a node's budget by a shard, by its collection and by all collections.
type Usage struct {
	Shard, Collection, Node int64
}

// exceedsShare reports whether size more bytes would take the shard or its collection past its share.
func (l *Limits) exceedsShare(usage Usage, size, freeBytes int64) bool {
	if freeBytes <= 0 || l.ignoresShares {
		return freeBytes <= 0
	}
	return exceedsLimit(usage.Shard, size, shardFreeMultiple*(freeBytes-size)) ||
		exceedsLimit(usage.Collection, size, collectionFreeMultiple*(freeBytes-size))
}

// exceedsLimit is false for any size while nothing is used, because otherwise no retry of a record
// that is larger than the limit could succeed.
func exceedsLimit(usedBytes, size, limit int64) bool { return usedBytes > 0 && usedBytes+size > limit }

// State is what the leader of a shard knows when a record arrives.
type State struct {
	// Backlog is the bytes past the checkpoints, and Queued the bytes admitted but not applied.
	Backlog, Queued Usage
	// FreeDiskBytes is that of this node, and ReplicaFreeDiskBytes the least of the shard's other replicas.
	FreeDiskBytes, ReplicaFreeDiskBytes int64
	// IsStalled is true while the shard's checkpoint is overdue. Only then does another replica's disk
	// count: a log that is being truncated does not grow, and one full disk must not stop a majority.
	IsStalled bool
	// StoredEntries counts Raft entries. A shard is charged for those of its whole group.
	StoredEntries Usage
	QueryLag      time.Duration
}

// CheckRecord returns the reason to refuse a record of size bytes, or Admitted.
func (l *Limits) CheckRecord(state *State, size int64) Reason {
	backlog := Usage{
		Shard:      state.Backlog.Shard + state.Queued.Shard,
		Collection: state.Backlog.Collection + state.Queued.Collection,
		Node:       state.Backlog.Node + state.Queued.Node,
	}
	exceedsDiskShare := func(freeBytes int64) bool {
		return l.exceedsShare(backlog, size, (freeBytes-l.DiskReserveBytes-state.Queued.Node-size)/diskShareDivisor)
	}
	switch {
	case exceedsLimit(backlog.Shard, size, l.ShardBacklogBytes):
		return ShardBacklog
	case l.exceedsShare(backlog, size, l.BacklogBytes-backlog.Node):
		return NodeBacklog
	case exceedsDiskShare(state.FreeDiskBytes):
		return DiskSpace
	case state.IsStalled && exceedsDiskShare(state.ReplicaFreeDiskBytes):
		return ReplicaDiskSpace
	case l.exceedsStoredEntryShare(state.StoredEntries):
		return StoredEntries
	case state.QueryLag > l.QueryLag:
		return QueryLag
	case l.exceedsShare(state.Queued, size, l.QueuedBytes-state.Queued.Node):
		return Queue
	}
	return Admitted
}

// exceedsStoredEntryShare limits deletes too, because each takes as much of the index as an insert. They get the share that
// their shard and collection would have alone.
func (l *Limits) exceedsStoredEntryShare(entries Usage) bool {
	if !l.ignoresShares {
		return l.exceedsShare(entries, 1, l.StoredEntryCount-entries.Node)
	}
	return entries.Node >= l.StoredEntryCount || entries.Shard >= shardFreeMultiple*(l.StoredEntryCount-entries.Shard) ||
		entries.Collection >= collectionFreeMultiple*(l.StoredEntryCount-entries.Collection)
}

// AdmitsRetryEntry reports whether a shard's retry table may grow. Shares also apply to deletes, because
// an entry stays for minutes, during which one collection's deletes must not exclude the other collections.
func (l Limits) AdmitsRetryEntry(entries Usage) bool {
	l.ignoresShares = false
	return !l.exceedsShare(entries, 1, l.RetryEntryCount-entries.Node)
}

// IsDiskLow reports whether a node is close to refusing a shard for DiskSpace, or already does.
func (l *Limits) IsDiskLow(backlogBytes, freeDiskBytes int64) bool {
	return backlogBytes >= (shardFreeMultiple-1)*(freeDiskBytes-l.DiskReserveBytes)/diskShareDivisor
}
