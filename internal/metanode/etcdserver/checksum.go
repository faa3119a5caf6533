package etcdserver

import (
	"fmt"
	"hash/crc32"
	"math"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// Checksum covers the keys that exist at one revision. Unlike etcd's hash, it is the same after a compaction up to that revision.
type Checksum struct {
	Revision int64 `json:"revision"`
	// Sum adds the CRC-32 of each key's database record.
	Sum uint32 `json:"sum"`
}

// checksumTracker computes a Checksum incrementally. The zero value is that of an empty database.
type checksumTracker struct {
	checksum Checksum
	digests  map[string]recordDigest
}

// recordDigest describes the latest record of a key.
type recordDigest struct {
	revision            int64
	recordCRC, valueCRC uint32
}

func computeValueCRC(pair *mvccpb.KeyValue) uint32 {
	return crc32.ChecksumIEEE(pair.Value)
}

// addRecord takes the records of the key bucket in order.
func (t *checksumTracker) addRecord(revisionKey, record []byte) error {
	var pair mvccpb.KeyValue
	if err := proto.Unmarshal(record, &pair); err != nil {
		return err
	}
	if t.digests == nil {
		t.digests = map[string]recordDigest{}
	}
	key := string(pair.Key)
	t.checksum.Revision = mvcc.BytesToRev(revisionKey).Main
	t.checksum.Sum -= t.digests[key].recordCRC
	delete(t.digests, key)
	if !mvcc.IsTombstone(revisionKey) {
		recordCRC := crc32.Update(crc32.ChecksumIEEE(revisionKey), crc32.IEEETable, record)
		t.digests[key] = recordDigest{pair.ModRevision, recordCRC, computeValueCRC(&pair)}
		t.checksum.Sum += recordCRC
	}
	return nil
}

// UpdateChecksum returns the Checksum of the latest revision, once the database file has that revision. Calls must be serial.
func (m *Member) UpdateChecksum() (Checksum, error) {
	tracker := &m.checksums
	previous := tracker.checksum
	err := m.runWithOpenDatabase(func() error {
		err := m.addNewRecords(tracker)
		m.recordCorruption(err)
		if err == nil && tracker.checksum != previous {
			m.Server.KV().Commit()
		}
		return err
	})
	return tracker.checksum, err
}

func (m *Member) addNewRecords(tracker *checksumTracker) error {
	transaction := m.Server.Backend().ConcurrentReadTx()
	transaction.RLock()
	defer transaction.RUnlock()
	m.checksumMutex.Lock()
	defer m.checksumMutex.Unlock()
	if compactedRevision, _ := mvcc.UnsafeReadScheduledCompact(transaction); compactedRevision > tracker.checksum.Revision {
		*tracker = checksumTracker{}
	}
	return tracker.addRecordsBefore(transaction, math.MaxInt64)
}

func (t *checksumTracker) addRecordsBefore(transaction backend.ReadTx, endRevision int64) error {
	encodeRevision := func(revision int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()) }
	revisionKeys, records := transaction.UnsafeRange(schema.Key, encodeRevision(t.checksum.Revision+1), encodeRevision(endRevision), 0)
	for index, revisionKey := range revisionKeys {
		if err := t.addRecord(revisionKey, records[index]); err != nil {
			return err
		}
	}
	return nil
}

// verifyChecksum accepts a database that lacks expected.Revision: etcd replays its log into an earlier one, and a snapshot brings a later one.
func verifyChecksum(transaction *bbolt.Tx, expected Checksum) error {
	if expected.Revision == 0 {
		return nil
	}
	if compacted := transaction.Bucket(schema.Meta.Name()).Get(schema.ScheduledCompactKeyName); compacted != nil && mvcc.BytesToRev(compacted).Main > expected.Revision {
		return nil
	}
	var tracker checksumTracker
	cursor := transaction.Bucket(schema.Key.Name()).Cursor()
	revisionKey, record := cursor.First()
	for ; revisionKey != nil && mvcc.BytesToRev(revisionKey).Main <= expected.Revision; revisionKey, record = cursor.Next() {
		if err := tracker.addRecord(revisionKey, record); err != nil {
			return err
		}
	}
	if isEarlier := revisionKey == nil && tracker.checksum.Revision < expected.Revision; !isEarlier {
		return tracker.compareSum(expected)
	}
	return nil
}

func (t *checksumTracker) compareSum(expected Checksum) error {
	if t.checksum.Sum != expected.Sum {
		return fmt.Errorf("the checksum at revision %d is %08x, expected %08x", expected.Revision, t.checksum.Sum, expected.Sum)
	}
	return nil
}

// HashDatabase returns etcd's hash at the current revision, which other members can compute too.
func (m *Member) HashDatabase() (hash mvcc.KeyValueHash, err error) {
	err = m.runWithOpenDatabase(func() (err error) {
		hash, _, err = m.Server.KV().HashStorage().HashByRev(0)
		return err
	})
	return hash, err
}

// runWithOpenDatabase keeps a member that stops, as it does after its removal, from closing the database during task.
func (m *Member) runWithOpenDatabase(task func() error) error {
	result := make(chan error, 1)
	m.Server.GoAttach(func() { result <- task() })
	select {
	case err := <-result:
		return err
	case <-m.Server.StopNotify():
		return errStopped
	}
}
