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

// PausedBatcher holds all permits of an operationBatcher.
type PausedBatcher struct {
	batcher     *operationBatcher
	permitCount int64
}

// PauseKeyReads requires that no read is running.
func (s *Store) PauseKeyReads() PausedBatcher {
	return pauseBatcher(s.keyReader, maxRunningReadBatches)
}

// PauseFences requires that no fence is running.
func (s *Store) PauseFences() PausedBatcher {
	return pauseBatcher(s.fenceWriter, maxRunningFenceBatches)
}

func pauseBatcher(batcher *operationBatcher, permitCount int64) PausedBatcher {
	batcher.permits.TryAcquire(permitCount)
	return PausedBatcher{batcher, permitCount}
}

// Resume releases the permits.
func (p PausedBatcher) Resume() { p.batcher.permits.Release(p.permitCount) }

// CountOpenBatchKeys returns the size of the batch that accepts operations.
func (p PausedBatcher) CountOpenBatchKeys() int {
	p.batcher.mutex.Lock()
	defer p.batcher.mutex.Unlock()
	if p.batcher.openBatch == nil {
		return 0
	}
	return len(p.batcher.openBatch.keys)
}
