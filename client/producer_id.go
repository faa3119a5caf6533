package client

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// GetProducerID returns the ID under which the Client numbers its writes.
func (c *Client) GetProducerID() [16]byte { return c.producer.ID }

// CloseProducer ends the writes of another Client, such as one whose process was killed, to the collection with
// collectionID. Once it has succeeded, no attempt that the other Client had sent writes a row by key.
func (c *Client) CloseProducer(ctx context.Context, collection, collectionID string, producerID [16]byte) error {
	request := &veclogv1.CloseProducerRequest{Collection: collection, ExpectedId: collectionID, ProducerId: producerID[:]}
	_, err := invokeMethod(ctx, c, veclogv1.VeclogClient.CloseProducer, request)
	return err
}
