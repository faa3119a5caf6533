// Package openloop sends requests at scheduled times that do not depend on earlier responses.
package openloop

import (
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// maxDispatcherRate is the share of a schedule, in requests per second, that one goroutine keeps up with.
const maxDispatcherRate = 50_000

// Stream is an open-loop schedule of one kind of request. Request i is due at a random time within
// [i/Rate, (i+1)/Rate), whether or not the earlier ones have completed.
type Stream struct {
	Seed       uint64
	Rate       float64
	MaxPending int
	Send       func(ctx context.Context, scheduledAt time.Time, random *rand.Rand)
	// Skip receives each request that was still queued when the run ended.
	Skip func(scheduledAt time.Time)
}

type scheduledRequest struct {
	index       uint64
	scheduledAt time.Time
}

// Run sends the requests due within duration of start and waits for them. It sends none after sendDeadline.
func (s Stream) Run(ctx context.Context, start time.Time, duration time.Duration, sendDeadline time.Time) {
	sendCtx, cancel := context.WithDeadline(ctx, sendDeadline)
	defer cancel()
	dispatcherCount := min(1+int(s.Rate/maxDispatcherRate), s.MaxPending, runtime.GOMAXPROCS(0))
	var dispatchers sync.WaitGroup
	for dispatcherIndex := range uint64(dispatcherCount) {
		dispatchers.Go(func() {
			pool := workerPool{Stream: s, finished: make(chan worker, s.MaxPending/dispatcherCount)}
			defer pool.stopWorkers()
			jitter := rand.New(rand.NewPCG(s.Seed, dispatcherIndex))
			for index := dispatcherIndex; index < uint64(s.Rate*duration.Seconds()); index += uint64(dispatcherCount) {
				scheduledAt := start.Add(time.Duration((float64(index) + jitter.Float64()) / s.Rate * float64(time.Second)))
				if wait.Sleep(ctx, time.Until(scheduledAt)) != nil {
					return
				}
				if !pool.dispatchRequest(ctx, sendCtx, scheduledRequest{index + 1, scheduledAt}) {
					s.Skip(scheduledAt)
				}
			}
		})
	}
	dispatchers.Wait()
}

// worker passes one request at a time to a goroutine.
type worker chan scheduledRequest

// workerPool reuses the goroutines of one dispatcher, because a new one must grow its stack for every gRPC call.
type workerPool struct {
	Stream
	// finished receives each worker after its request. Its capacity is the limit of workerCount.
	finished chan worker
	// idle is a stack, so that the workers in use stay few and in the CPU's caches.
	idle        []worker
	workerCount int
}

// dispatchRequest reports whether a worker accepted request before sendCtx ended.
func (p *workerPool) dispatchRequest(ctx, sendCtx context.Context, request scheduledRequest) bool {
	if sendCtx.Err() != nil {
		return false
	}
	for range len(p.finished) {
		p.idle = append(p.idle, <-p.finished)
	}
	var next worker
	switch last := len(p.idle) - 1; {
	case last >= 0:
		next, p.idle = p.idle[last], p.idle[:last]
	case p.workerCount < cap(p.finished):
		next = make(worker, 1)
		p.workerCount++
		go p.runWorker(ctx, next)
	default:
		select {
		case next = <-p.finished:
		case <-sendCtx.Done():
			return false
		}
	}
	next <- request
	return true
}

// stopWorkers waits for the pending requests.
func (p *workerPool) stopWorkers() {
	for len(p.idle) < p.workerCount {
		p.idle = append(p.idle, <-p.finished)
	}
	for _, requests := range p.idle {
		close(requests)
	}
}

func (p *workerPool) runWorker(ctx context.Context, requests worker) {
	// Every request registers with its context, which takes a lock. Workers therefore do not share one.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var source rand.PCG
	random := rand.New(&source)
	for request := range requests {
		source.Seed(p.Seed, request.index*0x9e3779b97f4a7c15)
		p.Send(ctx, request.scheduledAt, random)
		p.finished <- requests
	}
}
