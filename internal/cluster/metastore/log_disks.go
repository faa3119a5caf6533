package metastore

import (
	"context"
	"encoding/binary"
	"fmt"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	logDiskPrefix     = "/veclog/log-disks/"
	syncCounterPrefix = "/veclog/sync-counters/"
	// syncCounterFormat holds the store ID and the counter. Fixed widths make bytewise order numeric.
	syncCounterFormat = "%016x/%016x"

	logExclusionsPrefix = "/veclog/log-exclusions/"
	// logStartKey is written to give each start of a log node its own revision.
	logStartKey = "/veclog/log-start"
	// exclusionsVersionSize is the size of the big-endian version that precedes an encoded LogExclusions, and orders the values.
	exclusionsVersionSize = 8
	// exclusionsWriteBits is the number of low bits of a version that count the writes of one process.
	exclusionsWriteBits = 24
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

// RegisterLogDisk replaces previous, which is nil for a node's first disk, with disk. It returns ErrReplaced if owner has lost its name.
func (s *Store) RegisterLogDisk(ctx context.Context, owner *Registration, previous, disk *metapb.LogDisk, syncCounter uint64) error {
	value, err := disk.MarshalVT()
	if err != nil {
		return err
	}
	previousValue, err := previous.MarshalVT()
	if err != nil {
		return err
	}
	nodeName := owner.record.Load().Name
	key := logDiskPrefix + nodeName
	txn := buildPutIfAbsent(key, value)
	txn.onSuccess = append(txn.onSuccess, clientv3.OpPut(syncCounterPrefix+nodeName, fmt.Sprintf(syncCounterFormat, disk.StoreId, syncCounter)))
	diskCondition := requireAbsent(key)
	if previous != nil {
		diskCondition = clientv3.Compare(clientv3.Value(key), "=", string(previousValue))
	}
	// The owner's own updates of its record also fail nameConditions.
	for {
		nameConditions, err := s.etcd.requireLogNodeName(ctx, owner)
		if err != nil {
			return err
		}
		txn.conditions = append(nameConditions, diskCondition)
		response, err := s.etcd.commitTransaction(ctx, txn)
		if err != nil || response.Succeeded || string(getFirstValue(response)) == string(value) {
			return err
		}
		if string(getFirstValue(response)) != string(previousValue) {
			return fmt.Errorf("%w: another process registered a disk for log node %q", ErrConflict, nodeName)
		}
	}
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

// RecordLogStart returns the exclusions of all log nodes by name. firstVersion exceeds every version that the caller's earlier
// processes have used, also in a write that is still in transit.
func (s *Store) RecordLogStart(ctx context.Context) (records map[string]*metapb.LogExclusions, firstVersion uint64, err error) {
	response, err := s.etcd.commitTransaction(ctx, transaction{onSuccess: []clientv3.Op{
		clientv3.OpGet(logExclusionsPrefix, clientv3.WithPrefix()), clientv3.OpPut(logStartKey, ""),
	}})
	if err != nil {
		return nil, 0, err
	}
	records, firstVersion = map[string]*metapb.LogExclusions{}, uint64(response.Header.Revision)<<exclusionsWriteBits
	for _, pair := range response.Responses[0].GetResponseRange().Kvs {
		name, record := strings.TrimPrefix(string(pair.Key), logExclusionsPrefix), &metapb.LogExclusions{}
		if err := record.UnmarshalVT(pair.Value[min(exclusionsVersionSize, len(pair.Value)):]); err != nil {
			return nil, 0, fmt.Errorf("decode the exclusions of log node %q: %w", name, err)
		}
		records[name], firstVersion = record, max(firstVersion, record.Version+1)
	}
	return records, firstVersion, nil
}

func encodeExclusions(record *metapb.LogExclusions) ([]byte, error) {
	encoded, err := record.MarshalVT()
	return append(binary.BigEndian.AppendUint64(nil, record.Version), encoded...), err
}

// PutLogExclusions replaces a log node's exclusions. It returns ErrConflict if the stored ones have a higher version.
func (s *Store) PutLogExclusions(ctx context.Context, nodeName string, record *metapb.LogExclusions) error {
	encoded, err := encodeExclusions(record)
	if err != nil {
		return err
	}
	key, value := logExclusionsPrefix+nodeName, string(encoded)
	response, err := s.etcd.commitTransaction(ctx, transaction{
		conditions: []clientv3.Cmp{clientv3.Compare(clientv3.Value(key), ">", value)},
		onFailure:  []clientv3.Op{clientv3.OpPut(key, value)},
	})
	if err == nil && response.Succeeded {
		return fmt.Errorf("%w: the exclusions of log node %q have a version above %d", ErrConflict, nodeName, record.Version)
	}
	return err
}
