package service

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/identity"
)

// A switch copies rows, but not the retry tables of the logs. A resend that resolves its alias again would therefore be new:
//
//  1. A call with a request_id inserts k in the source.
//  2. Another call deletes k, and the alias is switched.
//  3. The first call is resent, and inserts k in the successor.
//
// So for one retry window after a switch, a write with a request_id first asks the retry tables of the predecessors in this cluster,
// and writes only the rows that none of them has committed. A producer needs no such lookup, because it always sends expected_id.

// writeToSuccessor is writeToTarget for a request with a request_id.
func (w *Writer) writeToSuccessor(ctx context.Context, target *backend.Collection, request WriteRequest, attempt *identity.Attempt) (*veclogv1.WriteResponse, error) {
	all, recent := w.Collections.ListPredecessors(target)
	response, err := w.writeUncommittedRows(ctx, target, recent, request, attempt)
	if err != nil && len(all) > len(recent) && apierror.Convert(err).Code == codes.InvalidArgument {
		// Resends can keep a request_id for longer than one window. The target has then bound it to fewer rows, or to none.
		return w.writeUncommittedRows(ctx, target, all, request, attempt)
	}
	return response, err
}

func (w *Writer) writeUncommittedRows(ctx context.Context, target *backend.Collection, predecessors []*backend.Collection,
	request WriteRequest, attempt *identity.Attempt,
) (*veclogv1.WriteResponse, error) {
	if len(predecessors) == 0 {
		return w.writeToTarget(ctx, target, request, attempt)
	}
	if isFilterDelete(request) {
		if err := w.inheritFilterDelete(ctx, target, predecessors, request.(*veclogv1.DeleteRequest), attempt); err != nil {
			return nil, err
		}
		return w.writeToTarget(ctx, target, request, attempt)
	}
	rowCount := countWrittenRows(request)
	response, uncommitted, err := w.findCommittedRows(ctx, predecessors[0], request, attempt)
	switch {
	case err != nil:
		return nil, apierror.RefuseAllRows(err, rowCount)
	case response != nil:
		w.identities.BindInheritedRequestID(ctx, target, attempt)
		// Every read of the successor includes the rows that the switch has copied.
		response.Position = token.Token{CollectionID: target.Schema.Id}.Encode()
		return response, nil
	case len(uncommitted) == rowCount:
		return w.writeUncommittedRows(ctx, target, predecessors[1:], request, attempt)
	}
	if response, err = w.writeUncommittedRows(ctx, target, predecessors[1:], selectRows(request, uncommitted), attempt); err == nil {
		return response, nil
	}
	failure := apierror.Convert(err)
	for _, indexes := range [][]uint32{failure.RefusedRows, failure.UnknownRows} {
		for position, index := range indexes {
			indexes[position] = uncommitted[index]
		}
	}
	return nil, failure
}

// findCommittedRows returns the recorded response if predecessor has committed every row of request, and otherwise the ascending
// indexes of the other rows. It writes no row.
func (w *Writer) findCommittedRows(ctx context.Context, predecessor *backend.Collection, request WriteRequest, attempt *identity.Attempt,
) (response *veclogv1.WriteResponse, uncommitted []uint32, err error) {
	restricted := backend.NewCollection(predecessor.Schema)
	restricted.ScopeError = apierror.New(codes.Unavailable, "the outcome of the request_id in %q is not known yet", predecessor.Schema.Name)
	if response, err = w.writeToTarget(ctx, restricted, request, attempt); err == nil {
		return response, nil, nil
	}
	switch failure := apierror.Convert(err); {
	case failure.IsRetryable():
		return nil, nil, apierror.New(failure.Code, "look the request_id up in the predecessor %q: %s", predecessor.Schema.Name, failure.Message)
	case failure.Code == codes.FailedPrecondition && len(failure.RefusedRows)+len(failure.UnknownRows) > 0:
		return nil, slices.Sorted(slices.Values(slices.Concat(failure.RefusedRows, failure.UnknownRows))), nil
	}
	// The predecessor's schema refuses the request, or it has been dropped.
	return nil, backend.ListIndexes(countWrittenRows(request)), nil
}

func selectRows(request WriteRequest, indexes []uint32) WriteRequest {
	switch typed := request.(type) {
	case *decode.Insert:
		return typed.SelectRows(indexes)
	case *decode.Update:
		return typed.SelectRows(indexes)
	default:
		return decode.SelectKeys(request.(*veclogv1.DeleteRequest), indexes)
	}
}

// inheritFilterDelete closes the call in target if it has finished in a predecessor, so that this attempt deletes nothing.
func (w *Writer) inheritFilterDelete(ctx context.Context, target *backend.Collection, predecessors []*backend.Collection,
	request *veclogv1.DeleteRequest, attempt *identity.Attempt,
) error {
	newLease := func(collection *backend.Collection) (*identity.Lease, error) {
		expression := request.Filter
		if err := bindFilter(ctx, &expression, collection.Attributes); err != nil {
			return nil, err
		}
		return w.identities.NewLease(collection, attempt, expression)
	}
	for _, predecessor := range predecessors {
		lease, err := newLease(predecessor)
		if err == nil {
			err = lease.Renew(ctx)
		}
		if errors.Is(err, identity.ErrCallClosed) {
			if lease, err = newLease(target); err != nil {
				return err
			}
			return lease.CloseCall(ctx)
		} else if err != nil && apierror.Convert(err).IsRetryable() {
			return err
		}
	}
	return nil
}
