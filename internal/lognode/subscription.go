package lognode

import (
	"slices"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

const (
	// catchUpReadBytes is the size of one storage read for lagging subscriptions.
	catchUpReadBytes = 1 << 20
	// maxAttachBytes is the largest gap that a worker reads itself. Such recent entries are in memory.
	maxAttachBytes = 256 << 10
)

// subscription is one consumer's cursor in one shard. It has one owner at a time. While it is live, the
// group's worker pushes each applied record to its stream. While it lags, the stream's goroutine reads
// from storage, so that a slow consumer costs the worker neither memory nor disk reads.
type subscription struct {
	id       uint64
	stream   *subscribeStream
	group    *group
	shard    *shardLog
	canceled atomic.Bool

	// cursor is the last position that was queued for sending.
	cursor uint64
	// A lagging subscription reads the applied entries in [nextIndex, endIndex]. No entry before nextIndex
	// holds a position after cursor.
	nextIndex, endIndex uint64
	// endBytes is group.appliedBytes as of endIndex.
	endBytes int64
	// isReplaying is set from the time that the subscription is found minReplayLag behind until it is live.
	isReplaying bool
	// creditedBytes is the part of shard.publishedBytes that precedes the replay or that the pacer has credited.
	creditedBytes int64
}

// attachSubscription makes a subscription live, hands it to its stream to catch up, or ends it.
func (g *group) attachSubscription(sub *subscription) {
	if sub.canceled.Load() {
		return
	}
	if g.isClosed() {
		sub.stream.endSubscription(sub.id, g.closeCode)
		return
	}
	markIndex := findMark(g.marks, g.getShardSlot(sub.shard.id.Index), sub.cursor)
	if markIndex < 0 {
		sub.stream.endSubscription(sub.id, logpb.Code_CODE_TRUNCATED)
		return
	}
	sub.nextIndex = max(sub.nextIndex, g.marks[markIndex].index+1)
	isNearHead := sub.endIndex != 0 && g.appliedBytes-sub.endBytes <= maxAttachBytes
	sub.endIndex, sub.endBytes = g.appliedIndex, g.appliedBytes
	if sub.cursor < sub.shard.head && isNearHead && sub.stream.hasCapacity() {
		// After an error the subscription still lags, and its stream repeats the read.
		_, _ = readBacklog([]*subscription{sub})
	}
	if sub.cursor >= sub.shard.head {
		sub.isReplaying = false
		sub.shard.subscriptions = append(sub.shard.subscriptions, sub)
		return
	}
	if !sub.isReplaying && g.getLagAfterMark(markIndex) > minReplayLag {
		sub.isReplaying, sub.creditedBytes = true, sub.shard.publishedBytes.Load()
	}
	sub.stream.addLagging(sub)
}

// reattachSubscriptions evaluates a shard's live subscriptions again after a snapshot or a close.
func (g *group) reattachSubscriptions(s *shardLog) {
	subscriptions := s.subscriptions
	s.subscriptions = nil
	for _, sub := range subscriptions {
		g.attachSubscription(sub)
	}
}

// publishRecord delivers a record of the entry at appliedIndex to the shard's live subscriptions.
func (g *group) publishRecord(s *shardLog, r *positionedRecord) {
	s.publishedBytes.Add(int64(len(r.Bytes())))
	s.subscriptions = slices.DeleteFunc(s.subscriptions, func(sub *subscription) bool {
		if sub.cursor >= s.head || sub.stream.offerRecord(sub, r) {
			return false
		}
		sub.nextIndex, sub.endIndex, sub.endBytes = g.appliedIndex, g.appliedIndex, g.appliedBytes
		sub.stream.addLagging(sub)
		return true
	})
}

// cancel may be called from any goroutine.
func (sub *subscription) cancel() {
	sub.canceled.Store(true)
	sub.group.worker.post(func() {
		sub.shard.subscriptions = slices.DeleteFunc(sub.shard.subscriptions, func(other *subscription) bool { return other == sub })
	})
}

// readBacklog advances lagging subscriptions of one group by one shared storage read.
func readBacklog(subscriptions []*subscription) (sentBytes int, err error) {
	first := subscriptions[0]
	startIndex, endIndex := first.nextIndex, first.endIndex
	byShard := make(map[uint32][]*subscription, len(subscriptions))
	for _, sub := range subscriptions {
		startIndex, endIndex = min(startIndex, sub.nextIndex), max(endIndex, sub.endIndex)
		byShard[sub.shard.id.Index] = append(byShard[sub.shard.id.Index], sub)
	}
	entries, err := first.group.storage.Entries(startIndex, endIndex+1, catchUpReadBytes)
	if err != nil {
		return sentBytes, err
	}
	var records []positionedRecord
	for _, entry := range entries {
		if !holdsRecords(entry) {
			continue
		}
		if _, records, err = decodeEntry(entry.Data, records[:0]); err != nil {
			return sentBytes, err
		}
		for index := range records {
			r := &records[index]
			for _, sub := range byShard[r.shardIndex] {
				if r.getLastPosition() > sub.cursor {
					sub.stream.addRecord(sub, r)
					sentBytes += len(r.Bytes())
				}
			}
		}
	}
	for _, sub := range subscriptions {
		sub.nextIndex = max(sub.nextIndex, startIndex+uint64(len(entries)))
	}
	return sentBytes, nil
}
