package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

const (
	producerCloseTimeout     = time.Second
	producerCloseConcurrency = 16
)

// closeProducer retries each close that must end an abandoned write, and returns the failure of one of those. It sends the
// others once and ignores their failures, because the entries also expire.
func (c *Client) closeProducer() error {
	ctx, cancel := context.WithTimeout(context.Background(), producerCloseTimeout)
	defer cancel()
	var required, optional []*veclogv1.CloseProducerRequest
	for stored := range c.filterDeletes.Range {
		required = append(required, stored.(*filterDelete).closeRequest)
	}
	for collectionID, stored := range c.producer.targets.Range {
		target := stored.(*producerTarget)
		if !target.hasSentHeader.Load() {
			continue
		}
		isIdle := !c.producer.HasPendingWrites()
		request := &veclogv1.CloseProducerRequest{
			Collection: target.name, ExpectedId: collectionID.(string), ProducerId: c.producer.ID[:],
			HasNoAbandonedWrites: isIdle && target.highestAbandoned.Load() == 0,
		}
		if isIdle && !target.hasUnfencedWrites() {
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
