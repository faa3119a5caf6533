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

// DrainMetaNodePair drains two meta nodes in one step. DrainNode refuses to leave two meta voters, so this is how three become one.
func (c *Client) DrainMetaNodePair(ctx context.Context, node, otherNode string) error {
	_, err := invokeChange(ctx, c, veclogv1.VeclogClient.DrainNode, &veclogv1.DrainNodeRequest{Node: node, OtherNode: otherNode})
	if err == nil {
		// A gateway below feature version 5 has drained only the first.
		_, err = c.DrainNode(ctx, otherNode)
	}
	return err
}

// CancelDrain returns a draining or drained node to service.
func (c *Client) CancelDrain(ctx context.Context, node string) error {
	_, err := invokeChange(ctx, c, veclogv1.VeclogClient.DrainNode, &veclogv1.DrainNodeRequest{Node: node, Cancel: true})
	return err
}
