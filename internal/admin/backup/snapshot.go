package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/gatewaystore"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	// snapshotRetention is the time for which the snapshot of a killed backup keeps replaced segments in the cluster's store.
	snapshotRetention = 15 * time.Minute
	renewalInterval   = snapshotRetention / 5
	cleanupTimeout    = 5 * time.Second
	// After dropSealTimeout, as without a log quorum, the backup starts again without the dropped collection.
	dropSealTimeout  = 10 * time.Second
	dropPollInterval = 100 * time.Millisecond
)

// snapshotSet holds one snapshot of each collection of a backup, all with its name.
type snapshotSet struct {
	Config
	name        string
	collections []client.Collection
	// These are parallel to collections. A snapshot has sourceKey in the cluster, and key in the target. A stopper is nil unless
	// the backup has created its snapshot.
	sourceKeys, keys []bucket.SnapshotKey
	renewalStoppers  []func()
}

func newSnapshotSet(config Config, name string, collections []client.Collection) *snapshotSet {
	count := len(collections)
	return &snapshotSet{config, name, collections, make([]bucket.SnapshotKey, count), make([]bucket.SnapshotKey, count), make([]func(), count)}
}

// createSnapshots precedes the copy of each collection of indexes, so that a later drop or rename cannot remove a collection from the backup.
func (s *snapshotSet) createSnapshots(ctx context.Context, indexes []int) error {
	calls, groupContext := errgroup.WithContext(ctx)
	calls.SetLimit(s.Concurrency)
	for _, index := range indexes {
		calls.Go(func() error {
			// A failure cancels no running call, whose snapshot would then stay until it expires.
			if err := groupContext.Err(); err != nil {
				return err
			}
			err := s.createSnapshot(ctx, index)
			if err == nil {
				return nil
			}
			if err = wrapCollectionError(ctx, s.Source, s.collections[index], err); errors.Is(err, errCatalogChanged) && s.selectDrop(groupContext, index) == nil {
				return nil
			}
			return err
		})
	}
	return calls.Wait()
}

func (s *snapshotSet) createSnapshot(ctx context.Context, index int) error {
	collection, options := s.collections[index], client.SnapshotOptions{Name: s.name, RequestID: s.name, Retention: snapshotRetention}
	snapshot, err := s.Source.CreateSnapshot(ctx, collection.Name, options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for wait.Sleep(ctx, renewalInterval) == nil {
			_, _ = s.Source.CreateSnapshot(ctx, collection.Name, options) // Reads fail if it has expired.
		}
	})
	s.renewalStoppers[index] = func() {
		cancel()
		renewal.Wait()
	}
	if snapshot.CollectionID != collection.ID {
		return fmt.Errorf("its ID is %s, expected %s", snapshot.CollectionID, collection.ID)
	}
	return s.selectSnapshot(index, snapshot)
}

// selectDrop takes the last state of a collection that was dropped after the listing. That exists once its last rows are sealed.
func (s *snapshotSet) selectDrop(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(ctx, dropSealTimeout)
	defer cancel()
	for collection := s.collections[index]; ; {
		snapshots, err := s.Source.ListSnapshots(ctx, collection.Name)
		dropIndex := slices.IndexFunc(snapshots, func(snapshot client.Snapshot) bool {
			return snapshot.Kind == "drop" && snapshot.CollectionID == collection.ID
		})
		if dropIndex < 0 {
			return cmp.Or(err, client.ErrNotFound)
		}
		if err := s.selectSnapshot(index, snapshots[dropIndex]); err != nil {
			return err
		}
		key := s.sourceKeys[index]
		source := gatewaystore.Store{Transfer: s.Source.GetObjectTransfer(), SnapshotID: key.ID}
		if _, err := source.GetSize(ctx, key.String()); !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		if err := wait.Sleep(ctx, dropPollInterval); err != nil {
			return err
		}
	}
}

func (s *snapshotSet) selectSnapshot(index int, snapshot client.Snapshot) error {
	id, err := strconv.ParseUint(snapshot.ID, 16, 64)
	if err != nil {
		return fmt.Errorf("snapshot ID: %w", err)
	}
	key := bucket.SnapshotKey{CollectionName: s.collections[index].Name, Name: snapshot.Name, CreateUnixMillis: snapshot.CreateTime.UnixMilli(), ID: id}
	s.sourceKeys[index], s.keys[index] = key, key
	s.keys[index].Name = s.name
	return nil
}

// deleteSnapshot returns false if the cluster did not answer in time. A snapshot that is not deleted expires.
func (s *snapshotSet) deleteSnapshot(ctx context.Context, index int) (isAnswered bool) {
	stopRenewal := s.renewalStoppers[index]
	if stopRenewal == nil {
		return true
	}
	stopRenewal()
	s.renewalStoppers[index] = nil
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	_ = s.Source.DeleteSnapshot(ctx, s.collections[index].Name, s.name)
	return ctx.Err() == nil
}

// deleteSnapshots runs even if ctx has ended. It sends no call after the first timeout.
func (s *snapshotSet) deleteSnapshots(ctx context.Context) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	for index := range s.collections {
		if !s.deleteSnapshot(ctx, index) {
			cancel()
		}
	}
}
