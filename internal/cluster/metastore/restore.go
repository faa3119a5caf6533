package metastore

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// These keys are outside the catalog, because only gateways read them, and only during a call.
const (
	recordedPrefix = "/veclog/recorded/"
	restorePrefix  = "/veclog/restores/"
)

// PutRecordedCheckpoints notes that the bucket holds a record of checkpoints. It does nothing for a dropped collection.
func (s *Store) PutRecordedCheckpoints(ctx context.Context, collectionID uint64, checkpoints []uint64) error {
	value, err := (&metapb.RecordedCheckpoints{Checkpoints: checkpoints}).MarshalVT()
	if err != nil {
		return err
	}
	_, err = s.commitTransaction(ctx, transaction{
		conditions: []clientv3.Cmp{requireNotDropped(collectionID)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(formatCollectionKey(recordedPrefix, collectionID), string(value))},
	})
	return err
}

// GetRecordedCheckpoints returns the last value of PutRecordedCheckpoints, or nil.
func (s *Store) GetRecordedCheckpoints(ctx context.Context, collectionID uint64) ([]uint64, error) {
	recorded := &metapb.RecordedCheckpoints{}
	err := s.readMessage(ctx, formatCollectionKey(recordedPrefix, collectionID), recorded)
	return recorded.Checkpoints, err
}

// GetRestoreState returns an empty message for a collection that no restore has begun.
func (s *Store) GetRestoreState(ctx context.Context, collectionID uint64) (*metapb.RestoreState, error) {
	state := &metapb.RestoreState{}
	return state, s.readMessage(ctx, formatCollectionKey(restorePrefix, collectionID), state)
}

// PutRestoreState stores state unless the stored one is complete, which is final: a delayed request cannot reopen a
// restore. It returns ErrConflict if the collection is dropped or if its restore has another source.
func (s *Store) PutRestoreState(ctx context.Context, collectionID uint64, state *metapb.RestoreState) error {
	key := formatCollectionKey(restorePrefix, collectionID)
	value, err := state.MarshalVT()
	if err != nil {
		return err
	}
	txn := buildPutIfAbsent(key, value)
	if state.IsComplete {
		begun, err := (&metapb.RestoreState{Source: state.Source}).MarshalVT()
		if err != nil {
			return err
		}
		txn.conditions = []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", string(begun))}
	}
	txn.conditions = append(txn.conditions, requireNotDropped(collectionID))
	response, err := s.commitTransaction(ctx, txn)
	if err != nil || response.Succeeded {
		return err
	}
	stored := &metapb.RestoreState{}
	if err := stored.UnmarshalVT(getFirstValue(response)); err != nil || stored.Source == state.Source {
		return err
	}
	return fmt.Errorf("%w: the collection is dropped or has restore source %q, expected %q", ErrConflict, stored.Source, state.Source)
}

// readMessage leaves message unchanged if key is absent.
func (s *Store) readMessage(ctx context.Context, key string, message interface{ UnmarshalVT([]byte) error }) error {
	stored, err := s.readRange(ctx, key)
	if err != nil || stored.Count == 0 {
		return err
	}
	return message.UnmarshalVT(stored.Kvs[0].Value)
}
