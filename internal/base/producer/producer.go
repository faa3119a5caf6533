// Package producer numbers writes so that the log can recognize a retry and reject a late attempt.
package producer

import (
	"crypto/rand"
	"sync"
	"sync/atomic"
)

// blockSize is the number of sequences whose flags are allocated together.
const blockSize = 1024

// Producer is safe for concurrent use. Only one write in blockSize takes a lock, because a shared mutex
// limited a process to about 120,000 writes a second (journal/write-stream.md).
type Producer struct {
	// ID is random and never changes.
	ID           [16]byte
	lastSequence atomic.Uint64
	// lowestPending is the lowest sequence that may still be retried.
	lowestPending atomic.Uint64
	// window covers every pending sequence that BeginWrite has returned. It is replaced under mutex.
	window atomic.Pointer[window]
	mutex  sync.Mutex
}

// window holds a flag for each sequence of a range, which is set once its write has finished. Only the flags change.
type window struct {
	firstBlockIndex uint64
	blocks          []*[blockSize]atomic.Bool
}

// findFlag returns nil if sequence is outside the window.
func (w *window) findFlag(sequence uint64) *atomic.Bool {
	if offset := sequence/blockSize - w.firstBlockIndex; offset < uint64(len(w.blocks)) {
		return &w.blocks[offset][sequence%blockSize]
	}
	return nil
}

// New returns a producer whose first sequence is 1.
func New() *Producer {
	p := &Producer{}
	rand.Read(p.ID[:])
	p.lowestPending.Store(1)
	p.window.Store(&window{})
	return p
}

// BeginWrite assigns the next sequence. The caller must pass it to FinishWrite.
func (p *Producer) BeginWrite() (sequence uint64) {
	sequence = p.lastSequence.Add(1)
	if p.window.Load().findFlag(sequence) == nil {
		p.extendWindow(sequence)
	}
	return sequence
}

// extendWindow makes the window cover sequence, and releases the blocks below lowestPending.
func (p *Producer) extendWindow(sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current, firstBlockIndex := p.window.Load(), p.lowestPending.Load()/blockSize
	extended := &window{firstBlockIndex, current.blocks[firstBlockIndex-current.firstBlockIndex:]}
	for extended.findFlag(sequence) == nil {
		extended.blocks = append(extended.blocks, new([blockSize]atomic.Bool))
	}
	p.window.Store(extended)
}

// FinishWrite records that no further attempt of the write with sequence will be made.
func (p *Producer) FinishWrite(sequence uint64) {
	flag := p.window.Load().findFlag(sequence)
	flag.Store(true)
	// If lowestPending reaches sequence only after this load, the goroutine that advances it sees the flag.
	if p.lowestPending.Load() != sequence {
		return
	}
	for flag != nil && flag.Load() && p.lowestPending.CompareAndSwap(sequence, sequence+1) {
		sequence++
		flag = p.window.Load().findFlag(sequence)
	}
}

// GetLowestPendingSequence returns the lowest sequence that may still be retried.
func (p *Producer) GetLowestPendingSequence() uint64 { return p.lowestPending.Load() }

// HasPendingWrites reports whether some write has begun and not finished.
func (p *Producer) HasPendingWrites() bool { return p.lowestPending.Load() <= p.lastSequence.Load() }
