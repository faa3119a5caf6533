package replica

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// FreezeActiveChunk makes the next row start a new chunk, so that all present rows can be spilled.
func (r *Replica) FreezeActiveChunk() {
	if r.activeChunk != nil {
		r.setNextChunkSize(r.activeChunk.getUsedSize())
		r.activeChunk = nil
	}
}

// RetainFrozenChunks returns the oldest run of adjacent frozen chunks that are not spilled, stopping once
// their size reaches maxBytes. The caller must release each chunk.
func (r *Replica) RetainFrozenChunks(maxBytes int) (chunks []*Chunk) {
	for _, c := range r.layout.chunks {
		if maxBytes <= 0 || c == r.activeChunk || c.isSpilled && len(chunks) > 0 {
			break
		}
		if !c.isSpilled {
			c.Retain()
			chunks = append(chunks, c)
			maxBytes -= len(c.data)
		}
	}
	return chunks
}

// SpillChunks returns one spilled chunk with the rows of chunks, which must be frozen, adjacent and not empty. A scan
// of one large block costs a fraction of that of many small ones, which have no sketches (journal/storage-stall.md).
//
// The chunk is built in *scratch, which grows as needed. storeData returns a copy of its argument, and the
// function that the last Release calls. The caller holds the first reference.
func SpillChunks(chunks []*Chunk, scratch *[]byte, storeData func([]byte) ([]byte, func(), error)) (*Chunk, error) {
	merged := mergeChunks(chunks, scratch)
	defer merged.Release()
	data, freeData, err := storeData(merged.data)
	if err != nil {
		return nil, err
	}
	spilled := newChunk(merged.space, merged.firstPosition, merged.getRowCount(), data, freeData)
	spilled.isSpilled, spilled.fieldsStart, spilled.versionSize = true, merged.fieldsStart, merged.versionSize
	spilled.rowCount.Store(merged.rowCount.Load())
	spilled.deleteCount.Store(merged.deleteCount.Load())
	spilled.block = vector.OpenBlock(merged.space, spilled.vectors, spilled.codes)
	spilled.block.RecordCodeChecksums(merged.block)
	spilled.fieldChecksum = merged.computeFieldChecksum()
	spilled.checksums = newRowChecksums(merged, merged.getRowCount(), encodeChecksumRecords(merged, merged.vectors, merged.vectorSize))
	return spilled, nil
}

func mergeChunks(chunks []*Chunk, buffer *[]byte) *Chunk {
	// A replica that has had a chunk with versions starts no other kind.
	rowCount, fieldBytes, versionSize := 0, 0, chunks[len(chunks)-1].versionSize
	for _, c := range chunks {
		rowCount, fieldBytes = rowCount+c.getRowCount(), fieldBytes+len(c.data)-c.fieldsStart+int(c.getWriteCount())*(versionSize-c.versionSize)
	}
	size := getChunkSize(chunks[0].space, rowCount) + fieldBytes
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	merged := newChunk(chunks[0].space, chunks[0].firstPosition, rowCount, *buffer, func() {})
	merged.versionSize = versionSize
	for _, c := range chunks {
		for _, write := range c.iterateWrites(c.getLastPosition()) {
			merged.appendWrite(&write)
		}
	}
	merged.block.Extend(rowCount)
	return merged
}

// ReplaceChunks makes later views read spilled instead of the frozen chunks that it covers. The first of its
// sources may have been handed off meanwhile; if all were, nothing changes. The replica takes its own reference.
func (r *Replica) ReplaceChunks(spilled *Chunk) {
	chunks := r.layout.chunks
	first := slices.IndexFunc(chunks, func(c *Chunk) bool { return c.getLastPosition() >= spilled.firstPosition })
	last := slices.IndexFunc(chunks, func(c *Chunk) bool { return c.getLastPosition() == spilled.getLastPosition() })
	// The boundaries can differ if spilled was made from an earlier replica of the shard.
	if last < 0 || chunks[last] == r.activeChunk || chunks[first].firstPosition < spilled.firstPosition {
		return
	}
	r.replaceLayout(r.layout.manifest, r.layout.segments, slices.Concat(chunks[:first], []*Chunk{spilled}, chunks[last+1:]))
}
