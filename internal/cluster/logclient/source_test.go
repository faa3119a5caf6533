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

// sourceFixture is a client without goroutines. Node a leads its only group, and each node's zone is its name.
type sourceFixture struct {
	*Client
	peers        map[string]*peer
	catalogState *metastore.CatalogState
}

func newSourceFixture(zone string, inSyncFollowers, lateFollowers []string) *sourceFixture {
	f := &sourceFixture{Client: &Client{retryNeeded: wait.NewSignal()}, peers: map[string]*peer{}}
	f.zone, f.catalogState = zone, &metastore.CatalogState{Nodes: map[string]*metapb.Node{}}
	for _, name := range []string{"a", "b", "c"} {
		p := &peer{client: f.Client, name: name, link: &link{}}
		p.subscriptions = subscriptionStream{peer: p, request: new(logpb.SubscribeRequest), queued: wait.NewSignal()}
		p.subscriptions.startOnce.Do(func() {})
		f.peers[name], f.catalogState.Nodes[name] = p, &metapb.Node{Zone: name}
	}
	f.getCatalogState = func() *metastore.CatalogState { return f.catalogState }
	f.subscriptions.open = map[*Subscription]struct{}{}
	f.leaders.leaders = map[shard.GroupID]leader{{}: {peer: f.peers["a"], inSyncFollowers: inSyncFollowers, lateFollowers: lateFollowers}}
	f.subscriptions.exclusionEnds, f.subscriptions.attached = map[shard.GroupID]time.Time{}, map[uint64]*Subscription{}
	f.updateSources(time.Now(), f.peers, f.catalogState)
	return f
}

func TestSourceIsALocalCandidateOrTheLeader(t *testing.T) {
	for name, test := range map[string]struct {
		zone, brokenLink, expected     string
		inSyncFollowers, lateFollowers []string
		deliveryInterval               time.Duration
	}{
		"no zone":                {zone: "", inSyncFollowers: []string{"b", "c"}, expected: "a"},
		"local leader":           {zone: "a", inSyncFollowers: []string{"b", "c"}, expected: "a"},
		"local follower":         {zone: "c", inSyncFollowers: []string{"b", "c"}, expected: "c"},
		"lagging follower":       {zone: "c", inSyncFollowers: []string{"b"}, expected: "a"},
		"late follower":          {zone: "c", inSyncFollowers: []string{"b", "c"}, lateFollowers: []string{"c"}, expected: "a"},
		"late follower, batches": {zone: "c", inSyncFollowers: []string{"c"}, lateFollowers: []string{"c"}, deliveryInterval: time.Millisecond, expected: "c"},
		"unreachable follower":   {zone: "c", inSyncFollowers: []string{"b", "c"}, brokenLink: "c", expected: "a"},
		"unregistered node":      {zone: "d", inSyncFollowers: []string{"d"}, expected: "a"},
		"older leader":           {zone: "c", expected: "a"},
	} {
		f := newSourceFixture(test.zone, test.inSyncFollowers, test.lateFollowers)
		f.subscriptions.config.DeliveryInterval = test.deliveryInterval
		if p := f.peers[test.brokenLink]; p != nil {
			p.link.direct.RecordResult(false)
		}
		f.updateSources(time.Now(), f.peers, f.catalogState)
		require.Equal(t, test.expected, f.getSourceLocked(shard.GroupID{}).name, name)
	}
}

func TestOnlyTheLeaderDeclaresALogTruncated(t *testing.T) {
	f := newSourceFixture("b", []string{"b", "c"}, nil)
	consumer := scriptedConsumer{failures: make(chan error, 1)}
	subscription := f.Subscribe(&metapb.Collection{LogGroupCount: 1}, 0, 10, consumer)
	for _, expectedSource := range []string{"b", "a"} {
		require.Empty(t, consumer.failures)
		f.reconcileSubscriptions(nil)
		require.Equal(t, expectedSource, subscription.peer.name)
		subscription.peer.subscriptions.handleEnd(&logpb.SubscriptionEnd{SubscriptionId: subscription.id, Code: logpb.Code_CODE_TRUNCATED})
	}
	require.ErrorIs(t, receiveValue(t, consumer.failures), ErrTruncated)
}
