package client

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// RecordImport is the call with which runs of `veclog import` find each other. Applications do not need it. The error is
// errors.ErrUnsupported below feature version 4.
func (c *Client) RecordImport(ctx context.Context, request *veclogv1.RecordImportRequest) (response *veclogv1.RecordImportResponse, _ error) {
	failure := c.runCall(ctx, call{
		send: func(ctx context.Context, stub veclogv1.VeclogClient) (err error) {
			response, err = stub.RecordImport(ctx, request)
			return err
		},
	})
	switch {
	case failure == nil:
		return response, nil
	case isUnknownMethod(failure):
		return nil, errors.Join(errors.ErrUnsupported, failure)
	default:
		return nil, failure
	}
}

// GetWithoutVectors is Get for a caller that needs no vector. Gateways before feature version 4 return them nevertheless.
func (c *Client) GetWithoutVectors(ctx context.Context, collection string, keys []string, options ...ReadOption) (GetResult, error) {
	result, err := c.getRows(ctx, collection, keys, true, options)
	if isUnknownField(err) {
		return c.Get(ctx, collection, keys, options...)
	}
	return result, err
}

// isUnknownField reports whether a gateway has refused a request because its release lacks one of the fields.
func isUnknownField(err error) bool {
	failure, isCallError := errors.AsType[*Error](err)
	return isCallError && failure.Code == codes.InvalidArgument && strings.Contains(failure.Message, "unknown field number")
}
