package metastore

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
)

const (
	maxBatchOperations = 32
	// These limits also pace the start of a flush node's shards. Thousands of concurrent transactions would delay the renewals of
	// every node's lease, and each loss of a lease moves more shards.
	maxRunningReadBatches  = 4
	maxRunningFenceBatches = 2
)

// operationBatcher combines the operations that wait for a permit into transactions. A starting node has one for each of its
// shards, and a transaction costs a meta node several times as much as one of its operations (journal/many-elections.md).
//
// Invariant: a batch accepts operations only before it is sent, so each is linearizable.
//
// Invariant: the operations of a batch have different keys. etcd evaluates all conditions before the first write, and refuses
// a transaction that may write a key twice.
type operationBatcher struct {
	etcd    *etcdConnection
	permits *semaphore.Weighted

	mutex sync.Mutex
	// openBatch is nil or has not been sent.
	openBatch *operationBatch
}

// operationBatch is sent by the caller that added its first operation.
type operationBatch struct {
	// keys and operations are parallel.
	keys       []string
	operations []clientv3.Op
	// response is set before done is closed, unless the sender has failed.
	response *clientv3.TxnResponse
	done     chan struct{}
}

func newOperationBatcher(etcd *etcdConnection, maxRunningBatches int64) *operationBatcher {
	return &operationBatcher{etcd: etcd, permits: semaphore.NewWeighted(maxRunningBatches)}
}

// readKey is etcdConnection.readRange for one key.
func (b *operationBatcher) readKey(ctx context.Context, key string) (*clientv3.GetResponse, error) {
	response, header, err := b.runOperation(ctx, key, clientv3.OpGet(key))
	if err != nil {
		return nil, err
	}
	result := response.GetResponseRange()
	result.Header = header
	return (*clientv3.GetResponse)(result), nil
}

// commitTransaction is etcdConnection.commitTransaction. No transaction with another key may write a key that txn uses.
func (b *operationBatcher) commitTransaction(ctx context.Context, key string, txn transaction) (*clientv3.TxnResponse, error) {
	response, _, err := b.runOperation(ctx, key, clientv3.OpTxn(txn.conditions, txn.onSuccess, txn.onFailure))
	return (*clientv3.TxnResponse)(response.GetResponseTxn()), err
}

// runOperation may apply operation more than once, and after ctx has ended.
func (b *operationBatcher) runOperation(ctx context.Context, key string, operation clientv3.Op) (*etcdserverpb.ResponseOp, *etcdserverpb.ResponseHeader, error) {
	for {
		batch, index := b.addOperation(key, operation)
		if index == 0 {
			if err := b.sendBatch(ctx, batch); err != nil {
				return nil, nil, err
			}
		} else {
			select {
			case <-batch.done:
			case <-ctx.Done():
				return nil, nil, fmt.Errorf("meta nodes did not answer: %w", ctx.Err())
			}
		}
		// The sender's error may be the end of its own context, so the other callers try again.
		if batch.response == nil {
			continue
		}
		if err := b.etcd.confirmTerm(ctx, batch.response.Header.RaftTerm); err != nil {
			return nil, nil, err
		}
		return batch.response.Responses[index], batch.response.Header, nil
	}
}

func (b *operationBatcher) addOperation(key string, operation clientv3.Op) (_ *operationBatch, index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openBatch == nil || len(b.openBatch.keys) == maxBatchOperations || slices.Contains(b.openBatch.keys, key) {
		b.openBatch = &operationBatch{done: make(chan struct{})}
	}
	batch := b.openBatch
	batch.keys, batch.operations = append(batch.keys, key), append(batch.operations, operation)
	return batch, len(batch.keys) - 1
}

// sendBatch leaves the confirmation of the term to each caller, whose context decides whether it is needed.
func (b *operationBatcher) sendBatch(ctx context.Context, batch *operationBatch) error {
	defer close(batch.done)
	err := b.permits.Acquire(ctx, 1)
	b.mutex.Lock()
	if b.openBatch == batch {
		b.openBatch = nil
	}
	b.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("meta nodes did not answer: %w", err)
	}
	defer b.permits.Release(1)
	batch.response, err = b.etcd.commitTransaction(SkipConfirmation(ctx), transaction{onSuccess: batch.operations})
	return err
}
