package simulation

import (
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// diskImage is a copy of the meta and log disks.
type diskImage struct {
	committed   manifest.Manifest
	epoch, head uint64
}

func (c *cluster) copyDisks() diskImage { return diskImage{c.committed, c.epoch, c.log.Head()} }

// runRollbackPhase returns old copies of the meta disks, the log disks or both to a stopped cluster, beside the live object store.
// Owners must then delete no segment and commit no row, although the log assigns the positions again.
func (c *cluster) runRollbackPhase() {
	ctx, image := context.Background(), c.copyDisks()
	// The last image is the current state.
	if earlier := c.diskImages[:len(c.diskImages)-1]; c.Random.IntN(2) == 0 {
		image = harness.DrawChoice(c.Random, earlier...)
		if c.Random.IntN(2) == 0 {
			image.head = c.log.Head()
		}
		c.RecordBranch(branchOldMetaDisk)
	} else {
		c.appendRecord()
		id := manifest.SegmentID{Start: image.head, End: c.log.Head()}
		_, data, err := c.log.EncodeSegment(id, func(uint64) bool { return true })
		harness.CheckNoError(err)
		harness.CheckNoError(objectstore.CreateFromBytes(ctx, c.objects, id.GetObjectKey(shardID), data))
		c.RecordBranch(branchAbandonedSeal)
	}
	c.restoreDisks(image)
	before, err := c.getBucket().ListObjects(ctx)
	harness.CheckNoError(err)
	for range 4 {
		c.log.Append(record.Row{Key: []byte("after the rollback"), Deleted: true})
		c.acknowledgeTimes = append(c.acknowledgeTimes, c.Now)
	}

	c.RepeatEvent(c.Now+idlePhaseDuration/2, 3*sealInterval, c.replaceMissingOwner)
	c.AdvanceClock(idlePhaseDuration / 2)
	after, err := c.getBucket().ListObjects(ctx)
	harness.CheckNoError(err)
	for _, id := range before.Segments {
		harness.CheckCondition(slices.Contains(after.Segments, id), "segment %v is deleted after a rollback", id)
	}
	harness.CheckCondition(c.committed.Checkpoint == image.committed.Checkpoint, "position %d of another history is committed", c.committed.Checkpoint)
	for _, o := range slices.Clone(c.owners) {
		o.crash()
	}
	c.DrainEvents()
}

func (c *cluster) restoreDisks(image diskImage) {
	c.TraceEvent("rollback: version %d, head %d", image.committed.Version, image.head)
	restored := replicatest.Log{ShardID: shardID, Dimension: space.Dimension}
	for restored.Head() < image.head {
		var rows []record.Row
		for range c.log.GetRecordAfter(restored.Head()).RowCount() {
			rows = append(rows, c.log.GetRow(restored.Head()+uint64(len(rows))+1))
		}
		restored.Append(rows...)
	}
	c.log, c.acknowledgeTimes = restored, c.acknowledgeTimes[:image.head]
	c.committed, c.epoch, c.truncatedPosition = image.committed, image.epoch, min(c.truncatedPosition, image.committed.Checkpoint)
}
