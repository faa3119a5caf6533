package restore

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

// minEmptyShardProbability is the probability below which shards without objects count as missing, in a source without records.
const minEmptyShardProbability = 1e-12

const keyTableLimit = 64 << 20

func (c *sourceCollection) getShard(store objectstore.Store, index int) bucket.Shard {
	return bucket.NewShard(store, c.settings.Schema, uint32(index))
}

// getFingerprint returns a text that differs between collections, and between two states of one collection's rows or settings.
// It omits what an index derives from the rows.
func (c *sourceCollection) getFingerprint() string {
	digest, settings := xxhash.New(), c.settings
	fmt.Fprintf(digest, "%d %v %q %q %d %d\n", settings.Schema.TombstoneRetentionNs, settings.Index.GetTargetRecall(),
		settings.TextIndex.GetAttributes(), settings.TextIndex.GetLanguage(), settings.Schedule.GetIntervalMs(), settings.Schedule.GetRetentionMs())
	_, _ = digest.Write(settings.ImportHistory) // Never fails.
	for _, segments := range c.segments {
		for _, entry := range segments {
			fmt.Fprintln(digest, entry.Checksum)
		}
	}
	return fmt.Sprintf("%s/%016x", shard.FormatCollectionID(c.schema.ID), digest.Sum64())
}

func (s *sourceInspector) verifyCollections(ctx context.Context) error {
	for _, collection := range s.collections {
		shardGaps, err := s.verifyCollection(ctx, collection)
		if err == nil && !s.requiresRecords && len(slices.Concat(shardGaps...)) == 0 {
			err = s.checkEmptyShards(ctx, collection)
		}
		if err != nil {
			return fmt.Errorf("read collection %q: %w", collection.schema.Name, err)
		}
		for index, gaps := range shardGaps {
			for _, gap := range gaps {
				s.addGap("collection %q, shard %d: %s", collection.schema.Name, index, gap)
			}
		}
		if s.requiresRecords && collection.record.CompleteUnixMillis == 0 {
			s.addWarning("Restore cannot prove a time as of which collection %q is complete: no record of a flush or of a round of seals is stored.",
				collection.schema.Name)
		}
	}
	return nil
}

// verifyCollection stores the intact segments in c.segments, and returns the gaps of each shard.
func (s *sourceInspector) verifyCollection(ctx context.Context, c *sourceCollection) (shardGaps [][]string, err error) {
	if vectorType := vectortype.Type(c.settings.Schema.VectorType); !vectorType.IsValid() {
		return nil, fmt.Errorf("its vectors have the %v; use the release that wrote the source, or a later one", vectorType)
	}
	shardCount := int(c.schema.ShardCount)
	c.segments, c.statistics, shardGaps = make([][]manifest.Segment, shardCount), make([]manifest.Statistics, shardCount), make([][]string, shardCount)
	runStep := func(step func(context.Context, objectstore.Store, int) ([]string, error)) error {
		return runConcurrently(ctx, shardCount, s.config.Concurrency, func(ctx context.Context, index int) error {
			gaps, err := step(ctx, s.config.Source, index)
			shardGaps[index] = append(shardGaps[index], gaps...)
			return err
		})
	}
	if err := runStep(c.listSegments); err != nil {
		return nil, err
	}
	if s.config.Resume && !s.config.AcceptDataLoss {
		// A restore begins only after its verification, and the copy verifies each segment again.
		state, err := s.config.Target.GetObjectTransfer().GetRestoreState(ctx, cmp.Or(s.config.TargetName, c.schema.Name))
		if err != nil {
			return nil, err
		}
		if restoreSource, _ := c.findEarlierRestore(state); restoreSource != "" {
			return shardGaps, runStep(func(_ context.Context, _ objectstore.Store, index int) ([]string, error) {
				return c.listMissingPositions(index), nil
			})
		}
	}
	return shardGaps, runStep(func(ctx context.Context, store objectstore.Store, index int) ([]string, error) {
		missing := c.listMissingPositions(index)
		gaps, err := c.verifySegments(ctx, store, index)
		// The other segments beside those of a snapshot belong to other times.
		if err == nil && s.config.AcceptDataLoss && c.snapshot == nil && len(shardGaps[index])+len(missing)+len(gaps) > 0 {
			err = c.salvageSegments(ctx, store, index)
			missing = c.listMissingPositions(index)
		}
		return append(missing, gaps...), err
	})
}

// listSegments stores a shard's segments in c.segments, and their statistics in c.statistics.
func (c *sourceCollection) listSegments(ctx context.Context, store objectstore.Store, index int) (gaps []string, err error) {
	if c.snapshot != nil {
		c.segments[index], c.statistics[index] = c.snapshot.Manifests[index].Segments, c.snapshot.Manifests[index].Statistics
		return nil, nil
	}
	err = shardcopy.Retry(ctx, func() (err error) {
		c.segments[index], c.statistics[index], err = c.getShard(store, index).RecoverState(ctx)
		return err
	})
	if bucket.IsMissingOrCorrupt(err) {
		return []string{err.Error()}, nil
	}
	return nil, err
}

// verifySegments reads a shard's segments in full, and leaves the intact ones in c.segments.
func (c *sourceCollection) verifySegments(ctx context.Context, store objectstore.Store, index int) (gaps []string, err error) {
	objects, listed := c.getShard(store, index), c.segments[index]
	c.segments[index] = nil
	for _, entry := range listed {
		switch err := shardcopy.Retry(ctx, func() error { return shardcopy.VerifySegment(ctx, objects, entry) }); {
		case err == nil:
			c.segments[index] = append(c.segments[index], entry)
		case bucket.IsMissingOrCorrupt(err):
			gaps = append(gaps, fmt.Sprintf("%s is missing or corrupt: %v", entry.GetObjectKey(objects.ID), err))
		default:
			return nil, err
		}
	}
	return gaps, nil
}

// checkEmptyShards looks for evidence, in a source without records, that shards without objects have lost them.
func (s *sourceInspector) checkEmptyShards(ctx context.Context, collection *sourceCollection) error {
	schema := collection.schema
	prefixes, err := s.config.Source.List(ctx, manifest.GetCollectionPrefix(schema.ID))
	if err != nil {
		return err
	}
	var emptyShards []int
	for index, segments := range collection.segments {
		switch prefix := manifest.GetShardPrefix(collection.getShard(nil, index).ID); {
		case len(segments) > 0:
		case slices.Contains(prefixes, prefix):
			// A shard's directory is created with its first segment.
			s.addGap("collection %q, shard %d: %s exists but holds no segment", schema.Name, index, prefix)
		default:
			emptyShards = append(emptyShards, index)
		}
	}
	if len(emptyShards) == 0 {
		return nil
	}
	var keyCount atomic.Int64
	if err := runConcurrently(ctx, len(collection.segments), s.config.Concurrency, func(ctx context.Context, index int) error {
		// A merge of all segments keeps exactly the live rows. Its selection reads only keys.
		job := compaction.Job{Segments: collection.segments[index], Window: compaction.Window{Limit: len(collection.segments[index])}, MemoryLimit: keyTableLimit}
		selection, err := job.SelectRows(ctx, compaction.NewStore(collection.getShard(s.config.Source, index)))
		if err == nil {
			keyCount.Add(selection.RowCount())
		}
		return err
	}); err != nil {
		return err
	}
	subject := fmt.Sprintf("%d of %d shards have no objects in %s, starting with shards %v",
		len(emptyShards), schema.ShardCount, manifest.GetCollectionPrefix(schema.ID), emptyShards[:min(len(emptyShards), maxReportedCount)])
	if boundEmptyShardProbability(len(collection.segments), len(emptyShards), keyCount.Load()) < minEmptyShardProbability {
		s.addGap("collection %q: %s; the others hold %d keys, too many for the key hash to have missed them", schema.Name, subject, keyCount.Load())
	} else {
		s.addWarning("Collection %q: %s. Restore cannot prove that they never had rows.", schema.Name, subject)
	}
	return nil
}

// boundEmptyShardProbability returns an upper bound on the probability that keyCount uniformly hashed keys
// leave emptyCount of shardCount shards empty: C(shardCount, emptyCount) * (1 - emptyCount/shardCount)^keyCount.
func boundEmptyShardProbability(shardCount, emptyCount int, keyCount int64) float64 {
	if keyCount == 0 {
		return 1
	}
	logFactorial := func(n int) float64 {
		result, _ := math.Lgamma(float64(n + 1))
		return result
	}
	logChoiceCount := logFactorial(shardCount) - logFactorial(emptyCount) - logFactorial(shardCount-emptyCount)
	return math.Exp(logChoiceCount + float64(keyCount)*math.Log1p(-float64(emptyCount)/float64(shardCount)))
}
