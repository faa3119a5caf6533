package logclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// sourceFixture is a client without goroutines. Node a leads every group, and each node's zone is its name.
type sourceFixture struct {
	*Client
	peers    map[string]*peer
	snapshot *metastore.Snapshot
	now      time.Time
}

func newSourceFixture(zone string, groupCount uint32, inSyncFollowers ...string) *sourceFixture {
	f := &sourceFixture{Client: &Client{retryNeeded: wait.NewSignal()}, peers: map[string]*peer{}, now: time.Unix(1000, 0)}
	f.zone, f.snapshot = zone, &metastore.Snapshot{Nodes: map[string]*metapb.Node{}}
	for _, name := range []string{"a", "b", "c"} {
		p := &peer{client: f.Client, name: name, link: &link{}}
		p.subscriptions = subscriptionStream{peer: p, request: new(logpb.SubscribeRequest), queued: wait.NewSignal()}
		p.subscriptions.startOnce.Do(func() {})
		f.peers[name], f.snapshot.Nodes[name] = p, &metapb.Node{Zone: name}
	}
	f.getSnapshot = func() *metastore.Snapshot { return f.snapshot }
	f.subscriptions.open = map[*Subscription]struct{}{}
	f.leaders.leaders = map[shard.GroupID]leader{}
	f.subscriptions.overrides, f.subscriptions.attached = map[shard.GroupID]sourceOverride{}, map[uint64]*Subscription{}
	for index := range groupCount {
		group := shard.GroupID{Index: index}
		f.leaders.leaders[group] = leader{peer: f.peers["a"], inSyncFollowers: inSyncFollowers}
		f.subscriptions.attached[uint64(index)] = &Subscription{group: group}
	}
	return f
}

// countGroupsBySource advances the time and attaches each subscription to its source.
func (f *sourceFixture) countGroupsBySource(elapsed time.Duration) map[string]int {
	f.now = f.now.Add(elapsed)
	f.updateSources(f.now, f.peers, f.snapshot)
	groupCounts := map[string]int{}
	for _, s := range f.subscriptions.attached {
		s.peer = f.getSourceLocked(s.group)
		groupCounts[s.peer.name]++
	}
	return groupCounts
}

func TestSourceIsALocalCandidateOrTheLeader(t *testing.T) {
	for name, test := range map[string]struct {
		zone, brokenLink, expected string
		inSyncFollowers            []string
	}{
		"no zone":              {zone: "", inSyncFollowers: []string{"b", "c"}, expected: "a"},
		"local leader":         {zone: "a", inSyncFollowers: []string{"b", "c"}, expected: "a"},
		"local follower":       {zone: "c", inSyncFollowers: []string{"b", "c"}, expected: "c"},
		"lagging follower":     {zone: "c", inSyncFollowers: []string{"b"}, expected: "a"},
		"unreachable follower": {zone: "c", inSyncFollowers: []string{"b", "c"}, brokenLink: "c", expected: "a"},
		"unregistered node":    {zone: "d", inSyncFollowers: []string{"d"}, expected: "a"},
		"older leader":         {zone: "c", expected: "a"},
	} {
		f := newSourceFixture(test.zone, 1, test.inSyncFollowers...)
		if p := f.peers[test.brokenLink]; p != nil {
			p.link.isBroken.Store(true)
		}
		require.Equal(t, map[string]int{test.expected: 1}, f.countGroupsBySource(0), name)
	}
}

func TestCongestedSourceLosesHalfOfItsGroupsForAWhile(t *testing.T) {
	f := newSourceFixture("a", 8, "b", "c")
	f.countGroupsBySource(0)
	recordResponses := func(areCongested ...bool) {
		for _, isCongested := range areCongested {
			f.now = f.now.Add(minCongestionDuration / 2)
			f.peers["a"].subscriptions.congestion.recordResponse(f.now, isCongested)
		}
	}
	recordResponses(true, true, false, true)
	require.Equal(t, map[string]int{"a": 8}, f.countGroupsBySource(0))
	recordResponses(true)
	require.Equal(t, map[string]int{"a": 4, "b": 2, "c": 2}, f.countGroupsBySource(0))
	f.peers["c"].link.isBroken.Store(true)
	require.Equal(t, map[string]int{"a": 6, "b": 2}, f.countGroupsBySource(congestionOverrideDuration))
	require.Equal(t, map[string]int{"a": 8}, f.countGroupsBySource(retryInterval))
}

func TestOnlyTheLeaderDeclaresALogTruncated(t *testing.T) {
	f := newSourceFixture("b", 1, "b", "c")
	consumer := scriptedConsumer{failures: make(chan error, 1)}
	clear(f.subscriptions.attached)
	f.countGroupsBySource(0)
	subscription := f.Subscribe(&metapb.Collection{LogGroupCount: 1}, 0, 10, consumer)
	for _, expectedSource := range []string{"b", "a"} {
		require.Empty(t, consumer.failures)
		f.reconcileSubscriptions(nil)
		require.Equal(t, expectedSource, subscription.peer.name)
		subscription.peer.subscriptions.handleEnd(&logpb.SubscriptionEnd{SubscriptionId: subscription.id.Load(), Code: logpb.Code_CODE_TRUNCATED})
	}
	require.ErrorIs(t, receiveValue(t, consumer.failures), ErrTruncated)
}
