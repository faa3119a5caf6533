package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// selectBackup selects the snapshots of the backup that Config.Snapshot names, or else of the newest.
func (s *sourceInspector) selectBackup(ctx context.Context) error {
	names, err := bucket.ListBackups(ctx, s.config.Source)
	if err != nil {
		return err
	}
	if len(names) == 0 {
		return errors.New("the source holds no complete backup: every run of `veclog backup` was interrupted; repeat it")
	}
	name := cmp.Or(s.config.Snapshot, names[len(names)-1])
	if !slices.Contains(names, name) {
		return fmt.Errorf("--snapshot is %q, but the source has only these complete backups: [%s]", name, strings.Join(names, ", "))
	}
	backup, err := shardcopy.RetryWithResult(ctx, func() (bucket.Backup, error) { return bucket.ReadBackup(ctx, s.config.Source, name) })
	if err != nil {
		return fmt.Errorf("%w; --snapshot selects another of these backups: [%s]", err, strings.Join(names, ", "))
	}
	s.aliases = backup.Aliases
	err = s.selectSnapshots(ctx, backup.Snapshots, "backup "+name)
	for _, collection := range s.collections {
		collection.record.CompleteUnixMillis = backup.LimitCompletionTime(collection.record.CompleteUnixMillis)
	}
	return err
}

// dropSnapshotPrefix precedes the collection ID in the name of a drop's snapshot.
const dropSnapshotPrefix = "drop-"

// findUnsealedDrop returns the collection ID of the drop that Config.Snapshot names, if the store has its schema but not its
// snapshot, which needs a log quorum. Otherwise it returns 0.
func (s *sourceInspector) findUnsealedDrop(ctx context.Context) (collectionID uint64, _ error) {
	formattedID, isDrop := strings.CutPrefix(s.config.Snapshot, dropSnapshotPrefix)
	if collectionID, _ = strconv.ParseUint(formattedID, 16, 64); !isDrop || collectionID == 0 {
		return 0, nil
	}
	keys, err := bucket.ListSnapshots(ctx, s.config.Source)
	if err != nil || slices.ContainsFunc(keys, func(key bucket.SnapshotKey) bool { return key.Name == s.config.Snapshot }) {
		return 0, err
	}
	if _, err = bucket.ReadSchema(ctx, s.config.Source, collectionID); errors.Is(err, objectstore.ErrNotFound) {
		return 0, nil
	}
	return collectionID, err
}

// selectNamedSnapshots selects, in a cluster's store, the snapshots that Config.Snapshot names.
func (s *sourceInspector) selectNamedSnapshots(ctx context.Context) error {
	keys, err := bucket.ListSnapshots(ctx, s.config.Source)
	if err != nil {
		return err
	}
	var selected []bucket.SnapshotKey
	for _, key := range slices.Backward(keys) {
		if key.Name == s.config.Snapshot && !slices.ContainsFunc(selected, func(newer bucket.SnapshotKey) bool { return newer.CollectionName == key.CollectionName }) {
			selected = slices.Insert(selected, 0, key)
		}
	}
	if len(selected) == 0 {
		return fmt.Errorf("--snapshot is %q, but none of the source's %d snapshots has that name", s.config.Snapshot, len(keys))
	}
	return s.selectSnapshots(ctx, selected, "snapshot "+s.config.Snapshot)
}

func (s *sourceInspector) selectSnapshots(ctx context.Context, keys []bucket.SnapshotKey, subject string) error {
	s.requiresRecords = true
	var otherNames []string
	for _, key := range keys {
		if s.config.Collection != "" && key.CollectionName != s.config.Collection {
			otherNames = append(otherNames, key.CollectionName)
			continue
		}
		snapshot, err := shardcopy.ReadSnapshot(ctx, s.config.Source, key)
		if bucket.IsMissingOrCorrupt(err) {
			s.addGap("collection %q has no readable snapshot: %v", key.CollectionName, err)
			continue
		} else if err != nil {
			return err
		}
		collection := &sourceCollection{schema: bucket.DescribeCollection(snapshot.Settings.Schema), settings: snapshot.Settings, snapshot: &snapshot}
		collection.record.CompleteUnixMillis = key.CreateUnixMillis
		s.collections = append(s.collections, collection)
	}
	if s.config.Collection != "" && len(otherNames) == len(keys) {
		return fmt.Errorf("--collection is %q, but %s has only these collections: [%s]", s.config.Collection, subject, strings.Join(otherNames, ", "))
	}
	return nil
}
