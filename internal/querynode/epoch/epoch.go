// Package epoch delays the reuse of memory until the reads that could have found it have ended, without delaying
// later reads.
package epoch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// Readers tracks running reads. The zero value is ready for use.
type Readers struct {
	mutex sync.Mutex
	// epochs are in the order of their start. The first has a reader.
	epochs   []*Epoch
	isClosed bool
	// runningBatches counts the calls of EndRead that are running deferred functions.
	runningBatches sync.WaitGroup
}

// Epoch is the reads that began between two calls of Defer, and the functions that were deferred before the next read began.
type Epoch struct {
	readers *Readers
	// readerCount changes under readers.mutex. It is atomic for AssertReading.
	readerCount atomic.Int64
	deferred    []func()
}

// BeginRead returns nil after Close. Otherwise the reader calls EndRead on the result.
func (r *Readers) BeginRead() *Epoch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	if len(r.epochs) == 0 || len(r.epochs[len(r.epochs)-1].deferred) > 0 {
		r.epochs = append(r.epochs, &Epoch{readers: r})
	}
	current := r.epochs[len(r.epochs)-1]
	current.readerCount.Add(1)
	return current
}

// AssertReading panics unless e is an epoch of r with a running read.
func (r *Readers) AssertReading(e *Epoch) {
	if e == nil || e.readers != r || e.readerCount.Load() == 0 {
		panic("epoch: memory is accessed outside a read")
	}
}

// EndRead calls the deferred functions that were waiting only for this read.
func (e *Epoch) EndRead() {
	var due []func()
	r := e.readers
	r.mutex.Lock()
	if e.readerCount.Add(-1) < 0 {
		panic("epoch: EndRead without BeginRead")
	}
	for len(r.epochs) > 0 && r.epochs[0].readerCount.Load() == 0 {
		due = append(due, r.epochs[0].deferred...)
		r.epochs = slices.Delete(r.epochs, 0, 1)
	}
	if len(due) > 0 {
		r.runningBatches.Add(1)
		defer r.runningBatches.Done()
	}
	r.mutex.Unlock()
	for _, function := range due {
		function()
	}
}

// Defer calls function once every read that began before the call has ended, which may be at once.
func (r *Readers) Defer(function func()) {
	r.mutex.Lock()
	hasReaders := len(r.epochs) > 0
	if hasReaders {
		current := r.epochs[len(r.epochs)-1]
		current.deferred = append(current.deferred, function)
	}
	r.mutex.Unlock()
	if !hasReaders {
		function()
	}
}

// WaitForReaders returns nil once every read that began before the call has ended, or the error of ctx if that ends first.
func (r *Readers) WaitForReaders(ctx context.Context) error {
	ended := wait.NewSignal()
	r.Defer(ended.Notify)
	return ended.Wait(ctx)
}

// Close refuses further reads, and waits for the running ones and for the functions that were deferred until their end.
func (r *Readers) Close() {
	r.mutex.Lock()
	r.isClosed = true
	r.mutex.Unlock()
	_ = r.WaitForReaders(context.Background()) // That context does not end.
	r.runningBatches.Wait()
}
