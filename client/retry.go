package client

import (
	"context"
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
	// resendWindowSize limits the bytes of the refused inserts that are being retried; others wait in the client.
	// Without it, resending a backlog takes the bandwidth that would drain it (journal/separate-machine-faults.md).
	resendWindowSize = 16 << 20
)

// call describes one API call to the retry loop.
type call struct {
	retriesDisabled bool
	// getResendSize, if set, returns the bytes that the call takes of the resend window.
	getResendSize func() int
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
	failedAddress := ""
	var windowBytes int64
	defer func() {
		if windowBytes > 0 {
			c.resendWindow.Release(windowBytes)
		}
	}()
	for backoff := initialBackoff; ; backoff = min(2*backoff, maxBackoff) {
		e := c.balancer.pickEndpoint(failedAddress)
		err := e.runAttempt(ctx, func(ctx context.Context) error { return call.send(ctx, e.stub) })
		if err == nil {
			return nil
		}
		failure := convertError(err)
		if call.handleFailure != nil && call.handleFailure(failure) {
			return nil
		}
		delay := getRetryDelay(backoff, failure.RetryDelay)
		if !failure.Retryable || call.retriesDisabled || time.Until(deadline) < delay+minAttemptDuration {
			return failure
		}
		err = wait.Sleep(ctx, delay)
		if err == nil && windowBytes == 0 && call.getResendSize != nil && isThroughputRefusal(failure) {
			windowBytes, err = c.acquireResendWindow(ctx, call.getResendSize(), deadline.Add(-minAttemptDuration))
		}
		if err != nil {
			if contextFailure := convertError(status.FromContextError(ctx.Err()).Err()); contextFailure.Code == codes.Canceled {
				return contextFailure
			}
			return failure
		}
		failedAddress = e.address
	}
}

// isThroughputRefusal excludes the long delays of a full backlog or disk, which may concern only one shard.
func isThroughputRefusal(failure *Error) bool {
	return failure.Code == codes.ResourceExhausted && failure.RetryDelay <= maxBackoff
}

// acquireResendWindow returns the number of bytes that the caller must release.
func (c *Client) acquireResendWindow(ctx context.Context, size int, deadline time.Time) (int64, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	windowBytes := int64(min(size, resendWindowSize))
	if err := c.resendWindow.Acquire(ctx, windowBytes); err != nil {
		return 0, err
	}
	return windowBytes, nil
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
