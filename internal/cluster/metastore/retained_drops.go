package metastore

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// CloseCollection drops a collection and keeps it for retention. A flush node then seals its last rows and completes the
// drop's snapshot. It does nothing if the collection is already dropped.
func (c *Catalog) CloseCollection(ctx context.Context, collectionID uint64, retention time.Duration) error {
	return Recovery{c}.applyChange(ctx, func(next *change) error {
		if now := time.Now(); next.basis.checkLive(collectionID) == nil {
			next.putSnapshot(&metapb.CollectionSnapshot{
				Id: collectionID, Name: "drop-" + shard.FormatCollectionID(collectionID), Kind: metapb.SnapshotKind_SNAPSHOT_KIND_DROP,
				Settings: next.basis.getSettings(collectionID), CreateUnixMs: now.UnixMilli(), ExpireUnixMs: now.Add(retention).UnixMilli(),
			})
		}
		return nil
	})
}

// ReleaseName frees the name of a closed collection before its logs have ended. It requires that every gateway has seen the
// collection closed: another would acknowledge, into that collection, writes meant for a new one.
func (r Recovery) ReleaseName(ctx context.Context, schema *metapb.Collection) error {
	return r.applyChange(ctx, func(next *change) error {
		if next.basis.Closed[schema.Id] && next.basis.nameHolders[schema.Name] == schema.Id {
			next.deleteKey(collectionPrefix + schema.Name)
		}
		return nil
	})
}

// PurgeCollection erases everything that has had name: dropped collections, snapshots, unfinished restores, and the live
// collection if it has liveID. It returns ErrNotFound if there is none of these.
func (r Recovery) PurgeCollection(ctx context.Context, name string, liveID uint64) error {
	isFound := false
	// One transaction has room for only a few tombstones. The live collection goes last, so that a retry still finds it.
	for isDone := false; !isDone; {
		if err := r.applyChange(ctx, func(next *change) error {
			records, live := next.basis.ListSnapshotsByName(name), next.basis.CollectionsByName[name]
			restore := next.basis.FindRestoreByName(name)
			isDone, isFound = false, isFound || len(records) > 0 || restore != nil || live != nil && live.Id == liveID
			for _, record := range records {
				if record.ClosesCollection() {
					return r.removeSnapshot(ctx, next, record)
				}
			}
			isDone, next.writes = true, []clientv3.Op{clientv3.OpDelete(snapshotPrefix+name+"/", clientv3.WithPrefix())}
			if restore != nil {
				next.writes = append(next.writes, buildDropOperations(restore.GetSchema().Id)...)
			}
			if live != nil && live.Id == liveID {
				return r.addTombstone(ctx, next, live)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	if !isFound {
		return fmt.Errorf("collection %q: %w", name, ErrNotFound)
	}
	return nil
}
