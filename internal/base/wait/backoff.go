package wait

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// Backoff is a delay that starts at Initial and doubles with each consecutive failure, up to Max.
type Backoff struct{ Initial, Max time.Duration }

// NewConstantBackoff returns a Backoff that does not grow.
func NewConstantBackoff(delay time.Duration) Backoff { return Backoff{delay, delay} }

// GetDelay returns the delay after a failure that follows earlierFailureCount others.
func (b Backoff) GetDelay(earlierFailureCount int) time.Duration {
	if b.Initial > b.Max>>earlierFailureCount {
		return b.Max
	}
	return b.Initial << earlierFailureCount
}

// maxTimeoutDoublingCount gives the default of RetryPolicy.MaxAttemptTimeout.
const maxTimeoutDoublingCount = 6

// RetryPolicy describes how a failed operation is repeated. Every field but Backoff is optional.
type RetryPolicy struct {
	Backoff Backoff
	// AttemptTimeout doubles whenever an attempt exceeds it, so that a hung attempt is replaced soon and a slow one still completes.
	AttemptTimeout, MaxAttemptTimeout time.Duration
	// RetryTimeout is the time after the first failure from which the next failure is final.
	RetryTimeout time.Duration
	// IsPermanent selects the failures that are final at once.
	IsPermanent func(error) bool
	// HasProgressed is called after each failure. If it returns true, that failure counts as the first.
	HasProgressed func() bool
	// ReportFailure receives each failure that is retried, with the number of consecutive failures.
	ReportFailure func(err error, failureCount int)
	// GetMinDelay returns the delay that a failure asks for. It replaces a shorter backoff.
	GetMinDelay func(error) time.Duration
	// Sleep replaces this package's Sleep. If it fails before the context ends, the failure before it is final.
	Sleep func(context.Context, time.Duration) error
}

// Run calls operation until it succeeds or a failure is final. If ctx ends first, the result wraps only the error of ctx,
// because the last failure is unconfirmed.
func (p RetryPolicy) Run(ctx context.Context, operation func(context.Context) error) (err error) {
	if p.Sleep == nil {
		p.Sleep = Sleep
	}
	timeouts := Backoff{p.AttemptTimeout, cmp.Or(p.MaxAttemptTimeout, p.AttemptTimeout<<maxTimeoutDoublingCount)}
	var firstFailureTime time.Time
	for failureCount, timeoutCount := 0, 0; ctx.Err() == nil; failureCount++ {
		attemptContext, cancel := ctx, func() {}
		if p.AttemptTimeout > 0 {
			attemptContext, cancel = context.WithTimeout(ctx, timeouts.GetDelay(timeoutCount))
		}
		previousErr := err
		if err = operation(attemptContext); attemptContext.Err() != nil {
			timeoutCount++
		}
		cancel()
		if err == nil || p.IsPermanent != nil && p.IsPermanent(err) {
			return err
		}
		if ctx.Err() != nil {
			// An interrupted attempt says less about the cause than the one before it.
			err = cmp.Or(previousErr, err)
			break
		}
		if p.HasProgressed != nil && p.HasProgressed() || failureCount == 0 {
			failureCount, firstFailureTime = 0, time.Now()
		}
		if p.RetryTimeout > 0 && time.Since(firstFailureTime) >= p.RetryTimeout {
			return fmt.Errorf("%w (after %d attempts)", err, failureCount+1)
		}
		if p.ReportFailure != nil {
			p.ReportFailure(err, failureCount+1)
		}
		delay := p.Backoff.GetDelay(failureCount)
		if p.GetMinDelay != nil {
			delay = max(delay, p.GetMinDelay(err))
		}
		if p.Sleep(ctx, delay) != nil && ctx.Err() == nil {
			return err
		}
	}
	if err == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w; the last failure was: %s", ctx.Err(), err.Error())
}
