package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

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
	// targets maps the ID of each collection that the producer has written to its *producerTarget. NOT_FOUND removes none,
	// because an alias can return to a collection in which an abandoned write can still commit.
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

// closeProducer retries each close that must end an abandoned write, and returns the failure of one of those. It sends the
// others once and ignores their failures, because the entries also expire.
func (c *Client) closeProducer() error {
	ctx, cancel := context.WithTimeout(context.Background(), producerCloseTimeout)
	defer cancel()
	held := c.ticket.Load()
	hasTicket := held != nil && len(held.value) > 0
	var required, optional []*veclogv1.CloseProducerRequest
	for stored := range c.filterDeletes.Range {
		required = append(required, stored.(*filterDelete).closeRequest)
	}
	for collectionID, stored := range c.producer.targets.Range {
		target := stored.(*producerTarget)
		isIdle := !c.producer.HasPendingWrites()
		highestAbandoned := target.highestAbandoned.Load()
		request := &veclogv1.CloseProducerRequest{
			Collection: target.name, ExpectedId: collectionID.(string), ProducerId: c.producer.ID[:],
			HasNoAbandonedWrites: hasTicket && isIdle && highestAbandoned == 0,
		}
		if isIdle && highestAbandoned <= target.highestFenced.Load() {
			optional = append(optional, request)
		} else {
			required = append(required, request)
		}
	}
	var calls errgroup.Group
	calls.SetLimit(producerCloseConcurrency)
	for index, request := range slices.Concat(required, optional) {
		calls.Go(func() error {
			isRequired := index < len(required)
			failure := c.sendClose(ctx, request, !isRequired)
			if failure == nil || !isRequired || failure.Code == codes.NotFound {
				return nil
			}
			failure.Message = fmt.Sprintf("a write to %q with an unknown outcome can still commit: %s", request.Collection, failure.Message)
			return failure
		})
	}
	err := calls.Wait()
	c.producer.targets.Clear()
	c.filterDeletes.Clear()
	return err
}

func (c *Client) sendClose(ctx context.Context, request *veclogv1.CloseProducerRequest, retriesDisabled bool) *Error {
	return c.runCall(ctx, call{retriesDisabled: retriesDisabled, send: func(ctx context.Context, stub veclogv1.VeclogClient) error {
		_, err := stub.CloseProducer(ctx, request)
		return err
	}})
}

// filterDelete is one call of DeleteByFilter. It has its own producer: a long call would keep a shared one from
// releasing retry table entries, and from fencing later calls.
type filterDelete struct {
	closeRequest *veclogv1.CloseProducerRequest
	isAbandoned  atomic.Bool
}

// closeAbandonedDeletes ends the attempts of the failed deletes by filter in the collection with collectionID, which name selects.
func (c *Client) closeAbandonedDeletes(ctx context.Context, name, collectionID string, options *writeOptions) *Error {
	for stored := range c.filterDeletes.Range {
		earlier := stored.(*filterDelete)
		if !earlier.isAbandoned.Load() || earlier.closeRequest.ExpectedId != collectionID {
			continue
		}
		request := &veclogv1.CloseProducerRequest{Collection: name, ExpectedId: collectionID, ProducerId: earlier.closeRequest.ProducerId}
		if failure := c.sendClose(ctx, request, options.retriesDisabled); failure != nil {
			return failure
		}
		c.filterDeletes.Delete(earlier)
	}
	return nil
}
