package metastore

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// A rebuild of the metadata can lose a change of a write state that the logs have enforced. Every epoch after the rebuild is higher than
// the lost one, so the logs would not refuse a transition from the outdated state:
//
//  1. A standby is promoted, and accepts rows. The rebuilt catalog still has it as a standby.
//  2. Its mirror claims it under a new epoch, and deletes those rows.
//
// Invariant: no write state changes between a rebuild and the comparison with the fences of its logs.

// VerifyWriteState removes one of readState.UnverifiedWriteStates. fences has that of each log group, read after readState.
// It does nothing if the collection's write state has been written since readState.
func (c *Catalog) VerifyWriteState(ctx context.Context, readState *CatalogState, collectionID uint64, fences []record.Fence) error {
	markerKey, stateKey := formatCollectionKey(unverifiedWriteStatePrefix, collectionID), formatCollectionKey(writeStatePrefix, collectionID)
	next := &change{readState: readState}
	next.deleteKey(markerKey)
	var latest record.Fence
	for _, fence := range fences {
		if fence.Epoch > latest.Epoch {
			latest = fence
		}
	}
	if stored := readState.WriteStates[collectionID]; latest.Epoch > stored.GetEpoch() {
		recovered := writestate.RecoverFromFence(stored, latest)
		if peer := readState.Collections[recovered.PeerId]; peer != nil {
			recovered.Peer = peer.Name
		}
		next.putMessage(stateKey, recovered)
		next.deleteKey(formatCollectionKey(mirrorCheckpointPrefix, collectionID))
		next.writes = append(next.writes, clientv3.OpPut(recoveryKey, ""))
	}
	if next.err != nil {
		return next.err
	}
	// This is no commitChange, because those of all collections would conflict with each other.
	conditions := []clientv3.Cmp{clientv3.Compare(clientv3.CreateRevision(markerKey), ">", 0), requireNoWriteAfter(stateKey, readState.Revision)}
	_, err := c.store.etcd.commitTransaction(ctx, transaction{conditions: conditions, onSuccess: next.writes})
	return err
}
