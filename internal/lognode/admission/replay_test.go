package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// commitBytes per millisecond give the pacer its highest floor.
const commitBytes = 64 << 10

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
	for duration = -warmupDuration; backlogBytes > 0 && duration < 10*time.Minute; duration += step {
		now := start.Add(duration)
		queuedBytes = max(0, queuedBytes+(l.liveTrafficRate-l.capacity)*step.Seconds())
		queueDelay := time.Duration(queuedBytes / l.capacity * float64(time.Second))
		maxQueueDelay = max(maxQueueDelay, queueDelay)
		latency := l.baseLatency/2 + time.Duration(random.Int64N(int64(l.baseLatency))) + queueDelay
		if duration < 0 {
			pacer.RecordCommit(now, latency, commitBytes)
			continue
		}
		pacer.RecordCommit(now, latency+l.unrelatedDelay, commitBytes)
		appendedBytes := l.appendRate * step.Seconds()
		backlogBytes += appendedBytes
		if pacer.AdmitRead(now, Subscriber, int64(appendedBytes)) {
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
	link := simulatedLink{capacity: 1e9, appendRate: 10 * maxRateFloor, baseLatency: time.Millisecond, unrelatedDelay: time.Second}
	duration, _ := link.replayBacklog(20 * maxRateFloor)
	require.Less(t, duration, maxSuspension+20*time.Second)
}

// The link cannot carry the appends to the backlog in addition to the live traffic.
func TestReplayDoesNotOverloadALinkWithoutSpareCapacity(t *testing.T) {
	link := simulatedLink{capacity: 125e6, liveTrafficRate: 110e6, appendRate: 40e6, baseLatency: 20 * time.Millisecond}
	_, maxQueueDelay := link.replayBacklog(160e6)
	require.Less(t, maxQueueDelay, 150*time.Millisecond)
}

func TestReplayIsUnlimitedWithoutWrites(t *testing.T) {
	var pacer ReplayPacer
	now := time.Unix(1000, 0)
	pacer.RecordCommit(now, time.Millisecond, commitBytes)
	require.True(t, pacer.AdmitRead(now, Subscriber, 0))
	pacer.RecordRead(1 << 30)
	require.False(t, pacer.AdmitRead(now.Add(idleTimeout/2), Subscriber, 0))
	require.True(t, pacer.AdmitRead(now.Add(idleTimeout), Subscriber, 0))
}

func TestSubscribersWaitForFollowersAndLoseTheirCredit(t *testing.T) {
	const readSize, step = 1 << 19, time.Millisecond
	var pacer ReplayPacer
	now := time.Unix(1000, 0)
	pacer.RecordCommit(now, time.Millisecond, commitBytes)
	readForOneSecond := func(readers ...Reader) (readBytes [2]int) {
		for range time.Second / step {
			now = now.Add(step)
			pacer.RecordCommit(now, time.Millisecond+minTargetDelay*3/2, commitBytes)
			for _, reader := range readers {
				// Only the subscriber's log grows.
				for credit := int64(reader) * readSize; pacer.AdmitRead(now, reader, credit); credit = 0 {
					pacer.RecordRead(readSize)
					readBytes[reader] += readSize
				}
			}
		}
		return readBytes
	}
	readForOneSecond(Follower)
	readBytes := readForOneSecond(Subscriber, Follower)
	require.Zero(t, readBytes[Subscriber])
	require.InDelta(t, maxRateFloor, readBytes[Follower], readSize)
	readForOneSecond(Subscriber)
	require.Greater(t, readForOneSecond(Subscriber)[Subscriber], int(time.Second/step)*readSize)
}

func TestSlowFollowerDoesNotStarveSubscribers(t *testing.T) {
	const readSize = 1 << 20
	var pacer ReplayPacer
	subscriberBytes, start := 0, time.Unix(1000, 0)
	pacer.RecordCommit(start, time.Millisecond, commitBytes)
	for elapsed := time.Millisecond; elapsed <= 10*time.Second; elapsed += time.Millisecond {
		now := start.Add(elapsed)
		pacer.RecordCommit(now, time.Millisecond+minTargetDelay*3/2, commitBytes)
		if pacer.AdmitRead(now, Subscriber, 0) {
			pacer.RecordRead(readSize)
			subscriberBytes += readSize
		}
		if elapsed%time.Second == 0 {
			require.True(t, pacer.AdmitRead(now, Follower, 0))
			pacer.RecordRead(readSize)
		}
	}
	require.Greater(t, subscriberBytes, 10*maxRateFloor*3/4)
}

func TestSuccessorPrecedesOtherFollowers(t *testing.T) {
	const readSize, step = 1 << 19, time.Millisecond
	var pacer ReplayPacer
	now := time.Unix(1000, 0)
	countReadsInOneSecond := func(readers ...Reader) map[Reader]int {
		readCounts := map[Reader]int{}
		for range time.Second / step {
			now = now.Add(step)
			pacer.RecordCommit(now, time.Millisecond, commitBytes)
			for _, reader := range readers {
				for pacer.AdmitRead(now, reader, 0) {
					pacer.RecordRead(readSize)
					readCounts[reader]++
				}
			}
		}
		return readCounts
	}
	countReadsInOneSecond(Follower, Successor)
	readCounts := countReadsInOneSecond(Follower, Successor)
	require.Zero(t, readCounts[Follower])
	require.Positive(t, readCounts[Successor])
	countReadsInOneSecond(Follower)
	require.Positive(t, countReadsInOneSecond(Follower)[Follower])
}

func TestDelaysOfCommitsAndDeliveriesShareTheTarget(t *testing.T) {
	const readSize, duration = 1 << 19, 10 * time.Second
	var pacer ReplayPacer
	readBytes, start := 0, time.Unix(1000, 0)
	pacer.RecordDelivery(time.Millisecond)
	pacer.RecordCommit(start, time.Millisecond, commitBytes)
	for elapsed := time.Millisecond; elapsed <= duration; elapsed += time.Millisecond {
		pacer.RecordDelivery(minTargetDelay * 3 / 4)
		pacer.RecordCommit(start.Add(elapsed), minTargetDelay*3/4, commitBytes)
		for pacer.AdmitRead(start.Add(elapsed), Subscriber, 0) {
			pacer.RecordRead(readSize)
			readBytes += readSize
		}
	}
	require.Less(t, readBytes, maxRateFloor*int(duration/time.Second+1))
}
