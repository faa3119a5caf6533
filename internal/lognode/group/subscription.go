package group

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logentry"
)

const (
	// backlogReadBytes is the size of one storage read for lagging subscriptions.
	backlogReadBytes = 1 << 20
	// maxAttachBytes is the largest gap that a worker reads itself. Such recent entries are in memory.
	maxAttachBytes = 256 << 10
	// A subscription that is further behind than MinReplayLag yields to live writes until it reaches the
	// head. A smaller lag, as after an election, delays searches and is served at once.
	MinReplayLag = 2 * time.Second
)

// Stream queues the records of one consumer's subscriptions. Its methods must not block.
type Stream interface {
	// OfferRecord queues a record that has just been applied, at the given uptime, unless the queue is full.
	// If wakeup is not nil, the worker notifies it at the end of its round.
	OfferRecord(subscriptionID uint64, r *logentry.Record, uptime time.Duration) (isQueued bool, wakeup wait.Signal)
	// AddRecord queues a record that was read from storage.
	AddRecord(subscriptionID uint64, r *logentry.Record)
	// HasCapacity reports whether OfferRecord would queue a record.
	HasCapacity() bool
	// AddLagging passes the ownership of sub to the stream, which advances it with ReadBacklog.
	AddLagging(sub *Subscription)
	// EndSubscription reports to the consumer why a subscription has ended.
	EndSubscription(end *logpb.SubscriptionEnd)
}

// Subscription is one consumer's cursor in one shard. It has one owner at a time. While it is live, the
// group's worker pushes each applied record to its stream. While it lags, the stream's goroutine reads
// from storage, so that a slow consumer costs the worker neither memory nor disk reads.
type Subscription struct {
	id       uint64
	stream   Stream
	group    *Group
	shard    *shardLog
	canceled atomic.Bool

	// cursor is the last position that was queued for sending.
	cursor uint64
	// consumedEntry holds the last record that the consumer had before the subscription. It is zero once the log is known to have it.
	consumedEntry entryID
	// A lagging subscription reads the applied entries in [nextIndex, endIndex]. No entry before nextIndex
	// holds a position after cursor.
	nextIndex, endIndex uint64
	// endBytes is stateMachine.appliedBytes as of endIndex.
	endBytes int64
	// isReplaying is set from the time that the subscription is found MinReplayLag behind until it is live.
	isReplaying   bool
	creditedBytes admission.CreditedBytes
}

// NewSubscription returns a subscription whose worker must call Attach. If the node holds no replica of the shard,
// it ends the subscription on stream and returns nil.
func NewSubscription(catalog *Catalog, start *logpb.SubscriptionStart, stream Stream) *Subscription {
	g := catalog.GetCollection(start.CollectionId).GetGroupOfShard(start.Shard)
	if g == nil {
		stream.EndSubscription(&logpb.SubscriptionEnd{SubscriptionId: start.SubscriptionId, Code: catalog.explainMissingGroup(start.CollectionId).code})
		return nil
	}
	return &Subscription{
		id: start.SubscriptionId, stream: stream, group: g, shard: g.state.getShard(start.Shard), cursor: start.AfterPosition,
		consumedEntry: entryID{term: start.ConsumedTerm, index: start.ConsumedIndex},
	}
}

// GetGroup may be called from any goroutine.
func (sub *Subscription) GetGroup() *Group { return sub.group }

// IsCanceled may be called from any goroutine.
func (sub *Subscription) IsCanceled() bool { return sub.canceled.Load() }

// IsReplaying reports whether a lagging subscription must yield to live writes.
func (sub *Subscription) IsReplaying() bool { return sub.isReplaying }

// HasBacklog reports whether a lagging subscription has entries left to read before its next Attach.
func (sub *Subscription) HasBacklog() bool { return sub.nextIndex <= sub.endIndex }

// TakeReplayCredit returns by how many bytes the shard has grown since the previous call or the start of the replay.
func (sub *Subscription) TakeReplayCredit() int64 {
	return sub.creditedBytes.TakeCredit(sub.shard.publishedBytes.Load())
}

// Attach makes a subscription live, passes it to its stream to catch up, or ends it. It runs on the worker.
func (sub *Subscription) Attach() {
	g := sub.group
	if sub.canceled.Load() {
		return
	}
	if g.isClosed() {
		sub.stream.EndSubscription(&logpb.SubscriptionEnd{SubscriptionId: sub.id, Code: g.closeCode})
		return
	}
	if !sub.verifyConsumedEntry() {
		return
	}
	slot := g.state.getShardSlot(sub.shard.id.Index)
	entryIndex := findIndexEntry(g.state.sparseIndex, slot, sub.cursor)
	if entryIndex < 0 {
		sub.stream.EndSubscription(&logpb.SubscriptionEnd{
			SubscriptionId: sub.id, Code: logpb.Code_CODE_TRUNCATED, TruncatedPosition: g.state.sparseIndex[0].shards[slot].position,
		})
		return
	}
	sub.nextIndex = max(sub.nextIndex, g.state.sparseIndex[entryIndex].index+1)
	isNearHead := sub.endIndex != 0 && g.state.appliedBytes-sub.endBytes <= maxAttachBytes
	sub.endIndex, sub.endBytes = g.state.appliedIndex, g.state.appliedBytes
	if sub.cursor < sub.shard.head && isNearHead && sub.stream.HasCapacity() {
		// After an error the subscription still lags, and its stream repeats the read.
		_, _ = ReadBacklog([]*Subscription{sub})
	}
	if sub.cursor >= sub.shard.head {
		sub.isReplaying = false
		sub.shard.subscriptions = append(sub.shard.subscriptions, sub)
		return
	}
	if !sub.isReplaying && g.state.getLagAfterEntry(entryIndex) > MinReplayLag {
		sub.isReplaying, sub.creditedBytes = true, admission.CreditedBytes(sub.shard.publishedBytes.Load())
	}
	sub.stream.AddLagging(sub)
}

// verifyConsumedEntry reports whether the log continues the consumer's history. Otherwise it ends the subscription, or lets it
// wait for more entries. It cannot compare an entry that is truncated.
func (sub *Subscription) verifyConsumedEntry() bool {
	g, consumed := sub.group, sub.consumedEntry
	hasDiverged := false
	if consumed.index > g.state.appliedIndex {
		if hasDiverged = g.state.appliedTerm > consumed.term; !hasDiverged {
			g.waitingSubscriptions = append(g.waitingSubscriptions, sub)
			return false
		}
	} else if consumed.index > g.state.sparseIndex[0].index {
		term, err := g.storage.Term(consumed.index)
		hasDiverged = err == nil && term != consumed.term
	}
	if hasDiverged {
		g.host.config.Logger.Error("the log lacks an entry that a subscriber has consumed; acknowledged writes are lost",
			"shard", sub.shard.id, "position", sub.cursor, "term", consumed.term, "index", consumed.index)
		sub.stream.EndSubscription(&logpb.SubscriptionEnd{SubscriptionId: sub.id, Code: logpb.Code_CODE_DIVERGED})
	}
	sub.consumedEntry = entryID{}
	return !hasDiverged
}

func (g *Group) reattachWaitingSubscriptions() {
	waiting := g.waitingSubscriptions
	g.waitingSubscriptions = nil
	for _, sub := range waiting {
		sub.Attach()
	}
}

// reattachSubscriptions evaluates a shard's live subscriptions again after a snapshot or a close.
func (s *shardLog) reattachSubscriptions() {
	subscriptions := s.subscriptions
	s.subscriptions = nil
	for _, sub := range subscriptions {
		sub.Attach()
	}
}

// publishRecord delivers a record of the entry at appliedIndex to the shard's live subscriptions.
func (m *stateMachine) publishRecord(s *shardLog, r *logentry.Record) {
	s.publishedBytes.Add(int64(len(r.Bytes())))
	s.subscriptions = slices.DeleteFunc(s.subscriptions, func(sub *Subscription) bool {
		if sub.cursor >= s.head {
			return false
		}
		if isQueued, wakeup := sub.stream.OfferRecord(sub.id, r, m.worker.now.Sub(m.host.startTime)); isQueued {
			if sub.cursor = s.head; wakeup != nil {
				m.worker.output.wakeups = append(m.worker.output.wakeups, wakeup)
			}
			return false
		}
		sub.nextIndex, sub.endIndex, sub.endBytes = m.appliedIndex, m.appliedIndex, m.appliedBytes
		sub.stream.AddLagging(sub)
		return true
	})
}

// Cancel may be called from any goroutine.
func (sub *Subscription) Cancel() {
	sub.canceled.Store(true)
	sub.group.worker.Post(func() {
		isCanceled := func(other *Subscription) bool { return other == sub }
		sub.shard.subscriptions = slices.DeleteFunc(sub.shard.subscriptions, isCanceled)
		sub.group.waitingSubscriptions = slices.DeleteFunc(sub.group.waitingSubscriptions, isCanceled)
	})
}

// ReadBacklog advances lagging subscriptions of one group by one shared storage read.
func ReadBacklog(subscriptions []*Subscription) (sentBytes int, err error) {
	first := subscriptions[0]
	startIndex, endIndex := first.nextIndex, first.endIndex
	byShard := make(map[uint32][]*Subscription, len(subscriptions))
	for _, sub := range subscriptions {
		startIndex, endIndex = min(startIndex, sub.nextIndex), max(endIndex, sub.endIndex)
		byShard[sub.shard.id.Index] = append(byShard[sub.shard.id.Index], sub)
	}
	entries, err := first.group.storage.Entries(startIndex, endIndex+1, backlogReadBytes)
	if err != nil {
		return sentBytes, err
	}
	var records []logentry.Record
	for _, entry := range entries {
		if !logentry.HoldsRecords(entry) {
			continue
		}
		if _, records, err = logentry.Decode(entry.Data, records[:0]); err != nil {
			return sentBytes, err
		}
		for index := range records {
			r := &records[index]
			r.EntryTerm, r.EntryIndex = entry.GetTerm(), entry.GetIndex()
			for _, sub := range byShard[r.ShardIndex] {
				if r.GetLastPosition() > sub.cursor {
					sub.stream.AddRecord(sub.id, r)
					sub.cursor = r.GetLastPosition()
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
