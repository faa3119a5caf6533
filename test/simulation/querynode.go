package simulation

import (
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/loader"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// queryNode is a query process that runs the real loader of one replica.Replica.
type queryNode struct {
	process
	index     int
	replica   *replica.Replica
	lists     *nodeIndex
	freshness replica.Freshness
	// receivedHead is the last position that the log has sent.
	receivedHead uint64
	// watchedManifest is the zero value once the loader has received it.
	watchedManifest manifest.Manifest
	// failSubscription is nil unless the loader is subscribed.
	failSubscription context.CancelCauseFunc
	stopLoader       context.CancelFunc
}

func (c *cluster) startQueryNode(index int) *queryNode {
	// The second mask makes the hashes of different keys collide.
	hashMask := harness.DrawChoice(c.Random, ^uint64(0), 3<<30)
	q := &queryNode{
		process: process{cluster: c},
		index:   index,
		replica: replica.New(replica.Config{
			Space: space, Allocator: &c.allocator, MinChunkSize: 512, MaxChunkSize: 1024,
			HashKey: func(key []byte) uint64 { return xxhash.Sum64(key) & hashMask },
		}),
	}
	q.lists = c.newNodeIndex(q.replica)
	c.TraceEvent("query %d: start", index)
	q.receivedHead = c.log.Head()
	ctx, cancel := context.WithCancel(context.Background())
	q.stopLoader = cancel
	c.StartTask(func() {
		shardLoader := loader.New(loaderDriver{q})
		shardLoader.Run(ctx)
		shardLoader.ReleaseSegments()
		q.lists.close()
		q.replica.Close()
	})
	return q
}

func (q *queryNode) crash() {
	q.isCrashed = true
	q.stopLoader()
}

func (q *queryNode) receiveRecords(head uint64) {
	q.receivedHead = max(q.receivedHead, head)
	if q.failSubscription == nil {
		return
	}
	if q.replica.Applied() < q.truncatedPosition {
		q.RecordBranchIf(q.replica.Applied() > 0, branchTruncatedReplica)
		q.failSubscription(logclient.ErrTruncated)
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

func (q *queryNode) receiveManifest(m manifest.Manifest) {
	if m.Version > q.watchedManifest.Version {
		q.watchedManifest = m
	}
}

func (c *cluster) countRowsAfter(m manifest.Manifest, position uint64) (rowCount uint64) {
	for _, entry := range m.Segments {
		positions := c.uploadedPositions[entry.SegmentID]
		index, _ := slices.BinarySearch(positions, position+1)
		rowCount += uint64(len(positions) - index)
	}
	return rowCount
}
