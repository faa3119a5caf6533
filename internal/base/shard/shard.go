// Package shard identifies shards and maps keys to them.
package shard

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// ID identifies one shard of one collection.
type ID struct {
	Collection uint64
	Index      uint32
}

func (id ID) String() string {
	return fmt.Sprintf("%s/%d", FormatCollectionID(id.Collection), id.Index)
}

// GroupID identifies one Raft group of one collection's log.
type GroupID struct {
	Collection uint64
	Index      uint32
}

func (id GroupID) String() string { return ID(id).String() }

// EntryID identifies one entry of a group's Raft log. Two logs that hold the same EntryID are equal through that entry.
// The zero value means that the entry is unknown.
type EntryID struct {
	Term, Index uint64
}

// FormatCollectionID returns the form of a collection ID used in the API, object names and metadata keys.
func FormatCollectionID(collectionID uint64) string {
	return fmt.Sprintf("%016x", collectionID)
}

// MaxKeySize is the largest primary key in bytes.
const MaxKeySize = 512

// ValidateKey checks the size and encoding of a primary key.
func ValidateKey(key string) error {
	if len(key) < 1 || len(key) > MaxKeySize {
		return fmt.Errorf("value %.64q has %d bytes, expected 1 to %d", key, len(key), MaxKeySize)
	}
	if !utf8.ValidString(key) {
		return fmt.Errorf("value %.64q is not valid UTF-8", key)
	}
	return nil
}

// RouteKey returns the index of the shard that holds key.
func RouteKey(key string, shardCount uint32) uint32 {
	return uint32(xxhash.Sum64String(key) % uint64(shardCount))
}

// GetLogGroup returns the index of the Raft group that replicates the log of shard shardIndex.
func GetLogGroup(shardIndex, logGroupCount uint32) uint32 {
	return shardIndex % logGroupCount
}

// CoversPositions reports whether positions is at or past required in every shard. Both are indexed by shard.
func CoversPositions(positions, required []uint64) bool {
	return slices.EqualFunc(positions, required, func(position, minimum uint64) bool { return position >= minimum })
}
