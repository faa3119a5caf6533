package bucket

import (
	"context"
	"fmt"
	"path"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// ScheduledSnapshotPrefix starts the name of each snapshot that a schedule creates.
	ScheduledSnapshotPrefix = "scheduled-"
	snapshotsPrefix         = "snapshots/"
	// purgedSnapshotSuffix sorts after the suffix of the first document.
	purgedSnapshotSuffix = ".purged.json"
)

// SnapshotKey names the document of a snapshot. It holds all that is needed to select one from a listing.
type SnapshotKey struct {
	CollectionName   string `json:"collection"`
	Name             string `json:"name"`
	CreateUnixMillis int64  `json:"create_unix_ms"`
	ID               uint64 `json:"id,string"`
	// IsPurged selects the second document of the snapshot, which lacks the rows that were deleted or replaced before it.
	IsPurged bool `json:"-"`
}

// GetSnapshotKey returns the key of the document of record.
func GetSnapshotKey(record *metapb.CollectionSnapshot) SnapshotKey {
	return SnapshotKey{record.GetSchema().GetName(), record.Name, record.CreateUnixMs, record.Id, record.IsPurged}
}

// String returns the object key. No name contains a dot.
func (k SnapshotKey) String() string {
	suffix := ".json"
	if k.IsPurged {
		suffix = purgedSnapshotSuffix
	}
	return fmt.Sprintf("%s%s.%s.%013d.%s%s", snapshotsPrefix, k.CollectionName, k.Name, k.CreateUnixMillis, shard.FormatCollectionID(k.ID), suffix)
}

// ListSnapshots returns the keys of the stored documents. Those with equal names are in the order of their creation.
func ListSnapshots(ctx context.Context, store objectstore.Store) (keys []SnapshotKey, err error) {
	listed, err := store.List(ctx, snapshotsPrefix)
	for _, objectKey := range listed {
		key := SnapshotKey{IsPurged: strings.HasSuffix(objectKey, purgedSnapshotSuffix)}
		fields := strings.ReplaceAll(path.Base(objectKey), ".", " ")
		if _, err := fmt.Sscanf(fields, "%s %s %d %x", &key.CollectionName, &key.Name, &key.CreateUnixMillis, &key.ID); err == nil && key.String() == objectKey {
			keys = append(keys, key)
		}
	}
	return keys, err
}

// Snapshot is the state of a collection: its settings and one committed manifest for each shard.
type Snapshot struct {
	Settings  *metapb.CollectionSettings
	Manifests []manifest.Manifest
}

type snapshotDocument struct {
	documentHeader
	Key       string   `json:"key"`
	Settings  []byte   `json:"settings"`
	Manifests [][]byte `json:"manifests"`
}

// GetSize returns the bytes of all segments.
func (s Snapshot) GetSize() (size int64) {
	for _, pinned := range s.Manifests {
		for _, entry := range pinned.Segments {
			size += entry.Size
		}
	}
	return size
}

// WriteSnapshot stores the document of a snapshot, unless one is stored under key.
func WriteSnapshot(ctx context.Context, store objectstore.Store, key SnapshotKey, snapshot Snapshot) error {
	settings, err := snapshot.Settings.MarshalVT()
	if err != nil {
		return err
	}
	stored := snapshotDocument{documentHeader: documentHeader{FormatVersion: recordsFormatVersion}, Key: key.String(), Settings: settings}
	for _, pinned := range snapshot.Manifests {
		stored.Manifests = append(stored.Manifests, pinned.Encode())
	}
	return createDocument(ctx, store, key.String(), stored)
}

// ReadSnapshot returns the snapshot that is stored under key.
func ReadSnapshot(ctx context.Context, store objectstore.Store, key SnapshotKey) (Snapshot, error) {
	var stored snapshotDocument
	if err := readDocument(ctx, store, key.String(), &stored); err != nil {
		return Snapshot{}, err
	}
	snapshot := Snapshot{Settings: &metapb.CollectionSettings{}}
	if err := snapshot.Settings.UnmarshalVT(stored.Settings); err != nil {
		return Snapshot{}, fmt.Errorf("%w: settings in %s: %w", ErrCorrupt, key, err)
	}
	if shardCount := snapshot.Settings.GetSchema().GetShardCount(); stored.Key != key.String() || shardCount == 0 || len(stored.Manifests) != int(shardCount) {
		return Snapshot{}, fmt.Errorf("%w: %s has key %q and %d manifests for shard_count %d", ErrCorrupt, key, stored.Key, len(stored.Manifests), shardCount)
	}
	for index, encoded := range stored.Manifests {
		pinned, err := manifest.Decode(encoded)
		if err != nil {
			return Snapshot{}, fmt.Errorf("%w: shard %d in %s: %w", ErrCorrupt, index, key, err)
		}
		snapshot.Manifests = append(snapshot.Manifests, pinned)
	}
	return snapshot, nil
}

// FormatSnapshotTime returns a valid snapshot name that ascends with instant, such as 20270108-133000-250Z.
func FormatSnapshotTime(instant time.Time) string {
	return strings.Replace(instant.UTC().Format("20060102-150405.000Z"), ".", "-", 1)
}
