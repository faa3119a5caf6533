package etcdserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var errUnconfirmed = status.Error(codes.Unavailable, "the meta node has not verified its data yet")

// The database is a mapped file, so a disk can return a corrupt page at any time while etcd runs.

// GetCorruption returns the first evidence that the database is corrupt, or nil. With such evidence the member refuses clients.
func (m *Member) GetCorruption() error {
	if evidence := m.corruption.Load(); evidence != nil {
		return *evidence
	}
	return nil
}

func (m *Member) recordCorruption(evidence error) {
	if evidence != nil {
		m.corruption.CompareAndSwap(nil, &evidence)
	}
}

// ConfirmDatabase makes the member serve reads and writes if confirm succeeds. That lasts until a leader's snapshot replaces the database.
// Calls must be serial with those of UpdateChecksum.
func (m *Member) ConfirmDatabase(ctx context.Context, confirm func() error) error {
	database := m.Server.Backend()
	// A record that is corrupted after this call fails its checksum, and one that was corrupted before fails confirm.
	if err := cmp.Or(m.addNewRecords(), m.verifyAppliedIndex(ctx)); err != nil {
		return err
	}
	if err := confirm(); err != nil {
		return err
	}
	m.previousChecksum = m.getChecksum()
	m.confirmedDatabase.Store(&database)
	return nil
}

// verifyAppliedIndex records a corruption if the database claims entries that are not committed. etcd would skip them.
func (m *Member) verifyAppliedIndex(ctx context.Context) error {
	var storedIndex uint64
	err := m.readDatabase(func(transaction backend.ReadTx, _ int64) error {
		storedIndex, _ = schema.UnsafeReadConsistentIndex(transaction)
		return nil
	})
	if err := cmp.Or(err, m.Server.LinearizableReadNotify(ctx)); err != nil {
		return err
	}
	if committedIndex := max(m.Server.CommittedIndex(), m.Server.AppliedIndex()); storedIndex > committedIndex {
		m.recordCorruption(fmt.Errorf("the database has applied index %d, but the committed entries end at %d", storedIndex, committedIndex))
	}
	return m.checkIntact()
}

// IsConfirmed reports whether ConfirmDatabase has succeeded for the current database.
func (m *Member) IsConfirmed() bool {
	confirmed := m.confirmedDatabase.Load()
	return confirmed != nil && *confirmed == m.Server.Backend()
}

// CheckServing returns the reason for which the member refuses clients, or nil.
func (m *Member) CheckServing() error {
	if !m.IsConfirmed() {
		return errUnconfirmed
	}
	return m.checkIntact()
}

func (m *Member) checkIntact() error {
	if evidence := m.GetCorruption(); evidence != nil {
		return status.Errorf(codes.Unavailable, "the database of the meta node is corrupt: %v", evidence)
	}
	return nil
}

// ScrubDatabase compares all records with the checksum. GetCorruption then reports a mismatch.
func (m *Member) ScrubDatabase() {
	expected := m.getChecksum()
	_ = m.readDatabase(func(transaction backend.ReadTx, compactedRevision int64) error { // A stopped member serves nothing.
		if compactedRevision <= expected.Revision {
			var tracker checksumTracker
			m.recordCorruption(tracker.addRecordsBefore(transaction, expected.Revision+1))
			m.recordCorruption(tracker.compareSum(expected))
		}
		return nil
	})
}

// verifyResponse withholds from clients whatever depends on a corrupt record, and from peers the hash of a corrupt database.
func (m *Member) verifyResponse(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if err != nil {
		return nil, err
	}
	switch response := response.(type) {
	case *etcdserverpb.RangeResponse:
		request := request.(*etcdserverpb.RangeRequest)
		err = cmp.Or(m.verifyRange(request, response, response.Header.Revision), m.CheckServing())
	case *etcdserverpb.TxnResponse:
		err = cmp.Or(m.verifyTransaction(request.(*etcdserverpb.TxnRequest), response, response.Header.Revision), m.CheckServing())
	case *etcdserverpb.HashKVResponse:
		m.ScrubDatabase()
		err = m.checkIntact()
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	return response, nil
}

// verifyTransaction takes the revision of the outermost response. A transaction that writes has read the one before.
func (m *Member) verifyTransaction(request *etcdserverpb.TxnRequest, response *etcdserverpb.TxnResponse, revision int64) (err error) {
	operations := request.Failure
	if response.Succeeded {
		operations = request.Success
	}
	for index, operation := range operations {
		switch result := response.Responses[index].Response.(type) {
		case *etcdserverpb.ResponseOp_ResponseRange:
			err = cmp.Or(err, m.verifyRange(operation.GetRequestRange(), result.ResponseRange, revision))
		case *etcdserverpb.ResponseOp_ResponseTxn:
			err = cmp.Or(err, m.verifyTransaction(operation.GetRequestTxn(), result.ResponseTxn, revision))
		}
	}
	// With a corrupt pair, this member alone may have taken the other branch.
	for _, comparison := range request.Compare {
		err = cmp.Or(err, m.verifyKeys(comparison.Key, comparison.RangeEnd, revision))
		// An idle cluster is compacted up to its current revision.
		if earlierErr := m.verifyKeys(comparison.Key, comparison.RangeEnd, revision-1); !errors.Is(earlierErr, mvcc.ErrCompacted) {
			err = cmp.Or(err, earlierErr)
		}
	}
	return err
}

func (m *Member) verifyRange(request *etcdserverpb.RangeRequest, response *etcdserverpb.RangeResponse, revision int64) error {
	if request.Revision > 0 {
		revision = request.Revision
	}
	// That answer comes from an index in memory. But a corrupt pair may have made this member skip a conditional write of those keys.
	if request.KeysOnly {
		return m.verifyKeys(request.Key, request.RangeEnd, revision)
	}
	return m.verifyPairs(response.Kvs, revision)
}

func (m *Member) verifyKeys(key, rangeEnd []byte, revision int64) error {
	var result *mvcc.RangeResult
	err := m.runWithOpenDatabase(func() (err error) {
		result, err = m.Server.KV().Range(context.Background(), key, rangeEnd, mvcc.RangeOptions{Rev: revision})
		return err
	})
	if err != nil {
		return err
	}
	return m.verifyPairs(result.KVs, revision)
}

// verifyPairs records a corruption unless the checksums cover each of pairs, which were read at revision.
func (m *Member) verifyPairs(pairs []*mvccpb.KeyValue, revision int64) error {
	if m.getChecksum().Revision < revision {
		if err := m.addNewRecords(); err != nil {
			return cmp.Or(m.checkIntact(), err)
		}
	}
	m.checksumMutex.RLock()
	defer m.checksumMutex.RUnlock()
	for _, pair := range pairs {
		digest := computePairDigest(pair)
		if m.checksums.digests[digest.key].pair == digest || m.checksums.replacedPairs[digest] != 0 {
			continue
		}
		// The pair may have been replaced by compactedRevision. ScrubDatabase decides then.
		if revision <= m.checksums.compactedRevision {
			return mvcc.ErrCompacted
		}
		m.recordCorruption(fmt.Errorf("key %q at revision %d differs from every record that was stored", pair.Key, pair.ModRevision))
		return m.checkIntact()
	}
	return nil
}

// verifyRevisions records a corruption unless the records after startRevision, up to endRevision, match their checksums.
func (m *Member) verifyRevisions(startRevision, endRevision int64) error {
	m.checksumMutex.RLock()
	endRevision = min(endRevision, m.checksums.checksum.Revision)
	var expectedSums []uint32
	for revision := endRevision; revision > max(startRevision, m.checksums.compactedRevision); revision-- {
		expectedSums = append(expectedSums, m.checksums.revisionSums[revision])
	}
	m.checksumMutex.RUnlock()
	if len(expectedSums) == 0 {
		return nil
	}
	return m.readDatabase(func(transaction backend.ReadTx, compactedRevision int64) error {
		firstRevision := max(endRevision-int64(len(expectedSums)), compactedRevision) + 1
		var sum, expectedSum uint32
		for revision := firstRevision; revision <= endRevision; revision++ {
			expectedSum += expectedSums[endRevision-revision]
		}
		revisionKeys, records := readRecords(transaction, firstRevision, max(firstRevision, endRevision+1))
		for index, revisionKey := range revisionKeys {
			sum += computeRecordCRC(revisionKey, records[index])
		}
		if sum != expectedSum {
			m.recordCorruption(fmt.Errorf("revisions %d to %d have checksum %08x, expected %08x", firstRevision, endRevision, sum, expectedSum))
		}
		return nil
	})
}

// verifiedStream ends a stream of watches in place of a response that may depend on a corrupt record. A watch that lags
// reads its events from the database, and skips one whose key is corrupt.
type verifiedStream struct {
	grpc.ServerStream
	member   *Member
	lifetime context.Context
	cancel   context.CancelCauseFunc
	// sentRevisions holds the revision of the last event by watch ID.
	sentRevisions map[int64]int64
}

func (m *Member) verifyStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	err := handler(server, &verifiedStream{stream, m, ctx, cancel, map[int64]int64{}})
	if cause := context.Cause(ctx); cause != nil && stream.Context().Err() == nil {
		return status.Error(codes.Unavailable, status.Convert(cause).Message())
	}
	return err
}

func (s *verifiedStream) Context() context.Context {
	return s.lifetime
}

func (s *verifiedStream) SendMsg(message any) error {
	response, _ := message.(*etcdserverpb.WatchResponse)
	if events := response.GetEvents(); len(events) > 0 {
		if err := cmp.Or(s.member.verifyRevisions(s.sentRevisions[response.WatchId], response.Header.Revision), s.member.CheckServing()); err != nil {
			s.cancel(err)
			return err
		}
		s.sentRevisions[response.WatchId] = events[len(events)-1].Kv.ModRevision
	} else if response.GetCanceled() {
		delete(s.sentRevisions, response.WatchId)
	}
	return s.ServerStream.SendMsg(message)
}
