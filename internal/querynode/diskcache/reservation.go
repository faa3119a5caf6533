package diskcache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
)

// A shard reserves the disk space of its first load. Invariant: a move takes no space that the node's other shards need. Without that:
//
//  1. A node is slow, so one of its shards moves to a node whose disk is nearly full.
//  2. The download fills that disk, and is retried without end.
//  3. The target's own shards can no longer hand off, spill or index their terms.

// LoadKind decides when a reservation fails.
type LoadKind int32

const (
	// OwnLoad is that of a shard which the node already serves. It is always tried.
	OwnLoad LoadKind = iota
	// MoveLoad must leave the space that the node's other shards need.
	MoveLoad
	// EmergencyLoad is a move of a shard without a live replica. The collection's searches fail until it completes, so it is exempt
	// from the invariant, and is refused only if the disk and the memory for segments together cannot hold it.
	EmergencyLoad
)

// FaultReserveSpace is the fault injection point of a MoveLoad's reservation. The subject is the shard ID.
const FaultReserveSpace = "cache.reserve_space"

// mergeSpaceDivisor is the ratio of a shard's size to the space that a move leaves for the output of a merge.
const mergeSpaceDivisor = 8

// ErrLacksSpace is returned for a move whose shard does not fit.
var ErrLacksSpace = errors.New("the disk lacks space for another shard")

// reservations holds the bytes that first loads have yet to write.
type reservations struct {
	mutex      sync.Mutex
	byShard    map[shard.ID]map[manifest.SegmentID]int64
	totalBytes int64
}

// ReserveSpace replaces the shard's reservation by one for the segments of m. It never fails for an OwnLoad.
func (c *Cache) ReserveSpace(ctx context.Context, shardID shard.ID, space vector.Space, m manifest.Manifest, kind LoadKind) error {
	c.ReleaseSpace(shardID)
	sizes, neededBytes := map[manifest.SegmentID]int64{}, int64(0)
	for _, entry := range m.Segments {
		load := c.newSegmentLoad(shardID, space, entry)
		if _, err := os.Stat(load.path); err != nil && !load.shouldMapObject() {
			sizes[entry.SegmentID] = entry.Size + int64(replica.GetBatchCodeSize(space, int(load.getMaxVectorCount())))
			neededBytes += sizes[entry.SegmentID]
		}
	}
	if kind == MoveLoad {
		if err := c.faults.Inject(ctx, FaultReserveSpace, shardID.String()); err != nil {
			return fmt.Errorf("%w: %w", ErrLacksSpace, err)
		}
	}
	r := &c.reservations
	r.mutex.Lock()
	defer r.mutex.Unlock()
	requiredBytes := neededBytes + neededBytes/mergeSpaceDivisor + reservedDiskBytes
	if kind == EmergencyLoad {
		requiredBytes = neededBytes - (c.maxMemoryBytes - c.memoryBytes.Load())
	}
	if kind != OwnLoad && neededBytes > 0 && requiredBytes > 0 {
		// If the disk cannot be inspected, the load reports why.
		_ = os.MkdirAll(c.directory, 0o700)
		if volume, err := disk.GetSpace(c.directory); err == nil && requiredBytes > volume.FreeBytes-r.totalBytes {
			return fmt.Errorf("%w: it needs %d bytes, and %s has %d free bytes, of which other loads have reserved %d",
				ErrLacksSpace, requiredBytes, c.directory, volume.FreeBytes, r.totalBytes)
		}
	}
	if r.byShard == nil {
		r.byShard = map[shard.ID]map[manifest.SegmentID]int64{}
	}
	r.byShard[shardID], r.totalBytes = sizes, r.totalBytes+neededBytes
	return nil
}

// ReleaseSpace ends the shard's reservation, if it has one.
func (c *Cache) ReleaseSpace(shardID shard.ID) {
	r := &c.reservations
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, size := range r.byShard[shardID] {
		r.totalBytes -= size
	}
	delete(r.byShard, shardID)
}

// releaseSegment follows the load of a segment, whose bytes the free space then reflects.
func (r *reservations) releaseSegment(shardID shard.ID, id manifest.SegmentID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totalBytes -= r.byShard[shardID][id]
	delete(r.byShard[shardID], id)
}
