package flushnode

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/shardcopy"
)

const (
	minSegmentCheckInterval = 5 * time.Second
	// segmentCheckPauseFactor limits the share of time in which the node reads corrupt segments again.
	segmentCheckPauseFactor = 20
	// maxReportedSegmentCount limits the keys in a health report.
	maxReportedSegmentCount = 10
)

// corruptSegments remembers the live segments that a job has found missing or corrupt, until they are repaired or replaced.
// The job itself is repeated only after minutes.
type corruptSegments struct {
	// segments is a set of shardSegment.
	segments sync.Map
}

type shardSegment struct {
	shard   shard.ID
	segment manifest.SegmentID
}

func (c *corruptSegments) recordFailure(id shard.ID, err error) {
	if corruption, isCorrupt := errors.AsType[*compaction.CorruptSegmentError](err); isCorrupt {
		c.segments.Store(shardSegment{id, corruption.Segment}, nil)
	}
}

// listKeys returns the first object keys.
func (c *corruptSegments) listKeys() (keys []string) {
	for key := range c.segments.Range {
		corrupt := key.(shardSegment)
		keys = append(keys, corrupt.segment.GetObjectKey(corrupt.shard))
	}
	slices.Sort(keys)
	return keys[:min(len(keys), maxReportedSegmentCount)]
}

// recheckCorruptSegments runs until ctx ends.
func (n *flushNode) recheckCorruptSegments(ctx context.Context) {
	for duration := time.Duration(0); wait.Sleep(ctx, max(minSegmentCheckInterval, segmentCheckPauseFactor*duration)) == nil; {
		startTime := time.Now()
		for key := range n.corruptSegments.segments.Range {
			if n.isRepairedOrReplaced(ctx, key.(shardSegment)) {
				n.corruptSegments.segments.Delete(key)
			}
		}
		duration = time.Since(startTime)
	}
}

// isRepairedOrReplaced is false if a request fails.
func (n *flushNode) isRepairedOrReplaced(ctx context.Context, corrupt shardSegment) bool {
	schema := n.runtime.Catalog.GetState().Collections[corrupt.shard.Collection]
	if schema == nil {
		return true
	}
	var committed manifest.Manifest
	if runAttempt(ctx, 0, 0, func(ctx context.Context) (err error) {
		committed, err = n.runtime.Meta.GetManifest(ctx, corrupt.shard)
		return err
	}) != nil {
		return false
	}
	index := slices.IndexFunc(committed.Segments, func(entry manifest.Segment) bool { return entry.SegmentID == corrupt.segment })
	return index < 0 || shardcopy.VerifySegment(ctx, bucket.NewShard(n.environment.Store, schema, corrupt.shard.Index), committed.Segments[index]) == nil
}
