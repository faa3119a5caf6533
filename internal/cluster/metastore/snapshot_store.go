package metastore

import (
	"context"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// SnapshotStore changes snapshots, retained drops and restores. Each method is one decision on the current catalog,
// and all decisions of a cluster are serialized.
type SnapshotStore struct{ *Catalog }

// GetSettings returns what a copy of a collection in s.Collections inherits.
func (s *CatalogState) GetSettings(collectionID uint64) *metapb.CollectionSettings {
	schema := s.ApplyTombstoneRetention(s.Collections[collectionID])
	return (&metapb.CollectionSettings{
		Schema: schema, Index: s.Indexes[collectionID], TextIndex: s.TextIndexes[collectionID], Schedule: s.Schedules[collectionID],
		ImportHistory: s.ImportHistories[collectionID],
	}).CloneVT()
}

// addTombstone ends a collection in readState.Collections.
func (r SnapshotStore) addTombstone(ctx context.Context, next *change, schema *metapb.Collection) error {
	abandonment, _, err := r.store.buildAbandonment(ctx, schema.Id)
	next.writes = append(append(next.writes, abandonment...), buildDropOperations(schema.Id)...)
	if next.readState.nameHolders[schema.Name] != schema.Id {
		// The coordinator completes only the drops that hold a name.
		next.deleteKey(formatCollectionKey(placementPrefix, schema.Id))
	}
	return err
}

// ListUsableFlushNodes returns the sorted names of the live flush nodes that can write to the object store. It omits those
// that reach fewer log nodes than another. It then omits those with failing shards, unless all others are draining, or they are a
// majority: the cause is then in the store.
func (s *CatalogState) ListUsableFlushNodes() (names []string) {
	for name, node := range s.Nodes {
		if node.Role == metapb.RoleFlush && s.LiveNodes[name] && !node.StorageUnreachable {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	minUnreachableCount := uint32(math.MaxUint32)
	for _, name := range names {
		minUnreachableCount = min(minUnreachableCount, s.Nodes[name].UnreachableLogNodeCount)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return s.Nodes[name].UnreachableLogNodeCount > minUnreachableCount })
	working := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return s.Nodes[name].HasFailingShards })
	if 2*len(working) >= len(names) && slices.ContainsFunc(working, func(name string) bool { return !s.Draining[name] }) {
		return working
	}
	return names
}
