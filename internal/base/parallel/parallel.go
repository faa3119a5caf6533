// Package parallel distributes indexed work over a bounded number of goroutines, and keeps a maximum that several update.
package parallel

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/pagefault"
	"github.com/gunnarsen-visual/veclog/internal/base/panics"
)

// Workers describes the goroutines of one call. The zero value runs the work on the caller.
type Workers struct {
	Count int
	// Prepare, if not nil, is the first call of each new goroutine. The caller then takes no part in the work.
	Prepare func()
	// Acquire, if not nil, admits each batch.
	Acquire func(context.Context) (release func(), err error)
}

// WithoutTimeSlices returns the workers for work that calls RunTimeSlice itself.
func (w Workers) WithoutTimeSlices() Workers { return Workers{Count: w.Count, Prepare: w.Prepare} }

// RunTimeSlice calls work on the caller, once Acquire admits it.
func (w Workers) RunTimeSlice(ctx context.Context, work func() error) error {
	if w.Acquire != nil {
		release, err := w.Acquire(ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	return work()
}

// Run calls work once on each worker, and waits for all calls. It then passes a worker's panic to the caller, and inside
// pagefault.Catch also its fault.
func (w Workers) Run(work func()) {
	if w.Count <= 1 && w.Prepare == nil {
		work()
		return
	}
	var firstPanic atomic.Pointer[panics.Error]
	var firstFault atomic.Pointer[pagefault.Fault]
	guardedWork := work
	if pagefault.IsCatching() {
		guardedWork = func() { firstFault.CompareAndSwap(nil, pagefault.Catch(work)) }
	}
	w.runWorkers(func() { firstPanic.CompareAndSwap(nil, panics.Catch(guardedWork)) })
	if caught := firstPanic.Load(); caught != nil {
		panic(caught)
	}
	if fault := firstFault.Load(); fault != nil {
		panic(fault)
	}
}

func (w Workers) runWorkers(work func()) {
	var group sync.WaitGroup
	defer group.Wait()
	if w.Prepare != nil {
		for range max(w.Count, 1) {
			group.Go(func() {
				w.Prepare()
				work()
			})
		}
		return
	}
	for range w.Count - 1 {
		group.Go(work)
	}
	work()
}

// RunBatches calls work for consecutive ranges of the indexes below count, until a call fails or ctx ends.
func (w Workers) RunBatches(ctx context.Context, count, batchSize int, work func(start, end int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var nextBatch atomic.Int64
	w.Count = min(w.Count, (count+batchSize-1)/batchSize)
	w.Run(func() {
		for ctx.Err() == nil {
			start := int(nextBatch.Add(1)-1) * batchSize
			if start >= count {
				return
			}
			if err := w.RunTimeSlice(ctx, func() error { return work(start, min(start+batchSize, count)) }); err != nil {
				cancel(err)
			}
		}
	})
	return context.Cause(ctx)
}

// RunEach is RunBatches with one index in each batch.
func (w Workers) RunEach(ctx context.Context, count int, work func(index int) error) error {
	return w.RunBatches(ctx, count, 1, func(index, _ int) error { return work(index) })
}

// ForEach is RunEach for work that cannot fail and must not be interrupted.
func (w Workers) ForEach(count int, work func(index int)) {
	_ = w.RunEach(context.Background(), count, func(index int) error { // Neither the context nor a call has an error.
		work(index)
		return nil
	})
}
