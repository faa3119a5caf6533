package metastore

import (
	"context"
	"fmt"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
)

const (
	maxReadBatchKeys      = 32
	maxRunningReadBatches = 4
)

// keyReader combines the reads of single keys that wait for a permit into transactions. A starting node reads a key for each of its
// shards, and a transaction's check of the cluster costs a meta node several times as much as one key (journal/many-elections.md).
//
// Invariant: a batch accepts keys only before it is sent, so each read is linearizable.
type keyReader struct {
	etcd    *etcdConnection
	permits *semaphore.Weighted

	mutex sync.Mutex
	// openBatch is nil or has not been sent.
	openBatch *readBatch
}

// readBatch is sent by the caller that added its first operation.
type readBatch struct {
	operations []clientv3.Op
	// response is set before done is closed, unless the sender has failed.
	response *clientv3.TxnResponse
	done     chan struct{}
}

func newKeyReader(etcd *etcdConnection) *keyReader {
	return &keyReader{etcd: etcd, permits: semaphore.NewWeighted(maxRunningReadBatches)}
}

// readKey is etcdConnection.readRange for one key.
func (r *keyReader) readKey(ctx context.Context, key string) (*clientv3.GetResponse, error) {
	for {
		batch, index := r.addKey(key)
		if index == 0 {
			if err := r.sendBatch(ctx, batch); err != nil {
				return nil, err
			}
		} else {
			select {
			case <-batch.done:
			case <-ctx.Done():
				return nil, fmt.Errorf("meta nodes did not answer: %w", ctx.Err())
			}
		}
		// The sender's error may be the end of its own context, so the other callers try again.
		if batch.response == nil {
			continue
		}
		if err := r.etcd.confirmTerm(ctx, batch.response.Header.RaftTerm); err != nil {
			return nil, err
		}
		result := batch.response.Responses[index].GetResponseRange()
		result.Header = batch.response.Header
		return (*clientv3.GetResponse)(result), nil
	}
}

func (r *keyReader) addKey(key string) (_ *readBatch, index int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.openBatch == nil || len(r.openBatch.operations) == maxReadBatchKeys {
		r.openBatch = &readBatch{done: make(chan struct{})}
	}
	r.openBatch.operations = append(r.openBatch.operations, clientv3.OpGet(key))
	return r.openBatch, len(r.openBatch.operations) - 1
}

// sendBatch leaves the confirmation of the term to each caller, whose context decides whether it is needed.
func (r *keyReader) sendBatch(ctx context.Context, batch *readBatch) error {
	defer close(batch.done)
	err := r.permits.Acquire(ctx, 1)
	r.mutex.Lock()
	if r.openBatch == batch {
		r.openBatch = nil
	}
	r.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("meta nodes did not answer: %w", err)
	}
	defer r.permits.Release(1)
	batch.response, err = r.etcd.commitTransaction(SkipConfirmation(ctx), transaction{onSuccess: batch.operations})
	return err
}
