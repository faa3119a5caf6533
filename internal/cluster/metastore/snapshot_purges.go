package metastore

import (
	"context"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// MayPurgeSnapshot reports whether the first document of a snapshot may be replaced now. A drop keeps all objects of its collection,
// and a running backup or restore reads the segments of the first document.
func (s *CatalogState) MayPurgeSnapshot(record *metapb.CollectionSnapshot) bool {
	isBeingRestored := s.findRestore(func(restore *metapb.Restore) bool { return restore.SnapshotId == record.Id && restore.Error == "" }) != nil
	return s.FeatureVersion >= feature.Version6 && record.IsComplete && !record.IsPurged &&
		record.Kind != metapb.SnapshotKind_SNAPSHOT_KIND_DROP && !isBackupSnapshot(record) && !isBeingRestored
}

// CompleteSnapshotPurge makes a snapshot use its purged document, which is stored and lists sizeBytes. It does nothing if the
// snapshot is deleted, and returns ErrConflict if a restore of it has begun.
func (r SnapshotStore) CompleteSnapshotPurge(ctx context.Context, snapshotID uint64, sizeBytes int64) error {
	return r.commitChange(ctx, func(next *change) error {
		record := next.readState.CollectionSnapshots[snapshotID].CloneVT()
		if record == nil || record.IsPurged {
			return nil
		}
		if !next.readState.MayPurgeSnapshot(record) {
			return fmt.Errorf("%w: snapshot %q is being restored", ErrConflict, record.Name)
		}
		record.IsPurged, record.SizeBytes = true, sizeBytes
		next.putSnapshot(record)
		return nil
	})
}
