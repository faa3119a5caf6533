package headpoll

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

const (
	testMaxStaleness = 900 * time.Millisecond
	logNodeCount     = 3
	// Each shard is its own group, so each log node leads two groups of a collection.
	shardCount = 2 * logNodeCount
)

// fixture is a log and the shards of a query node, under the fake clock of synctest. mutex guards all of their state.
type fixture struct {
	t           *testing.T
	startTime   time.Time
	collections map[uint64]*Collection

	mutex             sync.Mutex
	shards            map[shard.GroupID]*fakeShard
	leadershipVersion uint64
	announced         chan struct{}
	// latency is the round trip of each call. A call to a node in failures returns that function's error instead of an answer.
	latency       time.Duration
	failures      map[string]func(context.Context) error
	insertRefusal string

	lag                                       time.Duration
	readCount, confirmationCount              int
	refusalCount                              int
	runningCallCount, maximumRunningCallCount int
}

type fakeShard struct {
	fixture       *fixture
	leadership    logclient.Leadership
	lacksQuorum   bool
	head, applied uint64
	freshTime     time.Duration
	proof         *IdleProof
	wakeCount     int
}

func timeOutCall(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func refuseCall(context.Context) error { return errors.New("connection refused") }

func getNodeName(index uint32) string { return fmt.Sprintf("log-%d", index%logNodeCount) }

// runFixture calls runTest once all collections are idle.
func runFixture(t *testing.T, collectionCount int, runTest func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{
			t: t, startTime: time.Now(), collections: map[uint64]*Collection{}, shards: map[shard.GroupID]*fakeShard{},
			announced: make(chan struct{}), latency: time.Millisecond, failures: map[string]func(context.Context) error{},
		}
		for id := range uint64(collectionCount) {
			f.collections[id] = &Collection{LogGroupCount: shardCount, Shards: map[uint32]Shard{}}
			for index := range uint32(shardCount) {
				s := &fakeShard{fixture: f, leadership: logclient.Leadership{NodeName: getNodeName(index), Term: 1}}
				f.collections[id].Shards[index], f.shards[shard.GroupID{Collection: id, Index: index}] = s, s
			}
		}
		go Run(t.Context(), Config{
			Log: f, ReadClock: f.readClock, MaxStaleness: testMaxStaleness,
			ListCollections: func() map[uint64]*Collection { return f.collections },
			GetInsertRefusal: func(uint64) (refusal string) {
				f.runLocked(func() { refusal = f.insertRefusal })
				return refusal
			},
			ReportLag:            func(lag time.Duration) { f.runLocked(func() { f.lag = lag }) },
			ReportIncompleteRead: func() {},
		})
		f.advanceClock(time.Second)
		f.requireIdle()
		runTest(t, f)
	})
}

func (f *fixture) readClock() time.Duration { return time.Since(f.startTime) }

func (f *fixture) runLocked(run func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run()
}

// advanceClock resets the call counts first. Afterwards, the test may read the fixture without the mutex.
func (f *fixture) advanceClock(duration time.Duration) {
	f.runLocked(func() { f.readCount, f.confirmationCount, f.refusalCount, f.maximumRunningCallCount = 0, 0, 0, 0 })
	time.Sleep(duration)
	synctest.Wait()
}

func (f *fixture) getShard(index uint32) *fakeShard { return f.shards[shard.GroupID{Index: index}] }

func (f *fixture) countStaleShards() (staleCount int) {
	for _, s := range f.shards {
		if s.GetProgress().FreshTime < f.readClock()-testMaxStaleness {
			staleCount++
		}
	}
	return staleCount
}

// requireIdle checks that confirmations alone keep every shard fresh for a second.
func (f *fixture) requireIdle() {
	f.t.Helper()
	f.advanceClock(time.Second)
	require.Zero(f.t, f.readCount)
	require.LessOrEqual(f.t, f.confirmationCount, logNodeCount*int(time.Second/confirmationInterval))
	require.Zero(f.t, f.countStaleShards())
	require.Zero(f.t, f.lag)
}

// electLeaders starts a new term of every group.
func (f *fixture) electLeaders(chooseLeader func(groupIndex uint32) string) {
	f.runLocked(func() {
		for id, s := range f.shards {
			s.leadership = logclient.Leadership{NodeName: chooseLeader(id.Index), Term: s.leadership.Term + 1}
		}
		f.leadershipVersion++
		close(f.announced)
		f.announced = make(chan struct{})
	})
}

func (f *fixture) GetLeadership(id shard.GroupID) (leadership logclient.Leadership) {
	f.runLocked(func() { leadership = f.shards[id].leadership })
	return leadership
}

func (f *fixture) GetLeadershipVersion() (version uint64, announced <-chan struct{}) {
	f.runLocked(func() { version, announced = f.leadershipVersion, f.announced })
	return version, announced
}

// serveCall computes the answer at the start of the round trip, which makes it as old as it can be.
func (f *fixture) serveCall(ctx context.Context, nodeName string, callCount *int, computeAnswer func()) error {
	f.mutex.Lock()
	*callCount++
	f.runningCallCount++
	f.maximumRunningCallCount = max(f.maximumRunningCallCount, f.runningCallCount)
	failCall, latency := f.failures[nodeName], f.latency
	computeAnswer()
	f.mutex.Unlock()
	defer f.runLocked(func() { f.runningCallCount-- })
	if failCall != nil {
		return failCall(ctx)
	}
	return wait.Sleep(ctx, latency)
}

func (f *fixture) getVersionLocked(collectionID uint64, nodeName string) (version uint64) {
	for index := range uint32(shardCount) {
		if s := f.shards[shard.GroupID{Collection: collectionID, Index: index}]; s.leadership.NodeName == nodeName {
			version += s.head + s.leadership.Term<<32
		}
	}
	return version
}

func (f *fixture) canConfirmLocked(collectionID uint64, index uint32, nodeName string) bool {
	s := f.shards[shard.GroupID{Collection: collectionID, Index: index}]
	return s.leadership.NodeName == nodeName && !s.lacksQuorum
}

func (f *fixture) ReadNodeHeads(ctx context.Context, nodeName string, request *logpb.ReadHeadsRequest, onResponse func(*logpb.ReadHeadsResponse)) error {
	var response logpb.ReadHeadsResponse
	err := f.serveCall(ctx, nodeName, &f.readCount, func() {
		if request.InsertRefusal != "" {
			f.refusalCount++
		}
		response.Version = f.getVersionLocked(request.CollectionId, nodeName)
		for _, index := range request.Shards {
			if f.canConfirmLocked(request.CollectionId, index, nodeName) {
				head := f.shards[shard.GroupID{Collection: request.CollectionId, Index: index}].head
				response.Shards, response.Heads = append(response.Shards, index), append(response.Heads, head)
			} else {
				response.FailedShards = append(response.FailedShards, index)
			}
		}
	})
	if err == nil {
		onResponse(&response)
	}
	return err
}

func (f *fixture) ConfirmHeads(ctx context.Context, nodeName string, versions []*logpb.HeadVersion) (isConfirmed []bool, err error) {
	err = f.serveCall(ctx, nodeName, &f.confirmationCount, func() {
		for _, known := range versions {
			hasFailed := slices.ContainsFunc(known.Groups, func(index uint32) bool { return !f.canConfirmLocked(known.CollectionId, index, nodeName) })
			isConfirmed = append(isConfirmed, !hasFailed && known.Version == f.getVersionLocked(known.CollectionId, nodeName))
		}
	})
	return isConfirmed, err
}

func (s *fakeShard) GetProgress() (progress Progress) {
	s.fixture.runLocked(func() {
		progress = Progress{Applied: s.applied, FreshTime: s.freshTime, IsServing: true}
		if s.proof != nil {
			progress.FreshTime = max(s.freshTime, s.proof.GetTime())
		}
	})
	return progress
}

func (s *fakeShard) ObserveHead(head uint64, requestTime time.Duration) {
	s.fixture.runLocked(func() {
		if s.applied >= head {
			s.freshTime = max(s.freshTime, requestTime)
		}
	})
}

func (s *fakeShard) SetIdleProof(proof *IdleProof) { s.fixture.runLocked(func() { s.proof = proof }) }

func (s *fakeShard) WakeReaders() { s.fixture.runLocked(func() { s.wakeCount++ }) }
