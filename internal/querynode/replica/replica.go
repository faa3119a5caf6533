// Package replica holds the state of one shard on a query node: sealed segments, growing chunks,
// the key index and the superseded set. It produces the immutable views that reads use.
//
// The package has no goroutines, clocks or I/O, so a single-threaded simulation can drive it.
// docs/design.md describes the design.
package replica

import (
	"fmt"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// Allocator provides the buffers of growing chunks.
type Allocator interface {
	// Allocate returns size bytes with any content, aligned to 8 bytes. size is a power of two.
	Allocate(size int) []byte
	// Free is called once per buffer, by whichever goroutine releases its last view.
	Free(buffer []byte)
}

// Config holds the dependencies of a Replica.
type Config struct {
	Space     vector.Space
	Allocator Allocator
	// HashKey determines the scan order. It must be independent of the hash that routes keys to shards.
	HashKey func(key []byte) uint64
	// Chunk sizes adapt to the write rate between these bounds, rounded up to powers of two.
	MinChunkSize, MaxChunkSize int
	// ReportCorruption is called, by any goroutine, when a row of a mapped file fails its checksum. The replica
	// must then be discarded, and no view acquired afterwards may be served.
	ReportCorruption func(error)
}

// Replica is the mutable state of one shard. The caller serializes all method calls.
type Replica struct {
	config Config
	layout *layout
	// applied is at least layout.manifest.Checkpoint.
	applied uint64
	// Every stored position is in exactly one of index (live rows) and superseded (overwritten rows,
	// deleted rows and tombstones). Neither holds a position that is no longer stored.
	index      keyIndex
	superseded positionSet
	tombstones tombstoneIndex
	// activeChunk is nil or the last chunk of layout. All other chunks are frozen.
	activeChunk   *Chunk
	nextChunkSize int
	// versionSize is that of new chunks. It is 0 until a row with a version is applied.
	versionSize int
	// corruption is the latest argument of config.ReportCorruption. Views share it.
	corruption *atomic.Pointer[error]
}

// New returns a replica of an empty log.
func New(config Config) *Replica {
	corruption, reportCorruption := new(atomic.Pointer[error]), config.ReportCorruption
	config.ReportCorruption = func(err error) {
		corruption.Store(&err)
		reportCorruption(err)
	}
	return &Replica{config: config, layout: newLayout(manifest.Manifest{}, nil, nil, config.ReportCorruption), nextChunkSize: config.MinChunkSize, corruption: corruption}
}

// Close releases the replica's references. Acquired views stay valid.
func (r *Replica) Close() {
	r.layout.Release()
	r.layout = nil
}

// Applied returns the position of the last applied write.
func (r *Replica) Applied() uint64 { return r.applied }

// Manifest returns the installed manifest.
func (r *Replica) Manifest() manifest.Manifest { return r.layout.manifest }

// Apply copies the rows of a committed record, whose first row has position firstPosition.
// It changes nothing if the record does not directly follow the applied position.
func (r *Replica) Apply(firstPosition uint64, committed record.Record) error {
	if firstPosition != r.applied+1 {
		return fmt.Errorf("record starts at position %d, expected %d", firstPosition, r.applied+1)
	}
	if err := committed.CheckVectors(r.config.Space.Dimension, r.config.Space.Type); err != nil {
		return fmt.Errorf("record at position %d has %w", firstPosition, err)
	}
	if committed.HasVersions() {
		r.versionSize = versionSize
	}
	for _, row := range committed.Rows() {
		if r.activeChunk == nil || !r.activeChunk.hasCapacity(&row) {
			r.startChunk(getFieldSize(&row, r.versionSize))
		}
		r.activeChunk.appendWrite(&row)
		r.applied++
		r.indexRow(row.Key, r.applied, row.Deleted, row.Version)
	}
	r.activeChunk.block.Extend(r.activeChunk.getRowCount())
	return nil
}

func (r *Replica) indexRow(key []byte, position uint64, isDeleted bool, version uint64) {
	r.tombstones.recordWrite(key, position, isDeleted, version)
	var previous uint64
	if isDeleted {
		previous = r.index.remove(r.config.HashKey(key), key, r)
		r.superseded.add(position)
	} else {
		previous = r.index.put(r.config.HashKey(key), key, position, r)
	}
	if previous != 0 {
		r.superseded.add(previous)
	}
}

// hasKey makes r the keyStore of its current layout, without an allocation for each lookup.
func (r *Replica) hasKey(position uint64, key []byte) bool {
	return verifyingKeyStore{r.layout, r.config.ReportCorruption}.hasKey(position, key)
}

// startChunk starts a chunk with room for at least one row, whose key and attributes have fieldSize bytes.
func (r *Replica) startChunk(fieldSize int) {
	if full := r.activeChunk; full != nil {
		full.block.Freeze(full.getRowCount())
		r.setNextChunkSize(2 * len(full.data))
	}
	allocator, space := r.config.Allocator, r.config.Space
	data := allocator.Allocate(max(r.nextChunkSize, roundUpToPowerOfTwo(getChunkSize(space, 1)+fieldSize)))
	capacity := getChunkCapacity(space, len(data)-fieldSize)
	r.activeChunk = newChunk(space, r.applied+1, capacity, data, func() { allocator.Free(data) })
	r.activeChunk.versionSize = r.versionSize
	r.replaceLayout(r.layout.manifest, r.layout.segments, append(slices.Clip(r.layout.chunks), r.activeChunk))
	r.activeChunk.Release()
}

func (r *Replica) setNextChunkSize(size int) {
	r.nextChunkSize = roundUpToPowerOfTwo(min(max(size, r.config.MinChunkSize), r.config.MaxChunkSize))
}

func roundUpToPowerOfTwo(size int) int { return 1 << bits.Len(uint(size-1)) }

func (r *Replica) replaceLayout(m manifest.Manifest, segments []*Segment, chunks []*Chunk) {
	previous := r.layout
	r.layout = newLayout(m, segments, chunks, r.config.ReportCorruption)
	r.layout.verifyCheckpointRows(r.config.ReportCorruption)
	previous.Release()
}

// AcquireView returns the current state without allocating. The caller must release it.
func (r *Replica) AcquireView() View {
	r.layout.Retain()
	return View{
		layout:           r.layout,
		superseded:       r.superseded.snapshot(),
		applied:          r.applied,
		liveRowCount:     r.index.keyCount,
		space:            &r.config.Space,
		reportCorruption: r.config.ReportCorruption,
		corruption:       r.corruption,
	}
}

// HasLayoutOf reports whether view holds the same segments and chunks as a view that is acquired now.
func (r *Replica) HasLayoutOf(view *View) bool { return r.layout == view.layout }

// FindPosition returns the position of the live row with key, or 0 if there is none.
// The result is valid in a view acquired before the next Apply.
func (r *Replica) FindPosition(key []byte) uint64 {
	return r.index.get(r.config.HashKey(key), key, r)
}

// IsSpilled reports whether position is a growing row whose chunk is spilled.
func (r *Replica) IsSpilled(position uint64) bool {
	return position > r.layout.manifest.Checkpoint && slices.ContainsFunc(r.layout.chunks, func(c *Chunk) bool {
		return c.isSpilled && c.firstPosition <= position && position <= c.getLastPosition()
	})
}

// GetKeyIndexBytes returns the memory of the key index and the tombstone index in constant time.
func (r *Replica) GetKeyIndexBytes() int64 {
	return r.index.getByteCount() + r.tombstones.getByteCount()
}

// Statistics describes the size of a replica.
type Statistics struct {
	LiveRowCount, SupersededRowCount, GrowingRowCount int64
	// ResidentBytes and SpilledBytes are the sizes of the growing chunks in memory and on disk.
	ResidentBytes, SpilledBytes int64
}

// GetStatistics takes time proportional to the number of chunks.
func (r *Replica) GetStatistics() Statistics {
	statistics := Statistics{
		LiveRowCount:       r.index.keyCount,
		SupersededRowCount: r.superseded.positionCount,
		GrowingRowCount:    int64(r.applied - r.layout.manifest.Checkpoint),
	}
	for _, c := range r.layout.chunks {
		if c.isSpilled {
			statistics.SpilledBytes += int64(len(c.data))
		} else {
			statistics.ResidentBytes += int64(len(c.data))
		}
	}
	return statistics
}
