package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/base/producer"
)

const (
	producerCloseTimeout     = time.Second
	producerCloseConcurrency = 16
	// fenceRetryInterval is the time for which writes omit the fence after a log group has missed it, and so do not wait for that group.
	fenceRetryInterval = 10 * time.Second
)

// fencedProducer numbers writes, and makes the log reject those that it has abandoned.
type fencedProducer struct {
	*producer.Producer
	// targets maps the ID of each collection that the producer has written to its *producerTarget.
	targets sync.Map
}

// producerTarget is a collection that a producer has written to. A write is abandoned if its call has
// ended with unknown rows. It is fenced once a later write has passed it to every log group.
type producerTarget struct {
	name                            string
	highestAbandoned, highestFenced atomic.Uint64
	// fenceRetryTime is nil unless a log group has missed a fence.
	fenceRetryTime atomic.Pointer[time.Time]
}

func (p *fencedProducer) addTarget(name, collectionID string) *producerTarget {
	target, isKnown := p.targets.Load(collectionID)
	if !isKnown {
		target, _ = p.targets.LoadOrStore(collectionID, &producerTarget{name: name})
	}
	return target.(*producerTarget)
}

// fillHeader prepares header for an attempt with ticket, which may be nil.
func (p *fencedProducer) fillHeader(header *veclogv1.Producer, target *producerTarget, ticket *veclogv1.WriteTicket) {
	// A write is marked as abandoned before it finishes, so this order misses none below the sequence.
	header.LowestPendingSequence = p.GetLowestPendingSequence()
	retryTime := target.fenceRetryTime.Load()
	header.HasNoAbandonedWrites = ticket != nil &&
		(target.highestAbandoned.Load() <= target.highestFenced.Load() || retryTime != nil && time.Now().Before(*retryTime))
}

// recordAttempt takes the result of an attempt that was sent with the arguments of fillHeader. Only with a ticket does a success prove the fence.
func (t *producerTarget) recordAttempt(header *veclogv1.Producer, ticket *veclogv1.WriteTicket, err error) {
	switch {
	case ticket == nil || header.HasNoAbandonedWrites:
	case err == nil:
		parallel.StoreMaximum(&t.highestFenced, header.LowestPendingSequence-1)
	case convertError(err).isFenceMissing:
		t.fenceRetryTime.Store(new(time.Now().Add(fenceRetryInterval)))
	}
}

// closeProducer makes one attempt per producer and collection and ignores failures, because the entries also expire.
func (c *Client) closeProducer() {
	ctx, cancel := context.WithTimeout(context.Background(), producerCloseTimeout)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(producerCloseConcurrency)
	held := c.ticket.Load()
	hasTicket := held != nil && len(held.value) > 0
	for _, p := range []*fencedProducer{c.producer, c.filterProducer} {
		for collectionID, stored := range p.targets.Range {
			target := stored.(*producerTarget)
			request := &veclogv1.CloseProducerRequest{
				Collection: target.name, ExpectedId: collectionID.(string), ProducerId: p.ID[:],
				HasNoAbandonedWrites: hasTicket && !p.HasPendingWrites() && target.highestAbandoned.Load() == 0,
			}
			calls.Go(func() error {
				_, err := c.balancer.pickEndpoint("").stub.CloseProducer(ctx, request)
				return err
			})
		}
		p.targets.Clear()
	}
	_ = calls.Wait()
}
