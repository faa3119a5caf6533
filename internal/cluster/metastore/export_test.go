package metastore

import (
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// GetSyncReadCount returns the number of reads that Sync has started.
func (c *Catalog) GetSyncReadCount() uint64 { return c.syncReadCount.Load() }

// SetWallClock replaces the wall clock. It must precede the Store's first use.
func (s *Store) SetWallClock(readWallClock func() time.Time) { s.readWallClock = readWallClock }

// NewExpirerWithClock is NewExpirer with another monotonic clock.
func NewExpirerWithClock(snapshotStore SnapshotStore, readMonotonicClock func() time.Duration) *Expirer {
	expirer := NewExpirer(snapshotStore)
	expirer.readMonotonicClock = readMonotonicClock
	return expirer
}

// ReplayEvents returns the catalog after each transaction of a history that starts with an empty etcd.
func (s *Store) ReplayEvents(events []*clientv3.Event) (history []*CatalogState) {
	catalog := &Catalog{store: s, entries: map[string]catalogEntry{}}
	catalog.current.Store(buildState(nil, 0))
	for start, index := 0, 0; index < len(events); index++ {
		if revision := events[index].Kv.ModRevision; index+1 == len(events) || events[index+1].Kv.ModRevision != revision {
			catalog.applyEvents(events[start:index+1], revision)
			history, start = append(history, catalog.GetState()), index+1
		}
	}
	return history
}

// CancelCalls ends the calls and watches, as a change of endpoint does.
func (s *Store) CancelCalls() { s.etcd.endpoints.cancelCalls(s.etcd.endpoints.selected.Load().client) }

// PauseKeyReads takes all permits of the keyReader, which must be idle.
func (s *Store) PauseKeyReads() (resume func()) {
	s.keyReader.permits.TryAcquire(maxRunningReadBatches)
	return func() { s.keyReader.permits.Release(maxRunningReadBatches) }
}

// CountOpenBatchKeys returns the size of the batch that the keyReader is filling.
func (s *Store) CountOpenBatchKeys() int {
	s.keyReader.mutex.Lock()
	defer s.keyReader.mutex.Unlock()
	if s.keyReader.openBatch == nil {
		return 0
	}
	return len(s.keyReader.openBatch.operations)
}
