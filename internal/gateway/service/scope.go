package service

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/ticket"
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

// hasRecordedOutcome reports whether the retry tables identify the attempts of request and hold the outcome of its rows.
func hasRecordedOutcome(request WriteRequest) bool {
	deletion, _ := request.(*veclogv1.DeleteRequest)
	return (request.GetRequestId() != "" || request.GetProducer() != nil) && deletion.GetFilter() == ""
}

// findRecordedOutcome serves a write to an earlier target of an alias that is outside the caller's scope, or has fenced parent. It writes nothing, but
// succeeds if an earlier attempt has committed. With a parent, it first ends the other attempts, so that a call without a
// committed row can move to the current target (journal/bugs/scoped-ticket-denied.md).
func (w *Writer) findRecordedOutcome(ctx context.Context, target *backend.Collection, request WriteRequest, parent *record.WriteID) (*veclogv1.WriteResponse, error) {
	if parent != nil {
		if err := w.commitSequenceFence(ctx, target, parent.Producer, parent.Sequence+1); err != nil {
			return nil, apierror.RefuseAllRows(err, countWrittenRows(request))
		}
	}
	response, err := w.writeToTarget(ctx, target, request, parent)
	if err == nil {
		return response, nil
	}
	failure := apierror.Convert(err)
	if parent != nil && w.isUnrecordedCall(request, err) {
		current, err := w.resolveBinding(ctx, request.GetCollection())
		if err != nil {
			return nil, apierror.RefuseAllRows(err, countWrittenRows(request))
		}
		return nil, w.newSwitchError(request.GetCollection(), target.Schema.Id, current)
	}
	if failure.Code == codes.FailedPrecondition && target.ScopeError != nil {
		failure.Code, failure.Message = codes.PermissionDenied, target.ScopeError.Error()
		if request.GetProducer() != nil {
			// A client library then resolves the alias again, unless it has written a row.
			failure.Code = codes.NotFound
		}
	}
	return nil, failure
}

// isUnrecordedCall reports whether err shows that no attempt of request has committed a row. The retry tables may have forgotten an old call.
func (w *Writer) isUnrecordedCall(request WriteRequest, err error) bool {
	return apierror.Convert(err).IsUnrecorded && getSentRetryAge(request)+w.getTransitTime(request, clock.Now()) < limits.MaxRetryAge
}

// hasSwitchedSinceTicket reports whether the alias of request has changed since its ticket, which is valid, was issued.
func (w *Writer) hasSwitchedSinceTicket(ctx context.Context, request WriteRequest) (bool, error) {
	sent, _ := ticket.Decode(request.GetWriteTicket().Value)
	if w.Catalog.GetState().AliasRevisions[request.GetCollection()] > sent.AliasRevision {
		return true, nil
	}
	state, err := w.Collections.SyncCatalog(ctx)
	return err == nil && state.AliasRevisions[request.GetCollection()] != sent.AliasRevision, err
}
