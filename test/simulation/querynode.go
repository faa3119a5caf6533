package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// queryNode is a query process that drives one replica.Replica, in the order of the real shard loader.
type queryNode struct {
	process
	index     int
	replica   *replica.Replica
	lists     *nodeIndex
	freshness replica.Freshness
	segments  replicatest.SegmentSet
	// receivedHead is the last position that the subscription has delivered.
	receivedHead   uint64
	latestManifest manifest.Manifest
	isLoading      bool
}

func (c *cluster) startQueryNode(index int) *queryNode {
	// The second mask makes the hashes of different keys collide.
	hashMask := harness.DrawChoice(c.Random, ^uint64(0), 3<<30)
	q := &queryNode{
		process:  process{cluster: c},
		index:    index,
		segments: replicatest.SegmentSet{Allocator: &c.allocator, Space: space, ShardID: shardID},
		replica: replica.New(replica.Config{
			Space: space, Allocator: &c.allocator, MinChunkSize: 512, MaxChunkSize: 1024,
			HashKey: func(key []byte) uint64 { return xxhash.Sum64(key) & hashMask },
		}),
	}
	q.lists = c.newNodeIndex(q.replica)
	c.TraceEvent("query %d: start", index)
	q.receiveRecords(c.log.Head())
	q.requestManifest()
	return q
}

func (q *queryNode) crash() {
	q.isCrashed = true
	q.lists.close()
	q.replica.Close()
	q.segments.ReleaseExcept(manifest.Manifest{})
}

func (q *queryNode) receiveRecords(head uint64) {
	q.receivedHead = max(q.receivedHead, head)
	if q.replica.Applied() < q.truncatedPosition {
		q.RecordBranchIf(q.replica.Applied() > 0, branchTruncatedReplica)
		q.requestManifest()
	} else {
		for applied := q.replica.Applied(); applied < q.receivedHead; applied = q.replica.Applied() {
			q.lists.addNextRecord()
			harness.CheckNoError(q.replica.Apply(applied+1, q.log.GetRecordAfter(applied)))
		}
	}
	q.freshness.ObserveApplied(q.replica.Applied())
	q.checkFreshness()
	q.readView()
	switch q.Random.IntN(8) {
	case 0:
		q.startSpill()
	case 1, 2:
		q.requestHead()
	}
}

// readView checks the current view. Sometimes it holds the view, as a slow search does, and checks it again later.
func (q *queryNode) readView() {
	view := q.replica.AcquireView()
	q.checkView(view)
	q.lists.runRandomOperation()
	if q.Random.IntN(8) > 0 {
		view.Release()
		return
	}
	q.ScheduleEvent(q.DrawDuration(3*sealInterval), func() {
		q.RecordBranchIf(!q.isCrashed && q.replica.Manifest().Checkpoint > view.Manifest().Checkpoint, branchViewAcrossHandoff)
		q.checkView(view)
		view.Release()
	})
}

func (q *queryNode) requestHead() {
	requestTime := q.Now
	q.ScheduleEvent(q.drawLatency(), func() {
		head := q.log.Head()
		q.scheduleHandler(q.drawLatency(), func() {
			q.freshness.ObserveHead(head, requestTime, q.replica.Applied())
			q.checkFreshness()
		})
	})
}

func (q *queryNode) checkFreshness() {
	freshTime := q.freshness.GetFreshTime()
	harness.CheckCondition(q.replica.Applied() >= q.getHeadBefore(freshTime), "replica at position %d claims to be fresh as of %s", q.replica.Applied(), freshTime)
}

func (q *queryNode) startSpill() {
	if q.Random.IntN(2) == 0 {
		q.replica.FreezeActiveChunk()
	}
	chunks, checkpoint := q.replica.RetainFrozenChunks(2048), q.replica.Manifest().Checkpoint
	q.ScheduleEvent(q.DrawDuration(sealInterval/2), func() {
		if q.isCrashed || len(chunks) == 0 {
			replica.ReleaseAll(chunks)
			return
		}
		q.RecordBranchIf(q.replica.Manifest().Checkpoint > checkpoint, branchSpillAcrossHandoff)
		q.allocator.SpillChunks(q.replica, chunks)
		q.readView()
	})
}

func (q *queryNode) requestManifest() {
	current := q.committed
	q.scheduleHandler(q.drawLatency(), func() { q.receiveManifest(current) })
}

func (q *queryNode) receiveManifest(m manifest.Manifest) {
	if m.Version <= q.latestManifest.Version {
		return
	}
	if q.latestManifest = m; !q.isLoading {
		q.isLoading = true
		q.StartTask(func() {
			for !q.isCrashed && q.latestManifest.Version > q.replica.Manifest().Version {
				q.loadManifest(q.latestManifest)
			}
			q.isLoading = false
		})
	}
}

func (q *queryNode) loadManifest(m manifest.Manifest) {
	segments, err := q.segments.LoadManifest(m, func(id manifest.SegmentID) ([]byte, error) {
		return remoteStore{process: &q.process}.readObject(context.Background(), id.GetObjectKey(shardID))
	})
	if err != nil {
		q.RecordBranchIf(errors.Is(err, objectstore.ErrNotFound), branchCollectedSegment)
		q.Sleep(time.Second)
		return
	}
	if q.tryInstall(m, segments) {
		return
	}
	q.RecordBranchIf(q.replica.Applied() >= q.truncatedPosition, branchCheckpointAhead)
	if q.Sleep(q.DrawDuration(sealInterval)); q.isCrashed || q.tryInstall(m, segments) {
		return
	}
	q.TraceEvent("query %d: rebuild from position %d at version %d", q.index, q.replica.Applied(), m.Version)
	q.RecordBranchIf(q.replica.Applied() > 0, branchIncrementalRebuild)
	q.replica.Rebuild(m, segments)
	q.lists.addStoredRows()
	q.readView()
	q.receiveRecords(q.receivedHead)
}

// tryInstall returns false if the replica has not applied the checkpoint of m.
func (q *queryNode) tryInstall(m manifest.Manifest, segments []*replica.Segment) bool {
	previous := q.replica.Manifest()
	err := q.replica.Install(m, segments)
	if errors.Is(err, replica.ErrCheckpointAhead) {
		return false
	}
	harness.CheckNoError(err)
	q.TraceEvent("query %d: install version %d at position %d", q.index, m.Version, q.replica.Applied())
	if m.Checkpoint > previous.Checkpoint {
		q.result.HandoffCount++
	}
	q.RecordBranchIf(m.Version > previous.Version+1, branchSkippedVersion)
	q.RecordBranchIf(q.countRowsAfter(m, previous.Checkpoint) < m.Checkpoint-previous.Checkpoint, branchCompactedGrowing)
	q.readView()
	return true
}

func (c *cluster) countRowsAfter(m manifest.Manifest, position uint64) (rowCount uint64) {
	for _, entry := range m.Segments {
		positions := c.uploadedPositions[entry.SegmentID]
		index, _ := slices.BinarySearch(positions, position+1)
		rowCount += uint64(len(positions) - index)
	}
	return rowCount
}
