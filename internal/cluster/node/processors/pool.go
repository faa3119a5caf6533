package processors

import "sync"

// LowPriorityPool runs functions on threads with a lowered priority. It has as many threads as it has had concurrent
// calls, so the callers must limit those. The zero value is ready for use.
type LowPriorityPool struct {
	mutex sync.Mutex
	// idleWorkers is a stack, so that the caches of the next worker are warm.
	idleWorkers []*poolWorker
}

type poolWorker struct {
	work chan func()
	done chan struct{}
}

// Run returns when work has returned.
func (p *LowPriorityPool) Run(work func()) {
	worker := p.takeWorker()
	worker.work <- work
	<-worker.done
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idleWorkers = append(p.idleWorkers, worker)
}

func (p *LowPriorityPool) takeWorker() *poolWorker {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idleWorkers) - 1; last >= 0 {
		worker := p.idleWorkers[last]
		p.idleWorkers = p.idleWorkers[:last]
		return worker
	}
	worker := &poolWorker{make(chan func(), 1), make(chan struct{}, 1)}
	go func() {
		LowerThreadPriority()
		for work := range worker.work {
			work()
			worker.done <- struct{}{}
		}
	}()
	return worker
}

// Close ends the idle threads.
func (p *LowPriorityPool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, worker := range p.idleWorkers {
		close(worker.work)
	}
	p.idleWorkers = nil
}
