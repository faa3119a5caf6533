package replica

import (
	"fmt"
	"hash/crc32"
	"slices"
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/base/pagecache"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// ChangeRead describes one pass over the writes of a view, in position order.
type ChangeRead struct {
	// Start is the position before the first write.
	Start uint64
	// VectorCount is the number of vectors that Visit is expected to read. If it is 0, vectors are not verified.
	VectorCount int
	// Visit receives each live row and each stored tombstone, superseded or not. write aliases the view, and is nil for a
	// superseded row. The pass ends before the first write for which Visit returns false.
	Visit func(position uint64, write *record.Row) (isAccepted bool)
}

type changeReader struct {
	ChangeRead
	view *View
	// write is the argument of Visit, which would otherwise be allocated for each call.
	write record.Row
	// end is Start, or the position of the last accepted write.
	end       uint64
	isStopped bool
	err       error
}

// ReadChanges returns the position through which read has visited all writes. That is the applied position unless Visit has
// ended the pass. It leaves no vector in the page cache that was not there before.
func (v *View) ReadChanges(read ChangeRead) (end uint64, _ error) {
	r := &changeReader{ChangeRead: read, view: v, end: read.Start}
	err := v.GuardRead(func() error {
		for _, s := range v.layout.segments {
			if s.description.End > r.Start && !r.isStopped {
				r.readSegment(s)
			}
		}
		for _, c := range v.layout.chunks {
			start, lastPosition := max(r.Start, v.Manifest().Checkpoint), min(v.applied, c.getLastPosition())
			if start < lastPosition && !r.isStopped {
				r.readChunk(c, start, lastPosition)
			}
		}
		return r.err
	})
	if err == nil {
		err = v.GetCorruption()
	}
	if r.isStopped {
		return r.end, err
	}
	return v.applied, err
}

func (r *changeReader) failRead(err error) {
	r.view.reportCorruption(err)
	r.err, r.isStopped = err, true
}

func (r *changeReader) readSegment(s *Segment) {
	// This reads unverified positions. A wrong one leads either to an earlier batch, or to its own, which is then verified.
	first := max(sort.Search(len(s.batches), func(index int) bool { return s.batches[index].Positions[0] > r.Start+1 })-1, 0)
	for index := first; index < len(s.batches) && !r.isStopped; index++ {
		batch := s.batches[index]
		var missingPages [][]byte
		for _, data := range batch.AppendFieldRanges(nil, 0, batch.RowCount()) {
			pagecache.Prefetch(nil, data)
		}
		if err := s.verifyBatch(index); err != nil {
			r.failRead(err)
			return
		}
		row, _ := slices.BinarySearch(batch.Positions, r.Start+1)
		if vectorSize := r.view.space.GetVectorSize(); r.VectorCount > 0 && row < batch.RowCount() {
			// The offset is an estimate if the batch has tombstones.
			vectors := batch.Vectors[row*batch.GetVectorCount()/batch.RowCount()*vectorSize:]
			missingPages = pagecache.Prefetch(nil, vectors[:min(len(vectors), r.VectorCount*vectorSize)])
		}
		for ; row < batch.RowCount() && !r.isStopped; row++ {
			r.visitWrite(batch.Positions[row], batch.GetRow(row))
		}
		pagecache.Evict(missingPages)
	}
}

func (r *changeReader) readChunk(c *Chunk, start, lastPosition uint64) {
	if c.isSpilled {
		// The checksums of rows omit most tombstones.
		if actual := c.computeFieldChecksum(); actual != c.fieldChecksum {
			r.failRead(fmt.Errorf("%w: the spilled writes from position %d have checksum %08x, expected %08x", ErrCorrupt, c.firstPosition, actual, c.fieldChecksum))
			return
		}
	}
	for position, write := range c.iterateWritesAfter(start, lastPosition) {
		if r.visitWrite(position, write); r.isStopped {
			return
		}
	}
}

// computeFieldChecksum covers all of a frozen chunk but its vectors and codes.
func (c *Chunk) computeFieldChecksum() uint32 {
	return crc32.Update(crc32.Checksum(c.data[:c.getRowCount()*slotSize], checksumTable), checksumTable, c.data[c.fieldsStart:])
}

func (r *changeReader) visitWrite(position uint64, write record.Row) {
	argument := &r.write
	if r.write = write; !write.Deleted && r.view.superseded.contains(position) {
		argument = nil
	}
	if r.isStopped = !r.Visit(position, argument); r.isStopped {
		return
	}
	if r.end = position; argument != nil && !write.Deleted && r.VectorCount > 0 {
		// This follows Visit, which has moved the vector into the CPU cache. An error discards what Visit has copied.
		if p, row, isStored := r.view.layout.locateRow(position); !isStored {
			r.failRead(fmt.Errorf("%w: live position %d is absent from its segment", ErrCorrupt, position))
		} else if r.err = p.verifyVector(row, r.view.reportCorruption); r.err != nil {
			r.isStopped = true
		}
	}
}

// IsTombstoneSuperseded reports whether the key of the tombstone at position has a later write. It returns false if the last
// write is a delete without a version.
func (r *Replica) IsTombstoneSuperseded(key []byte, position uint64) bool {
	return r.findTombstone(key).position > position || r.FindPosition(key) != 0
}
