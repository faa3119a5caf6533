package metastore

import (
	"bytes"
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// WriteStateChange replaces the write state of a collection.
type WriteStateChange struct {
	CollectionID uint64
	// Next has no epoch.
	Next *metapb.WriteState
	// Check can refuse the change. Its argument is nil for a collection that has never had a write state.
	Check func(current *metapb.WriteState) error
	// Alias, unless it is empty, is set to the collection in the same transaction.
	Alias   string
	Publish PublishAliases
}

// SetWriteState stores a pending write state under a new epoch, which it returns. It requires feature version 5, and returns
// ErrNotFound if the collection is dropped. Only a standby that keeps its source keeps its mirror checkpoint.
func (c *Catalog) SetWriteState(ctx context.Context, request WriteStateChange) (epoch uint64, _ error) {
	decide := func(next *change) error {
		state, id := next.readState, request.CollectionID
		if err := state.checkLive(id); err != nil {
			return err
		}
		current, stored := state.WriteStates[id], request.Next.CloneVT()
		if err := request.Check(current); err != nil {
			return err
		}
		if request.Alias != "" {
			if err := next.putAlias(request.Alias, state.Collections[id].Name, true); err != nil {
				return err
			}
		}
		next.putPendingWriteState(id, stored)
		next.resultID = stored.Epoch
		if current.GetMode() != stored.Mode || current.GetPeerId() != stored.PeerId {
			next.deleteKey(formatCollectionKey(mirrorCheckpointPrefix, id))
		}
		return nil
	}
	if request.Alias != "" {
		return c.commitAliasChange(ctx, request.Alias, request.Publish, decide)
	}
	return c.commitCall(ctx, decide)
}

// putPendingWriteState sets the epoch of state.
func (c *change) putPendingWriteState(collectionID uint64, state *metapb.WriteState) {
	state.Epoch, state.IsPending = uint64(c.readState.Revision)+1, true
	c.putMessage(formatCollectionKey(writeStatePrefix, collectionID), state)
}

// CompleteWriteState records that every log group has the fence of epoch. It returns ErrConflict if the collection has a later one.
func (c *Catalog) CompleteWriteState(ctx context.Context, collectionID, epoch uint64) error {
	return c.commitChange(ctx, func(next *change) error {
		if err := next.readState.checkLive(collectionID); err != nil {
			return err
		}
		stored := next.readState.WriteStates[collectionID].CloneVT()
		if stored.GetEpoch() != epoch {
			return fmt.Errorf("%w: a later call has replaced the write state of epoch %d", ErrConflict, epoch)
		}
		if stored.IsPending {
			stored.IsPending = false
			next.putMessage(formatCollectionKey(writeStatePrefix, collectionID), stored)
		}
		return nil
	})
}

// UpdateMirrorCheckpoint stores checkpoint unless it is empty, and returns the stored one. It returns ErrConflict unless the
// collection is a standby whose mirror has producerID.
func (c *Catalog) UpdateMirrorCheckpoint(ctx context.Context, collectionID uint64, producerID, checkpoint []byte) (stored []byte, _ error) {
	key := formatCollectionKey(mirrorCheckpointPrefix, collectionID)
	for {
		state, err := c.Sync(ctx)
		if err != nil {
			return nil, err
		}
		if err := state.checkLive(collectionID); err != nil {
			return nil, err
		}
		if len(producerID) == 0 || !bytes.Equal(state.WriteStates[collectionID].GetMirrorProducerId(), producerID) {
			return nil, fmt.Errorf("%w: collection %q was promoted, or another mirror has taken it over", ErrConflict, state.Collections[collectionID].Name)
		}
		txn := transaction{
			conditions: []clientv3.Cmp{requireNotDropped(collectionID), requireNoWriteAfter(formatCollectionKey(writeStatePrefix, collectionID), state.Revision)},
			onSuccess:  []clientv3.Op{clientv3.OpGet(key)},
		}
		if len(checkpoint) > 0 {
			txn.onSuccess[0] = clientv3.OpPut(key, string(checkpoint))
		}
		switch response, err := c.store.etcd.commitTransaction(ctx, txn); {
		case err != nil:
			return nil, err
		case response.Succeeded && len(checkpoint) > 0:
			return checkpoint, nil
		case response.Succeeded:
			return getFirstValue(response), nil
		}
	}
}
