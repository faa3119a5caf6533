package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// errUnconfirmedClose is the documented failure of a client library's close while the cluster is unavailable.
var errUnconfirmedClose = errors.New("the cluster has not confirmed the end of the writes with an unknown outcome")

// transport is one way for an application to call the cluster.
type transport interface {
	io.Closer
	sendRequest(ctx context.Context, request *Request) Response
}

func (r *Request) getConsistency() string {
	if r.IsStrong {
		return "strong"
	}
	return "bounded"
}

// newUnknownOutcome describes a call that got no answer from a gateway.
func newUnknownOutcome(request *Request, err error) Response {
	failure := &Failure{Message: err.Error(), IsRetryable: true}
	if request.Operation.isWrite() {
		for index := range request.Keys {
			failure.UnknownRows = append(failure.UnknownRows, index)
		}
	}
	return Response{Failure: failure}
}

// newProtocolFailure describes an answer that the documentation does not allow. The checker reports it.
func newProtocolFailure(format string, arguments ...any) Response {
	return Response{Failure: &Failure{Message: fmt.Sprintf(format, arguments...)}}
}
