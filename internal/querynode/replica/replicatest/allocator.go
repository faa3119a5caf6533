package replicatest

import "github.com/gunnarsen-visual/veclog/internal/querynode/replica"

// Allocator implements replica.Allocator for one goroutine. It poisons new and freed buffers, so that
// a use after free fails a view check, and counts them to detect leaks.
type Allocator struct {
	// BufferCount is the number of buffers that have not been freed.
	BufferCount int
	scratch     []byte
}

// Allocate implements replica.Allocator.
func (a *Allocator) Allocate(size int) []byte {
	a.BufferCount++
	return poisonBuffer(make([]byte, size))
}

// Free implements replica.Allocator.
func (a *Allocator) Free(buffer []byte) {
	a.BufferCount--
	poisonBuffer(buffer)
}

func poisonBuffer(buffer []byte) []byte {
	buffer[0] = 0xff
	for size := 1; size < len(buffer); size *= 2 {
		copy(buffer[size:], buffer[:size])
	}
	return buffer
}

// Copy returns a buffer with the content of data and the function that frees it, like a file mapping.
func (a *Allocator) Copy(data []byte) (buffer []byte, free func()) {
	buffer = a.Allocate(len(data))
	copy(buffer, data)
	return buffer, func() { a.Free(buffer) }
}

// SpillChunks replaces chunks in target with a merged copy, and releases the caller's references to them.
// It returns the copy's buffer, or nil if chunks is empty.
func (a *Allocator) SpillChunks(target *replica.Replica, chunks []*replica.Chunk) (data []byte) {
	if len(chunks) == 0 {
		return nil
	}
	defer replica.ReleaseAll(chunks)
	spilled, _ := replica.SpillChunks(chunks, &a.scratch, func(merged []byte) (_ []byte, free func(), _ error) {
		data, free = a.Copy(merged)
		return data, free, nil
	})
	defer spilled.Release()
	poisonBuffer(a.scratch)
	target.ReplaceChunks(spilled)
	return data
}
