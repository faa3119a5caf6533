package logclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

func TestCongestedSubscriptionMovesToAFollowerUntilThatIsSilent(t *testing.T) {
	client, leader, follower := startClient(t)
	consumer := scriptedConsumer{make(chan uint64, 1), make(chan bool, 1), make(chan error, 1)}
	defer close(consumer.decisions)
	client.Subscribe(testCollection, 0, 10, consumer)
	leader.announceLeadership(0, 1)
	consumer.decisions <- true
	leader.sendRecords(leader.receiveStart(t), 11)
	require.EqualValues(t, 11, receiveValue(t, consumer.positions))

	require.Eventually(t, func() bool {
		leader.subscribeResponses <- &logpb.SubscribeResponse{IsCongested: true}
		return client.diversionCount.Load() > 0
	}, time.Minute, retryInterval)
	require.EqualValues(t, 11, follower.receiveStart(t).AfterPosition)

	leader.sendRecords(leader.receiveStart(t), 12)
	require.EqualValues(t, 12, receiveValue(t, consumer.positions))
}

func TestCongestionMustBeUninterrupted(t *testing.T) {
	var health streamHealth
	for second, isCongested := range []bool{true, true, false, true, true} {
		health.recordResponse(time.Unix(int64(second), 0), &logpb.SubscribeResponse{IsCongested: isCongested})
	}
	require.Equal(t, 2*time.Second, health.congestedUntil.Sub(health.congestedSince))
}

func TestDiversionEndsWhenItsReplicaLagsOrItExpires(t *testing.T) {
	start := time.Unix(1000, 0)
	for catchUpTime, expectedDuration := range map[time.Duration]time.Duration{time.Second: time.Second, time.Hour: maxDiversionDuration + retryInterval} {
		subscription, follower := &Subscription{}, &peer{}
		table := subscriptionTable{
			open:       map[*Subscription]struct{}{subscription: {}},
			diversions: map[shard.GroupID]*diversion{{}: {replica: follower, expiry: start.Add(maxDiversionDuration), progressTime: start}},
		}
		var elapsed time.Duration
		for len(table.diversions) > 0 {
			elapsed += retryInterval
			subscription.position.Add(1)
			follower.subscriptions.health.recordResponse(start.Add(elapsed), &logpb.SubscribeResponse{IsCatchingUp: elapsed >= catchUpTime})
			table.endDiversionsLocked(start.Add(elapsed))
		}
		require.Equal(t, expectedDuration, elapsed)
	}
}
