package wait

import (
	"context"
	"time"
)

// Backoff is a delay that starts at Initial and doubles with each consecutive failure, up to Max.
type Backoff struct {
	Initial, Max time.Duration
	// Sleep, if not nil, replaces this package's Sleep in Retry.
	Sleep func(context.Context, time.Duration) error
}

// GetDelay returns the delay after a failure that follows earlierFailureCount others.
func (b Backoff) GetDelay(earlierFailureCount int) time.Duration {
	if b.Initial > b.Max>>earlierFailureCount {
		return b.Max
	}
	return b.Initial << earlierFailureCount
}

// Outcome is the result of one attempt of Retry.
type Outcome int

const (
	// Done ends the retries.
	Done Outcome = iota
	// Failed lengthens the delay.
	Failed
	// FailedWithProgress resets the delay.
	FailedWithProgress
)

// Retry calls runAttempt until it returns Done, or returns the error of ctx if that ends first.
func (b Backoff) Retry(ctx context.Context, runAttempt func(earlierFailureCount int) Outcome) error {
	if b.Sleep == nil {
		b.Sleep = Sleep
	}
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		switch runAttempt(failureCount) {
		case Done:
			return nil
		case FailedWithProgress:
			failureCount = 0
		}
		_ = b.Sleep(ctx, b.GetDelay(failureCount))
	}
	return ctx.Err()
}
