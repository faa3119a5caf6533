package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	initialBackoff = 5 * time.Millisecond
	maxBackoff     = 500 * time.Millisecond
	// minAttemptDuration is the least time before the deadline in which a retry starts. An attempt that
	// is cut off would replace a definite refusal with an unknown outcome.
	minAttemptDuration = 50 * time.Millisecond
)

// call describes one API call to the retry loop.
type call struct {
	retriesDisabled bool
	// isMovable lets an attempt leave a gateway that is slow but responds.
	isMovable bool
	// slot and rowCount are set for an insert.
	slot     *windowSlot
	rowCount int
	// readCollection is set for a read.
	readCollection string
	// send makes one attempt.
	send func(context.Context, veclogv1.VeclogClient) error
	// handleFailure, if set, receives the error of each attempt and reports whether the call has nevertheless succeeded.
	handleFailure func(*Error) (succeeded bool)
}

// runCall makes attempts until one succeeds, an error is not retryable, or the deadline is too near.
func (c *Client) runCall(ctx context.Context, call call) *Error {
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	deadline, _ := ctx.Deadline()
	failedAddress, hasRetryPermit := "", false
	defer call.slot.release()
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		if call.slot.release(); !call.slot.acquire(ctx, !call.retriesDisabled) {
			failure := preferCancellation(ctx, newWindowError(call.rowCount))
			call.handleFailure(failure)
			return failure
		}
		e := c.balancer.pickEndpoint(failedAddress)
		err := e.runAttempt(ctx, call.isMovable && !call.retriesDisabled, func(ctx context.Context) error { return call.send(ctx, e.stub) })
		if err == nil {
			call.slot.recordOutcome(nil)
			return nil
		}
		failure := convertError(err)
		call.slot.recordOutcome(failure)
		if call.handleFailure != nil && call.handleFailure(failure) {
			return nil
		}
		if hasRetryPermit && failure.RetryDelay > 0 {
			// The permits bound the rate of retries, so a longer delay would only favor newer reads.
			backoff = initialBackoff
		}
		retryTime := time.Now().Add(getRetryDelay(backoff, failure.RetryDelay))
		if !failure.Retryable || call.retriesDisabled || deadline.Sub(retryTime) < minAttemptDuration {
			return failure
		}
		if call.readCollection != "" && failure.Code == codes.ResourceExhausted && !hasRetryPermit {
			queue := c.getReadRetryQueue(call.readCollection)
			if hasRetryPermit = queue.acquire(ctx); !hasRetryPermit {
				return preferCancellation(ctx, failure)
			}
			defer queue.release()
		}
		if wait.Sleep(ctx, time.Until(retryTime)) != nil {
			return preferCancellation(ctx, failure)
		}
		// A call moves only once, because its own size can be what delays the probes.
		failedAddress, call.isMovable = e.address, call.isMovable && failure.Code != codes.Unavailable
	}
}

// preferCancellation returns failure unless the caller has canceled ctx.
func preferCancellation(ctx context.Context, failure *Error) *Error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return convertError(status.FromContextError(ctx.Err()).Err())
	}
	return failure
}

// getRetryDelay adds up to 50% of jitter, so that clients that were refused together do not retry together.
func getRetryDelay(backoff, serverDelay time.Duration) time.Duration {
	delay := max(backoff, serverDelay)
	return delay + rand.N(delay/2)
}

func (c *Client) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.timeout)
}

// unaryMethod is a method expression of veclogv1.VeclogClient.
type unaryMethod[Request, Response any] func(veclogv1.VeclogClient, context.Context, Request, ...grpc.CallOption) (Response, error)

// invokeMethod calls an idempotent method with retries.
func invokeMethod[Request, Response any](ctx context.Context, c *Client, method unaryMethod[Request, Response], request Request) (Response, error) {
	var response Response
	failure := c.runCall(ctx, call{send: func(ctx context.Context, stub veclogv1.VeclogClient) (err error) {
		response, err = method(stub, ctx, request)
		return err
	}})
	if failure != nil {
		return response, failure
	}
	return response, nil
}

// invokeDeletion is invokeMethod for a method that returns NOT_FOUND when it is repeated after it has succeeded.
func invokeDeletion[Request, Response any](ctx context.Context, c *Client, method unaryMethod[Request, Response], request Request) error {
	mayHaveCommitted := false
	failure := c.runCall(ctx, call{
		send: func(ctx context.Context, stub veclogv1.VeclogClient) error {
			_, err := method(stub, ctx, request)
			return err
		},
		handleFailure: func(failure *Error) bool {
			if failure.Code == codes.NotFound {
				return mayHaveCommitted
			}
			mayHaveCommitted = true
			return false
		},
	})
	if failure != nil {
		return failure
	}
	return nil
}
