// Package wait holds the ways in which a goroutine waits that the standard library lacks.
package wait

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Repeat calls run until ctx ends. Between two calls it waits for the delay that run has returned, or until it
// receives from interrupt, which may be nil.
func Repeat(ctx context.Context, run func() (delay time.Duration, interrupt <-chan struct{})) {
	for ctx.Err() == nil {
		delay, interrupt := run()
		select {
		case <-time.After(delay):
		case <-interrupt:
		case <-ctx.Done():
		}
	}
}

// Signal wakes one goroutine. Notifications that it has not yet received coalesce.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait returns nil after it has received a notification, or the error of ctx if that ends first.
func (s Signal) Wait(ctx context.Context) error {
	select {
	case <-s:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// JoinContexts returns a child of parent that also ends with other.
func JoinContexts(parent, other context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(other, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// PollUntil calls condition every interval until it holds, or returns the error of ctx.
func PollUntil(ctx context.Context, interval time.Duration, condition func() bool) error {
	for !condition() {
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}
