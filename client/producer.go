package client

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
)

// producer numbers a Client's writes so that the log can recognize a retry and reject a late attempt.
type producer struct {
	id [16]byte
	// lowestPending is the lowest sequence that may still be retried. It is written under mutex.
	lowestPending atomic.Uint64

	mutex sync.Mutex
	// finished[i] reports whether the write with sequence lowestPending+i has returned. finished[0] is false.
	finished []bool
}

func newProducer() *producer {
	p := &producer{}
	rand.Read(p.id[:])
	p.lowestPending.Store(1)
	return p
}

func (p *producer) beginWrite() (sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finished = append(p.finished, false)
	return p.lowestPending.Load() + uint64(len(p.finished)-1)
}

func (p *producer) finishWrite(sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lowestPending := p.lowestPending.Load()
	p.finished[sequence-lowestPending] = true
	for len(p.finished) > 0 && p.finished[0] {
		p.finished = p.finished[1:]
		lowestPending++
	}
	p.lowestPending.Store(lowestPending)
}
