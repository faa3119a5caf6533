package replica

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/vector"
)

// FreezeActiveChunk makes the next row start a new chunk, so that all present rows can be spilled.
func (r *Replica) FreezeActiveChunk() {
	if r.activeChunk != nil {
		r.setNextChunkSize(r.activeChunk.getUsedSize())
		r.activeChunk = nil
	}
}

// RetainFrozenChunks returns the oldest frozen chunks that are not spilled, stopping once their size
// reaches maxBytes. The caller must release each chunk.
func (r *Replica) RetainFrozenChunks(maxBytes int) (chunks []*Chunk) {
	for _, c := range r.layout.chunks {
		if maxBytes > 0 && !c.isSpilled && c != r.activeChunk {
			c.Retain()
			chunks = append(chunks, c)
			maxBytes -= len(c.data)
		}
	}
	return chunks
}

// NewSpilledCopy returns a chunk with the rows of the frozen chunk c, stored in data, which must equal
// c.Bytes(). The caller holds the first reference, and the last Release calls freeData.
func (c *Chunk) NewSpilledCopy(data []byte, freeData func()) *Chunk {
	spilled := newChunk(c.space, c.firstPosition, len(c.vectors)/c.space.Dimension, data, freeData)
	spilled.isSpilled, spilled.rowCount, spilled.fieldsStart = true, c.rowCount, c.fieldsStart
	spilled.block = vector.OpenBlock(c.space, spilled.vectors, spilled.codes)
	spilled.checksums = computeRowChecksums(c, c.rowCount, encodeVectorChecksums(c.vectors[:c.rowCount*c.space.Dimension], c.space.Dimension))
	return spilled
}

// ReplaceChunks makes later views read copies instead of the chunks that they were made from.
// It ignores the copy of a chunk that has been handed off. The replica takes its own references.
func (r *Replica) ReplaceChunks(copies []*Chunk) {
	chunks := slices.Clone(r.layout.chunks)
	for _, spilled := range copies {
		index := slices.IndexFunc(chunks, func(c *Chunk) bool {
			return c != r.activeChunk && c.firstPosition == spilled.firstPosition && c.rowCount == spilled.rowCount
		})
		if index >= 0 {
			chunks[index] = spilled
		}
	}
	r.replaceLayout(r.layout.manifest, r.layout.segments, chunks)
}
