package metastore

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	erasureClockKey = "/veclog/erasure-clock"
	// erasureClockFormat holds the fields of an ErasureClockRecord in Unix milliseconds. The fixed width of the first makes bytewise order numeric.
	erasureClockFormat = "%016x/%d"
)

// ErasureClockRecord is a reading of the flush nodes' erasure clock, and of its writer's wall clock at the same moment.
type ErasureClockRecord struct {
	Time, WallTime time.Time
}

// GetErasureClock returns the zero value if no record is stored.
func (s *Store) GetErasureClock(ctx context.Context) (ErasureClockRecord, error) {
	stored, err := s.etcd.readRange(ctx, erasureClockKey)
	if err != nil || stored.Count == 0 {
		return ErasureClockRecord{}, err
	}
	return decodeErasureClock(stored.Kvs[0].Value)
}

// RaiseErasureClock stores record unless the stored one has a later Time, and returns the record that is stored afterwards.
func (s *Store) RaiseErasureClock(ctx context.Context, record ErasureClockRecord) (ErasureClockRecord, error) {
	value := fmt.Sprintf(erasureClockFormat, record.Time.UnixMilli(), record.WallTime.UnixMilli())
	response, err := s.etcd.commitTransaction(ctx, transaction{
		conditions: []clientv3.Cmp{clientv3.Compare(clientv3.Value(erasureClockKey), ">", value)},
		onSuccess:  []clientv3.Op{clientv3.OpGet(erasureClockKey)},
		onFailure:  []clientv3.Op{clientv3.OpPut(erasureClockKey, value)},
	})
	if err != nil || !response.Succeeded {
		return record, err
	}
	return decodeErasureClock(getFirstValue(response))
}

func decodeErasureClock(value []byte) (ErasureClockRecord, error) {
	var millis, wallMillis int64
	if _, err := fmt.Sscanf(string(value), erasureClockFormat, &millis, &wallMillis); err != nil {
		return ErasureClockRecord{}, fmt.Errorf("decode the erasure clock %q: %w", value, err)
	}
	return ErasureClockRecord{Time: time.UnixMilli(millis), WallTime: time.UnixMilli(wallMillis)}, nil
}
