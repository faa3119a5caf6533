// Package backup copies a snapshot of every collection of a running cluster to another object store. The backups in one store
// share their segments. docs/formats/bucket.md specifies the layout.
package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/gatewaystore"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

const (
	// snapshotRetention is the time for which the snapshot of a killed backup keeps replaced segments in the cluster's store.
	snapshotRetention = 15 * time.Minute
	renewalInterval   = snapshotRetention / 5
	cleanupTimeout    = 5 * time.Second
	// maxPassCount limits the repeats for aliases that switch.
	maxPassCount = 3
)

var errAliasSwitched = errors.New("an alias was switched and its collection dropped during the backup")

// Config holds the parameters of Run.
type Config struct {
	Source *client.Client
	Target objectstore.Store
	// Concurrency is the number of shards that are copied at once. It is positive.
	Concurrency int
	// OnProgress receives the size of each verified segment. Calls are concurrent.
	OnProgress func(size int64)
}

// Report is the outcome of a backup.
type Report struct {
	// Name selects the backup in `veclog restore --snapshot`.
	Name        string   `json:"name"`
	Collections []Result `json:"collections"`
	// Aliases holds the collection name of each alias.
	Aliases map[string]string `json:"aliases"`
	// Warnings names the collections whose index objects could not be copied.
	Warnings []string `json:"warnings"`
}

// Result describes one collection of a backup.
type Result struct {
	Name string `json:"name"`
	// The backup holds every write that was acknowledged before CompleteAsOf.
	CompleteAsOf time.Time `json:"complete_as_of"`
	// SizeBytes counts all segments, and CopiedBytes those that the target lacked or held corrupt.
	SizeBytes   int64 `json:"size_bytes"`
	CopiedBytes int64 `json:"copied_bytes"`
}

// Run writes the object that marks the backup as complete only after it has read every segment back from the target.
func Run(ctx context.Context, config Config) (report Report, err error) {
	for range maxPassCount {
		if report, err = runPass(ctx, config); !errors.Is(err, errAliasSwitched) {
			break
		}
	}
	return report, err
}

// runPass reads the aliases before it takes the snapshots, so that each names a collection that was already serving.
func runPass(ctx context.Context, config Config) (Report, error) {
	status, err := config.Source.GetStatus(ctx)
	if err != nil {
		return Report{}, err
	}
	report := Report{Name: "backup-" + bucket.FormatSnapshotTime(time.Now()), Collections: []Result{}, Aliases: map[string]string{}, Warnings: []string{}}
	if err := prepareTarget(ctx, config.Target, status.ClusterId, report.Name); err != nil {
		return Report{}, fmt.Errorf("--to: %w", err)
	}
	aliases, err := config.Source.ListAliases(ctx)
	if err != nil {
		return Report{}, err
	}
	collections, err := config.Source.ListCollections(ctx)
	if err != nil {
		return Report{}, err
	}
	keys := []bucket.SnapshotKey{}
	for _, collection := range collections {
		copier := &collectionCopier{Config: config}
		if err := copier.copyCollection(ctx, collection.Name, report.Name); err != nil {
			if _, describeErr := config.Source.DescribeCollection(ctx, collection.Name); errors.Is(describeErr, client.ErrNotFound) {
				continue // It was dropped during the backup.
			}
			return Report{}, fmt.Errorf("the backup is incomplete, and a repeat reuses its objects: collection %q: %w", collection.Name, err)
		}
		if copier.indexErr != nil {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Collection %q lacks index objects, which a restore must rebuild: %v", collection.Name, copier.indexErr))
		}
		keys = append(keys, copier.key)
		report.Collections = append(report.Collections, Result{
			Name: collection.Name, CompleteAsOf: time.UnixMilli(copier.key.CreateUnixMillis).UTC(), SizeBytes: copier.size.Load(), CopiedBytes: copier.copiedSize.Load(),
		})
	}
	for _, alias := range aliases {
		if slices.ContainsFunc(report.Collections, func(result Result) bool { return result.Name == alias.Collection }) {
			report.Aliases[alias.Alias] = alias.Collection
		} else if alias.CollectionID != "" {
			return Report{}, fmt.Errorf("the backup is incomplete: %w: %q of %q", errAliasSwitched, alias.Alias, alias.Collection)
		}
	}
	return report, shardcopy.Retry(ctx, func() error {
		if err := bucket.WriteBackup(ctx, config.Target, report.Name, keys, report.Aliases); err != nil {
			return err
		}
		_, err := bucket.ReadBackup(ctx, config.Target, report.Name)
		return err
	})
}

func prepareTarget(ctx context.Context, target objectstore.Store, clusterID, name string) error {
	if err := bucket.ClaimForBackups(ctx, target, clusterID); err != nil {
		return err
	}
	names, err := bucket.ListBackups(ctx, target)
	if err == nil && len(names) > 0 && names[len(names)-1] >= name {
		return fmt.Errorf("it holds %s, which a restore would prefer to this %s; check this machine's clock", names[len(names)-1], name)
	}
	return err
}

// collectionCopier copies one snapshot.
type collectionCopier struct {
	Config
	key              bucket.SnapshotKey
	size, copiedSize atomic.Int64
	indexErr         error
}

// copyCollection holds a snapshot for the duration of the copy.
func (c *collectionCopier) copyCollection(ctx context.Context, collection, name string) error {
	options := client.SnapshotOptions{Name: name, RequestID: name, Retention: snapshotRetention}
	snapshot, err := c.Source.CreateSnapshot(ctx, collection, options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	defer func() {
		cancel()
		renewal.Wait()
		cleanupContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = c.Source.DeleteSnapshot(cleanupContext, collection, name) // Otherwise it expires.
	}()
	renewal.Go(func() {
		for wait.Sleep(ctx, renewalInterval) == nil {
			_, _ = c.Source.CreateSnapshot(ctx, collection, options) // Reads fail if it has expired.
		}
	})
	id, err := strconv.ParseUint(snapshot.ID, 16, 64)
	if err != nil {
		return fmt.Errorf("snapshot ID: %w", err)
	}
	c.key = bucket.SnapshotKey{CollectionName: collection, Name: name, CreateUnixMillis: snapshot.CreateTime.UnixMilli(), ID: id}
	return c.copySnapshot(ctx, gatewaystore.Store{Transfer: c.Source.GetObjectTransfer(), SnapshotID: id})
}

func (c *collectionCopier) copySnapshot(ctx context.Context, source objectstore.Store) error {
	var snapshot bucket.Snapshot
	if err := shardcopy.Retry(ctx, func() (err error) {
		snapshot, err = bucket.ReadSnapshot(ctx, source, c.key)
		return err
	}); err != nil {
		return err
	}
	copier := &shardcopy.Copier{Source: source, Target: c.Target, Settings: snapshot.Settings, TargetID: snapshot.Settings.Schema.Id}
	if err := copier.CopyCodebook(ctx); err != nil {
		return err
	}
	copies, copyContext := errgroup.WithContext(ctx)
	copies.SetLimit(c.Concurrency)
	for index, pinned := range snapshot.Manifests {
		copies.Go(func() error {
			for _, entry := range pinned.Segments {
				if err := c.ensureSegment(copyContext, copier, uint32(index), entry); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := copies.Wait(); err != nil {
		return err
	}
	c.indexErr = copier.GetIndexError()
	return shardcopy.Retry(ctx, func() error {
		if err := bucket.WriteSnapshot(ctx, c.Target, c.key, snapshot); err != nil {
			return err
		}
		_, err := bucket.ReadSnapshot(ctx, c.Target, c.key)
		return err
	})
}

// ensureSegment verifies the target's segment, and replaces one that is missing or corrupt.
func (c *collectionCopier) ensureSegment(ctx context.Context, copier *shardcopy.Copier, index uint32, entry manifest.Segment) error {
	source, target := copier.GetShards(index)
	key := entry.GetObjectKey(target.ID)
	var isStored bool
	err := shardcopy.Retry(ctx, func() (err error) {
		if _, err = c.Target.GetSize(ctx, key); errors.Is(err, objectstore.ErrNotFound) {
			return nil
		}
		isStored = true
		return shardcopy.VerifySegment(ctx, target, entry)
	})
	if bucket.IsMissingOrCorrupt(err) {
		// Earlier backups may name it too, so it is deleted only if it can be replaced.
		isStored, err = false, shardcopy.Retry(ctx, func() error { return shardcopy.VerifySegment(ctx, source, entry) })
		if err == nil {
			err = shardcopy.Retry(ctx, func() error { return c.Target.Delete(ctx, key) })
		}
	}
	if err == nil && !isStored {
		if _, err = copier.CopySegment(ctx, index, entry); err == nil {
			err = shardcopy.Retry(ctx, func() error { return shardcopy.VerifySegment(ctx, target, entry) })
		}
		c.copiedSize.Add(entry.Size)
	}
	if err == nil {
		err = copier.CopyMissingIndexFile(ctx, index, entry)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	c.size.Add(entry.Size)
	c.OnProgress(entry.Size)
	return nil
}
