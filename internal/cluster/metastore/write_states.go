package metastore

import (
	"bytes"
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
)

// WriteStateChange replaces the write state of a collection.
type WriteStateChange struct {
	CollectionID uint64
	// ExpectedEpoch is nil if any epoch may be replaced.
	ExpectedEpoch *uint64
	// Transition applies a function of package writestate to current.
	Transition func(catalog *CatalogState, current writestate.Collection) (*metapb.WriteState, error)
	// Alias, unless it is empty, is set to the collection in the same transaction.
	Alias   string
	Publish PublishAliases
}

// GetCopy returns the collection with collectionID as package writestate sees it.
func (s *CatalogState) GetCopy(collectionID uint64) writestate.Collection {
	return writestate.Collection{Name: s.Collections[collectionID].GetName(), ID: collectionID, State: s.WriteStates[collectionID]}
}

// IsFencedForMove reports whether state is the fence of a switch to another cluster. That switch changes no alias in this cluster, so
// its fence ends the alias leases instead.
func (s *CatalogState) IsFencedForMove(state *metapb.WriteState) bool {
	return state.GetMode() == writestate.Fenced && s.Collections[state.PeerId] == nil
}

// checkWriteStateIsChangeable precedes every transition and every write of a mirror checkpoint.
func (s *CatalogState) checkWriteStateIsChangeable(collectionID uint64) error {
	if err := s.checkLive(collectionID); err != nil || !s.UnverifiedWriteStates[collectionID] {
		return err
	}
	return fmt.Errorf("the metadata was rebuilt, and the write state of collection %q has not been read from its logs yet", s.Collections[collectionID].Name)
}

// getChangeableCopy is GetCopy for a transition. It returns ErrConflict unless expectedEpoch is nil or the current epoch.
func (s *CatalogState) getChangeableCopy(collectionID uint64, expectedEpoch *uint64) (writestate.Collection, error) {
	current := s.GetCopy(collectionID)
	if err := s.checkWriteStateIsChangeable(collectionID); err != nil || expectedEpoch == nil {
		return current, err
	}
	if err := writestate.CheckEpoch(current, *expectedEpoch); err != nil {
		return current, fmt.Errorf("%w: %w", ErrConflict, err)
	}
	return current, nil
}

// SetWriteState stores a pending write state under a new epoch, which it returns. It requires feature version 5, and returns
// ErrNotFound if the collection is dropped, and ErrConflict if the transition is refused.
func (c *Catalog) SetWriteState(ctx context.Context, request WriteStateChange) (epoch uint64, _ error) {
	decide := func(next *change) error {
		current, err := next.readState.getChangeableCopy(request.CollectionID, request.ExpectedEpoch)
		if err != nil {
			return err
		}
		stored, err := request.Transition(next.readState, current)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrConflict, err)
		}
		if request.Alias != "" {
			if err := next.putAlias(request.Alias, current.Name, true); err != nil {
				return err
			}
		}
		next.replaceWriteState(current.ID, stored)
		return nil
	}
	if request.Alias != "" {
		return c.commitAliasChange(ctx, request.Alias, request.Publish, decide)
	}
	return c.commitCall(ctx, decide)
}

// replaceWriteState sets resultID to the new epoch. Only a standby that keeps its source keeps its mirror checkpoint.
func (c *change) replaceWriteState(collectionID uint64, state *metapb.WriteState) {
	if !c.readState.GetCopy(collectionID).HasPeer(state.Mode, state.PeerId) {
		c.deleteKey(formatCollectionKey(mirrorCheckpointPrefix, collectionID))
	}
	c.putPendingWriteState(collectionID, state)
	if c.readState.IsFencedForMove(state) {
		c.writes = append(c.writes, clientv3.OpPut(aliasDeletionKey, ""))
	}
	c.resultID = state.Epoch
}

// putPendingWriteState sets the epoch of state.
func (c *change) putPendingWriteState(collectionID uint64, state *metapb.WriteState) {
	state.Epoch, state.IsPending = uint64(c.readState.Revision)+1, true
	c.putMessage(formatCollectionKey(writeStatePrefix, collectionID), state)
}

// CompleteWriteState records that every log group has the fence of epoch. It returns ErrConflict if the collection has a later one.
func (c *Catalog) CompleteWriteState(ctx context.Context, collectionID, epoch uint64) error {
	return c.updateWriteStateFlags(ctx, collectionID, epoch, func(state *metapb.WriteState) { state.IsPending = false })
}

// SetMirrorStopped sets that flag of a standby. It returns ErrConflict if the collection has a later epoch.
func (c *Catalog) SetMirrorStopped(ctx context.Context, collectionID, epoch uint64, isStopped bool) error {
	return c.updateWriteStateFlags(ctx, collectionID, epoch, func(state *metapb.WriteState) { state.IsMirrorStopped = isStopped })
}

func (c *Catalog) updateWriteStateFlags(ctx context.Context, collectionID, epoch uint64, update func(*metapb.WriteState)) error {
	return c.commitChange(ctx, func(next *change) error {
		if err := next.readState.checkLive(collectionID); err != nil {
			return err
		}
		current := next.readState.WriteStates[collectionID]
		if current.GetEpoch() != epoch {
			return fmt.Errorf("%w: a later call has replaced the write state of epoch %d", ErrConflict, epoch)
		}
		stored := current.CloneVT()
		if update(stored); !stored.EqualVT(current) {
			next.putMessage(formatCollectionKey(writeStatePrefix, collectionID), stored)
		}
		return nil
	})
}

// ListMirrorCheckpointRevisions returns the revision of the last write of each mirror checkpoint, by collection ID.
func (c *Catalog) ListMirrorCheckpointRevisions(ctx context.Context) (map[uint64]int64, error) {
	stored, err := c.store.etcd.readRange(ctx, mirrorCheckpointPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	revisions := map[uint64]int64{}
	for _, entry := range stored.Kvs {
		id, err := parseCollectionID(string(entry.Key[len(mirrorCheckpointPrefix):]))
		if err != nil {
			return nil, err
		}
		revisions[id] = entry.ModRevision
	}
	return revisions, nil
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
		if err := state.checkWriteStateIsChangeable(collectionID); err != nil {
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
