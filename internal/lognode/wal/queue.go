package wal

import "sync"

const (
	// writeBufferSize is the smallest allocation from which consecutive frames are sliced.
	writeBufferSize = 2 << 20
	minQueueLimit   = 16 << 20
	// maxQueuedCallbacks is the number of waiting callbacks at which Append blocks.
	maxQueuedCallbacks = 1 << 20
	// MaxAppendSize keeps every offset within 32 bits.
	MaxAppendSize = 2 << 30
)

// batch is the appends of one group commit.
type batch struct {
	// frame is empty, or holds space for the header and then the payload. Its address and its
	// capacity are multiples of BlockSize, and the bytes past its length are zero.
	frame []byte
	// allocatedBytes is the capacity of the write buffer if frame is at its start, and otherwise 0.
	allocatedBytes int
	callbacks      []func(error)
}

// appendQueue collects the next batch while the writer syncs the previous one.
type appendQueue struct {
	// limit is the size of the next frame at which Append blocks.
	limit int

	mutex sync.Mutex
	// drained is broadcast when next is taken.
	drained sync.Cond
	next    batch
	// err is set once the writer has stopped and has run every earlier callback.
	err error
}

func (q *appendQueue) push(maxSize int, encode func([]byte) []byte, done func(error)) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.next.frame) >= q.limit || len(q.next.callbacks) >= maxQueuedCallbacks {
		q.drained.Wait()
	}
	if q.err != nil {
		return q.err
	}
	if maxSize > 0 {
		start := max(len(q.next.frame), frameHeaderSize)
		q.reserveCapacity(start + maxSize)
		size := len(encode(q.next.frame[start : start : start+maxSize]))
		if size > maxSize {
			panic("wal: encode appended more than maxSize bytes")
		}
		if size > 0 {
			q.next.frame = q.next.frame[:start+size]
		}
	}
	if done != nil {
		q.next.callbacks = append(q.next.callbacks, done)
	}
	return nil
}

func (q *appendQueue) reserveCapacity(capacity int) {
	if capacity > cap(q.next.frame) {
		buffer := allocateBlocks(max(writeBufferSize, capacity+len(q.next.frame)))
		q.next.frame = append(buffer, q.next.frame...)
		q.next.allocatedBytes = cap(buffer)
	}
}

// takeBatch returns the queued appends. The next frame starts at the following block of the buffer.
func (q *appendQueue) takeBatch() batch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.next
	q.next.callbacks = nil
	if end := alignToBlock(len(taken.frame)); end > 0 {
		q.next = batch{frame: taken.frame[end:end]}
	}
	q.drained.Broadcast()
	return taken
}

// closeWithError fails the queued appends in order, and then every later one.
func (q *appendQueue) closeWithError(err error) {
	for isClosed := false; !isClosed; {
		q.mutex.Lock()
		callbacks := q.next.callbacks
		q.next = batch{}
		if isClosed = len(callbacks) == 0; isClosed {
			q.err = err
		}
		q.drained.Broadcast()
		q.mutex.Unlock()
		for _, done := range callbacks {
			done(err)
		}
	}
}
