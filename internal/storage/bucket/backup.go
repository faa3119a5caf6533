package bucket

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	backupIdentityKey = "backup.json"
	backupsPrefix     = "backups/"
)

// Backup is the last object that `veclog backup` writes. It lists one snapshot of each collection, all with its name.
type Backup struct {
	documentHeader
	Name      string        `json:"name"`
	Snapshots []SnapshotKey `json:"snapshots"`
	Aliases   Aliases       `json:"aliases"`
	// CatalogUnixMillis is a time before the listing of the collections and aliases. Releases before feature version 4 wrote none.
	CatalogUnixMillis int64 `json:"catalog_unix_ms,omitempty"`
}

// LimitCompletionTime returns the time to report for a snapshot of b, which lacks the collections that were created after its listing.
func (b Backup) LimitCompletionTime(snapshotUnixMillis int64) int64 {
	return min(snapshotUnixMillis, cmp.Or(b.CatalogUnixMillis, snapshotUnixMillis))
}

// ClaimForBackups reserves a store for the backups of one cluster. It returns ErrUnusable if a cluster uses the store, or if it has
// the backups of another, because a restore takes the newest.
func ClaimForBackups(ctx context.Context, store objectstore.Store, clusterID string) error {
	if isLive, err := hasObject(ctx, store, identityKey); err != nil {
		return err
	} else if isLive {
		return fmt.Errorf("%w: it has %s, so it is the object store of a cluster; use an empty one", ErrUnusable, identityKey)
	}
	identity := Identity{documentHeader: documentHeader{FormatVersion: recordsFormatVersion}, ClusterID: clusterID}
	if err := createDocument(ctx, store, backupIdentityKey, identity); err != nil {
		return err
	}
	if err := readDocument(ctx, store, backupIdentityKey, &identity); err != nil || identity.ClusterID == clusterID {
		return err
	}
	return fmt.Errorf("%w: it holds the backups of cluster %s, and this is cluster %s; use an empty one", ErrUnusable, identity.ClusterID, clusterID)
}

// IsBackupStore reports whether ClaimForBackups has reserved the store. A cluster of an earlier release may have claimed it afterwards,
// and it is then that cluster's store.
func IsBackupStore(ctx context.Context, store objectstore.Store) (bool, error) {
	isReserved, err := hasObject(ctx, store, backupIdentityKey)
	if err != nil || !isReserved {
		return false, err
	}
	isClaimed, err := hasObject(ctx, store, identityKey)
	return !isClaimed && err == nil, err
}

func getBackupKey(name string) string { return backupsPrefix + name + ".json" }

// WriteBackup marks a backup as complete. Names must ascend with time.
func WriteBackup(ctx context.Context, store objectstore.Store, backup Backup) error {
	backup.documentHeader = documentHeader{FormatVersion: recordsFormatVersion}
	return createDocument(ctx, store, getBackupKey(backup.Name), backup)
}

// ListBackups returns the names of the complete backups, oldest first.
func ListBackups(ctx context.Context, store objectstore.Store) (names []string, err error) {
	keys, err := store.List(ctx, backupsPrefix)
	for _, key := range keys {
		if name := strings.TrimSuffix(path.Base(key), ".json"); key == getBackupKey(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names, err
}

// ReadBackup returns a complete backup.
func ReadBackup(ctx context.Context, store objectstore.Store, name string) (backup Backup, err error) {
	err = readDocument(ctx, store, getBackupKey(name), &backup)
	return backup, err
}
