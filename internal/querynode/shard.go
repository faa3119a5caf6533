package querynode

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/headpoll"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// servedShard shares one replica between the log subscription, the loader and readers.
type servedShard struct {
	id     shard.ID
	memory *memoryBudget
	// space is that of the assignedCollection.
	space vector.Space
	// readers is that of the assignedCollection.
	readers *epoch.Readers

	// A search reads the fields from here to isCorrupt of every shard, so they are adjacent.
	indexes shardIndexSet
	// publishedView is the current view, or nil unless the replica is attached and has reached applied.
	publishedView atomic.Pointer[replica.View]
	// applied is the highest position that the shard has ever applied. No view below it is handed
	// out, so a requirement that was once met holds for every later view.
	applied atomic.Uint64
	// freshTime is replica.NeverFresh while the shard provides no views.
	freshTime atomic.Int64
	// idleProof, if not nil, extends freshTime.
	idleProof atomic.Pointer[headpoll.IdleProof]
	// isCorrupt is set from a report of corruption until the replica is discarded.
	isCorrupt atomic.Bool
	// loadError is nil unless the latest load or handoff failed.
	loadError atomic.Pointer[error]
	// builtTextIndex is the latest text index that a readiness check has found complete, or nil.
	builtTextIndex atomic.Pointer[metapb.TextIndex]

	// mutex guards the fields below and the stores to publishedView, applied and freshTime. Its holder does no I/O, except to
	// fault in a stored key.
	mutex sync.Mutex
	// replica is nil while the loader rebuilds it.
	replica   *replica.Replica
	freshness replica.Freshness
	// attachTime is when replica was last replaced.
	attachTime time.Time
	// keyIndexBytes is the shard's share of memory.keyIndexBytes.
	keyIndexBytes int64
	// head is the highest confirmed head received.
	head uint64
	// progressed is nil without waiters. It is closed when freshTime changes or applied reaches wakePosition.
	progressed   chan struct{}
	wakePosition uint64
	// changeWaiters are notified whenever applied rises.
	changeWaiters []wait.Signal
}

// requirement is what a reader needs of a view.
type requirement struct {
	position  uint64
	freshTime time.Duration
}

func newServedShard(id shard.ID, space vector.Space, memory *memoryBudget) *servedShard {
	s := &servedShard{id: id, space: space, memory: memory}
	s.freshTime.Store(int64(replica.NeverFresh))
	return s
}

// isReadable reports whether the shard is loaded, has applied a confirmed head and has no known corruption.
func (s *servedShard) isReadable() bool {
	return s.getFreshTime() != replica.NeverFresh && !s.isCorrupt.Load()
}

func (s *servedShard) meetsRequirement(required requirement) bool {
	return s.applied.Load() >= required.position && s.getFreshTime() >= required.freshTime
}

// waitForRequirement returns false if ctx ends first.
func (s *servedShard) waitForRequirement(ctx context.Context, required requirement) bool {
	for !s.meetsRequirement(required) {
		if ctx.Err() != nil {
			return false
		}
		if progressed := s.registerWaiter(required); progressed != nil {
			select {
			case <-progressed:
			case <-ctx.Done():
			}
		}
	}
	return true
}

// registerWaiter returns nil if required is already met.
func (s *servedShard) registerWaiter(required requirement) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.meetsRequirement(required) {
		return nil
	}
	if s.progressed == nil {
		s.progressed, s.wakePosition = make(chan struct{}), math.MaxUint64
	}
	if required.position > s.applied.Load() {
		s.wakePosition = min(s.wakePosition, required.position)
	}
	return s.progressed
}

func (s *servedShard) publishProgressLocked() {
	freshTime := replica.NeverFresh
	if s.publishViewLocked(); s.publishedView.Load() != nil {
		if s.applied.Swap(s.replica.Applied()) != s.replica.Applied() {
			for _, waiter := range s.changeWaiters {
				waiter.Notify()
			}
		}
		s.freshness.ObserveApplied(s.replica.Applied())
		freshTime = s.freshness.GetFreshTime()
	}
	freshTimeChanged := freshTime != time.Duration(s.freshTime.Load())
	if freshTimeChanged {
		s.freshTime.Store(int64(freshTime))
	}
	if freshTimeChanged || s.applied.Load() >= s.wakePosition {
		s.wakeWaitersLocked()
	}
}

func (s *servedShard) wakeWaitersLocked() {
	if s.progressed != nil {
		close(s.progressed)
		s.progressed = nil
	}
}

func (s *servedShard) accountKeyIndexLocked() {
	var keyIndexBytes int64
	if s.replica != nil {
		keyIndexBytes = s.replica.GetKeyIndexBytes()
	}
	if keyIndexBytes != s.keyIndexBytes {
		s.memory.addKeyIndexBytes(s.id.Collection, keyIndexBytes-s.keyIndexBytes)
		s.keyIndexBytes = keyIndexBytes
	}
}

// swapReplica attaches next and transfers the previous replica to the caller. Either may be nil.
func (s *servedShard) swapReplica(next *replica.Replica) (previous *replica.Replica) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.replica, s.attachTime = s.replica, next, time.Now()
	s.accountKeyIndexLocked()
	s.publishProgressLocked()
	return previous
}

// accessReplica calls access with the mutex held, unless the replica is detached.
func (s *servedShard) accessReplica(access func(*replica.Replica)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.replica != nil {
		access(s.replica)
		s.publishProgressLocked()
		s.accountKeyIndexLocked()
	}
}

// getReplicaApplied is below applied while a replacement for a discarded replica replays the log.
func (s *servedShard) getReplicaApplied() (position uint64) {
	s.accessReplica(func(r *replica.Replica) { position = r.Applied() })
	return position
}

// applyRecord ignores a record that a closed subscription delivers while the replica is detached.
func (s *servedShard) applyRecord(firstPosition uint64, committed record.Record) (err error) {
	for _, index := range s.indexes.all {
		index.BeginRecord(firstPosition, committed)
	}
	s.accessReplica(func(r *replica.Replica) { err = r.Apply(firstPosition, committed) })
	for _, index := range s.indexes.all {
		index.EndRecord()
	}
	return err
}

// acquireReplicaView returns a view of the attached replica, which need not be readable.
func (s *servedShard) acquireReplicaView() (view replica.View, isAttached bool) {
	s.accessReplica(func(r *replica.Replica) { view, isAttached = r.AcquireView(), true })
	return view, isAttached
}

func (s *servedShard) observeHead(head uint64, requestTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.head = max(s.head, head)
	s.freshness.ObserveHead(head, requestTime, s.applied.Load())
	s.publishProgressLocked()
}

// acquireView returns the current view, and for each of keys its position in that view or 0.
func (s *servedShard) acquireView(keys []string) (view replica.View, positions []uint64, isReadable bool) {
	positions = make([]uint64, len(keys))
	view, isReadable = s.acquireViewWith(func(r *replica.Replica) {
		for index, key := range keys {
			positions[index] = r.FindPosition([]byte(key))
		}
	})
	return view, positions, isReadable
}

// acquireViewWith returns the current view, and calls readIndex while the replica's key index belongs to that view.
func (s *servedShard) acquireViewWith(readIndex func(*replica.Replica)) (view replica.View, isReadable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isReadable() {
		return replica.View{}, false
	}
	if readIndex(s.replica); s.isCorrupt.Load() {
		return replica.View{}, false
	}
	return s.replica.AcquireView(), true
}

func (s *servedShard) getStatistics() (statistics replica.Statistics) {
	s.accessReplica(func(r *replica.Replica) { statistics = r.GetStatistics() })
	return statistics
}

func (s *servedShard) getHead() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.head
}

// getLag returns the number of confirmed positions that are not yet applied.
func (s *servedShard) getLag() uint64 {
	head := s.getHead()
	return head - min(head, s.applied.Load())
}
