// Package headpoll proves that a query node's shards are fresh, by asking the log nodes for their confirmed heads.
//
// Each log group of which the node holds shards is in one of three states:
//
//   - Busy: every ReadInterval, one ReadHeads call for each collection and leader returns the heads.
//   - Idle: two reads have returned the same version, and the shards have applied those heads. Every confirmationInterval, one
//     ConfirmHeads call for each log node renews the proofs of all its idle groups.
//   - Failing: the leader has answered that it cannot confirm the group's heads. Reads of that group back off.
//
// Invariant: only an answer of the log, a new leader or a new assignment makes an idle group busy. A timeout or a broken
// connection never does, and the calls in flight to one log node are bounded. Otherwise an outage sustains itself:
//
//  1. A partition of a few seconds makes the confirmations of 400 idle collections time out.
//  2. The node reads the heads of every collection instead, which takes 800 times as many calls.
//  3. After the partition, those calls saturate the CPUs and time out too, so no collection becomes idle again.
package headpoll

import (
	"context"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

const (
	// ReadInterval is the time between two reads of a busy group's heads.
	ReadInterval         = 100 * time.Millisecond
	confirmationInterval = 2 * ReadInterval
	// retryDelay is the time from a failure or an announcement to the next poll. All events within it share that poll.
	retryDelay  = 20 * time.Millisecond
	callTimeout = 2 * time.Second
)

// Log is the part of logclient.Client that the poller uses.
type Log interface {
	GetLeadership(shard.GroupID) logclient.Leadership
	GetLeadershipVersion() (version uint64, announced <-chan struct{})
	ReadNodeHeads(ctx context.Context, nodeName string, request *logpb.ReadHeadsRequest, onResponse func(*logpb.ReadHeadsResponse)) error
	ConfirmHeads(ctx context.Context, nodeName string, versions []*logpb.HeadVersion) (isConfirmed []bool, err error)
}

// Shard is one shard replica of the query node. Its methods are called concurrently.
type Shard interface {
	// GetProgress must not block.
	GetProgress() Progress
	// ObserveHead passes a head that covers every write acknowledged before requestTime.
	ObserveHead(head uint64, requestTime time.Duration)
	// SetIdleProof makes the shard fresh as of the time of proof, which can advance later. It must not block.
	SetIdleProof(proof *IdleProof)
	// WakeReaders is called after the idle proof of a stale shard has advanced.
	WakeReaders()
}

// Progress is the state of a Shard.
type Progress struct {
	Applied uint64
	// FreshTime is a time before which every acknowledged write is applied.
	FreshTime time.Duration
	// IsServing is true if gateways can read the shard. Only then does its progress count for admission control and for the lag.
	IsServing bool
}

// Collection holds the node's shards of one collection, by shard index. It is immutable.
type Collection struct {
	LogGroupCount uint32
	Shards        map[uint32]Shard
}

// Config connects the poller to its node. All times are readings of ReadClock.
type Config struct {
	Log       Log
	ReadClock func() time.Duration
	// MaxStaleness is the age of a proof beyond which readers wait.
	MaxStaleness time.Duration
	// ListCollections returns the collections by ID. The groups of a collection become busy when its pointer changes.
	ListCollections func() map[uint64]*Collection
	// GetInsertRefusal returns the message with which the log must refuse the collection's inserts, or "".
	GetInsertRefusal func(collectionID uint64) string
	// ReportLag receives how far the proofs of the slowest collection are behind their schedule.
	ReportLag func(time.Duration)
	// ReportIncompleteRead is called for each read that did not return every requested head.
	ReportIncompleteRead func()
}

// poller holds the state of Run. Only the goroutine of Run uses it; each call passes its result through completions.
type poller struct {
	Config
	ctx               context.Context
	collections       map[uint64]*polledCollection
	logNodes          map[string]*logNode
	leadershipVersion uint64
	calls             sync.WaitGroup
	completions       chan func()

	timer        *time.Timer
	nextPollTime time.Duration
}

// Run renews the proofs of all shards until ctx ends.
func Run(ctx context.Context, config Config) {
	p := &poller{
		Config: config, ctx: ctx, collections: map[uint64]*polledCollection{}, logNodes: map[string]*logNode{},
		completions: make(chan func()), timer: time.NewTimer(0),
	}
	defer p.calls.Wait()
	for announced := (<-chan struct{})(nil); ; {
		select {
		case <-p.timer.C:
			announced = p.pollLogNodes()
		case <-announced:
			announced = nil
			p.scheduleRetry()
		case applyResult := <-p.completions:
			applyResult()
		case <-ctx.Done():
			return
		}
	}
}

// getNextMultiple returns the first multiple of interval after now. Groups that are due together share their calls.
func getNextMultiple(now, interval time.Duration) time.Duration {
	return now.Truncate(interval) + interval
}

// pollLogNodes starts the calls that are due, and returns a channel that the next announcement of a leader closes.
func (p *poller) pollLogNodes() (announced <-chan struct{}) {
	now := p.ReadClock()
	p.nextPollTime = getNextMultiple(now, ReadInterval)
	p.timer.Reset(p.nextPollTime - now)

	leadershipVersion, announced := p.Log.GetLeadershipVersion()
	p.followCollections(leadershipVersion != p.leadershipVersion)
	p.leadershipVersion = leadershipVersion

	var lag time.Duration
	for _, collection := range p.collections {
		collection.insertRefusal = p.GetInsertRefusal(collection.id)
		lag = max(lag, collection.measureLag(now))
		for _, group := range collection.groups {
			if collection.isReadDue(group, now) {
				p.getLogNode(group.leadership.NodeName).queueRead(collection)
			}
		}
	}
	p.ReportLag(lag)

	for name, node := range p.logNodes {
		p.startConfirmation(node, now)
		p.startReads(node)
		if node.isUnused() {
			delete(p.logNodes, name)
		}
	}
	return announced
}

// scheduleRetry makes the next poll start within retryDelay.
func (p *poller) scheduleRetry() {
	if retryTime := p.ReadClock() + retryDelay; retryTime < p.nextPollTime {
		p.nextPollTime = retryTime
		p.timer.Reset(retryDelay)
	}
}

func (p *poller) followCollections(haveLeadershipsChanged bool) {
	current := p.ListCollections()
	for id, collection := range p.collections {
		if current[id] != collection.Collection {
			collection.removeGroups()
			delete(p.collections, id)
		}
	}
	for id, source := range current {
		collection := p.collections[id]
		if collection == nil {
			collection = newPolledCollection(id, source)
			p.collections[id] = collection
		} else if !haveLeadershipsChanged {
			continue
		}
		for _, group := range collection.groups {
			group.setLeadership(p.Log.GetLeadership(shard.GroupID{Collection: id, Index: group.index}))
		}
	}
}

// startCall runs call in the background, and then the function that it has returned on the goroutine of Run.
func (p *poller) startCall(call func(context.Context) (applyResult func())) {
	p.calls.Go(func() {
		ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
		applyResult := call(ctx)
		cancel()
		select {
		case p.completions <- applyResult:
		case <-p.ctx.Done():
		}
	})
}
