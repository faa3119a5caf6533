package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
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
	state := callState{call: call, client: c}
	defer state.releaseRetryPermit()
	defer call.slot.release()
	// The attempts and delays observe ctx themselves, because a call always ends with the *Error of an attempt.
	_ = wait.RetryPolicy{
		Backoff:     wait.Backoff{Initial: initialBackoff, Max: maxBackoff},
		IsPermanent: func(error) bool { return !state.isRetryable },
		// The permits bound the rate of retries, so a longer delay would only favor newer reads.
		HasProgressed: func() bool { return state.retryQueue != nil && state.failure.RetryDelay > 0 },
		Sleep:         func(_ context.Context, backoff time.Duration) error { return state.waitForRetry(ctx, backoff) },
	}.Run(context.Background(), func(context.Context) error {
		if state.failure, state.isRetryable = state.runAttempt(ctx); state.failure != nil {
			return state.failure
		}
		return nil
	})
	if state.isRetryable {
		return preferCancellation(ctx, state.failure)
	}
	return state.failure
}

// callState is what a call keeps between its attempts.
type callState struct {
	call
	client *Client
	// failure and isRetryable describe the last attempt.
	failure       *Error
	isRetryable   bool
	failedAddress string
	// failoverCount belongs to endpoint.runAttempt.
	failoverCount int
	// retryQueue is nil until the call holds one of its permits.
	retryQueue *readRetryQueue
}

func (s *callState) runAttempt(ctx context.Context) (failure *Error, isRetryable bool) {
	if s.slot.release(); !s.slot.acquire(ctx, !s.retriesDisabled) {
		failure = preferCancellation(ctx, newWindowError(s.rowCount))
		s.handleFailure(failure)
		return failure, false
	}
	e := s.client.balancer.pickEndpoint(s.failedAddress)
	if err := e.runAttempt(ctx, s.isMovable && !s.retriesDisabled, &s.failoverCount, func(ctx context.Context) error { return s.send(ctx, e.stub) }); err != nil {
		failure = convertError(err)
	}
	if s.slot.recordOutcome(failure); failure == nil || s.handleFailure != nil && s.handleFailure(failure) {
		return nil, false
	}
	// A call moves only once, because its own size can be what delays the probes.
	s.failedAddress, s.isMovable = e.address, s.isMovable && failure.Code != codes.Unavailable
	return failure, failure.Retryable && !s.retriesDisabled
}

// waitForRetry fails if ctx ends first, or if too little time would remain for an attempt.
func (s *callState) waitForRetry(ctx context.Context, backoff time.Duration) error {
	retryTime := time.Now().Add(getRetryDelay(backoff, s.failure.RetryDelay))
	if deadline, _ := ctx.Deadline(); deadline.Sub(retryTime) < minAttemptDuration {
		return context.DeadlineExceeded
	}
	if s.readCollection != "" && s.failure.Code == codes.ResourceExhausted && s.retryQueue == nil {
		queue := s.client.getReadRetryQueue(s.readCollection)
		if !queue.acquire(ctx) {
			return s.failure
		}
		s.retryQueue = queue
	}
	return wait.Sleep(ctx, time.Until(retryTime))
}

func (s *callState) releaseRetryPermit() {
	if s.retryQueue != nil {
		s.retryQueue.release()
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

// invokeChange is invokeMethod for a method that changes the catalog. Its attempts share a call ID, so that at most one
// takes effect, and the others return its result.
func invokeChange[Request, Response any](ctx context.Context, c *Client, method unaryMethod[Request, Response], request Request) (response Response, err error) {
	ctx, cancel := c.applyTimeout(ctx)
	defer cancel()
	if ctx, err = c.beginCall(ctx); err != nil {
		return response, err
	}
	return invokeMethod(ctx, c, method, request)
}

// beginCall returns a context whose requests carry a new call ID.
func (c *Client) beginCall(ctx context.Context) (context.Context, error) {
	begun, err := invokeMethod(ctx, c, veclogv1.VeclogClient.BeginCall, &veclogv1.BeginCallRequest{})
	if err != nil {
		return nil, err
	}
	return metadata.AppendToOutgoingContext(ctx, veclogv1.CallIDKey, begun.GetCallId()), nil
}
