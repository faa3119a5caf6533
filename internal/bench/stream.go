package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/wait"
)

// stream is an open-loop schedule of one kind of request. Request i is due at a random time within
// [i/rate, (i+1)/rate), whether or not the earlier ones have completed.
type stream struct {
	seed       uint64
	rate       float64
	maxPending int
	send       func(ctx context.Context, scheduledAt time.Time, random *rand.Rand)
	// skip receives each request that was still queued when the run ended.
	skip func(scheduledAt time.Time)
}

type scheduledRequest struct {
	index       uint64
	scheduledAt time.Time
}

// run sends the requests due within duration of start and waits for them. It sends none after sendDeadline.
func (s stream) run(ctx context.Context, start time.Time, duration time.Duration, sendDeadline time.Time) {
	sendCtx, cancel := context.WithDeadline(ctx, sendDeadline)
	defer cancel()
	pool := workerPool{stream: s, requests: make(chan scheduledRequest)}
	jitter := rand.New(rand.NewPCG(s.seed, 0))
	for index := range uint64(s.rate * duration.Seconds()) {
		scheduledAt := start.Add(time.Duration((float64(index) + jitter.Float64()) / s.rate * float64(time.Second)))
		if sleepUntil(ctx, scheduledAt) != nil {
			break
		}
		if !pool.dispatchRequest(ctx, sendCtx, scheduledRequest{index + 1, scheduledAt}) {
			s.skip(scheduledAt)
		}
	}
	close(pool.requests)
	pool.workers.Wait()
}

// workerPool reuses goroutines, because a new one must grow its stack for every gRPC call.
type workerPool struct {
	stream
	requests    chan scheduledRequest
	workers     sync.WaitGroup
	workerCount int
}

// dispatchRequest reports whether a worker accepted request before sendCtx ended.
func (p *workerPool) dispatchRequest(ctx, sendCtx context.Context, request scheduledRequest) bool {
	if sendCtx.Err() != nil {
		return false
	}
	select {
	case p.requests <- request:
		return true
	default:
	}
	if p.workerCount < p.maxPending {
		p.workerCount++
		p.workers.Go(func() { p.runWorker(ctx, request) })
		return true
	}
	select {
	case p.requests <- request:
		return true
	case <-sendCtx.Done():
		return false
	}
}

func (p *workerPool) runWorker(ctx context.Context, request scheduledRequest) {
	// Every request registers with its context, which takes a lock. Workers therefore do not share one.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var source rand.PCG
	random := rand.New(&source)
	for ok := true; ok; request, ok = <-p.requests {
		source.Seed(p.seed, request.index*0x9e3779b97f4a7c15)
		p.send(ctx, request.scheduledAt, random)
	}
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	return wait.Sleep(ctx, time.Until(deadline))
}
