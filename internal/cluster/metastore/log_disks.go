package metastore

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	logDiskPrefix     = "/veclog/log-disks/"
	syncCounterPrefix = "/veclog/sync-counters/"
	// syncCounterFormat holds the store ID and the counter. Fixed widths make bytewise order numeric.
	syncCounterFormat = "%016x/%016x"
)

// GetLogDisk returns a log node's registered disk, or nil, and the highest sync counter recorded for it.
func (s *Store) GetLogDisk(ctx context.Context, nodeName string) (disk *metapb.LogDisk, syncCounter uint64, err error) {
	response, err := s.etcd.commitTransaction(ctx, transaction{onSuccess: []clientv3.Op{
		clientv3.OpGet(logDiskPrefix + nodeName), clientv3.OpGet(syncCounterPrefix + nodeName),
	}})
	if err != nil || getFirstValue(response) == nil {
		return nil, 0, err
	}
	for _, pair := range response.Responses[1].GetResponseRange().Kvs {
		if _, err := fmt.Sscanf(string(pair.Value), syncCounterFormat, new(uint64), &syncCounter); err != nil {
			return nil, 0, fmt.Errorf("decode sync counter of node %q: %w", nodeName, err)
		}
	}
	disk = &metapb.LogDisk{}
	return disk, syncCounter, disk.UnmarshalVT(getFirstValue(response))
}

// RegisterLogDisk replaces previous, which is nil for a node's first disk, with disk.
func (s *Store) RegisterLogDisk(ctx context.Context, nodeName string, previous, disk *metapb.LogDisk, syncCounter uint64) error {
	value, err := disk.MarshalVT()
	if err != nil {
		return err
	}
	key := logDiskPrefix + nodeName
	txn := buildPutIfAbsent(key, value)
	txn.onSuccess = append(txn.onSuccess, clientv3.OpPut(syncCounterPrefix+nodeName, fmt.Sprintf(syncCounterFormat, disk.StoreId, syncCounter)))
	if previous != nil {
		previousValue, err := previous.MarshalVT()
		if err != nil {
			return err
		}
		txn.conditions = []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), "=", string(previousValue))}
	}
	response, err := s.etcd.commitTransaction(ctx, txn)
	if err == nil && !response.Succeeded && string(getFirstValue(response)) != string(value) {
		return fmt.Errorf("%w: another process registered a disk for log node %q", ErrConflict, nodeName)
	}
	return err
}

// RaiseSyncCounter records syncCounter if storeID is the node's registered disk and the stored counter is lower.
func (s *Store) RaiseSyncCounter(ctx context.Context, nodeName string, storeID, syncCounter uint64) error {
	key, value := syncCounterPrefix+nodeName, fmt.Sprintf(syncCounterFormat, storeID, syncCounter)
	_, err := s.etcd.commitTransaction(ctx, transaction{
		conditions: []clientv3.Cmp{
			clientv3.Compare(clientv3.Value(key), ">", fmt.Sprintf("%016x", storeID)),
			clientv3.Compare(clientv3.Value(key), "<", value),
		},
		onSuccess: []clientv3.Op{clientv3.OpPut(key, value)},
	})
	return err
}
