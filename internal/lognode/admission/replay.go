package admission

import (
	"sync"
	"time"
)

// journal/replay-pacing.md has the measurements behind these values.
const (
	replayControlInterval = 50 * time.Millisecond
	// Replay may add minTargetDelay, or half the base latency if that is more, to a mean latency.
	minTargetDelay = 40 * time.Millisecond
	// Followers get a fraction of that, because no client waits for them.
	followerDelayDivisor = 4
	// In one interval the rate rises by at most replayGain, and falls by at most maxDecreaseSteps times that.
	replayGain       = 0.1
	maxDecreaseSteps = 3
	// Replay is suspended while the latency exceeds the base by suspensionDelayFactor times the target delay. A
	// latency that lasts longer than maxSuspension has another cause, and becomes the base.
	suspensionDelayFactor = 2
	maxSuspension         = 30 * time.Second
	// An unused rate decays, because the spare capacity that it measured may no longer exist.
	unusedRateDecay = 0.99
	// The rate has a floor, which makes a backlog shrink unless replay is suspended. It is 1/floorDivisor of the node's
	// commit rate, within these bounds in bytes per second, because a small cluster's links may be as small.
	minRateFloor, maxRateFloor = 1 << 20, 8 << 20
	floorDivisor               = 4
	// The bucket holds the tokens of burstDuration, at a rate of at most maxRateFloor.
	burstDuration = 250 * time.Millisecond
	// baseLatencyWeight is the number of intervals over which the base latency is averaged.
	baseLatencyWeight = 40
	// Replay is not limited after idleTimeout without a commit.
	idleTimeout = time.Second
	// Subscribers are refused for followerPrecedence after a follower was, which spans the pauses between its reads.
	followerPrecedence = time.Second
	// A follower may overdraw the bucket further than a subscriber's read does, so only followers make it wait.
	followerOverdraftBytes = 1 << 20
)

// Reader is the kind of recipient of a backlog.
type Reader uint8

// A Follower precedes every Subscriber: once it is current, it restores the redundancy and serves subscribers itself.
const (
	Follower Reader = iota
	Subscriber
	// A Successor is a Follower that will take over the group. That relieves the node, so it precedes other followers, and no overload suspends it.
	Successor
)

// ReplayPacer gives readers of a backlog the capacity that live writes leave, whether the bottleneck is
// the disk, the network or the CPU. It is a token bucket whose rate follows the latencies of commits and of live deliveries.
// On a full link the deliveries starve first, because their connections carry the most.
//
// The rate is that at which backlogs shrink: what is appended to a log during its replay is credited, so
// a reader that is served gains on the head. A link that cannot carry even that suspends all replay. The zero value is ready, and it is safe for concurrent use.
type ReplayPacer struct {
	mutex sync.Mutex
	// rate is in bytes per second. tokens is in bytes, and negative after a read that exceeded it.
	rate, tokens               float64
	refillTime, lastCommitTime time.Time
	// suspensionStart is zero unless replay is suspended.
	suspensionStart time.Time
	lastReadTime    time.Time
	// Subscribers are refused until followerWaitEnd, and followers other than successors until successorWaitEnd.
	followerWaitEnd, successorWaitEnd time.Time
	commits, deliveries               latencySignal
	// commitRate is in bytes per second, averaged like a base latency.
	commitRate float64
	interval   replayInterval
}

// replayInterval holds the observations since the last change of the rate.
type replayInterval struct {
	start                     time.Time
	committedBytes            int
	hasFollower, wasThrottled bool
}

// latencySignal compares the mean of one kind of latency with its usual value.
type latencySignal struct {
	// base estimates the mean without replay. It is 0 before the first sample.
	base time.Duration
	// mean is that of the last interval with samples, which ended at meanTime.
	mean     time.Duration
	meanTime time.Time
	sum      time.Duration
	count    int
}

func (s *latencySignal) addSample(latency time.Duration) { s.sum, s.count = s.sum+latency, s.count+1 }

// closeInterval returns the excess over the base as a multiple of the target delay.
func (s *latencySignal) closeInterval(now time.Time, resetsBase bool) float64 {
	if s.count > 0 {
		s.mean, s.meanTime, s.sum, s.count = s.sum/time.Duration(s.count), now, 0, 0
	} else if now.Sub(s.meanTime) >= idleTimeout {
		s.mean = s.base
	}
	if s.base == 0 || resetsBase {
		s.base = s.mean
	}
	return float64(s.mean-s.base) / float64(max(minTargetDelay, s.base/2))
}

func (s *latencySignal) updateBase(mayRise bool) {
	if s.mean < s.base || mayRise {
		s.base += (s.mean - s.base) / baseLatencyWeight
	}
}

// RecordCommit reports the time from the admission of size bytes to their acknowledgement.
func (p *ReplayPacer) RecordCommit(now time.Time, latency time.Duration, size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastCommitTime = now
	p.commits.addSample(latency)
	p.interval.committedBytes += size
	if elapsed := now.Sub(p.interval.start); elapsed >= replayControlInterval {
		p.commitRate += (float64(p.interval.committedBytes)/elapsed.Seconds() - p.commitRate) / baseLatencyWeight
		p.adjustRate(now)
		p.interval = replayInterval{start: now}
	}
}

// RecordDelivery reports the time from a commit until a consumer without a backlog has applied it.
func (p *ReplayPacer) RecordDelivery(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.deliveries.addSample(latency)
}

func (p *ReplayPacer) adjustRate(now time.Time) {
	resetsBase := p.isSuspended() && now.Sub(p.suspensionStart) >= maxSuspension
	commitDelay, deliveryDelay := p.commits.closeInterval(now, resetsBase), p.deliveries.closeInterval(now, resetsBase)
	usedDelay := max(commitDelay, deliveryDelay)
	if usedDelay <= suspensionDelayFactor {
		p.suspensionStart = time.Time{}
	} else if !p.isSuspended() {
		p.suspensionStart = now
	}
	// On a full link, one read takes several intervals.
	isUndisturbed := now.Sub(p.lastReadTime) >= idleTimeout && !p.interval.wasThrottled && !p.isSuspended()
	p.commits.updateBase(isUndisturbed)
	p.deliveries.updateBase(isUndisturbed)
	if p.interval.hasFollower {
		usedDelay *= followerDelayDivisor
	}
	// A row is committed and then delivered, so it passes the queue of a full link twice before it is findable.
	usedDelay = max(usedDelay, commitDelay+deliveryDelay)
	if headroom := 1 - usedDelay; headroom < 0 || p.interval.wasThrottled {
		p.rate *= 1 + replayGain*min(max(headroom, -maxDecreaseSteps), 1)
	} else {
		p.rate *= unusedRateDecay
	}
	p.rate = max(p.rate, p.getRateFloor())
}

func (p *ReplayPacer) getRateFloor() float64 {
	return min(max(p.commitRate/floorDivisor, minRateFloor), maxRateFloor)
}

func (p *ReplayPacer) isSuspended() bool { return !p.suspensionStart.IsZero() }

// IsReplaying reports whether a recent read may have raised the commit latency.
func (p *ReplayPacer) IsReplaying(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.lastReadTime) < idleTimeout
}

// AdmitRead reports whether a replay may make one read now. appendedBytes is the growth of the caller's
// logs since its last call.
func (p *ReplayPacer) AdmitRead(now time.Time, reader Reader, appendedBytes int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if reader == Subscriber && now.Before(p.followerWaitEnd) || reader == Follower && now.Before(p.successorWaitEnd) {
		return false
	}
	p.interval.hasFollower = p.interval.hasFollower || reader != Subscriber
	burstBytes := min(p.rate, maxRateFloor) * burstDuration.Seconds()
	if now.Sub(p.lastCommitTime) >= idleTimeout {
		burstBytes = maxRateFloor
		p.tokens, p.suspensionStart = burstBytes, time.Time{}
	}
	if elapsed := now.Sub(p.refillTime); elapsed > 0 {
		p.tokens, p.refillTime = p.tokens+p.rate*elapsed.Seconds(), now
	}
	p.tokens = min(p.tokens+float64(appendedBytes), burstBytes)
	isAdmitted := (!p.isSuspended() || reader == Successor) && (p.tokens > 0 || reader != Subscriber && p.tokens > -followerOverdraftBytes)
	if isAdmitted {
		p.lastReadTime = now
	} else if p.interval.wasThrottled = true; reader != Subscriber {
		p.followerWaitEnd = now.Add(followerPrecedence)
		if reader == Successor {
			p.successorWaitEnd = p.followerWaitEnd
		}
	}
	return isAdmitted
}

// RecordRead charges the bytes that an admitted read has sent.
func (p *ReplayPacer) RecordRead(sentBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tokens -= float64(sentBytes)
}

// CreditedBytes is the part of a log's size that precedes a replay, or that the pacer has credited to it.
type CreditedBytes int64

// TakeCredit returns by how much the log, which now has logBytes, has grown since the previous call or the start of the replay.
func (c *CreditedBytes) TakeCredit(logBytes int64) int64 {
	previous := *c
	*c = CreditedBytes(logBytes)
	return int64(*c - previous)
}
