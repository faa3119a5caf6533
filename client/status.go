package client

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// GetStatus returns the state of every node and shard, as one gateway sees it.
func (c *Client) GetStatus(ctx context.Context) (*veclogv1.GetStatusResponse, error) {
	return invokeMethod(ctx, c, veclogv1.VeclogClient.GetStatus, &veclogv1.GetStatusRequest{})
}

// ExplainKey returns the shard of key, and what each query replica holds for it.
func (c *Client) ExplainKey(ctx context.Context, collection, key string) (*veclogv1.ExplainResponse, error) {
	return invokeMethod(ctx, c, veclogv1.VeclogClient.Explain, &veclogv1.ExplainRequest{Collection: collection, Key: key})
}
