package manifest

import (
	"fmt"
	"math"
	"path"
	"strconv"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

// CollectionsPrefix starts the key of every object that belongs to a collection.
const CollectionsPrefix = "collections/"

// SnapshotEpoch is the Epoch of a segment that the purge of a snapshot has written, and whose Sequence is that snapshot's ID.
// No shard owner sees such a segment, because its key starts with SnapshotSegmentsPrefix. It needs feature version 6.
const SnapshotEpoch = math.MaxUint64

// SnapshotSegmentsPrefix starts the key of every segment with SnapshotEpoch.
const SnapshotSegmentsPrefix = "snapshot-segments/"

// GetSnapshotSegmentsPrefix returns the prefix of the keys of the segments that only one snapshot has.
func GetSnapshotSegmentsPrefix(snapshotID uint64) string {
	return SnapshotSegmentsPrefix + shard.FormatCollectionID(snapshotID) + "/"
}

// GetCollectionPrefix returns the prefix of all object keys of a collection.
func GetCollectionPrefix(collectionID uint64) string {
	return CollectionsPrefix + shard.FormatCollectionID(collectionID) + "/"
}

// GetShardPrefix returns the prefix of the keys of a shard's segments and manifest copies.
func GetShardPrefix(shardID shard.ID) string {
	return fmt.Sprintf("%s%04d/", GetCollectionPrefix(shardID.Collection), shardID.Index)
}

// GetName returns the last element of the segment's object key. It is unique within the shard.
func (id SegmentID) GetName() string {
	if id.IsSeal() {
		return fmt.Sprintf("seal-%012d-%012d.arrow", id.Start, id.End)
	}
	return fmt.Sprintf("compacted-%012d-%012d-%d-%d.arrow", id.Start, id.End, id.Epoch, id.Sequence)
}

// GetObjectKey returns the key of the segment in the object store.
func (id SegmentID) GetObjectKey(shardID shard.ID) string {
	if id.Epoch == SnapshotEpoch {
		return fmt.Sprintf("%s%04d/%s", GetSnapshotSegmentsPrefix(id.Sequence), shardID.Index, id.GetName())
	}
	return GetShardPrefix(shardID) + id.GetName()
}

// GetCopyKey returns the object key of the immutable copy of a manifest version.
func GetCopyKey(shardID shard.ID, version uint64) string {
	return GetShardPrefix(shardID) + getCopyName(version)
}

func getCopyName(version uint64) string { return fmt.Sprintf("manifest-%012d.bin", version) }

// Listing is the content of the object store under one shard's prefix.
type Listing struct {
	Segments     []SegmentID
	CopyVersions []uint64
}

// ParseListing classifies the object keys of one shard. It ignores names that this package does not
// generate, so garbage collection never deletes a foreign object.
func ParseListing(keys []string) Listing {
	var listing Listing
	for _, key := range keys {
		name := path.Base(key)
		numbers := parseNumbers(name)
		id := SegmentID{Start: numbers[0], End: numbers[1], Epoch: numbers[2], Sequence: numbers[3]}
		if id.Start < id.End && name == id.GetName() {
			listing.Segments = append(listing.Segments, id)
		} else if name == getCopyName(numbers[0]) {
			listing.CopyVersions = append(listing.CopyVersions, numbers[0])
		}
	}
	return listing
}

// parseNumbers returns the first four decimal numbers in name. The caller detects a malformed name
// by formatting them again.
func parseNumbers(name string) (numbers [4]uint64) {
	fields := strings.FieldsFunc(name, func(r rune) bool { return r < '0' || r > '9' })
	for index := range min(len(fields), len(numbers)) {
		numbers[index], _ = strconv.ParseUint(fields[index], 10, 64)
	}
	return numbers
}
