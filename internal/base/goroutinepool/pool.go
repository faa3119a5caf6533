// Package goroutinepool reuses goroutines, whose stacks have already grown. A new goroutine spends 10 to 25 µs
// on that in each call of a search (journal/search-fixed-cost.md).
package goroutinepool

import (
	"context"
	"sync/atomic"
)

const defaultMaxIdleCount = 32

// Pool never limits concurrency. A nil Pool starts a goroutine for each task.
type Pool struct {
	closed       <-chan struct{}
	tasks        chan func()
	idleCount    atomic.Int32
	maxIdleCount int32
}

// New returns a pool whose idle goroutines end with ctx. It still runs tasks after that.
func New(ctx context.Context) *Pool { return NewWithIdleLimit(ctx.Done(), defaultMaxIdleCount) }

// NewWithIdleLimit returns a pool for tasks of which up to maxIdleCount end together. Its idle goroutines end when closed is closed.
func NewWithIdleLimit(closed <-chan struct{}, maxIdleCount int32) *Pool {
	return &Pool{closed: closed, tasks: make(chan func()), maxIdleCount: maxIdleCount}
}

// Go runs task concurrently and does not block.
func (p *Pool) Go(task func()) {
	if p == nil {
		go task()
		return
	}
	select {
	case p.tasks <- task:
	default:
		go p.runTasks(task)
	}
}

func (p *Pool) runTasks(task func()) {
	for ; task != nil; task = p.waitForTask() {
		task()
	}
}

// waitForTask returns nil if the goroutine is not needed.
func (p *Pool) waitForTask() (task func()) {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) <= p.maxIdleCount {
		select {
		case task = <-p.tasks:
		case <-p.closed:
		}
	}
	return task
}
