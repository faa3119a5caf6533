// Package backup copies a snapshot of every collection of a running cluster to another object store. The backups in one store
// share their segments. docs/formats/bucket.md specifies the layout.
package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/gatewaystore"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// maxPassCount limits the repeats for collections and aliases that change. The count restarts when a collection of the first listing
// is removed, which happens a bounded number of times.
const maxPassCount = 30

// Config holds the parameters of Run.
type Config struct {
	Source *client.Client
	Target objectstore.Store
	// TargetDirectory is the clean path of Target, or empty if that is no directory.
	TargetDirectory string
	// AllowsNewTarget accepts an empty TargetDirectory that has held backups of the cluster.
	AllowsNewTarget bool
	// Concurrency is the number of shards that are copied at once. It is positive.
	Concurrency int
	// OnProgress receives the size of each verified segment. Calls are concurrent.
	OnProgress func(size int64)
}

// Report is the outcome of a backup.
type Report struct {
	// Name selects the backup in `veclog restore --snapshot`.
	Name string `json:"name"`
	// IsNewTarget means that no earlier backup has used the target.
	IsNewTarget bool     `json:"is_new_target"`
	Collections []Result `json:"collections"`
	// Aliases holds the collection name of each alias.
	Aliases map[string]string `json:"aliases"`
	// Warnings names the collections whose index objects could not be copied, and those that were not live yet.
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
	isNewTarget, err := claimTarget(ctx, config)
	if err != nil {
		return Report{}, err
	}
	history := &passHistory{copiedIDs: map[string]bool{}}
	for passCount := 0; passCount < maxPassCount; passCount++ {
		initialCount := len(history.initialIDs)
		if report, err = runPass(ctx, config, history); !errors.Is(err, errCatalogChanged) {
			break
		}
		if len(history.initialIDs) < initialCount {
			passCount = 0
		}
	}
	if err != nil {
		return Report{}, fmt.Errorf("the backup is incomplete, and a repeat reuses its objects: %w", err)
	}
	report.IsNewTarget = isNewTarget
	return report, nil
}

// runPass copies every collection of one catalog, or fails.
func runPass(ctx context.Context, config Config, history *passHistory) (Report, error) {
	report := Report{Name: "backup-" + bucket.FormatSnapshotTime(time.Now()), Warnings: []string{}}
	if err := checkNameIsNewest(ctx, config, report.Name); err != nil {
		return Report{}, err
	}
	listed, err := readCatalog(ctx, config.Source)
	if err != nil {
		return Report{}, err
	}
	for _, name := range listed.restoringNames {
		report.Warnings = append(report.Warnings, fmt.Sprintf("Collection %q is not in this backup, because its undrop or restore was not complete; repeat the backup afterwards.", name))
	}
	snapshots := newSnapshotSet(config, report.Name, listed.collections)
	defer snapshots.deleteSnapshots(ctx)
	report.Aliases, report.Collections = listed.aliases, make([]Result, len(listed.collections))
	document := bucket.Backup{Name: report.Name, Snapshots: snapshots.keys, Aliases: listed.aliases, CatalogUnixMillis: listed.readTime.UnixMilli()}
	shardPermits, copiers := semaphore.NewWeighted(int64(config.Concurrency)), make([]collectionCopier, len(listed.collections))
	for _, indexes := range history.planStages(listed.collections) {
		if err := snapshots.createSnapshots(ctx, indexes); err != nil {
			return Report{}, err
		}
		copies, copyContext := errgroup.WithContext(ctx)
		copies.SetLimit(config.Concurrency)
		for _, index := range indexes {
			copyCollection := func() error {
				copier := &copiers[index]
				*copier = collectionCopier{Config: config, history: history, shardPermits: shardPermits, sourceKey: snapshots.sourceKeys[index], key: snapshots.keys[index]}
				if err := copier.copySnapshot(copyContext, gatewaystore.Store{Transfer: config.Source.GetObjectTransfer(), SnapshotID: copier.key.ID}); err != nil {
					return wrapCollectionError(copyContext, config.Source, listed.collections[index], err)
				}
				return nil
			}
			copies.Go(func() error {
				err := copyCollection()
				// The snapshot of a dropped collection cannot be renewed, so it expires during a long backup.
				if errors.Is(err, errCatalogChanged) && snapshots.selectDrop(copyContext, index) == nil {
					err = copyCollection()
				}
				if err != nil {
					return err
				}
				copiers[index].isComplete = true
				snapshots.deleteSnapshot(context.WithoutCancel(ctx), index)
				return nil
			})
		}
		err := copies.Wait()
		for _, index := range indexes {
			if copiers[index].isComplete {
				history.copiedIDs[listed.collections[index].ID] = true
			}
		}
		if err != nil {
			return Report{}, err
		}
	}
	for index, collection := range listed.collections {
		copier := &copiers[index]
		if copier.indexErr != nil {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Collection %q lacks index objects, which a restore must rebuild: %v", collection.Name, copier.indexErr))
		}
		report.Collections[index] = Result{
			Name: collection.Name, CompleteAsOf: time.UnixMilli(document.LimitCompletionTime(copier.key.CreateUnixMillis)).UTC(),
			SizeBytes: copier.size.Load(), CopiedBytes: copier.copiedSize.Load(),
		}
	}
	return report, publishBackup(ctx, config, document)
}

func publishBackup(ctx context.Context, config Config, document bucket.Backup) error {
	for _, key := range document.Snapshots {
		if err := checkSnapshotStored(ctx, config, key); err != nil {
			return fmt.Errorf("collection %q: %w", key.CollectionName, err)
		}
	}
	return shardcopy.Retry(ctx, func() error {
		if err := bucket.WriteBackup(ctx, config.Target, document); err != nil {
			return err
		}
		_, err := bucket.ReadBackup(ctx, config.Target, document.Name)
		return err
	})
}

// collectionCopier copies one snapshot.
type collectionCopier struct {
	Config
	history          *passHistory
	sourceKey, key   bucket.SnapshotKey
	size, copiedSize atomic.Int64
	indexErr         error
	isComplete       bool
	// shardPermits limits the shards of all collections to Concurrency.
	shardPermits *semaphore.Weighted
}

func (c *collectionCopier) copySnapshot(ctx context.Context, source objectstore.Store) error {
	snapshot, err := shardcopy.ReadSnapshot(ctx, source, c.sourceKey)
	if err != nil {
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
			if err := c.shardPermits.Acquire(copyContext, 1); err != nil {
				return err
			}
			defer c.shardPermits.Release(1)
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

// ensureSegment calls repairSegment once for each backup, so that a repeated pass is short.
func (c *collectionCopier) ensureSegment(ctx context.Context, copier *shardcopy.Copier, index uint32, entry manifest.Segment) error {
	_, target := copier.GetShards(index)
	var err error
	isCopied, isVerified := c.history.verifiedSegments.Load(verifiedSegment{target.ID, entry})
	if !isVerified {
		if isCopied, err = repairSegment(ctx, copier, index, entry); err == nil {
			c.history.verifiedSegments.Store(verifiedSegment{target.ID, entry}, isCopied)
		}
	}
	if err == nil {
		err = copier.CopyMissingIndexFile(ctx, index, entry)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", entry.GetObjectKey(target.ID), err)
	}
	if isCopied.(bool) {
		c.copiedSize.Add(entry.Size)
	}
	c.size.Add(entry.Size)
	c.OnProgress(entry.Size)
	return nil
}

// repairSegment verifies the target's segment, and replaces one that is missing or corrupt.
func repairSegment(ctx context.Context, copier *shardcopy.Copier, index uint32, entry manifest.Segment) (isCopied bool, _ error) {
	_, target := copier.GetShards(index)
	state, err := inspectSegment(ctx, target, entry)
	switch {
	case err != nil || state == segmentIntact:
		return false, err
	case state == segmentCorrupt:
		err = copier.ReplaceSegment(ctx, index, entry)
	default:
		_, err = copier.CopySegment(ctx, index, entry)
	}
	if err != nil {
		return false, err
	}
	return true, shardcopy.Retry(ctx, func() error { return shardcopy.VerifySegment(ctx, target, entry) })
}

type segmentState int

const (
	segmentMissing segmentState = iota
	segmentCorrupt
	segmentIntact
)

// inspectSegment fails if the key of entry holds another intact segment, which an earlier backup needs.
func inspectSegment(ctx context.Context, target bucket.Shard, entry manifest.Segment) (segmentState, error) {
	state, err := shardcopy.RetryWithResult(ctx, func() (segmentState, error) {
		if _, err := target.Store.GetSize(ctx, entry.GetObjectKey(target.ID)); errors.Is(err, objectstore.ErrNotFound) {
			return segmentMissing, nil
		} else if err != nil {
			return segmentMissing, err
		}
		return segmentIntact, shardcopy.VerifySegment(ctx, target, entry)
	})
	if !bucket.IsMissingOrCorrupt(err) {
		return state, err
	}
	stored, err := shardcopy.RetryWithResult(ctx, func() (manifest.Segment, error) { return target.VerifyUnlistedSegment(ctx, entry.SegmentID) })
	switch {
	case bucket.IsMissingOrCorrupt(err):
		return segmentCorrupt, nil
	case err == nil && stored != entry:
		err = fmt.Errorf("%w: it has an intact segment with checksum %016x under this key, expected %016x, so it holds backups of another copy of this cluster; use an empty one",
			bucket.ErrUnusable, stored.Checksum, entry.Checksum)
	}
	return segmentIntact, err
}
