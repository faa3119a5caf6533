package service

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

func validateName(field, name string) error {
	if backend.CollectionNamePattern.MatchString(name) {
		return nil
	}
	return apierror.NewInvalid("%s: value is %.80q, expected a match of %s", field, name, backend.CollectionNamePattern)
}

func (a *administrator) setAlias(ctx context.Context, request *veclogv1.SetAliasRequest) (*veclogv1.Alias, error) {
	for _, err := range []error{validateName("alias", request.Alias), validateName("collection", request.Collection)} {
		if err != nil {
			return nil, err
		}
	}
	// This fails fast without meta nodes.
	if _, err := a.Collections.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	putAlias := a.Catalog.SetAlias
	if request.IfAbsent {
		putAlias = a.Catalog.CreateAlias
	}
	publisher := aliasPublisher{administrator: a}
	target, err := putAlias(ctx, request.Alias, request.Collection, publisher.publishAliases)
	switch {
	case errors.Is(err, metastore.ErrNotFound):
		return nil, apierror.NewCollectionNotFound(request.Collection)
	case errors.Is(err, metastore.ErrConflict):
		return nil, apierror.New(codes.AlreadyExists, "%v", err)
	case err != nil:
		return nil, fmt.Errorf("set alias %q: %w", request.Alias, err)
	}
	return &veclogv1.Alias{Alias: request.Alias, Collection: target.Name, CollectionId: shard.FormatCollectionID(target.Id)}, publisher.completeChange(ctx)
}

func (a *administrator) deleteAlias(ctx context.Context, request *veclogv1.DeleteAliasRequest) (*veclogv1.DeleteAliasResponse, error) {
	if _, err := a.Collections.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	publisher := aliasPublisher{administrator: a}
	if err := a.Catalog.DeleteAlias(ctx, request.Alias, publisher.publishAliases); err != nil {
		return nil, fmt.Errorf("delete alias %.80q: %w", request.Alias, err)
	}
	return &veclogv1.DeleteAliasResponse{}, publisher.completeChange(ctx)
}

// aliasPublisher serves one call that changes an alias.
type aliasPublisher struct {
	*administrator
	// confirmedGateways is nil before the first success of publishAliases.
	confirmedGateways map[string]*metapb.Node
}

// publishAliases implements metastore.PublishAliases.
func (p *aliasPublisher) publishAliases(ctx context.Context) error {
	state, err := p.Collections.SyncCatalog(ctx)
	if err != nil {
		return err
	}
	unsyncedGateways, confirmedGateways := p.listUnsyncedGateways(ctx, state), maps.Clone(state.Nodes)
	if len(unsyncedGateways) > 0 {
		if err := p.Collections.WaitForAliasLeases(ctx, state.AliasesRevision); err != nil {
			return fmt.Errorf("an unreachable gateway may still use the earlier target of the alias: %w", err)
		}
	}
	maps.DeleteFunc(confirmedGateways, func(_ string, node *metapb.Node) bool { return slices.Contains(unsyncedGateways, node) })
	p.confirmedGateways = confirmedGateways
	return nil
}

// completeChange returns once no gateway, and no client of one, starts a call with an earlier target.
func (p *aliasPublisher) completeChange(ctx context.Context) error {
	if p.confirmedGateways != nil {
		// The change was announced. A gateway that misses it only keeps asking the meta nodes.
		p.listUnsyncedGateways(ctx, &metastore.CatalogState{Nodes: p.confirmedGateways, LiveNodes: p.Catalog.GetState().LiveNodes})
	} else if err := p.publishAliases(ctx); err != nil {
		return err
	}
	return wait.Sleep(ctx, limits.AliasCacheDuration)
}

func (a *administrator) listAliases(ctx context.Context, _ *veclogv1.ListAliasesRequest) (*veclogv1.ListAliasesResponse, error) {
	state, err := a.Collections.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	response := &veclogv1.ListAliasesResponse{}
	for _, name := range slices.Sorted(maps.Keys(state.Aliases)) {
		alias := &veclogv1.Alias{Alias: name, Collection: state.Aliases[name].Collection}
		if target := state.CollectionsByName[alias.Collection]; target != nil {
			alias.CollectionId = shard.FormatCollectionID(target.Id)
		}
		if security.GetGrant(ctx).CoversName(name) {
			response.Aliases = append(response.Aliases, alias)
		}
	}
	return response, nil
}
