package backend

import (
	"context"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// ResolveExpectedID is ResolveName, but fails unless the collection has expectedID or that is empty. Through an alias,
// expectedID can also select an earlier target, if that is in the scope of the caller's API key.
func (c *CollectionCache) ResolveExpectedID(ctx context.Context, name, expectedID string) (*Collection, error) {
	target, err := c.ResolveWriteTarget(ctx, name, expectedID)
	if err == nil && target.ScopeError != nil {
		return nil, target.ScopeError
	}
	return target, err
}

// ResolveWriteTarget is ResolveExpectedID, but for an earlier target outside the scope it returns a private Collection with a ScopeError.
func (c *CollectionCache) ResolveWriteTarget(ctx context.Context, name, expectedID string) (*Collection, error) {
	target, err := c.findExpectedID(ctx, name, expectedID)
	grant := security.GetGrant(ctx)
	if err != nil || expectedID == "" || grant.CoversName(target.Schema.Name) {
		return target, err
	}
	if c.FindCached(name) == target {
		return target, nil
	}
	// The cached catalog may lack a switch back to that target.
	state, err := c.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if state.ResolveName(name).GetId() == target.Schema.Id {
		return target, nil
	}
	restricted := NewCollection(target.Schema)
	restricted.ScopeError = apierror.New(codes.PermissionDenied, "API key %s is limited to %q, and expected_id %s is an earlier target of alias %q",
		grant.KeyID, grant.Collections, target.formattedID, name)
	return restricted, nil
}
