package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedLink is a FIFO bottleneck that live traffic and one replay share. Rates are in bytes per second.
type simulatedLink struct {
	capacity, liveTrafficRate, appendRate float64
	baseLatency                           time.Duration
	// unrelatedDelay is added to the latency from the start of the replay.
	unrelatedDelay time.Duration
}

// replayBacklog returns the time to catch up, and the longest time that a byte waited for the link.
func (l simulatedLink) replayBacklog(backlogBytes float64) (duration, maxQueueDelay time.Duration) {
	const step, readSize, warmupDuration = time.Millisecond, 1 << 20, 10 * time.Second
	var pacer ReplayPacer
	var queuedBytes float64
	random, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1000, 0)
	for duration = -warmupDuration; backlogBytes > 0 && duration < time.Hour; duration += step {
		now := start.Add(duration)
		queuedBytes = max(0, queuedBytes+(l.liveTrafficRate-l.capacity)*step.Seconds())
		queueDelay := time.Duration(queuedBytes / l.capacity * float64(time.Second))
		maxQueueDelay = max(maxQueueDelay, queueDelay)
		latency := l.baseLatency/2 + time.Duration(random.Int64N(int64(l.baseLatency))) + queueDelay
		if duration < 0 {
			pacer.RecordCommit(now, latency)
			continue
		}
		pacer.RecordCommit(now, latency+l.unrelatedDelay)
		appendedBytes := l.appendRate * step.Seconds()
		backlogBytes += appendedBytes
		if pacer.AdmitRead(now, int64(appendedBytes)) {
			pacer.RecordRead(readSize)
			backlogBytes, queuedBytes = backlogBytes-readSize, queuedBytes+readSize
		}
	}
	return duration, maxQueueDelay
}

func TestReplayUsesSpareCapacityWithShortQueues(t *testing.T) {
	const backlogBytes = 2.5e9
	for _, link := range []simulatedLink{
		{capacity: 300e6, liveTrafficRate: 170e6, appendRate: 41e6, baseLatency: 5 * time.Millisecond},
		{capacity: 300e6, liveTrafficRate: 170e6, appendRate: 41e6, baseLatency: 40 * time.Millisecond},
		{capacity: 240e6, liveTrafficRate: 170e6, appendRate: 41e6, baseLatency: 5 * time.Millisecond},
		{capacity: 100e6, liveTrafficRate: 1e6, appendRate: 0.2e6, baseLatency: time.Millisecond},
	} {
		duration, maxQueueDelay := link.replayBacklog(backlogBytes)
		optimalSeconds := backlogBytes / (link.capacity - link.liveTrafficRate - link.appendRate)
		t.Logf("%+v: %s (optimal %.1f s), longest queue %s", link, duration, optimalSeconds, maxQueueDelay)
		require.Less(t, duration.Seconds(), 1.2*optimalSeconds, "%+v", link)
		require.Less(t, maxQueueDelay, 100*time.Millisecond, "%+v", link)
	}
}

func TestReplayGainsOnTheHeadUnderPermanentCongestion(t *testing.T) {
	link := simulatedLink{capacity: 1e9, appendRate: 10 * minReplayRate, baseLatency: time.Millisecond, unrelatedDelay: time.Second}
	duration, _ := link.replayBacklog(20 * minReplayRate)
	require.InDelta(t, 20, duration.Seconds(), 1)
}

func TestReplayIsUnlimitedWithoutWrites(t *testing.T) {
	var pacer ReplayPacer
	now := time.Unix(1000, 0)
	pacer.RecordCommit(now, time.Millisecond)
	require.True(t, pacer.AdmitRead(now, 0))
	pacer.RecordRead(1 << 30)
	require.False(t, pacer.AdmitRead(now.Add(idleTimeout/2), 0))
	require.True(t, pacer.AdmitRead(now.Add(idleTimeout), 0))
}
