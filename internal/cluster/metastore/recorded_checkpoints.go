package metastore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// PutRecordedCheckpoints notes that the bucket holds a record of checkpoints. It does nothing for a dropped collection.
func (s *Store) PutRecordedCheckpoints(ctx context.Context, collectionID uint64, recorded *metapb.RecordedCheckpoints) error {
	value, err := recorded.MarshalVT()
	if err != nil {
		return err
	}
	_, err = s.etcd.commitTransaction(ctx, transaction{
		conditions: []clientv3.Cmp{requireNotDropped(collectionID)},
		onSuccess:  []clientv3.Op{clientv3.OpPut(formatCollectionKey(recordedPrefix, collectionID), string(value))},
	})
	return err
}

// GetRecordedCheckpoints returns the last value of PutRecordedCheckpoints, or an empty one.
func (s *Store) GetRecordedCheckpoints(ctx context.Context, collectionID uint64) (*metapb.RecordedCheckpoints, error) {
	recorded := &metapb.RecordedCheckpoints{}
	err := s.etcd.readMessage(ctx, formatCollectionKey(recordedPrefix, collectionID), recorded)
	return recorded, err
}

// readMessage leaves message unchanged if key is absent.
func (c *etcdConnection) readMessage(ctx context.Context, key string, message interface{ UnmarshalVT([]byte) error }) error {
	stored, err := c.readRange(ctx, key)
	if err != nil || stored.Count == 0 {
		return err
	}
	return message.UnmarshalVT(stored.Kvs[0].Value)
}
