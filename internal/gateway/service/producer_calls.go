package service

import (
	"context"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

func (w *Writer) getWriteTicket(ctx context.Context, request *veclogv1.GetWriteTicketRequest) (*veclogv1.GetWriteTicketResponse, error) {
	if request.Collection != "" {
		if _, err := w.Collections.ResolveName(ctx, request.Collection); err != nil {
			return nil, err
		}
	}
	return &veclogv1.GetWriteTicketResponse{
		WriteTicket: w.identities.IssueTicket(), AcceptsProducerWithRequestId: w.Catalog.GetState().FeatureVersion >= feature.Version6,
	}, nil
}

func (w *Writer) closeProducer(ctx context.Context, request *veclogv1.CloseProducerRequest) (*veclogv1.CloseProducerResponse, error) {
	if size, expected := len(request.ProducerId), len(record.ProducerID{}); size != expected {
		return nil, apierror.NewInvalid("producer_id: value has %d bytes, expected %d", size, expected)
	}
	if record.ProducerID(request.ProducerId) == record.AllProducers {
		return nil, apierror.NewInvalid("producer_id: value %q is reserved", request.ProducerId)
	}
	target, err := w.resolveCloseTarget(ctx, request)
	if err != nil {
		return nil, err
	}
	return &veclogv1.CloseProducerResponse{}, w.identities.CloseProducer(ctx, target, record.ProducerID(request.ProducerId), request.HasNoAbandonedWrites)
}

// resolveCloseTarget also finds a collection by its ID alone if that is in the caller's scope. The producer may have written to it
// under another name, or through an alias that has been deleted and can be set again. It returns NOT_FOUND only if no attempt can
// commit there any more, which the clients rely on.
func (w *Writer) resolveCloseTarget(ctx context.Context, request *veclogv1.CloseProducerRequest) (*backend.Collection, error) {
	target, err := w.Collections.ResolveWriteTarget(ctx, request.Collection, request.ExpectedId)
	if err == nil || apierror.Convert(err).Code != codes.NotFound {
		return target, err
	}
	id, _ := backend.ParseExpectedID(request.ExpectedId) // ResolveWriteTarget has validated it.
	state, grant := w.Catalog.GetState(), security.GetGrant(ctx)
	schema := state.Collections[id]
	if schema == nil || state.IsDropped(id) {
		return nil, err
	}
	if !grant.CoversName(schema.Name) {
		return nil, apierror.New(codes.PermissionDenied, "API key %s is limited to %q, and %q does not select expected_id %s; repeat the call once it does, or with a key for that collection",
			grant.KeyID, grant.Collections, request.Collection, request.ExpectedId)
	}
	return w.Collections.GetState(schema), nil
}
