package service

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// listAccessedNames returns the collections and aliases that request names. isScoped is false for a request that concerns
// the whole cluster, and so for any new one that is not listed here and has no collection field.
func listAccessedNames(request decode.Request) (names []string, isScoped bool) {
	switch request := request.(type) {
	case *veclogv1.ListCollectionsRequest, *veclogv1.ListAliasesRequest:
		// Their handlers filter the result.
		return nil, true
	case *veclogv1.BeginCallRequest:
		return nil, true
	case *veclogv1.ListSnapshotsRequest:
		return []string{request.Collection}, request.Collection != ""
	case *veclogv1.CreateCollectionRequest:
		return []string{request.Name}, true
	case *veclogv1.DescribeCollectionRequest:
		return []string{request.Name}, true
	case *veclogv1.DropCollectionRequest:
		return []string{request.Name}, true
	case *veclogv1.UndropCollectionRequest:
		return []string{request.Name, cmp.Or(request.TargetName, request.Name)}, true
	case *veclogv1.RestoreSnapshotRequest:
		return []string{request.Collection, cmp.Or(request.TargetName, request.Collection)}, true
	case *veclogv1.SetAliasRequest:
		return []string{request.Alias, request.Collection}, true
	case *veclogv1.SetWriteStateRequest:
		return []string{request.Collection, cmp.Or(request.SwitchAlias, request.Collection)}, true
	case *veclogv1.CompleteSwitchRequest:
		return []string{request.Collection, request.Alias}, true
	case *veclogv1.DeleteAliasRequest:
		return []string{request.Alias}, true
	case *veclogv1.GetWriteTicketRequest:
		// A ticket without a collection holds only clock readings, and grants nothing.
		if request.Collection == "" {
			return nil, true
		}
		return []string{request.Collection}, true
	case interface{ GetCollection() string }:
		return []string{request.GetCollection()}, true
	}
	return nil, false
}

// CheckScope denies a request that reaches beyond the collections of the caller's API key.
func CheckScope(ctx context.Context, request decode.Request) error {
	grant := security.GetGrant(ctx)
	if !grant.IsScoped() {
		return nil
	}
	names, isScoped := listAccessedNames(request)
	if !isScoped {
		return apierror.New(codes.PermissionDenied, "API key %s is limited to %q, and this call concerns the whole cluster", grant.KeyID, grant.Collections)
	}
	for _, name := range names {
		if !grant.CoversName(name) {
			return apierror.New(codes.PermissionDenied, "API key %s is limited to %q, and this call names %.80q", grant.KeyID, grant.Collections, name)
		}
	}
	return nil
}

// denyUnrecordedWrite converts the error of a write to an earlier target of an alias that is outside the caller's scope.
// Such a write changes nothing, and succeeds only if the retry tables hold all of its rows.
func denyUnrecordedWrite(target *backend.Collection, request WriteRequest, err error) error {
	failure := apierror.Convert(err)
	if failure.Code == codes.FailedPrecondition {
		failure.Code, failure.Message = codes.PermissionDenied, target.ScopeError.Error()
		if request.GetProducer() != nil && request.GetRequestId() == "" {
			// A client library then resolves the alias again, unless it has written a row.
			failure.Code = codes.NotFound
		}
	}
	return failure
}
