// Package outlier decides when a log node gives leaderships away because it commits far more slowly than a peer.
//
// A request that spans shards waits for every leader, so one slow leader limits the cluster. The comparison
// is relative, and nodes that are equally slow keep their groups. journal/slow-log-node.md has the measurements.
// The package has no clock, goroutine or I/O. Times are readings of one monotonic clock.
package outlier

import (
	"slices"
	"time"
)

const (
	// A latency is far above a peer's if it exceeds latencyRatio times the peer's by more than latencyMargin.
	latencyRatio  = 3
	latencyMargin = 25 * time.Millisecond
	// A peer that commits less than 1/throughputRatio of this node's bytes may be fast only because it is idle.
	throughputRatio = 8
	// A peer takes no more groups once it commits maxLoadPercent of the nodes' mean. That is the share of two
	// nodes that replace a third; beyond it, the groups of a saturated cluster would gather on its last fast nodes.
	maxLoadPercent = 150
	// windowSampleCount is the number of samples that a Load covers.
	windowSampleCount = 5

	// Slow time adds to a score, and other time subtracts 1/recoveryDivisor of its length.
	recoveryDivisor = 4
	scoreThreshold  = time.Second
	// maxSampleScore keeps a single pause from reaching scoreThreshold.
	maxSampleScore = 300 * time.Millisecond
	// stepInterval is the slow time after a transfer at which more groups are transferred.
	stepInterval = 700 * time.Millisecond

	// Transferred groups return after a delay, which grows each time that the node proves slow again.
	minReturnDelay    = 10 * time.Second
	maxReturnDelay    = 10 * time.Minute
	returnDelayFactor = 3
)

// Load describes a node's recent work as a leader. The zero value is that of a node without writes.
type Load struct {
	// MaxLatency is the longest time from the admission of a write to its acknowledgement.
	MaxLatency     time.Duration
	CommittedBytes int64
	// HasReleasedGroups is set for a peer that delays the return of its groups.
	HasReleasedGroups bool
}

// Add includes the work of other.
func (l *Load) Add(other Load) {
	l.MaxLatency = max(l.MaxLatency, other.MaxLatency)
	l.CommittedBytes += other.CommittedBytes
}

// IsFarSlowerThan reports whether peer commits a comparable volume much faster.
func (l Load) IsFarSlowerThan(peer Load) bool {
	return peer.CommittedBytes > l.CommittedBytes/throughputRatio && l.MaxLatency > latencyRatio*peer.MaxLatency+latencyMargin
}

// isOutlier reports whether most busy peers are far faster. One fast peer is no evidence: when a follower's link
// is full, its own groups commit quickly, and all those that need it for their quorum are slow.
func (l Load) isOutlier(peers []Load) bool {
	fasterCount, busyCount := 0, 0
	for _, peer := range peers {
		if peer.CommittedBytes > l.CommittedBytes/throughputRatio {
			busyCount++
		}
		if l.IsFarSlowerThan(peer) {
			fasterCount++
		}
	}
	return 2*fasterCount > busyCount
}

// GetMaxSuccessorBytes returns the CommittedBytes below which one of peers may take groups from this node.
func (l Load) GetMaxSuccessorBytes(peers []Load) int64 {
	for _, peer := range peers {
		l.Add(peer)
	}
	return l.CommittedBytes * maxLoadPercent / 100 / int64(len(peers)+1)
}

// Detector holds the history of one node. The zero value is ready.
type Detector struct {
	// samples is in order of time.
	samples        [windowSampleCount]Load
	lastSampleTime time.Duration
	score          time.Duration
	// stepCount is the number of transfer steps since score was last 0.
	stepCount               int
	returnDelay, returnTime time.Duration
	// releaseLatency is the latency at the last transfer. rollbackScore is the time for which a peer has since been nearly as slow.
	releaseLatency, rollbackScore time.Duration
	// isRolledBack lets the groups return before returnTime, and prevents transfers until then.
	isRolledBack bool
}

// AddSample records the node's load since the previous call, and returns how many of its
// ledGroupCount leaderships it should transfer now.
func (d *Detector) AddSample(now time.Duration, sample Load, peers []Load, ledGroupCount int) (transferCount int) {
	copy(d.samples[:], d.samples[1:])
	d.samples[windowSampleCount-1] = sample
	elapsed := min(now-d.lastSampleTime, maxSampleScore)
	d.lastSampleTime = now
	d.checkRollback(now, elapsed, peers)
	if d.isRolledBack || !d.IsReturnDelayed(now) && !mayReleaseGroups(peers) {
		d.score, d.stepCount = 0, 0
		return 0
	}
	// The newest latency is compared with the peers' whole windows, so a stall that they share does not count.
	current := Load{MaxLatency: sample.MaxLatency, CommittedBytes: d.GetLoad().CommittedBytes}
	if ledGroupCount == 0 || !current.isOutlier(peers) {
		if d.score = max(d.score-elapsed/recoveryDivisor, 0); d.score == 0 {
			d.stepCount = 0
		}
		return 0
	}
	if d.score += elapsed; d.score < scoreThreshold {
		return 0
	}
	d.score = scoreThreshold - stepInterval
	d.postponeReturn(now)
	d.releaseLatency, d.rollbackScore = d.GetLoad().MaxLatency, 0
	// A slightly overloaded node loses a quarter of its groups. One that stays slow loses half, and then all.
	divisor := 4 >> min(d.stepCount, 2)
	d.stepCount++
	return (ledGroupCount + divisor - 1) / divisor
}

// checkRollback sets isRolledBack once a peer has had over half of releaseLatency for scoreThreshold.
func (d *Detector) checkRollback(now, elapsed time.Duration, peers []Load) {
	switch {
	case now >= d.returnTime:
		d.isRolledBack = false
	case slices.ContainsFunc(peers, func(peer Load) bool { return !peer.HasReleasedGroups && peer.MaxLatency > d.releaseLatency/2 }):
		d.rollbackScore += elapsed
		d.isRolledBack = d.isRolledBack || d.rollbackScore >= scoreThreshold
	default:
		d.rollbackScore = max(d.rollbackScore-elapsed, 0)
	}
}

// mayReleaseGroups limits the nodes that have released groups to one, or to a third of this node and its peers if that is more.
func mayReleaseGroups(peers []Load) bool {
	releasedCount := 1
	for _, peer := range peers {
		if peer.HasReleasedGroups {
			releasedCount++
		}
	}
	return releasedCount <= max(1, (len(peers)+1)/3)
}

func (d *Detector) postponeReturn(now time.Duration) {
	switch {
	case d.returnDelay == 0 || now > d.returnTime+maxReturnDelay:
		d.returnDelay = minReturnDelay
	case now >= d.returnTime:
		d.returnDelay = min(returnDelayFactor*d.returnDelay, maxReturnDelay)
	}
	d.returnTime = now + d.returnDelay
}

// GetLoad returns the load over the latest samples.
func (d *Detector) GetLoad() (load Load) {
	for _, sample := range d.samples {
		load.Add(sample)
	}
	return load
}

// IsReturnDelayed reports whether the groups that prefer this node should stay with their present leaders.
func (d *Detector) IsReturnDelayed(now time.Duration) bool {
	return now < d.returnTime && !d.isRolledBack
}
