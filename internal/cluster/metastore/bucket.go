package metastore

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// bucketKey holds the ID of the cluster's object store. It is written once.
const bucketKey = "/veclog/bucket"

// bucketClaimKey exists for LeaseTTL after a flush node has begun to claim an object store.
const bucketClaimKey = "/veclog/bucket-claim"

const bucketClaimPollInterval = 20 * time.Millisecond

// WaitForBucketClaimLock returns once an object store is registered, or the caller alone may claim one for LeaseTTL. A store can take
// seconds to settle concurrent conditional writes of one key. Safety does not depend on the lock.
func (s *Store) WaitForBucketClaimLock(ctx context.Context) error {
	isUnclaimed := []clientv3.Cmp{requireAbsent(bucketKey), requireAbsent(bucketClaimKey)}
	for {
		response, err := s.etcd.commitTransaction(ctx, transaction{conditions: isUnclaimed, onFailure: []clientv3.Op{clientv3.OpGet(bucketKey)}})
		if err != nil || !response.Succeeded && len(getFirstValue(response)) > 0 {
			return err
		}
		if response.Succeeded {
			lease, err := s.etcd.grantLease(ctx)
			if err != nil {
				return err
			}
			lock := clientv3.OpPut(bucketClaimKey, "", clientv3.WithLease(lease.ID))
			if response, err := s.etcd.commitTransaction(ctx, transaction{conditions: isUnclaimed, onSuccess: []clientv3.Op{lock}}); err != nil || response.Succeeded {
				return err
			}
		}
		if err := wait.Sleep(ctx, bucketClaimPollInterval); err != nil {
			return err
		}
	}
}

// GetBucketID reads the ID of the cluster's object store linearizably. It returns "" if none is registered.
func (s *Store) GetBucketID(ctx context.Context) (string, error) {
	stored, err := s.etcd.readRange(ctx, bucketKey)
	if err != nil || stored.Count == 0 {
		return "", err
	}
	return string(stored.Kvs[0].Value), nil
}

// RegisterBucketID stores bucketID unless an object store is registered, and returns the stored ID.
func (s *Store) RegisterBucketID(ctx context.Context, bucketID string) (string, error) {
	response, err := s.etcd.commitTransaction(ctx, buildPutIfAbsent(bucketKey, []byte(bucketID)))
	if err != nil {
		return "", err
	}
	if !response.Succeeded {
		return string(getFirstValue(response)), nil
	}
	return bucketID, nil
}
