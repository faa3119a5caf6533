package client

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

const (
	producerCloseTimeout     = time.Second
	producerCloseConcurrency = 16
)

// producerTarget is a collection that the Client's producer has written to. A write is abandoned if its call has
// ended with unknown rows. It is fenced once a later write has passed it to every log group.
type producerTarget struct {
	name                            string
	highestAbandoned, highestFenced atomic.Uint64
}

func (t *producerTarget) hasUnfencedWrites() bool {
	return t.highestAbandoned.Load() > t.highestFenced.Load()
}

func (c *Client) addProducerTarget(name, collectionID string) *producerTarget {
	target, isKnown := c.producerTargets.Load(collectionID)
	if !isKnown {
		target, _ = c.producerTargets.LoadOrStore(collectionID, &producerTarget{name: name})
	}
	return target.(*producerTarget)
}

// closeProducer makes one attempt per collection and ignores failures, because the entries also expire.
func (c *Client) closeProducer() {
	ctx, cancel := context.WithTimeout(context.Background(), producerCloseTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(producerCloseConcurrency)
	held := c.ticket.Load()
	hasTicket := held != nil && len(held.value) > 0
	for collectionID, stored := range c.producerTargets.Range {
		target := stored.(*producerTarget)
		request := &veclogv1.CloseProducerRequest{
			Collection: target.name, ExpectedId: collectionID.(string), ProducerId: c.producer.ID[:],
			HasNoAbandonedWrites: hasTicket && !c.producer.HasPendingWrites() && target.highestAbandoned.Load() == 0,
		}
		calls.Go(func() error {
			_, err := c.balancer.pickEndpoint("").stub.CloseProducer(ctx, request)
			return err
		})
	}
	_ = calls.Wait()
	c.producerTargets.Clear()
}
