package metastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Recovery changes snapshots, retained drops and restores. Each method is one decision on the current catalog,
// and all decisions of a cluster are serialized.
type Recovery struct{ *Catalog }

// errNameReserved makes a decision wait for the next change of the catalog.
var errNameReserved = errors.New("the name is reserved for a dropped collection")

// change collects the writes of one decision.
type change struct {
	// basis is the catalog that the writes are applied to.
	basis  *Snapshot
	writes []clientv3.Op
	err    error
}

func (c *change) putMessage(key string, message interface{ MarshalVT() ([]byte, error) }) {
	value, err := message.MarshalVT()
	c.writes, c.err = append(c.writes, clientv3.OpPut(key, string(value))), errors.Join(c.err, err)
}

func (c *change) deleteKey(key string) { c.writes = append(c.writes, clientv3.OpDelete(key)) }

// applyChange commits the writes of decide unless the collections, snapshots or restores have changed since its basis, in
// which case it calls decide again. That change may be its own, so decide must recognize its result. When it returns nil,
// the catalog shows the result.
func (r Recovery) applyChange(ctx context.Context, decide func(*change) error) error {
	if err := r.RequireFeatureVersion(ctx, feature.Version2, "a snapshot, purge or restore"); err != nil {
		return err
	}
	for {
		basis, err := r.Sync(ctx)
		if err != nil {
			return err
		}
		next := &change{basis: basis}
		if err = decide(next); errors.Is(err, errNameReserved) {
			if _, waitErr := r.WaitUntil(ctx, func(current *Snapshot) bool { return current != basis }); waitErr != nil {
				return fmt.Errorf("%w: %w", err, waitErr)
			}
			continue
		}
		if err = errors.Join(err, next.err); err != nil || len(next.writes) == 0 {
			return err
		}
		conditions := []clientv3.Cmp{requireNoWriteAfter(recoveryKey, basis.Revision)}
		for _, prefix := range []string{collectionPrefix, aliasPrefix, tombstonePrefix, freezePrefix} {
			conditions = append(conditions, requireNoWriteAfter(prefix, basis.Revision).WithPrefix())
		}
		response, err := r.store.etcd.commitTransaction(ctx, transaction{conditions: conditions, onSuccess: append(next.writes, clientv3.OpPut(recoveryKey, ""))})
		if err != nil {
			return err
		}
		if response.Succeeded {
			_, err := r.WaitUntil(ctx, func(current *Snapshot) bool { return current.Revision >= response.Header.Revision })
			return err
		}
	}
}

// getSettings returns what a copy of a collection in s.Collections inherits.
func (s *Snapshot) getSettings(collectionID uint64) *metapb.CollectionSettings {
	return (&metapb.CollectionSettings{Schema: s.Collections[collectionID], Index: s.Indexes[collectionID], Schedule: s.Schedules[collectionID]}).CloneVT()
}

// addTombstone ends a collection in basis.Collections.
func (r Recovery) addTombstone(ctx context.Context, next *change, schema *metapb.Collection) error {
	abandonment, _, err := r.store.buildAbandonment(ctx, schema.Id)
	next.writes = append(append(next.writes, abandonment...), buildDropOperations(schema.Id)...)
	if next.basis.nameHolders[schema.Name] != schema.Id {
		// The coordinator completes only the drops that hold a name.
		next.deleteKey(formatCollectionKey(placementPrefix, schema.Id))
	}
	return err
}

// DeleteExpired deletes the snapshots and abandons the restores that have expired at now.
func (r Recovery) DeleteExpired(ctx context.Context, now time.Time) error {
	for r.Snapshot().HasExpired(now) {
		if err := r.applyChange(ctx, func(next *change) error {
			if record := next.basis.findExpiredSnapshot(now); record != nil {
				return r.removeSnapshot(ctx, next, record)
			}
			if restore := next.basis.findExpiredRestore(now); restore != nil {
				next.writes = buildDropOperations(restore.GetSchema().Id)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// HasExpired reports whether Recovery.DeleteExpired has work.
func (s *Snapshot) HasExpired(now time.Time) bool {
	return s.findExpiredSnapshot(now) != nil || s.findExpiredRestore(now) != nil
}

// findExpiredSnapshot skips a snapshot that is being restored.
func (s *Snapshot) findExpiredSnapshot(now time.Time) *metapb.CollectionSnapshot {
	for _, record := range s.CollectionSnapshots {
		if record.ExpireUnixMs != 0 && record.ExpireUnixMs <= now.UnixMilli() &&
			s.findRestore(func(restore *metapb.Restore) bool { return restore.SnapshotId == record.Id }) == nil {
			return record
		}
	}
	return nil
}

// findExpiredRestore includes a restore whose snapshot was deleted.
func (s *Snapshot) findExpiredRestore(now time.Time) *metapb.Restore {
	return s.findRestore(func(restore *metapb.Restore) bool {
		return restore.ExpireUnixMs <= now.UnixMilli() || restore.SnapshotId != 0 && s.CollectionSnapshots[restore.SnapshotId] == nil
	})
}

// ListUsableFlushNodes returns the sorted names of the live flush nodes that can write to the object store.
func (s *Snapshot) ListUsableFlushNodes() (names []string) {
	for name, node := range s.Nodes {
		if node.Role == metapb.RoleFlush && s.LiveNodes[name] && !node.StorageUnreachable {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
