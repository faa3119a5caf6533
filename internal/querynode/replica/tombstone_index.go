package replica

import (
	"hash/maphash"
	"maps"
)

const (
	// The index is split, so that one handoff checks only a part of it.
	tombstonePartitionCount = 16
	// tombstoneEntrySize is the memory of one entry in a map that is two thirds full.
	tombstoneEntrySize = 50
)

// tombstoneID stands for a key. It is two hashes with secret seeds, so a collision practically never occurs. Unlike
// the keyIndex, it needs no comparison with the stored key, which a chunk could find only by reading all its writes.
type tombstoneID [2]uint64

var tombstoneSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

type tombstone struct{ position, version uint64 }

// tombstoneIndex holds the keys whose last write is a delete with a version. An entry is valid while the replica stores
// its position, so replicas with the same manifest agree however they were loaded. The zero value is empty.
type tombstoneIndex struct {
	partitions [tombstonePartitionCount]map[tombstoneID]tombstone
	entryCount int64
	// A map never shrinks, so its memory follows its highest length. peakCounts has that of each partition, and peakSum their sum.
	peakCounts [tombstonePartitionCount]int
	peakSum    int64
	// nextPrunedPartition is where prune continues.
	nextPrunedPartition int
}

func (x *tombstoneIndex) locateKey(key []byte) (partitionIndex int, id tombstoneID) {
	id = tombstoneID{maphash.Bytes(tombstoneSeeds[0], key), maphash.Bytes(tombstoneSeeds[1], key)}
	return int(id[0] % tombstonePartitionCount), id
}

// recordWrite must see every write in position order.
func (x *tombstoneIndex) recordWrite(key []byte, position uint64, isDeleted bool, version uint64) {
	isIndexed := isDeleted && version != 0
	if !isIndexed && x.entryCount == 0 {
		return
	}
	partitionIndex, id := x.locateKey(key)
	partition := &x.partitions[partitionIndex]
	previousCount := len(*partition)
	switch {
	case !isIndexed:
		delete(*partition, id)
	case *partition == nil:
		*partition = map[tombstoneID]tombstone{id: {position, version}}
	default:
		(*partition)[id] = tombstone{position, version}
	}
	x.entryCount += int64(len(*partition) - previousCount)
	if peakCount := x.peakCounts[partitionIndex]; len(*partition) > peakCount {
		x.resetPeakCount(partitionIndex)
	} else if 2*len(*partition) < peakCount {
		x.shrinkPartition(partitionIndex)
	}
}

func (x *tombstoneIndex) resetPeakCount(partitionIndex int) {
	count := len(x.partitions[partitionIndex])
	x.peakSum += int64(count - x.peakCounts[partitionIndex])
	x.peakCounts[partitionIndex] = count
}

// shrinkPartition frees the memory of removed entries, by copying the others to a new map.
func (x *tombstoneIndex) shrinkPartition(partitionIndex int) {
	x.partitions[partitionIndex] = maps.Collect(maps.All(x.partitions[partitionIndex]))
	x.resetPeakCount(partitionIndex)
}

// prune frees the entries of dropped tombstones, whose positions have left superseded. It checks one partition, and
// further ones while an eighth of the entries were invalid.
func (x *tombstoneIndex) prune(superseded *positionSet) {
	for range tombstonePartitionCount {
		partitionIndex := x.nextPrunedPartition
		x.nextPrunedPartition = (partitionIndex + 1) % tombstonePartitionCount
		partition := x.partitions[partitionIndex]
		previousCount := len(partition)
		maps.DeleteFunc(partition, func(_ tombstoneID, entry tombstone) bool { return !superseded.contains(entry.position) })
		removedCount := previousCount - len(partition)
		x.entryCount -= int64(removedCount)
		if 8*len(partition) < 7*x.peakCounts[partitionIndex] {
			x.shrinkPartition(partitionIndex)
		}
		if removedCount*8 < previousCount {
			return
		}
	}
}

func (x *tombstoneIndex) getByteCount() int64 { return x.peakSum * tombstoneEntrySize }

// FindDeletedVersion returns the version of key if its last write is a delete that the replica still stores, and otherwise 0.
func (r *Replica) FindDeletedVersion(key []byte) uint64 { return r.findTombstone(key).version }

// findTombstone returns the zero value unless the last write of key is a stored delete with a version.
func (r *Replica) findTombstone(key []byte) tombstone {
	if r.tombstones.entryCount == 0 {
		return tombstone{}
	}
	partitionIndex, id := r.tombstones.locateKey(key)
	if entry, exists := r.tombstones.partitions[partitionIndex][id]; exists && r.superseded.contains(entry.position) {
		return entry
	}
	return tombstone{}
}
