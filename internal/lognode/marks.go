package lognode

import (
	"slices"
	"sort"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/lognode/retrytable"
	"github.com/gunnarsen-visual/veclog/internal/rpc/peerpb"
)

// markBytesPerShard bounds the bytes that a subscription scans before its first record.
const markBytesPerShard = 128 << 10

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
	g.stampFlushedMarks()
	if err := g.truncateLog(); err != nil {
		g.abort(err)
	}
}

func (g *group) stampFlushedMarks() {
	flushedCount := len(g.marks)
	for slot, s := range g.shards {
		flushedCount = min(flushedCount, findMark(g.marks, slot, s.checkpoint)+1)
	}
	for index := flushedCount - 1; index >= 0 && g.marks[index].flushedAt.IsZero(); index-- {
		g.marks[index].flushedAt = g.worker.now
	}
}

func (g *group) truncateLog() error {
	config := g.node.config
	marginBytes := int64(config.RetentionSize) / int64(len(g.node.workers)*len(g.worker.groups))
	chosen := chooseTruncation(g.marks, g.worker.now, marginBytes, config.RetentionTime)
	// A snapshot rewrites the retry tables, so it must free at least as many bytes as they take.
	freedBytes := g.marks[chosen].appliedBytes - g.marks[0].appliedBytes
	if chosen == 0 || freedBytes < g.retryEntryCount*retrytable.EncodedEntrySize {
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
