package metastore

import (
	"context"
	"fmt"
	"maps"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

const (
	// MaxAliasCount bounds the catalog, which every node holds.
	MaxAliasCount = 4096
	// maxAliasTargetCount targets are remembered. The tokens of older ones are invalid.
	maxAliasTargetCount = 64
)

// ResolveName returns the collection that has name, or else the target of the alias with that name, or nil.
func (s *CatalogState) ResolveName(name string) *metapb.Collection {
	if collection := s.CollectionsByName[name]; collection != nil {
		return collection
	}
	return s.CollectionsByName[s.Aliases[name].GetCollection()]
}

// IsAliasTarget reports whether name is an alias that names the collection with collectionID, or did so earlier.
func (s *CatalogState) IsAliasTarget(name string, collectionID uint64) bool {
	alias := s.Aliases[name]
	return alias != nil && s.CollectionsByName[name] == nil &&
		(slices.Contains(alias.TargetIds, collectionID) || s.ResolveName(name).GetId() == collectionID)
}

// CheckNotAlias returns ErrConflict if name is an alias.
func (s *CatalogState) CheckNotAlias(name string) error {
	if alias := s.Aliases[name]; alias != nil && s.CollectionsByName[name] == nil {
		return fmt.Errorf("%w: %q is an alias of collection %q, expected the name of a collection", ErrConflict, name, alias.Collection)
	}
	return nil
}

// checkNotAliasTarget returns ErrInUse if the calls through an alias would fail without the collection that has name.
func (s *CatalogState) checkNotAliasTarget(name string) error {
	for _, aliasName := range slices.Sorted(maps.Keys(s.Aliases)) {
		if s.Aliases[aliasName].Collection == name {
			return fmt.Errorf("%w: collection %q is the target of alias %q; switch or delete the alias first", ErrInUse, name, aliasName)
		}
	}
	return nil
}

// SetAlias creates or switches an alias, and returns its target's name and ID. It returns ErrNotFound if no collection has collectionName, and ErrConflict if one
// has aliasName, or if the cluster can have no further alias. It waits until no dropped collection holds aliasName.
func (c *Catalog) SetAlias(ctx context.Context, aliasName, collectionName string, publish PublishAliases) (target *metapb.Collection, _ error) {
	return c.putAlias(ctx, aliasName, collectionName, publish, true)
}

// CreateAlias is SetAlias, but returns ErrConflict if the alias names another collection.
func (c *Catalog) CreateAlias(ctx context.Context, aliasName, collectionName string, publish PublishAliases) (target *metapb.Collection, _ error) {
	return c.putAlias(ctx, aliasName, collectionName, publish, false)
}

func (c *Catalog) putAlias(ctx context.Context, aliasName, collectionName string, publish PublishAliases, allowsSwitch bool) (target *metapb.Collection, _ error) {
	targetID, err := c.commitAliasChange(ctx, aliasName, publish, func(next *change) error {
		return next.putAlias(aliasName, collectionName, allowsSwitch)
	})
	return &metapb.Collection{Name: collectionName, Id: targetID}, err
}

// putAlias sets resultID to the ID of the target.
func (c *change) putAlias(aliasName, collectionName string, allowsSwitch bool) error {
	previous, target := c.readState.Aliases[aliasName], c.readState.CollectionsByName[collectionName]
	switch c.resultID = target.GetId(); {
	case c.readState.CollectionsByName[aliasName] != nil:
		return fmt.Errorf("%w: %q is the name of a collection", ErrConflict, aliasName)
	case target == nil:
		return ErrNotFound
	case previous != nil && previous.Collection != collectionName && !allowsSwitch:
		return fmt.Errorf("%w: alias %q names another collection", ErrConflict, aliasName)
	case previous == nil && len(c.readState.Aliases) >= MaxAliasCount:
		return fmt.Errorf("%w: the cluster has its limit of %d aliases", ErrConflict, MaxAliasCount)
	case c.readState.nameHolders[aliasName] != 0:
		return errNameReserved
	}
	if alias := c.readState.buildAlias(aliasName, collectionName); !alias.EqualVT(previous) {
		c.putMessage(aliasPrefix+aliasName, alias)
	}
	return nil
}

// buildAlias returns the value of an alias after a switch to collectionName.
func (s *CatalogState) buildAlias(aliasName, collectionName string) *metapb.Alias {
	targetIDs := slices.Clone(s.Aliases[aliasName].GetTargetIds())
	for _, added := range []*metapb.Collection{s.ResolveName(aliasName), s.CollectionsByName[collectionName]} {
		if added != nil {
			targetIDs = append(slices.DeleteFunc(targetIDs, func(id uint64) bool { return id == added.Id }), added.Id)
		}
	}
	return &metapb.Alias{Collection: collectionName, TargetIds: targetIDs[max(0, len(targetIDs)-maxAliasTargetCount):]}
}

// DeleteAlias deletes an alias, if it exists.
func (c *Catalog) DeleteAlias(ctx context.Context, name string, publish PublishAliases) error {
	_, err := c.commitAliasChange(ctx, name, publish, func(next *change) error {
		if next.readState.Aliases[name] != nil {
			next.writes = append(next.writes, clientv3.OpDelete(aliasPrefix+name), clientv3.OpPut(aliasDeletionKey, ""))
		}
		return nil
	})
	return err
}
