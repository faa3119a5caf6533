package shardowner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

// compactionJob is an operation that reads committed segments.
type compactionJob interface {
	// getReadEnd returns the end of the last segment that the job reads.
	getReadEnd() uint64
}

// merge runs a compaction job.
type merge struct {
	job     compaction.Job
	id      manifest.SegmentID
	keys    *compaction.KeyCache
	isPurge bool
	// retention may be nil. ages are those at the start of the job.
	retention RetentionSource
	ages      []manifest.PositionAge

	result                   manifest.Segment
	droppedTombstonePosition uint64
	// skipped is set, instead of result, if the job isUnneeded.
	skipped bool
	// isWritten is set once the machine has learned that result is in the bucket.
	isWritten bool
}

func (o *merge) getReadEnd() uint64 {
	if o.job.Exhaustive {
		return o.job.Segments[len(o.job.Segments)-1].End
	}
	return o.id.End
}

// isUnneeded reports whether a job that keeps rowCount rows would drop none, and need not lower the segment count.
func (o *merge) isUnneeded(rowCount int64) bool {
	inputs := o.job.GetInputs()
	return (o.isPurge || len(inputs) == 1) && rowCount == compaction.SumRowCounts(inputs)
}

func (o *merge) execute(ctx context.Context, environment *Environment, objects bucket.Shard) error {
	store, job := environment.getSegmentStore(objects, o.keys), o.job
	if o.retention != nil && job.CanDropTombstones() {
		// This node's catalog may lack a retention that was set before one of the job's deletes was accepted.
		retention, err := o.retention.ConfirmRetention(ctx)
		if err != nil {
			return fmt.Errorf("read the tombstone retention: %w", err)
		}
		job.Retained = compaction.SelectRetainedTombstones(o.ages, retention)
	}
	selection, err := job.SelectRows(ctx, store)
	if err != nil {
		return environment.Counters.countCorruption(err)
	}
	o.droppedTombstonePosition = selection.DroppedTombstonePosition
	if o.skipped = o.isUnneeded(selection.RowCount()); o.skipped {
		return nil
	}
	o.result, err = store.CreateSegment(ctx, o.id, func(writer *segment.Writer) error {
		if manifest.HaveVersions(o.job.GetInputs()) {
			writer.EnableVersions()
		}
		return selection.VisitRows(ctx, store, writer.Append)
	})
	environment.Counters.CompactedBytes.Add(o.result.Size)
	return environment.Counters.countCorruption(err)
}

func (o *merge) applyResult(m *Machine, _ time.Time) {
	c := &m.compaction
	c.failureCount = 0
	if o.job.Exhaustive {
		c.advanceRewrites(o.id.End)
	}
	if o.skipped {
		c.removeMerge(o)
	} else {
		o.isWritten = true
	}
}

// spaceEstimation measures the live rows of a manifest.
type spaceEstimation struct {
	manifest    manifest.Manifest
	retained    compaction.RetainedTombstones
	memoryLimit int64
	keys        *compaction.KeyCache
	result      compaction.SpaceEstimate
}

func (o *spaceEstimation) getReadEnd() uint64 { return o.manifest.Checkpoint }

func (o *spaceEstimation) execute(ctx context.Context, environment *Environment, objects bucket.Shard) (err error) {
	o.result, err = compaction.EstimateSpace(ctx, environment.getSegmentStore(objects, o.keys), o.manifest, o.retained, o.memoryLimit)
	return environment.Counters.countCorruption(err)
}

func (o *spaceEstimation) applyResult(m *Machine, _ time.Time) {
	c := &m.compaction
	c.failureCount, c.estimatedVersion, c.rewrites = 0, o.manifest.Version, o.result.Rewrites
	c.statistics.LiveSize, c.statistics.LiveSizeExpiry = o.result.LiveSize, o.result.Expiry
}

// countCorruption returns err, and counts it if it reports a corrupt segment.
func (c *Counters) countCorruption(err error) error {
	if _, corrupt := errors.AsType[*compaction.CorruptSegmentError](err); corrupt {
		c.CorruptObjects.Add(1)
	}
	return err
}
