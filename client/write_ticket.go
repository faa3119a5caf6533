package client

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

// After ticketRefreshAge one write fetches a new ticket. The others use the old one until maxTicketAge.
const ticketRefreshAge, maxTicketAge = time.Minute, 10 * time.Minute

// heldTicket is a gateway's latest answer to GetWriteTicket.
type heldTicket struct {
	value        []byte
	receiptTime  clock.Instant
	isRefreshing atomic.Bool
}

// getTicket returns the Client's ticket, which it fetches through stub if necessary.
func (c *Client) getTicket(ctx context.Context, stub veclogv1.VeclogClient) (*heldTicket, error) {
	held := c.ticket.Load()
	isUsable := held != nil && c.readClocks().Sub(held.receiptTime) < maxTicketAge
	if isUsable {
		if c.readClocks().Sub(held.receiptTime) < ticketRefreshAge || held.isRefreshing.Swap(true) {
			return held, nil
		}
		defer held.isRefreshing.Store(false)
	}
	response, err := stub.GetWriteTicket(ctx, &veclogv1.GetWriteTicketRequest{})
	switch {
	case err == nil:
		if response.AcceptsProducerWithRequestId {
			c.acceptsProducerWithRequestID.Store(true)
		}
		return c.storeTicket(response.GetWriteTicket().GetValue()), nil
	case isUsable:
		return held, nil
	default:
		return nil, err
	}
}

// maySendProducer reports whether a write with requestID, which may be empty, can carry a producer.
func (c *Client) maySendProducer(requestID string) bool {
	return requestID == "" || c.acceptsProducerWithRequestID.Load()
}

// isProducerRefusal reports whether failure is an older gateway's rejection of a producer beside a request ID. Such a gateway
// can follow a newer one at any time, as after a failover, and it accepts the held ticket or replaces it without the flag.
func isProducerRefusal(failure *Error) bool {
	return failure != nil && failure.Code == codes.InvalidArgument && strings.HasPrefix(failure.Message, "request_id:") &&
		strings.HasSuffix(failure.Message, "expected none because producer is set")
}

func (c *Client) storeTicket(value []byte) *heldTicket {
	held := &heldTicket{value: value, receiptTime: c.readClocks()}
	c.ticket.Store(held)
	return held
}

// sendWithTicket makes one attempt of a write that began at startTime. If the gateway replaces the ticket, as after a
// restart of the whole cluster, it passes that error to handleFailure and sends the request once more.
func (c *Client) sendWithTicket(ctx context.Context, stub veclogv1.VeclogClient, startTime clock.Instant,
	handleFailure func(*Error) bool, send func(ticket *veclogv1.WriteTicket, retryAgeMillis uint32) error,
) error {
	held, err := c.getTicket(ctx, stub)
	if err != nil {
		return err
	}
	for isRepeat := false; ; isRepeat = true {
		now := c.readClocks()
		retryAgeMillis := uint32(min(now.Sub(startTime), limits.MaxRetryAge).Milliseconds())
		heldTime := now.Monotonic - held.receiptTime.Monotonic
		ticket := &veclogv1.WriteTicket{Value: held.value, HeldMs: uint32(heldTime.Milliseconds()), RetryAgeMs: retryAgeMillis}
		if err = send(ticket, retryAgeMillis); err == nil {
			return nil
		}
		failure := convertError(err)
		if len(failure.newTicket) == 0 {
			return err
		}
		if held = c.storeTicket(failure.newTicket); isRepeat {
			return err
		}
		handleFailure(failure)
	}
}
