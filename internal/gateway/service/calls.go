package service

import (
	"context"
	"errors"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

func (a *administrator) beginCall(ctx context.Context, _ *veclogv1.BeginCallRequest) (*veclogv1.BeginCallResponse, error) {
	// This fails fast without meta nodes.
	if _, err := a.Collections.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	id, err := a.SnapshotStore.BeginCall(ctx)
	return &veclogv1.BeginCallResponse{CallId: id}, err
}

// getCallID returns the call_id that the caller has sent, or "".
func getCallID(ctx context.Context) string {
	return strings.Join(metadata.ValueFromIncomingContext(ctx, veclogv1.CallIDKey), ",")
}

// skipConfirmation is for the methods with which an operator repairs a cluster whose log nodes are all down.
func skipConfirmation(method *Method) *Method {
	handle := method.handle
	method.handle = func(ctx context.Context, request decode.Request) (Response, error) {
		return handle(metastore.SkipConfirmation(ctx), request)
	}
	return method
}

// acceptCallID makes method attach the call_id of a request to its changes of the catalog.
func (a *administrator) acceptCallID(method *Method) *Method {
	handle := method.handle
	method.handle = func(ctx context.Context, request decode.Request) (Response, error) {
		id := getCallID(ctx)
		if id == "" {
			return handle(ctx, request)
		}
		encoded, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(method.name), request)
		if err != nil {
			return nil, apierror.NewInvalid("%v", err)
		}
		ctx = metastore.AttachCall(ctx, metastore.Call{ID: id, RequestHash: xxhash.Sum64(encoded)})
		response, err := handle(ctx, request)
		if err != nil && !apierror.Convert(err).IsRetryable() {
			// A refusal is final only once no other attempt can take effect.
			if isApplied, endErr := a.SnapshotStore.EndCall(ctx); endErr != nil {
				err = endErr
			} else if isApplied {
				// If another attempt caused the refusal, this returns its result.
				if result, resultErr := handle(ctx, request); resultErr == nil || apierror.Convert(resultErr).IsRetryable() {
					return result, resultErr
				}
			}
		}
		if errors.Is(err, metastore.ErrCallEnded) {
			return nil, apierror.New(codes.FailedPrecondition, "%v", err)
		}
		return response, err
	}
	return method
}
