package logclient

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// Consumer receives one shard's committed records, in order and without gaps. Calls are serial, and
// a blocked call delays every shard that the same log node serves.
type Consumer interface {
	// Consume returns false to leave the record unconsumed and pause the subscription until Resume.
	// The record is unpacked, and valid only during the call, so a consumer copies what it keeps.
	// entry is the Raft entry that holds the record.
	Consume(firstPosition uint64, entry shard.EntryID, r record.Record) (accepted bool)
	// Fail ends the subscription, with ErrTruncated, ErrDropped, ErrDiverged or a protocol error.
	Fail(err error)
}

// TruncatedError is the ErrTruncated of a subscription.
type TruncatedError struct {
	// Position is the last one that the log no longer holds. It is 0 from a log node below feature version 6.
	Position uint64
}

func (e *TruncatedError) Error() string { return ErrTruncated.Error() }

func (e *TruncatedError) Unwrap() error { return ErrTruncated }

// Subscription follows one shard's log across leader changes. Its methods never wait for the consumer.
type Subscription struct {
	client     *Client
	group      shard.GroupID
	shardIndex uint32

	// deliveryMutex serializes consumer calls, which can come from the streams of two leaders.
	deliveryMutex sync.Mutex
	consumer      Consumer
	// position is the last consumed position.
	position atomic.Uint64
	// consumed is the entry that holds that position.
	consumed consumedEntry
	// resumeCount reveals a Resume that is concurrent with the Consume call that pauses.
	resumeCount atomic.Uint64

	// minValidID is the lowest subscription ID whose records may reach the consumer.
	minValidID atomic.Uint64

	// subscriptionTable.mutex guards the remaining fields. id is 0 while peer is nil.
	id uint64
	// previousID is that of the previous source, or 0. The records that it had already sent are still delivered, so
	// a change of source neither delays them nor wastes their transfer.
	previousID uint64
	peer       *peer
	paused     bool
}

// consumedEntry is safe for concurrent use.
type consumedEntry struct {
	mutex sync.Mutex
	id    shard.EntryID
}

func (e *consumedEntry) load() shard.EntryID {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.id
}

func (e *consumedEntry) store(id shard.EntryID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.id = id
}

type subscriptionTable struct {
	mutex    sync.Mutex
	open     map[*Subscription]struct{}
	attached map[uint64]*Subscription
	// localSources holds the log nodes of the client's zone that answer directly, by name.
	localSources map[string]*peer
	// exclusionEnds holds the groups that must be read from their leaders, and until when.
	exclusionEnds map[shard.GroupID]time.Time
	lastID        uint64
	config        SubscriptionConfig
}

// SubscriptionConfig applies to all subscriptions of a client. The zero value gives the lowest latency.
type SubscriptionConfig struct {
	// DeliveryInterval makes each log node send fewer, larger responses.
	DeliveryInterval time.Duration
	// ConfirmsApplies lets the log nodes measure the time from a commit to the return of Consume.
	ConfirmsApplies bool
	// MaxDeliveryConcurrency, if above 1, lets that many consumers of one log node's shards run at once.
	MaxDeliveryConcurrency int
}

// ConfigureSubscriptions must precede the first Subscribe.
func (c *Client) ConfigureSubscriptions(config SubscriptionConfig) {
	c.subscriptions.mutex.Lock()
	defer c.subscriptions.mutex.Unlock()
	c.subscriptions.config = config
}

// Subscribe delivers the records after afterPosition, which must be the last position of a record, or 0.
func (c *Client) Subscribe(collection *metapb.Collection, shardIndex uint32, afterPosition uint64, consumer Consumer) *Subscription {
	s := &Subscription{client: c, group: getGroupID(collection, shardIndex), shardIndex: shardIndex, consumer: consumer}
	s.position.Store(afterPosition)
	s.update(func() { c.subscriptions.open[s] = struct{}{} })
	if c.getCatalogState().Dropped[collection.Id] {
		c.retryNeeded.Notify()
	}
	return s
}

// Resume continues a paused subscription with the record that the consumer did not accept.
func (s *Subscription) Resume() {
	s.update(func() {
		s.resumeCount.Add(1)
		s.paused = false
	})
}

// Close ends the subscription. One consumer call that has already been dispatched may still run.
func (s *Subscription) Close() {
	s.update(func() { delete(s.client.subscriptions.open, s) })
}

// update applies change under the table's mutex, then attaches or detaches the subscription to match.
func (s *Subscription) update(change func()) {
	s.client.subscriptions.mutex.Lock()
	defer s.client.subscriptions.mutex.Unlock()
	change()
	s.reconcileLocked()
}

func (s *Subscription) reconcileLocked() {
	table := &s.client.subscriptions
	var target *peer
	if _, open := table.open[s]; open && !s.paused {
		target = s.client.getSourceLocked(s.group)
	}
	if target == nil {
		s.detachLocked()
	}
	if target == s.peer {
		return
	}
	s.leaveSourceLocked()
	table.lastID++
	s.id, s.peer, table.attached[table.lastID] = table.lastID, target, s
	consumed := s.consumed.load()
	target.subscriptions.queueStartLocked(&logpb.SubscriptionStart{
		SubscriptionId: table.lastID, CollectionId: s.group.Collection, Shard: s.shardIndex, AfterPosition: s.position.Load(),
		ConsumedTerm: consumed.Term, ConsumedIndex: consumed.Index,
	})
}

// leaveSourceLocked makes the current source, if there is one, the previous source.
func (s *Subscription) leaveSourceLocked() {
	delete(s.client.subscriptions.attached, s.previousID)
	if s.peer != nil {
		s.peer.subscriptions.queueCancellationLocked(s.id)
	}
	s.id, s.previousID, s.peer = 0, s.id, nil
}

// detachLocked discards whatever any log node still sends. The next reconciliation attaches again.
func (s *Subscription) detachLocked() {
	s.minValidID.Store(s.client.subscriptions.lastID + 1)
	s.leaveSourceLocked()
	delete(s.client.subscriptions.attached, s.previousID)
}

func (c *Client) reconcileSubscriptions(dropped map[uint64]bool) (visitedCount int) {
	c.subscriptions.mutex.Lock()
	defer c.subscriptions.mutex.Unlock()
	for s := range c.subscriptions.open {
		if dropped[s.group.Collection] {
			c.goroutines.Go(func() { s.fail(ErrDropped) })
		} else {
			s.reconcileLocked()
		}
	}
	return len(c.subscriptions.open)
}

// fail closes the subscription and reports err, unless it is already closed.
func (s *Subscription) fail(err error) {
	var open bool
	s.update(func() {
		_, open = s.client.subscriptions.open[s]
		delete(s.client.subscriptions.open, s)
	})
	if open {
		s.deliveryMutex.Lock()
		defer s.deliveryMutex.Unlock()
		s.consumer.Fail(err)
	}
}
