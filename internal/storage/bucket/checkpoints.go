package bucket

import (
	"context"
	"fmt"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// checkpointsPrefix sorts before the collections, so a copy in key order takes a record before the segments that it requires.
const checkpointsPrefix = "checkpoints/"

// GetCheckpointsPrefix returns the prefix of the keys of a collection's checkpoint records.
func GetCheckpointsPrefix(collectionID uint64) string {
	return checkpointsPrefix + shard.FormatCollectionID(collectionID) + "/"
}

// CheckpointRecord holds lower bounds that stay true, so any node may write one at any time. The maximum
// of each field over all records of a collection is a valid record too.
type CheckpointRecord struct {
	documentHeader
	CollectionID uint64 `json:"id,string"`
	RecordBounds
	// Checkpoints holds a committed position of each shard.
	Checkpoints []uint64 `json:"checkpoints"`
}

// RecordBounds is the part of a record that its key repeats, so that a listing suffices to supersede records.
type RecordBounds struct {
	// Checkpoints covers every write that was acknowledged before CompleteUnixMillis. Zero means unknown.
	CompleteUnixMillis int64 `json:"complete_as_of_unix_ms"`
	// CatalogRevision is that of a catalog that was stored before the record.
	CatalogRevision int64 `json:"catalog_revision"`
	// Each of Settings had a document of at least SettingsRevision before the record was stored. It is 0 below feature version 6,
	// and for a collection whose settings are those of its schema.
	SettingsRevision int64 `json:"settings_revision,omitempty"`
}

func (b *RecordBounds) mergeBounds(other RecordBounds) {
	b.CompleteUnixMillis, b.CatalogRevision = max(b.CompleteUnixMillis, other.CompleteUnixMillis), max(b.CatalogRevision, other.CatalogRevision)
	b.SettingsRevision = max(b.SettingsRevision, other.SettingsRevision)
}

// Merge raises each field of r, which is empty or has the same shard count, to that of other.
func (r *CheckpointRecord) Merge(other CheckpointRecord) {
	r.mergeBounds(other.RecordBounds)
	if r.Checkpoints == nil {
		r.Checkpoints = make([]uint64, len(other.Checkpoints))
	}
	for index, checkpoint := range other.Checkpoints {
		r.Checkpoints[index] = max(r.Checkpoints[index], checkpoint)
	}
}

// GetKey returns the object key, which is equal only for equal records.
func (r CheckpointRecord) GetKey() string {
	key := fmt.Sprintf("%s%013d-%012d-%s",
		GetCheckpointsPrefix(r.CollectionID), r.CompleteUnixMillis, r.CatalogRevision, computeChecksum(fmt.Append(nil, r.Checkpoints)))
	if r.SettingsRevision != 0 {
		key += fmt.Sprintf("-%012d", r.SettingsRevision)
	}
	return key + ".json"
}

// WriteCheckpointRecord stores record, unless it is already stored.
func WriteCheckpointRecord(ctx context.Context, store objectstore.Store, record CheckpointRecord) error {
	record.documentHeader = documentHeader{FormatVersion: recordsFormatVersion}
	return createDocument(ctx, store, record.GetKey(), record)
}

// ReadCheckpointRecord returns the record at key.
func ReadCheckpointRecord(ctx context.Context, store objectstore.Store, key string) (record CheckpointRecord, err error) {
	err = readDocument(ctx, store, key, &record)
	if err == nil && record.GetKey() != key {
		err = fmt.Errorf("%w: %s has the content of %s", ErrCorrupt, key, record.GetKey())
	}
	return record, err
}

// ListCheckpointRecords returns the keys of a collection's records, and the maximum of their bounds.
func ListCheckpointRecords(ctx context.Context, store objectstore.Store, collectionID uint64) (keys []string, merged RecordBounds, err error) {
	prefix := GetCheckpointsPrefix(collectionID)
	listed, err := store.List(ctx, prefix)
	for _, key := range listed {
		var bounds RecordBounds
		_, err := fmt.Sscanf(key, prefix+"%d-%d-%x.json", &bounds.CompleteUnixMillis, &bounds.CatalogRevision, new(uint64))
		if err != nil {
			_, err = fmt.Sscanf(key, prefix+"%d-%d-%x-%d.json", &bounds.CompleteUnixMillis, &bounds.CatalogRevision, new(uint64), &bounds.SettingsRevision)
		}
		if err == nil && strings.HasSuffix(key, ".json") {
			keys = append(keys, key)
			merged.mergeBounds(bounds)
		}
	}
	return keys, merged, err
}
