package metastore

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// maxBatchSize single-key writes leave room for one tombstone below etcd's limit of 128 operations in a transaction.
const maxBatchSize = 64

// errNameReserved makes a decision wait for the next change of the catalog.
var errNameReserved = errors.New("the name is reserved for a dropped collection")

// change collects the writes of one decision.
type change struct {
	// readState is the catalog that the writes are applied to.
	readState  *CatalogState
	writes     []clientv3.Op
	conditions []clientv3.Cmp
	err        error
	// The remaining fields belong to commitCall. isResumed means that a decision with isPartial has committed.
	isPartial, isResumed bool
	resultID             uint64
}

func (c *change) putMessage(key string, message interface{ MarshalVT() ([]byte, error) }) {
	value, err := message.MarshalVT()
	c.writes, c.err = append(c.writes, clientv3.OpPut(key, string(value))), errors.Join(c.err, err)
}

func (c *change) deleteKey(key string) { c.writes = append(c.writes, clientv3.OpDelete(key)) }

// commitChange commits the writes of decide unless the collections, aliases, snapshots or restores have changed since its
// readState, in which case it calls decide again. That change may be its own, so decide must recognize its result. When it
// returns nil, the catalog shows the result.
func (c *Catalog) commitChange(ctx context.Context, decide func(*change) error) error {
	for {
		readState, err := c.Sync(ctx)
		if err != nil {
			return err
		}
		next := &change{readState: readState}
		if err = decide(next); errors.Is(err, errNameReserved) {
			if _, waitErr := c.WaitUntil(ctx, func(current *CatalogState) bool { return current != readState }); waitErr != nil {
				return fmt.Errorf("%w: %w", err, waitErr)
			}
			continue
		}
		if err = errors.Join(err, next.err); err != nil || len(next.writes) == 0 {
			return err
		}
		conditions := append(next.conditions, requireNoWriteAfter(recoveryKey, readState.Revision))
		for _, prefix := range []string{collectionPrefix, aliasPrefix, tombstonePrefix, recoveryFencePrefix} {
			conditions = append(conditions, requireNoWriteAfter(prefix, readState.Revision).WithPrefix())
		}
		next.writes = append(next.writes, clientv3.OpPut(recoveryKey, ""))
		response, err := c.store.etcd.commitTransaction(ctx, transaction{conditions: conditions, onSuccess: next.writes})
		if err != nil {
			return err
		}
		if response.Succeeded {
			_, err := c.WaitUntil(ctx, func(current *CatalogState) bool { return current.Revision >= response.Header.Revision })
			return err
		}
	}
}
