package client

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// DrainNode starts moving everything off a node, and returns how many log groups or shards still depend
// on it. Repeat the call until the count is zero; the node can then be stopped.
func (c *Client) DrainNode(ctx context.Context, node string) (remainingCount int, err error) {
	response, err := invokeChange(ctx, c, veclogv1.VeclogClient.DrainNode, &veclogv1.DrainNodeRequest{Node: node})
	return int(response.GetRemainingCount()), err
}

// DrainStoppedNode is DrainNode for a node whose process has ended without a shutdown. Changes of the catalog then stop waiting for it.
func (c *Client) DrainStoppedNode(ctx context.Context, node string) (remainingCount int, err error) {
	response, err := invokeChange(ctx, c, veclogv1.VeclogClient.DrainNode, &veclogv1.DrainNodeRequest{Node: node, HasStopped: true})
	return int(response.GetRemainingCount()), err
}

// CancelDrain returns a draining or drained node to service.
func (c *Client) CancelDrain(ctx context.Context, node string) error {
	_, err := invokeChange(ctx, c, veclogv1.VeclogClient.DrainNode, &veclogv1.DrainNodeRequest{Node: node, Cancel: true})
	return err
}
