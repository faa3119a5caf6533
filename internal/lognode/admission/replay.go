package admission

import (
	"sync"
	"time"
)

// journal/replay-pacing.md has the measurements behind these values.
const (
	replayControlInterval = 50 * time.Millisecond
	// Replay may add minTargetDelay, or half the base latency if that is more, to the mean commit latency.
	minTargetDelay = 40 * time.Millisecond
	// In one interval the rate rises by at most replayGain, and falls by at most maxDecreaseSteps times that.
	replayGain       = 0.1
	maxDecreaseSteps = 3
	// An unused rate decays, because the spare capacity that it measured may be gone.
	unusedRateDecay = 0.99
	// minReplayRate is in bytes per second. It guarantees that every backlog shrinks.
	minReplayRate    = 8 << 20
	replayBurstBytes = 2 << 20
	// baseLatencyWeight is the number of intervals over which the base latency is averaged.
	baseLatencyWeight = 40
	// Replay is not limited after idleTimeout without a commit.
	idleTimeout = time.Second
)

// ReplayPacer gives readers of a backlog the capacity that live writes leave, whether the bottleneck is
// the disk, the network or the CPU. It is a token bucket whose rate follows the commit latency.
//
// The rate is that at which backlogs shrink: what is appended to a log during its replay is credited, so
// a reader always gains on the head. The zero value is ready, and it is safe for concurrent use.
type ReplayPacer struct {
	mutex sync.Mutex
	// rate is in bytes per second. tokens is in bytes, and negative after a read that exceeded it.
	rate, tokens               float64
	refillTime, lastCommitTime time.Time
	// baseLatency estimates the mean commit latency without replay. It is 0 before the first commit.
	baseLatency time.Duration
	interval    replayInterval
}

// replayInterval holds the observations since the last change of the rate.
type replayInterval struct {
	start                   time.Time
	latencySum              time.Duration
	commitCount             int
	hasReplay, wasThrottled bool
}

// RecordCommit reports the time from a write's admission to its acknowledgement.
func (p *ReplayPacer) RecordCommit(now time.Time, latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastCommitTime = now
	p.interval.latencySum += latency
	p.interval.commitCount++
	if now.Sub(p.interval.start) >= replayControlInterval {
		p.adjustRate(p.interval.latencySum / time.Duration(p.interval.commitCount))
		p.interval = replayInterval{start: now}
	}
}

func (p *ReplayPacer) adjustRate(latency time.Duration) {
	if p.baseLatency == 0 {
		p.baseLatency = latency
	} else if isReplaying := p.interval.hasReplay || p.interval.wasThrottled; !isReplaying || latency < p.baseLatency {
		p.baseLatency += (latency - p.baseLatency) / baseLatencyWeight
	}
	targetDelay := max(minTargetDelay, p.baseLatency/2)
	headroom := 1 - float64(latency-p.baseLatency)/float64(targetDelay)
	if headroom < 0 || p.interval.wasThrottled {
		p.rate *= 1 + replayGain*min(max(headroom, -maxDecreaseSteps), 1)
	} else {
		p.rate *= unusedRateDecay
	}
	p.rate = max(p.rate, minReplayRate)
}

// AdmitRead reports whether a replay may make one read now. appendedBytes is the growth of the caller's
// logs since its last call.
func (p *ReplayPacer) AdmitRead(now time.Time, appendedBytes int64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.lastCommitTime) >= idleTimeout {
		p.tokens = replayBurstBytes
	}
	if elapsed := now.Sub(p.refillTime); elapsed > 0 {
		p.tokens, p.refillTime = p.tokens+p.rate*elapsed.Seconds(), now
	}
	p.tokens = min(p.tokens+float64(appendedBytes), replayBurstBytes)
	p.interval.wasThrottled = p.interval.wasThrottled || p.tokens <= 0
	return p.tokens > 0
}

// RecordRead charges the bytes that an admitted read has sent.
func (p *ReplayPacer) RecordRead(sentBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tokens -= float64(sentBytes)
	p.interval.hasReplay = true
}
