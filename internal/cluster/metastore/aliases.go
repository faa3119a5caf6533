package metastore

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// MaxAliasCount bounds the catalog, which every node holds.
	MaxAliasCount = 4096
	// maxAliasTargetCount targets are remembered. The tokens of older ones are invalid.
	maxAliasTargetCount = 64
)

// ResolveName returns the collection that has name, or else the target of the alias with that name, or nil.
func (s *Snapshot) ResolveName(name string) *metapb.Collection {
	if collection := s.CollectionsByName[name]; collection != nil {
		return collection
	}
	return s.CollectionsByName[s.Aliases[name].GetCollection()]
}

// IsAliasTarget reports whether name is an alias that names the collection with collectionID, or did so earlier.
func (s *Snapshot) IsAliasTarget(name string, collectionID uint64) bool {
	alias := s.Aliases[name]
	return alias != nil && s.CollectionsByName[name] == nil &&
		(slices.Contains(alias.TargetIds, collectionID) || s.ResolveName(name).GetId() == collectionID)
}

// SetAlias creates or switches an alias. It returns ErrNotFound if no collection has collectionName, and ErrConflict if one
// has aliasName, or if the cluster can have no further alias.
func (c *Catalog) SetAlias(ctx context.Context, aliasName, collectionName string) (target *metapb.Collection, err error) {
	if err := c.RequireFeatureVersion(ctx, feature.Version2, "an alias"); err != nil {
		return nil, err
	}
	for {
		snapshot, err := c.Sync(ctx)
		if err != nil {
			return nil, err
		}
		previous, target := snapshot.Aliases[aliasName], snapshot.CollectionsByName[collectionName]
		switch {
		case snapshot.CollectionsByName[aliasName] != nil:
			return nil, fmt.Errorf("%w: %q is the name of a collection", ErrConflict, aliasName)
		case target == nil:
			return nil, ErrNotFound
		case previous == nil && len(snapshot.Aliases) >= MaxAliasCount:
			return nil, fmt.Errorf("%w: the cluster has its limit of %d aliases", ErrConflict, MaxAliasCount)
		}
		targetIDs := slices.Clone(previous.GetTargetIds())
		for _, added := range []*metapb.Collection{snapshot.ResolveName(aliasName), target} {
			if added != nil {
				targetIDs = append(slices.DeleteFunc(targetIDs, func(id uint64) bool { return id == added.Id }), added.Id)
			}
		}
		value, err := (&metapb.Alias{Collection: collectionName, TargetIds: targetIDs[max(0, len(targetIDs)-maxAliasTargetCount):]}).MarshalVT()
		if err != nil {
			return nil, err
		}
		key := aliasPrefix + aliasName
		response, err := c.store.etcd.commitTransaction(ctx, transaction{
			conditions: []clientv3.Cmp{
				requireNoWriteAfter(key, snapshot.Revision), requireNoWriteAfter(collectionPrefix+aliasName, snapshot.Revision),
				requireNotDropped(target.Id), requireNotClosed(target),
			},
			onSuccess: []clientv3.Op{clientv3.OpPut(key, string(value))},
		})
		if err != nil || response.Succeeded {
			return target, err
		}
	}
}

// DeleteAlias deletes an alias, if it exists. A delayed attempt cannot delete a successor.
func (c *Catalog) DeleteAlias(ctx context.Context, name string) error {
	for {
		snapshot, err := c.Sync(ctx)
		if err != nil || snapshot.Aliases[name] == nil {
			return err
		}
		if _, err := c.store.etcd.commitTransaction(ctx, transaction{
			conditions: []clientv3.Cmp{requireNoWriteAfter(aliasPrefix+name, snapshot.Revision)},
			onSuccess:  []clientv3.Op{clientv3.OpDelete(aliasPrefix + name)},
		}); err != nil {
			return err
		}
	}
}
