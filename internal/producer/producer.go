// Package producer numbers writes so that the log can recognize a retry and reject a late attempt.
package producer

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
)

// Producer is safe for concurrent use.
type Producer struct {
	// ID is random and never changes.
	ID [16]byte
	// lowestPending is the lowest sequence that may still be retried. It is written under mutex.
	lowestPending atomic.Uint64

	mutex sync.Mutex
	// finished[i] reports whether the write with sequence lowestPending+i has returned. finished[0] is false.
	finished []bool
}

// New returns a producer whose first sequence is 1.
func New() *Producer {
	p := &Producer{}
	rand.Read(p.ID[:])
	p.lowestPending.Store(1)
	return p
}

// BeginWrite assigns the next sequence. The caller must pass it to FinishWrite.
func (p *Producer) BeginWrite() (sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finished = append(p.finished, false)
	return p.lowestPending.Load() + uint64(len(p.finished)-1)
}

// FinishWrite records that no further attempt of the write with sequence will be made.
func (p *Producer) FinishWrite(sequence uint64) {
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

// GetLowestPendingSequence returns the lowest sequence that may still be retried.
func (p *Producer) GetLowestPendingSequence() uint64 { return p.lowestPending.Load() }
