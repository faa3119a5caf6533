package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

const (
	producerCloseTimeout     = time.Second
	producerCloseConcurrency = 16
)

func (c *Client) addProducerTarget(name, collectionID string) {
	if _, isKnown := c.producerTargets.Load(collectionID); !isKnown {
		c.producerTargets.Store(collectionID, name)
	}
}

// closeProducer makes one attempt per collection and ignores failures, because the entries also expire.
func (c *Client) closeProducer() {
	ctx, cancel := context.WithTimeout(context.Background(), producerCloseTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(producerCloseConcurrency)
	for collectionID, name := range c.producerTargets.Range {
		request := &veclogv1.CloseProducerRequest{Collection: name.(string), ExpectedId: collectionID.(string), ProducerId: c.producer.ID[:]}
		calls.Go(func() error {
			_, err := c.balancer.pickEndpoint("").stub.CloseProducer(ctx, request)
			return err
		})
	}
	_ = calls.Wait()
	c.producerTargets.Clear()
}
