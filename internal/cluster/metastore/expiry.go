package metastore

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// The interval between writes of the expiry clock bounds the time that a restart of all flush nodes adds to a retention.
// It is half the writer's uptime within these limits, so that frequent restarts do not stop the clock.
const (
	minExpiryClockWriteInterval = 5 * time.Second
	maxExpiryClockWriteInterval = time.Minute
)

// Expirer deletes expired snapshots and restores, and is safe for concurrent use. It reads no wall clock: the cluster's expiry
// clock is a stored duration, to which a node adds only the monotonic time since it saw the stored value. That clock can be
// late but never early, and it stops while no flush node runs (journal/catalog-transactions.md).
type Expirer struct {
	snapshotStore      SnapshotStore
	readMonotonicClock func() time.Duration

	mutex sync.Mutex
	// stored is the highest value seen in the catalog. Each write stores a higher one.
	stored clockReading
}

// clockReading is a value that the expiry clock had reached at monotonicTime, which counts from the creation of the Expirer.
type clockReading struct{ value, monotonicTime time.Duration }

// NewExpirer performs no I/O.
func NewExpirer(snapshotStore SnapshotStore) *Expirer {
	origin := time.Now()
	return &Expirer{snapshotStore: snapshotStore, readMonotonicClock: func() time.Duration { return time.Since(origin) }, stored: clockReading{value: -1}}
}

// SelectExpiryNode returns the one of flushNodes, which must not be empty, that should call DeleteExpired: the one whose last
// registration is oldest. A restarted node lacks the time since the last write of the clock, and its next write would make
// the other nodes discard that time too.
func (s *CatalogState) SelectExpiryNode(flushNodes []string) string {
	return slices.MinFunc(flushNodes, func(x, y string) int { return cmp.Compare(s.livenessRevisions[x], s.livenessRevisions[y]) })
}

// recordReading keeps the highest value, with the earliest time at which it is known.
func (e *Expirer) recordReading(reading clockReading) clockReading {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if reading.value > e.stored.value || reading.value == e.stored.value && reading.monotonicTime < e.stored.monotonicTime {
		e.stored = reading
	}
	return e.stored
}

func (e *Expirer) readClock(catalog *CatalogState) clockReading {
	now := e.readMonotonicClock()
	stored := e.recordReading(clockReading{catalog.expiryClock, now})
	return clockReading{stored.value + now - stored.monotonicTime, now}
}

// HasWork reports whether DeleteExpired would change catalog. Every flush node must call it with each catalog, so that
// it can continue the clock of another.
func (e *Expirer) HasWork(catalog *CatalogState) bool {
	work := catalog.planExpiry(e.readClock(catalog))
	return work.expiredRestore != nil || len(work.expiredSnapshots) > 0 || work.needsClockWrite
}

// DeleteExpired deletes the expired snapshots, abandons the expired restores, and starts the timers of new ones.
func (e *Expirer) DeleteExpired(ctx context.Context) error {
	for e.HasWork(e.snapshotStore.GetState()) {
		var reading clockReading
		var work expiryWork
		if err := e.snapshotStore.commitChange(ctx, func(next *change) error {
			reading = e.readClock(next.readState)
			reading.value = max(reading.value, next.readState.expiryClock+1)
			work = next.readState.planExpiry(reading)
			return e.addWork(ctx, next, work, reading.value)
		}); err != nil {
			return err
		}
		if work.needsClockWrite {
			// Otherwise the clock would lose the latency of each write.
			e.recordReading(reading)
		}
	}
	return nil
}

func (e *Expirer) addWork(ctx context.Context, next *change, work expiryWork, now time.Duration) error {
	switch {
	case work.needsClockWrite:
		// Timers start together with a write of the clock, so that no node counts time from before their start.
		next.writes = append(next.writes, clientv3.OpPut(expiryClockKey, strconv.FormatInt(int64(now), 10)))
		for _, record := range selectTimerBatch(work.untimedSnapshots) {
			record = record.CloneVT()
			record.ExpiryTimer = &metapb.ExpiryTimer{ExpireUnixMs: record.ExpireUnixMs, DeadlineNs: int64(now + getLifetime(record))}
			next.putSnapshot(record)
		}
		for _, restore := range selectTimerBatch(work.untimedRestores) {
			restore = restore.CloneVT()
			restore.ExpiryTimer = &metapb.ExpiryTimer{ExpireUnixMs: restore.ExpireUnixMs, DeadlineNs: int64(now + restoreLifetime)}
			next.putMessage(formatCollectionKey(restorePrefix, restore.GetSchema().Id), restore)
		}
	case work.expiredRestore != nil:
		next.writes = buildDropOperations(work.expiredRestore.GetSchema().Id)
	case len(work.expiredSnapshots) > 0:
		return e.snapshotStore.removeSnapshots(ctx, next, work.expiredSnapshots)
	}
	return nil
}

// maxTimerBatchBytes keeps two batches below etcd's limit of 1.5 MiB for a request. Each record holds a schema.
const maxTimerBatchBytes = 512 << 10

// selectTimerBatch returns the first records that fit into half a transaction, and at least one.
func selectTimerBatch[Record interface{ SizeVT() int }](records []Record) []Record {
	size := 0
	for index, record := range records {
		if size += record.SizeVT(); index == maxBatchSize/2 || index > 0 && size > maxTimerBatchBytes {
			return records[:index]
		}
	}
	return records
}

// getLifetime returns the duration of the timer of a record that expires.
func getLifetime(record *metapb.CollectionSnapshot) time.Duration {
	if !record.IsComplete && !record.SoftDeletesCollection() {
		return incompleteSnapshotLifetime
	}
	return time.Duration(cmp.Or(record.RetentionMs, record.ExpireUnixMs-record.CreateUnixMs)) * time.Millisecond
}

// expiryWork is what is due at one value of the expiry clock.
type expiryWork struct {
	untimedSnapshots, expiredSnapshots []*metapb.CollectionSnapshot
	untimedRestores                    []*metapb.Restore
	expiredRestore                     *metapb.Restore
	needsClockWrite                    bool
}

// planExpiry skips a snapshot that is being restored and a drop that is being recovered, and includes a restore whose snapshot was deleted.
func (s *CatalogState) planExpiry(reading clockReading) (work expiryWork) {
	now, writeInterval := reading.value, min(max(reading.monotonicTime/2, minExpiryClockWriteInterval), maxExpiryClockWriteInterval)
	var restoredSnapshotIDs []uint64
	for _, restore := range s.Restores {
		switch timer := restore.ExpiryTimer; {
		case restore.SnapshotId != 0 && s.CollectionSnapshots[restore.SnapshotId] == nil:
			work.expiredRestore = restore
		case timer == nil || timer.ExpireUnixMs != restore.ExpireUnixMs:
			work.untimedRestores = append(work.untimedRestores, restore)
		case timer.DeadlineNs <= int64(now):
			work.expiredRestore = restore
		}
		if restore.Error == "" {
			restoredSnapshotIDs = append(restoredSnapshotIDs, restore.SnapshotId)
		}
	}
	hasTimer := len(s.Restores) > 0
	for _, record := range s.CollectionSnapshots {
		switch timer := record.ExpiryTimer; {
		case record.ExpireUnixMs == 0:
			continue
		case timer == nil || timer.ExpireUnixMs != record.ExpireUnixMs:
			work.untimedSnapshots = append(work.untimedSnapshots, record)
		case timer.DeadlineNs <= int64(now) && !slices.Contains(restoredSnapshotIDs, record.Id) && !s.Fenced[record.Id]:
			work.expiredSnapshots = append(work.expiredSnapshots, record)
		}
		hasTimer = true
	}
	work.needsClockWrite = len(work.untimedSnapshots)+len(work.untimedRestores) > 0 || hasTimer && now-s.expiryClock >= writeInterval
	return work
}
