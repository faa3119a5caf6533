package client

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// RecordImport is the call with which runs of `veclog import` find each other. Applications do not need it.
func (c *Client) RecordImport(ctx context.Context, request *veclogv1.RecordImportRequest) (*veclogv1.RecordImportResponse, error) {
	return invokeMethod(ctx, c, veclogv1.VeclogClient.RecordImport, request)
}

// GetImportHistory is the call with which `veclog import` recognizes an input. Applications do not need it.
func (c *Client) GetImportHistory(ctx context.Context, request *veclogv1.GetImportHistoryRequest) (*veclogv1.ImportHistory, error) {
	return invokeMethod(ctx, c, veclogv1.VeclogClient.GetImportHistory, request)
}

// UpdateImportHistory is the call with which `veclog import` and `veclog mirror` store inputs. Applications do not need it.
func (c *Client) UpdateImportHistory(ctx context.Context, request *veclogv1.UpdateImportHistoryRequest) error {
	_, err := invokeMethod(ctx, c, veclogv1.VeclogClient.UpdateImportHistory, request)
	return err
}

// GetWithoutVectors is Get for a caller that needs no vector.
func (c *Client) GetWithoutVectors(ctx context.Context, collection string, keys []string, options ...ReadOption) (GetResult, error) {
	return c.getRows(ctx, collection, keys, true, options)
}
