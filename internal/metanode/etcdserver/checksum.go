package etcdserver

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"maps"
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

// checksumTracker computes a Checksum incrementally, and describes every record that a read or a watch can return.
// The zero value is that of an empty database.
type checksumTracker struct {
	checksum Checksum
	// digests has the latest record of each key.
	digests map[string]recordDigest
	// The history begins after compactedRevision.
	compactedRevision int64
	// replacedPairs holds the revision that replaced or deleted each earlier pair.
	replacedPairs map[pairDigest]int64
	// revisionSums adds the CRC-32 of the records of each revision.
	revisionSums map[int64]uint32
}

type recordDigest struct {
	pair      pairDigest
	revision  mvcc.Revision
	recordCRC uint32
}

// pairDigest covers all fields of a mvccpb.KeyValue.
type pairDigest struct {
	key                                         string
	createRevision, modRevision, version, lease int64
	valueCRC                                    uint32
}

func computePairDigest(pair *mvccpb.KeyValue) pairDigest {
	return pairDigest{string(pair.Key), pair.CreateRevision, pair.ModRevision, pair.Version, pair.Lease, crc32.ChecksumIEEE(pair.Value)}
}

func computeRecordCRC(revisionKey, record []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(revisionKey), crc32.IEEETable, record)
}

// addRecord takes the records of the key bucket in order.
func (t *checksumTracker) addRecord(revisionKey, record []byte) error {
	_, err := t.replaceRecord(revisionKey, record)
	return err
}

// replaceRecord is addRecord, and returns the key's previous record, or the zero value.
func (t *checksumTracker) replaceRecord(revisionKey, record []byte) (previous recordDigest, _ error) {
	var pair mvccpb.KeyValue
	if err := proto.Unmarshal(record, &pair); err != nil {
		return previous, err
	}
	if t.digests == nil {
		t.digests, t.replacedPairs, t.revisionSums = map[string]recordDigest{}, map[pairDigest]int64{}, map[int64]uint32{}
	}
	digest := recordDigest{computePairDigest(&pair), mvcc.BytesToRev(revisionKey), computeRecordCRC(revisionKey, record)}
	t.checksum.Revision = digest.revision.Main
	t.revisionSums[t.checksum.Revision] += digest.recordCRC
	previous, exists := t.digests[digest.pair.key]
	if exists {
		t.checksum.Sum -= previous.recordCRC
		t.replacedPairs[previous.pair] = t.checksum.Revision
		delete(t.digests, digest.pair.key)
	}
	if !mvcc.IsTombstone(revisionKey) {
		t.digests[digest.pair.key] = digest
		t.checksum.Sum += digest.recordCRC
	}
	return previous, nil
}

func (t *checksumTracker) compactHistory(revision int64) {
	if revision > t.compactedRevision {
		t.compactedRevision = revision
		maps.DeleteFunc(t.replacedPairs, func(_ pairDigest, replacementRevision int64) bool { return replacementRevision <= revision })
		maps.DeleteFunc(t.revisionSums, func(recordRevision int64, _ uint32) bool { return recordRevision <= revision })
	}
}

// UpdateChecksum returns the Checksum of the revision that was the latest at the previous call. If that was over 100 ms ago, etcd
// has normally written it to the file, so that the next start can verify it. Forcing that write would halve the rate of a slow disk.
// Calls must be serial.
func (m *Member) UpdateChecksum() (Checksum, error) {
	if err := m.addNewRecords(); err != nil {
		return Checksum{}, err
	}
	checksum := m.previousChecksum
	m.previousChecksum = m.getChecksum()
	return checksum, nil
}

func (m *Member) getChecksum() Checksum {
	m.checksumMutex.RLock()
	defer m.checksumMutex.RUnlock()
	return m.checksums.checksum
}

func (m *Member) addNewRecords() error {
	return m.readDatabase(func(transaction backend.ReadTx, compactedRevision int64) error {
		m.checksumMutex.Lock()
		defer m.checksumMutex.Unlock()
		if compactedRevision > m.checksums.checksum.Revision {
			m.checksums = checksumTracker{}
		}
		err := m.checksums.addLaterRecords(transaction, compactedRevision)
		m.checksums.compactHistory(compactedRevision)
		m.recordCorruption(err)
		return err
	})
}

// addLaterRecords also verifies each record that a new one replaces. If it is corrupt, this member alone may have applied that write.
func (t *checksumTracker) addLaterRecords(transaction backend.ReadTx, compactedRevision int64) error {
	revisionKeys, records := readRecords(transaction, t.checksum.Revision+1, math.MaxInt64)
	for index, revisionKey := range revisionKeys {
		previous, err := t.replaceRecord(revisionKey, records[index])
		if err != nil {
			return err
		}
		if previous == (recordDigest{}) || t.checksum.Revision <= compactedRevision {
			continue
		}
		previousKey := mvcc.RevToBytes(previous.revision, mvcc.NewRevBytes())
		if _, stored := transaction.UnsafeRange(schema.Key, previousKey, nil, 0); len(stored) == 0 || computeRecordCRC(previousKey, stored[0]) != previous.recordCRC {
			return fmt.Errorf("key %q at revision %d fails its checksum", previous.pair.key, previous.revision.Main)
		}
	}
	return nil
}

// readDatabase runs task on one state of the database. Its caller must not hold checksumMutex, which task may lock.
func (m *Member) readDatabase(task func(transaction backend.ReadTx, compactedRevision int64) error) error {
	return m.runWithOpenDatabase(func() error {
		transaction := m.Server.Backend().ConcurrentReadTx()
		transaction.RLock()
		defer transaction.RUnlock()
		compactedRevision, _ := mvcc.UnsafeReadScheduledCompact(transaction)
		return task(transaction, compactedRevision)
	})
}

// readRecords returns the records from startRevision to before endRevision.
func readRecords(transaction backend.ReadTx, startRevision, endRevision int64) (revisionKeys, records [][]byte) {
	encodeRevision := func(revision int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()) }
	revisionKeys, records = transaction.UnsafeRange(schema.Key, encodeRevision(startRevision), encodeRevision(endRevision), 0)
	// After a commit, etcd appends its cached copies of the committed records to those of the file.
	count := 0
	for index, revisionKey := range revisionKeys {
		if count == 0 || bytes.Compare(revisionKeys[count-1], revisionKey) < 0 {
			revisionKeys[count], records[count] = revisionKey, records[index]
			count++
		}
	}
	return revisionKeys[:count], records[:count]
}

func (t *checksumTracker) addRecordsBefore(transaction backend.ReadTx, endRevision int64) error {
	revisionKeys, records := readRecords(transaction, t.checksum.Revision+1, endRevision)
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
