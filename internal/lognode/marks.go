package lognode

import (
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
)

const (
	// markBytesPerShard bounds the bytes that a subscription scans before its first record.
	markBytesPerShard = 128 << 10
	// spareMarkCount is the number of marks that a group may keep beyond those that its bytes require.
	spareMarkCount = 48
	// snapshotAmortization is the preferred ratio of the bytes that a truncation frees to those that it writes.
	snapshotAmortization = 4
)

// mark is a group's state after the entry at index. The marks form a sparse index from positions to Raft
// indexes, and the log is truncated only at a mark.
type mark struct {
	index        uint64
	appliedBytes int64
	logTime      time.Duration
	membership   *peerpb.Membership
	// shards is parallel to group.shards.
	shards []shardMark
	// flushedAt is the time at which every shard's checkpoint was first seen to cover the mark.
	flushedAt time.Time
}

type shardMark struct {
	position     uint64
	appliedBytes int64
}

func (g *group) getLastMark() *mark { return &g.marks[len(g.marks)-1] }

func (g *group) addMark() {
	shards := make([]shardMark, len(g.shards))
	for slot, s := range g.shards {
		shards[slot] = shardMark{position: s.head, appliedBytes: s.appliedBytes}
	}
	g.marks = append(g.marks, mark{index: g.appliedIndex, appliedBytes: g.appliedBytes, logTime: g.getLogTime(), membership: g.membership, shards: shards})
}

// getMarkBytes returns the distance at which the group needs another mark.
func (g *group) getMarkBytes() int64 { return markBytesPerShard * int64(len(g.shards)) }

// thinMarks makes the number of marks depend on the retained bytes, and not on their age. It removes the marks
// whose neighbors are closest, which opens no gap wider than markBytes. The first and the last two marks stay.
func thinMarks(marks []mark, markBytes int64) []mark {
	maxCount := spareMarkCount + 2*int((marks[len(marks)-1].appliedBytes-marks[0].appliedBytes)/markBytes)
	getGap := func(index int) int64 { return marks[index+1].appliedBytes - marks[index-1].appliedBytes }
	for len(marks) > maxCount {
		closest := 1
		for index := 2; index < len(marks)-2; index++ {
			if getGap(index) < getGap(closest) {
				closest = index
			}
		}
		marks = slices.Delete(marks, closest, closest+1)
	}
	return marks
}

// findMark returns the index of the last mark at or before position in the shard at slot, or -1.
func findMark(marks []mark, slot int, position uint64) int {
	return sort.Search(len(marks), func(index int) bool { return marks[index].shards[slot].position > position }) - 1
}

// estimateBacklog returns the bytes between checkpoint and the last mark, interpolated between marks.
func estimateBacklog(marks []mark, slot int, checkpoint uint64) int64 {
	totalBytes := marks[len(marks)-1].shards[slot].appliedBytes
	switch index := findMark(marks, slot, checkpoint); index {
	case -1:
		return totalBytes - marks[0].shards[slot].appliedBytes
	case len(marks) - 1:
		return 0
	default:
		before, after := marks[index].shards[slot], marks[index+1].shards[slot]
		fraction := float64(checkpoint-before.position) / float64(after.position-before.position)
		return totalBytes - before.appliedBytes - int64(fraction*float64(after.appliedBytes-before.appliedBytes))
	}
}

// chooseTruncation returns the index of the last mark through which the log may be truncated. Flushed
// entries stay for lagging readers and followers until they exceed marginBytes or marginTime.
func chooseTruncation(marks []mark, now time.Time, marginBytes int64, marginTime time.Duration) int {
	lastFlushed := 0
	for lastFlushed+1 < len(marks) && !marks[lastFlushed+1].flushedAt.IsZero() {
		lastFlushed++
	}
	chosen := 0
	for chosen < lastFlushed &&
		(marks[lastFlushed].appliedBytes-marks[chosen].appliedBytes > marginBytes || now.Sub(marks[chosen+1].flushedAt) >= marginTime) {
		chosen++
	}
	return chosen
}

// runMaintenance follows the checkpoints, expires retry entries and truncates the log.
func (g *group) runMaintenance() {
	if g.appliedIndex > g.getLastMark().index {
		g.addMark()
		g.marks = thinMarks(g.marks, g.getMarkBytes())
	}
	var retryEntryChange, backlogChange int64
	for slot, s := range g.shards {
		s.checkpoint = max(s.checkpoint, g.node.checkpoints.get(s.id))
		s.stall.RecordCheckpoint(g.worker.now, s.checkpoint, s.head, time.Duration(g.collection.schema.SealIntervalNs))
		backlogBytes := estimateBacklog(g.marks, slot, s.checkpoint)
		backlogChange += backlogBytes - s.backlogBytes
		s.backlogBytes = backlogBytes
		s.retries.Expire(g.getLogTime())
		retryEntryChange += s.takeRetryEntryChange()
	}
	g.addBacklogBytes(backlogChange)
	g.addRetryEntries(retryEntryChange)
	g.setPinnedLog(g.stampFlushedMarks())
	if err := g.truncateLog(); err != nil {
		g.abort(err)
	}
}

// stampFlushedMarks returns the last mark through which the log needs no further seal.
func (g *group) stampFlushedMarks() *mark {
	flushedCount := len(g.marks)
	for slot, s := range g.shards {
		flushedCount = min(flushedCount, findMark(g.marks, slot, s.checkpoint)+1)
	}
	for index := flushedCount - 1; index >= 0 && g.marks[index].flushedAt.IsZero(); index-- {
		g.marks[index].flushedAt = g.worker.now
	}
	return &g.marks[max(flushedCount-1, 0)]
}

// getMinFreedBytes returns how much a truncation must free to be worth its snapshot, which rewrites the retry tables:
// several times their size, if spareBytes permits. The result varies by replica and by snapshot, because groups
// with equal loads would otherwise write large snapshots at the same moment.
func (g *group) getMinFreedBytes(spareBytes int64) int64 {
	tableBytes := g.retryEntryCount * retrytable.EncodedEntrySize
	meanBytes := max(tableBytes, min(snapshotAmortization*tableBytes, spareBytes))
	variation := rand.New(rand.NewPCG(g.marks[0].index, g.replicaID<<32+uint64(g.id.Index))).Float64()
	return int64(float64(meanBytes) * (0.5 + variation))
}

func (g *group) truncateLog() error {
	config := g.node.config
	groupCount, spareBytes := int64(len(g.node.workers)*len(g.worker.groups)), g.node.getPinnedLimit().Bytes/2
	marginBytes := min(int64(config.RetentionSize), spareBytes) / groupCount
	chosen := chooseTruncation(g.marks, g.worker.now, marginBytes, config.RetentionTime)
	freedBytes := g.marks[chosen].appliedBytes - g.marks[0].appliedBytes
	if chosen == 0 || freedBytes < g.getMinFreedBytes(spareBytes/groupCount) {
		return nil
	}
	g.marks = slices.Delete(g.marks, 0, chosen)
	first := &g.marks[0]
	data, err := g.encodeState(first)
	if err != nil {
		return err
	}
	g.node.metrics.truncations.Inc()
	return g.storage.Truncate(first.index, buildConfState(first.membership), data)
}
