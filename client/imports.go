package client

import (
	"context"
	"errors"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// RecordImport is the call with which runs of `veclog import` find each other. Applications do not need it. The error is
// errors.ErrUnsupported below feature version 4.
func (c *Client) RecordImport(ctx context.Context, request *veclogv1.RecordImportRequest) (*veclogv1.RecordImportResponse, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.RecordImport, request)
	if err != nil && isUnknownMethod(err) {
		err = errors.Join(errors.ErrUnsupported, err)
	}
	return response, err
}

// GetWithoutVectors is Get for a caller that needs no vector. Gateways before feature version 4 return them nevertheless.
func (c *Client) GetWithoutVectors(ctx context.Context, collection string, keys []string, options ...ReadOption) (GetResult, error) {
	return c.getRows(ctx, collection, keys, true, options)
}
