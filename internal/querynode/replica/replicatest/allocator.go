package replicatest

import (
	"github.com/gunnarsen-visual/veclog/internal/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/segment"
	"github.com/gunnarsen-visual/veclog/internal/shard"
	"github.com/gunnarsen-visual/veclog/internal/vector"
)

// Allocator implements replica.Allocator for one goroutine. It poisons new and freed buffers, so that
// a use after free fails a view check, and counts them to detect leaks.
type Allocator struct {
	// BufferCount is the number of buffers that have not been freed.
	BufferCount int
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

// LoadSegment verifies a copy of data, which the segment's last Release frees.
func (a *Allocator) LoadSegment(space vector.Space, shardID shard.ID, entry manifest.Segment, data []byte) (*replica.Segment, error) {
	buffer, free := a.Copy(data)
	file, err := segment.Decode(buffer)
	if err == nil {
		err = file.Verify(shardID, space.Dimension, entry)
	}
	if err != nil {
		free()
		return nil, err
	}
	return replica.NewSegment(space, entry, file, free), nil
}

// SpillChunks replaces chunks in target with copies, and releases the caller's references to them.
func (a *Allocator) SpillChunks(target *replica.Replica, chunks []*replica.Chunk) {
	copies := make([]*replica.Chunk, len(chunks))
	for index, chunk := range chunks {
		copies[index] = chunk.NewSpilledCopy(a.Copy(chunk.Bytes()))
	}
	target.ReplaceChunks(copies)
	replica.ReleaseAll(copies)
	replica.ReleaseAll(chunks)
}
