package backup

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

const (
	// snapshotRetention is the time for which the snapshot of a killed backup keeps replaced segments in the cluster's store.
	snapshotRetention = 15 * time.Minute
	renewalInterval   = snapshotRetention / 5
	cleanupTimeout    = 5 * time.Second
)

// snapshotSet holds one snapshot of each collection of a backup, all with its name.
type snapshotSet struct {
	Config
	name        string
	collections []client.Collection
	// keys and renewalStoppers are parallel to collections. A stopper is nil unless its snapshot exists.
	keys            []bucket.SnapshotKey
	renewalStoppers []func()
}

func newSnapshotSet(config Config, name string, collections []client.Collection) *snapshotSet {
	return &snapshotSet{config, name, collections, make([]bucket.SnapshotKey, len(collections)), make([]func(), len(collections))}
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
			if err := s.createSnapshot(ctx, index); err != nil {
				return wrapCollectionError(ctx, s.Source, s.collections[index], err)
			}
			return nil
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
	id, err := strconv.ParseUint(snapshot.ID, 16, 64)
	if err != nil {
		return fmt.Errorf("snapshot ID: %w", err)
	}
	s.keys[index] = bucket.SnapshotKey{CollectionName: collection.Name, Name: s.name, CreateUnixMillis: snapshot.CreateTime.UnixMilli(), ID: id}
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
