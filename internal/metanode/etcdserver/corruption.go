package etcdserver

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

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

// ScrubDatabase compares all records with the last result of UpdateChecksum. GetCorruption then reports a mismatch.
func (m *Member) ScrubDatabase() {
	m.checksumMutex.RLock()
	expected := m.checksums.checksum
	m.checksumMutex.RUnlock()
	_ = m.runWithOpenDatabase(func() error { // A stopped member serves nothing.
		transaction := m.Server.Backend().ConcurrentReadTx()
		transaction.RLock()
		defer transaction.RUnlock()
		if compactedRevision, _ := mvcc.UnsafeReadScheduledCompact(transaction); compactedRevision <= expected.Revision {
			var tracker checksumTracker
			m.recordCorruption(tracker.addRecordsBefore(transaction, expected.Revision+1))
			m.recordCorruption(tracker.compareSum(expected))
		}
		return nil
	})
}

// verifyResponse withholds corrupt records from clients, and the hash of a corrupt database from peers.
func (m *Member) verifyResponse(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	response, err := handler(ctx, request)
	if err != nil {
		return nil, err
	}
	switch response := response.(type) {
	case *etcdserverpb.RangeResponse:
		m.verifyRange(response)
	case *etcdserverpb.TxnResponse:
		m.verifyTransaction(response)
	case *etcdserverpb.HashKVResponse:
		m.ScrubDatabase()
	default:
		return response, nil
	}
	if err := m.checkIntact(); err != nil {
		return nil, err
	}
	return response, nil
}

func (m *Member) checkIntact() error {
	if evidence := m.GetCorruption(); evidence != nil {
		return status.Errorf(codes.Unavailable, "the database of the meta node is corrupt: %v", evidence)
	}
	return nil
}

func (m *Member) verifyTransaction(response *etcdserverpb.TxnResponse) {
	for _, operation := range response.GetResponses() {
		m.verifyRange(operation.GetResponseRange())
		m.verifyTransaction(operation.GetResponseTxn())
	}
}

func (m *Member) verifyRange(response *etcdserverpb.RangeResponse) {
	m.checksumMutex.RLock()
	defer m.checksumMutex.RUnlock()
	for _, pair := range response.GetKvs() {
		// A request for keys only gets no values.
		if digest := m.checksums.digests[string(pair.Key)]; len(pair.Value) > 0 && digest.revision == pair.ModRevision && digest.valueCRC != computeValueCRC(pair) {
			m.recordCorruption(fmt.Errorf("the value of key %q at revision %d has CRC %08x, expected %08x", pair.Key, pair.ModRevision, computeValueCRC(pair), digest.valueCRC))
		}
	}
}
