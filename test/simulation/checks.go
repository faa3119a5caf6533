package simulation

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

func (c *cluster) getBucket() bucket.Shard {
	return bucket.Shard{Store: c.objects, ID: shardID, Dimension: space.Dimension}
}

func (c *cluster) checkView(view replica.View) {
	c.result.ViewCount++
	harness.CheckNoError(c.log.CheckView(view))
	c.readFeedPage(view)
}

// checkUploadedSegment requires that every writer, even a deposed one, uploads rows of the log, and
// that a name always denotes the same rows.
func (c *cluster) checkUploadedSegment(id manifest.SegmentID, data []byte) {
	file, err := segment.Decode(data)
	harness.CheckNoError(err)
	var positions []uint64
	for _, batch := range file.Batches {
		for row, position := range batch.Positions {
			actual, expected := batch.GetRow(row), c.log.GetRow(position)
			if actual.Deleted != expected.Deleted || !bytes.Equal(actual.Key, expected.Key) ||
				!bytes.Equal(actual.Vector, expected.Vector) || !bytes.Equal(actual.Attributes, expected.Attributes) {
				panic(fmt.Sprintf("segment %v has row %v at position %d, expected %v", id, actual, position, expected))
			}
		}
		positions = append(positions, batch.Positions...)
	}
	previous, isNameUsed := c.uploadedPositions[id]
	harness.CheckCondition(!isNameUsed || slices.Equal(previous, positions), "the name of segment %v was reused for other rows", id)
	harness.CheckCondition(!id.IsSeal() || uint64(len(positions)) == id.End-id.Start, "seal %v has only %d rows", id, len(positions))
	c.uploadedPositions[id] = positions
	c.RecordBranchIf(len(positions) == 0, branchEmptySegment)
}

// checkManifest checks the successor of the committed manifest.
func (c *cluster) checkManifest(next manifest.Manifest) {
	harness.CheckCondition(next.Checkpoint >= c.committed.Checkpoint, "the checkpoint decreases from %d to %d", c.committed.Checkpoint, next.Checkpoint)
	c.checkSegmentsEqualLog(next)
	c.checkTombstones(next)
}

func (c *cluster) checkSegmentsExist(m manifest.Manifest, subject string) {
	for _, entry := range m.Segments {
		_, err := c.objects.GetSize(context.Background(), entry.GetObjectKey(shardID))
		harness.CheckCondition(err == nil, "%s names a deleted segment: %v", subject, err)
	}
}

// checkSegmentsEqualLog requires that the segments of m exist, and that their replay equals the log's.
func (c *cluster) checkSegmentsEqualLog(m manifest.Manifest) {
	harness.CheckNoError(m.Validate())
	c.checkSegmentsExist(m, "a manifest")
	livePositions := make(map[string]uint64)
	for _, entry := range m.Segments {
		for _, position := range c.uploadedPositions[entry.SegmentID] {
			c.log.ReplayRow(livePositions, position)
		}
	}
	expected := c.log.Replay(m.Checkpoint)
	harness.CheckCondition(maps.Equal(livePositions, expected), "segments hold live rows %v, expected %v", livePositions, expected)
}

// observeFlushedPosition checks a position for which an owner would report a successful flush.
func (c *cluster) observeFlushedPosition(position uint64) {
	if position > c.flushedPosition {
		harness.CheckCondition(position <= c.committed.Checkpoint, "position %d is reported as flushed at checkpoint %d", position, c.committed.Checkpoint)
		c.flushedPosition = position
		c.checkBucketRestoresFlushedRows()
	}
}

func (c *cluster) checkBucketRestoresFlushedRows() {
	segments, err := c.getBucket().RecoverSegments(context.Background())
	harness.CheckCondition(err == nil, "the bucket cannot be restored: %v", err)
	restored := manifest.Manifest{Segments: segments}
	if len(segments) > 0 {
		restored.Checkpoint = segments[len(segments)-1].End
	}
	harness.CheckCondition(restored.Checkpoint >= c.flushedPosition, "the bucket restores %d positions, but %d are flushed", restored.Checkpoint, c.flushedPosition)
	c.checkSegmentsEqualLog(restored)
}

// checkConvergence requires that an idle, healed cluster has sealed, compacted, collected and handed off everything.
func (c *cluster) checkConvergence() {
	m := c.committed
	harness.CheckCondition(m.Checkpoint == c.log.Head(), "the checkpoint stays at %d, behind head %d", m.Checkpoint, c.log.Head())
	harness.CheckCondition(c.flushedPosition == m.Checkpoint, "the flushed position stays at %d, behind checkpoint %d", c.flushedPosition, m.Checkpoint)
	harness.CheckCondition(len(m.Segments) <= c.parameters.owner.Compaction.TargetSegmentCount, "%d segments are never merged", len(m.Segments))
	for _, q := range c.queryNodes {
		statistics := q.replica.GetStatistics()
		harness.CheckCondition(q.replica.Manifest().Version == m.Version && statistics.ResidentBytes+statistics.SpilledBytes == 0,
			"query node %d stays at version %d of %d, with %+v", q.index, q.replica.Manifest().Version, m.Version, statistics)
	}
	listing, err := c.getBucket().ListObjects(context.Background())
	harness.CheckNoError(err)
	harness.CheckCondition(len(listing.Segments) == len(m.Segments) && len(listing.CopyVersions) == 1, "garbage is never collected: %+v", listing)

	livePositions := c.log.Replay(m.Checkpoint)
	for _, entry := range m.Segments {
		for _, position := range c.uploadedPositions[entry.SegmentID] {
			row := c.log.GetRow(position)
			// Only the longest retention outlasts the idle phase.
			isRetained := row.Deleted && c.parameters.retention > idlePhaseDuration && livePositions[string(row.Key)] == 0
			harness.CheckCondition(livePositions[string(row.Key)] == position || isRetained, "position %d is deleted or replaced, but is never purged", position)
		}
	}
}
