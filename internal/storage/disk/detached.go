package disk

import (
	"context"
	"fmt"
	"io"
)

// These bound the threads that a hung file system can occupy. The runtime ends a process at 10,000.
var detachedCallSlots, detachedCloseSlots = make(chan struct{}, 2048), make(chan struct{}, 2048)

// RunDetached runs call on another goroutine and stops waiting for it when ctx ends, because a system call on a hung
// file system cannot be interrupted. call may outlive RunDetached, so it must share no buffer with the caller.
// A result that arrives too late is closed if it is an io.Closer.
func RunDetached[Result any](ctx context.Context, call func() (Result, error)) (result Result, err error) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes := make(chan outcome)
	for slots := detachedCallSlots; ctx.Err() == nil; slots = nil {
		select {
		case slots <- struct{}{}:
			go func() {
				defer func() { <-detachedCallSlots }()
				result, err := call()
				select {
				case outcomes <- outcome{result, err}:
				case <-ctx.Done():
					if closer, isCloser := any(result).(io.Closer); isCloser && err == nil {
						_ = closer.Close()
					}
				}
			}()
		case received := <-outcomes:
			return received.result, received.err
		case <-ctx.Done():
		}
	}
	return result, fmt.Errorf("wait for the file system: %w", ctx.Err())
}

// RunDetachedAction is RunDetached for a call without a result.
func RunDetachedAction(ctx context.Context, call func() error) error {
	_, err := RunDetached(ctx, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// CloseDetached closes a file whose error does not matter, without waiting.
func CloseDetached(file io.Closer) {
	go func() {
		detachedCloseSlots <- struct{}{}
		_ = file.Close()
		<-detachedCloseSlots
	}()
}
