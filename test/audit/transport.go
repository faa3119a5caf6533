package audit

import (
	"context"
	"fmt"
	"io"
)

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

func (r *Request) getFilter() string {
	if r.MinVersion == 0 {
		return ""
	}
	return fmt.Sprintf("attributes.version >= %d", r.MinVersion)
}

func getVersion(attributes map[string]any) int {
	version, _ := attributes["version"].(float64)
	return int(version)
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
