package indexer

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

const (
	// A busy collection always has a few new segments without a file, so a backfill ends at sufficientCoverage.
	sufficientCoverage = 0.98
	// The interval between measurements is a tenth of the backfill's age, within these limits.
	minPollInterval = 100 * time.Millisecond
	maxPollInterval = 30 * time.Second
	// stallTimeoutPerRow extends Config.StallTimeout for the largest missing file, which shows no progress until it is complete.
	stallTimeoutPerRow = 200 * time.Microsecond
	// minProgress is the least rise of the share that counts as progress.
	minProgress = 0.001
	// minProgressStep limits the writes to the catalog, which every node watches.
	minProgressStep    = 0.05
	listingConcurrency = 16
)

// backfillCoverage measures which share of a collection's sealed rows has index files of one codebook.
type backfillCoverage struct {
	codebookID uint64
	// mutex guards the fields below during a measurement.
	mutex sync.Mutex
	// shardShares holds the highest share that each shard has had.
	shardShares            []float64
	largestMissingRowCount int64
}

// waitForBackfill returns once nearly all sealed rows have an index file of index.NextCodebook, once their share has
// stopped rising, or when ctx ends. Query nodes encode the remaining rows themselves.
func (c *Collection) waitForBackfill(ctx context.Context, index *metapb.Index) {
	coverage := &backfillCoverage{codebookID: index.NextCodebook.Id, shardShares: make([]float64, c.schema.ShardCount)}
	startTime := time.Now()
	progressTime, bestShare, reportedShare := startTime, 0.0, index.BackfillProgress
	for wait.Sleep(ctx, min(max(time.Since(startTime)/10, minPollInterval), maxPollInterval)) == nil {
		share, err := c.measureCoverage(ctx, coverage)
		if err != nil {
			c.ReportFailure(ctx, "measure_backfill", c.schema.Name, err)
		}
		// New rows also raise the share a little when a file is stuck, which must not postpone the promotion forever.
		if share >= bestShare+minProgress {
			progressTime, bestShare = time.Now(), share
		}
		if share >= sufficientCoverage {
			c.Logger.Info("index files are written", "collection", c.schema.Name, "duration", time.Since(startTime))
			return
		}
		if time.Since(progressTime) > c.StallTimeout+time.Duration(coverage.largestMissingRowCount)*stallTimeoutPerRow {
			c.Logger.Warn("index files make no progress; query nodes will encode the remaining rows", "collection", c.schema.Name, "share", bestShare)
			return
		}
		if share >= reportedShare+minProgressStep && c.updateStage(ctx, index, func(index *metapb.Index) { index.BackfillProgress = share }) == nil {
			reportedShare = share
		}
	}
}

// measureCoverage lists the files of the shards that are not yet covered. After an error the share is a lower bound.
func (c *Collection) measureCoverage(ctx context.Context, coverage *backfillCoverage) (share float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	manifests, err := c.Metadata.ListManifests(ctx, c.schema.Id)
	if err != nil {
		return 0, err
	}
	coverage.largestMissingRowCount = 0
	var listings errgroup.Group
	listings.SetLimit(listingConcurrency)
	for shardIndex, current := range manifests {
		if coverage.shardShares[shardIndex] < sufficientCoverage {
			listings.Go(func() error { return c.measureShard(ctx, coverage, shardIndex, current.Segments) })
		}
	}
	err = listings.Wait()
	var rowCount, missingRowCount float64
	for shardIndex, current := range manifests {
		shardRowCount := float64(compaction.SumRowCounts(current.Segments))
		rowCount += shardRowCount
		missingRowCount += shardRowCount * (1 - coverage.shardShares[shardIndex])
	}
	return 1 - missingRowCount/max(rowCount, 1), err
}

func (c *Collection) measureShard(ctx context.Context, coverage *backfillCoverage, shardIndex uint32, segments []manifest.Segment) error {
	files := indexfile.Shard{Store: c.Store, ID: shard.ID{Collection: c.schema.Id, Index: shardIndex}, Layout: indexfile.Layout{CodebookID: coverage.codebookID}}
	listed, err := files.ListFiles(ctx)
	if err != nil {
		return err
	}
	coverage.mutex.Lock()
	defer coverage.mutex.Unlock()
	var missingRowCount int64
	for _, entry := range segments {
		if !slices.Contains(listed, entry.SegmentID) {
			missingRowCount += entry.RowCount
			coverage.largestMissingRowCount = max(coverage.largestMissingRowCount, entry.RowCount)
		}
	}
	share := 1 - float64(missingRowCount)/float64(max(compaction.SumRowCounts(segments), 1))
	if share >= sufficientCoverage {
		share = 1
	}
	coverage.shardShares[shardIndex] = max(coverage.shardShares[shardIndex], share)
	return nil
}
