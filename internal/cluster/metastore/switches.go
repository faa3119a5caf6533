package metastore

import (
	"context"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
)

// maxSwitchedAliasCount keeps a switch, which writes two keys for each alias, below etcd's limit of 128 operations.
const maxSwitchedAliasCount = 48

// Switch promotes the target of a mirror as the successor of its source.
type Switch struct {
	TargetID, TargetEpoch uint64
	// Source is as the mirror has seen it. If it is in this cluster, the catalog must have the same epoch.
	Source writestate.Collection
	// Alias is set to the target, unless it is the target's own name and the source is in another cluster.
	Alias string
	// CheckNames can refuse the names of the collections and aliases that the switch changes.
	CheckNames func(names []string) error
	Publish    PublishAliases
}

// ListAliases returns the sorted names of the aliases of the collection with collectionID.
func (s *CatalogState) ListAliases(collectionID uint64) (names []string) {
	for name := range s.Aliases {
		if s.CollectionsByName[name] == nil && s.ResolveName(name).GetId() == collectionID {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// ValidateSwitch returns the error with which CompleteSwitch would refuse request for another reason than a write state.
func (s *CatalogState) ValidateSwitch(request Switch) error {
	return (&change{readState: s}).putSwitchedAliases(request)
}

func (c *change) putSwitchedAliases(request Switch) error {
	state := c.readState
	if err := state.checkLive(request.TargetID); err != nil {
		return err
	}
	target, source := state.Collections[request.TargetID], state.Collections[request.Source.ID]
	aliases, names := state.ListAliases(request.Source.ID), []string{target.Name, request.Alias}
	if source != nil {
		names = append(names, source.Name)
	}
	if err := request.CheckNames(append(names, aliases...)); err != nil {
		return err
	}
	switch named := state.ResolveName(request.Alias); {
	case source == nil && request.Alias == target.Name:
		return nil
	case state.CollectionsByName[request.Alias] != nil || named != nil && named != source && named != target:
		return fmt.Errorf("%w: %q is the name of a collection, or an alias of another collection than the source", ErrConflict, request.Alias)
	case named == nil && len(aliases) > 0:
		return fmt.Errorf("%w: alias %q does not exist, expected one of the source's aliases %q", ErrConflict, request.Alias, aliases)
	case len(aliases) > maxSwitchedAliasCount:
		return fmt.Errorf("%w: the source has %d aliases, expected at most %d", ErrConflict, len(aliases), maxSwitchedAliasCount)
	case named == nil:
		aliases = []string{request.Alias}
	}
	for _, name := range aliases {
		if err := c.putAlias(name, target.Name, true); err != nil {
			return err
		}
	}
	return nil
}

// CompleteSwitch stores the pending promotion of the target, and returns its epoch. The same transaction retires a source that is in
// this cluster, under the same epoch, and moves all of its aliases. It requires feature version 6.
func (c *Catalog) CompleteSwitch(ctx context.Context, request Switch) (epoch uint64, _ error) {
	listMovedAliases := func(state *CatalogState) []string { return state.ListAliases(request.Source.ID) }
	return c.commitAliasChanges(ctx, listMovedAliases, request.Publish, func(next *change) error {
		if err := next.putSwitchedAliases(request); err != nil {
			return err
		}
		state := next.readState
		target, err := state.getChangeableCopy(request.TargetID, &request.TargetEpoch)
		if err != nil {
			return err
		}
		var nextTarget, nextSource *metapb.WriteState
		if state.Collections[request.Source.ID] == nil {
			nextTarget, err = writestate.Succeed(target, request.Source)
		} else {
			source, sourceErr := state.getChangeableCopy(request.Source.ID, new(request.Source.State.GetEpoch()))
			if sourceErr != nil {
				return sourceErr
			}
			nextTarget, nextSource, err = writestate.Switch(target, source)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrConflict, err)
		}
		if nextSource != nil {
			next.replaceWriteState(request.Source.ID, nextSource)
		}
		next.replaceWriteState(request.TargetID, nextTarget)
		return nil
	})
}
