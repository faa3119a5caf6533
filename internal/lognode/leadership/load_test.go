package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/lognode/outlier"
)

func TestSlowNodeTransfersNothingToAPeerFarAboveTheMeanLoad(t *testing.T) {
	const interval = 100 * time.Millisecond
	peers := []outlier.Load{{MaxLatency: time.Millisecond, CommittedBytes: 1000}, {MaxLatency: time.Millisecond, CommittedBytes: 300}, {}}
	var balancer Balancer
	balancer.LedGroupCount.Store(4)
	now := time.Duration(0)
	for transferCount := 0; transferCount == 0; transferCount = balancer.CloseSample(now, interval, false, peers) {
		now += interval
		require.Less(t, now, time.Minute)
		balancer.AddLoad(outlier.Load{MaxLatency: time.Second, CommittedBytes: 100})
	}
	var areSuitable []bool
	balancer.TakeTransfer(now, func(isSuitable func(outlier.Load) bool) uint64 {
		for _, peer := range peers {
			areSuitable = append(areSuitable, isSuitable(peer))
		}
		return raft.None
	})
	require.Equal(t, []bool{false, true, false}, areSuitable)
}

func TestReplayExcusesOnlyTheLatencyThatItCauses(t *testing.T) {
	const interval = 100 * time.Millisecond
	peers := []outlier.Load{{MaxLatency: time.Millisecond, CommittedBytes: 500}}
	for latency, expectsTransfers := range map[time.Duration]bool{maxReplayLatency: false, maxReplayLatency + time.Millisecond: true} {
		var balancer Balancer
		balancer.LedGroupCount.Store(4)
		transferCount := 0
		for now := interval; now < 5*time.Second; now += interval {
			balancer.AddLoad(outlier.Load{MaxLatency: latency, CommittedBytes: 100})
			transferCount += balancer.CloseSample(now, interval, true, peers)
		}
		require.Equal(t, expectsTransfers, transferCount > 0, "latency is %s", latency)
	}
}
