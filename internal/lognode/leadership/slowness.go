package leadership

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// A request that spans shards waits for every leader, so one slow leader delays all of them. A node that stays much
// slower than its peers therefore resigns from its groups. journal/slow-log-node.md has the measurements.

const (
	// A latency is slow if it exceeds both latencyRatio times the peers' and theirs plus latencyMargin.
	latencyRatio  = 2
	latencyMargin = 35 * time.Millisecond
	// A peer that commits less than 1/throughputRatio of this node's bytes may be fast only because it is idle.
	throughputRatio = 8
	// windowSampleCount is the number of samples that a Load covers.
	windowSampleCount = 5
	// A node resigns once its slow samples span minSlowDuration, without a gap of over maxSlowGap. One stall does not suffice.
	minSlowDuration = 350 * time.Millisecond
	maxSlowGap      = 600 * time.Millisecond
	// backlogLatency stands for the latency of a resigned node that lags. A lag does not prolong the resignation while
	// a peer has a standing latency above maxSpareLatency, because the resignation's load may then be its cause.
	backlogLatency  = 500 * time.Millisecond
	maxSpareLatency = 2 * latencyMargin
	// quietDuration is the time without a slow sample that ends a resignation.
	quietDuration = 3 * time.Second
	// SuccessorLifetime lets a node resign although its slow link has just made a probe fail.
	SuccessorLifetime = 2 * time.Second
	// relapseInterval is the time after the return of its groups in which a node's slowness is attributed to their load.
	relapseInterval = 10 * time.Second

	// overloadLatency is the latency of most peers at which an overload begins.
	overloadLatency = 125 * time.Millisecond
	// A stall of longStallLatency leaves more writes than the gateways admit at once.
	longStallLatency = time.Second
	// maxReplayLatency is the most that a paced replay explains.
	maxReplayLatency = 250 * time.Millisecond
	// A node takes the claim from another if it is slower by preemptionPercent. That also bounds a chase.
	preemptionPercent = 150
	// A resignation is rolled back once a peer's standing latency has been no better than this node's for rollbackDelay.
	rollbackDelay = time.Second
	// These limit an overload that began with the peers' latency or with a rollback, in case this node is its cause.
	maxOverloadDuration = 30 * time.Second
	maxRollbackDuration = 5 * time.Minute
)

// minResignationDurations is indexed by the number of consecutive relapses.
var minResignationDurations = [...]time.Duration{quietDuration, 30 * time.Second, 5 * time.Minute}

// Load describes a node's recent work as a leader. The zero value is that of a node without writes.
type Load struct {
	// MaxLatency is the longest time from the admission of a write to its acknowledgement.
	MaxLatency time.Duration
	// StandingLatency is the least latency of a sample, with any wait for the replicas. A queue raises it, and a stall does not.
	StandingLatency time.Duration
	CommittedBytes  int64
}

// Claim is one node's sole right to resign. The zero value is no claim.
type Claim struct {
	Node string
	// Latency is the one that caused the resignation, or its rollback.
	Latency time.Duration
}

// Outranks orders any two claims.
func (c Claim) Outranks(other Claim) bool {
	return cmp.Or(cmp.Compare(c.Latency, other.Latency), cmp.Compare(other.Node, c.Node)) > 0
}

// FollowerSample is what one node's leaders have observed of another node in one interval.
type FollowerSample struct {
	// MaxLatency is the longest time from the admission of a write until the follower has stored it, or 0 without writes.
	MaxLatency time.Duration
	// HasBacklog is set if one of the follower's replicas is not in sync.
	HasBacklog bool
}

// PeerReport is from the last probe response of an available peer.
type PeerReport struct {
	Load Load
	// Follower describes the receiver of the report.
	Follower FollowerSample
	// Claim is the highest of those of the peer and its own peers.
	Claim Claim
	// HasOtherBacklog is set if a follower of the peer, other than the receiver of the report, is not in sync.
	HasOtherBacklog bool
}

// Phase is the state of a SlownessDetector.
type Phase uint8

// In the phases other than Leading, the node has a Claim.
const (
	Leading Phase = iota
	// A Resigned node leads no group that another can lead, and serves no subscriber.
	Resigned
	// A RolledBack node leads again, because its peers did no better. The phase ends with the overload.
	RolledBack
)

// SlownessDetector decides when a node resigns, and when its groups may return. Times are uptimes. It is safe for concurrent use.
type SlownessDetector struct {
	// Name is that of the node.
	Name string

	mutex sync.Mutex
	// sample accumulates the groups' reports since sampleTime.
	sample     Load
	sampleTime time.Duration
	window     [windowSampleCount]Load
	// arrivedBytes is the size of the sample's append requests. arrivalDelaySum is weighted by their sizes.
	arrivedBytes, arrivalDelaySum float64
	// successorExpiry is SuccessorLifetime after the last ReportSuccessor.
	successorExpiry time.Duration

	phase Phase
	// resignationEnd is in the future while the phase is Resigned. It is 0 before the first resignation.
	resignationEnd time.Duration
	// firstSlowTime and lastSlowTime bound the latest series of slow samples, the first of which had firstSlowLatency.
	firstSlowTime, lastSlowTime time.Duration
	firstSlowLatency            time.Duration
	relapseCount                int
	claimLatency                time.Duration
	// harmDuration is the time for which a peer has since been no faster, less the time for which all have been.
	harmDuration time.Duration
	overload     overload
}

// overload is the memory of a latency that several nodes have had. While a saturated cluster works off its backlog,
// one leader after the other holds the whole queue, so its latency alone would make each of them look slow.
type overload struct {
	// peakLatency is 0 without an overload.
	peakLatency                   time.Duration
	startTime, quietEnd, deadline time.Duration
	// hasRollback is set once a resignation has shown that the cluster is saturated.
	hasRollback bool
}

func (o *overload) extend(now, latency, maxDuration time.Duration) {
	if o.peakLatency == 0 {
		o.startTime = now
	}
	o.peakLatency, o.deadline = max(o.peakLatency, latency), max(o.deadline, now+maxDuration)
	o.quietEnd = now + o.getQuietDuration(now)
}

// getQuietDuration returns the time without a high latency that ends the overload. A short stall leaves only a short
// backlog, and must not hide a link that becomes slow a moment later. A long overload has quiet moments.
func (o *overload) getQuietDuration(now time.Duration) time.Duration {
	if o.hasRollback {
		return quietDuration
	}
	return min(max(o.peakLatency, now-o.startTime), quietDuration)
}

// endIfQuiet takes the highest standing latency of all nodes.
func (o *overload) endIfQuiet(now, latency, arrivalDelay time.Duration) {
	quietLatency := min(max(o.peakLatency/latencyRatio, latencyMargin), overloadLatency)
	if o.hasRollback || o.peakLatency >= longStallLatency {
		// The backlog waits in the clients or is refused, so the queues of the saturated nodes can be short.
		// A longer queue before this node is its own.
		quietLatency = min(max(latencyMargin, arrivalDelay), overloadLatency)
	}
	if latency > quietLatency {
		o.quietEnd = now + o.getQuietDuration(now)
	}
	if now >= min(o.quietEnd, o.deadline) {
		*o = overload{}
	}
}

// AddWrites adds committed bytes, or with 0 bytes the age of a waiting write, to the current sample.
func (d *SlownessDetector) AddWrites(latency time.Duration, committedBytes int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sample.MaxLatency = max(d.sample.MaxLatency, latency)
	d.sample.CommittedBytes += int64(committedBytes)
}

// AddQueueAge adds the time since the admission of a waiting write. Unlike its latency, that includes its wait for the
// replicas, which shows that the node has no spare capacity, but not that it is slow.
func (d *SlownessDetector) AddQueueAge(age time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sample.StandingLatency = max(d.sample.StandingLatency, age)
}

// AddArrival adds an append request of size bytes, which its gateway has sent delay ago.
func (d *SlownessDetector) AddArrival(delay time.Duration, size int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.arrivedBytes, d.arrivalDelaySum = d.arrivedBytes+float64(size), d.arrivalDelaySum+float64(size)*float64(delay)
}

func (d *SlownessDetector) getArrivalDelay() time.Duration {
	return time.Duration(d.arrivalDelaySum / max(d.arrivedBytes, 1))
}

// ReportSuccessor notes that the followers of a group could elect one of themselves.
func (d *SlownessDetector) ReportSuccessor() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.successorExpiry = d.sampleTime + SuccessorLifetime
}

// GetState returns the load of the last samples, the phase and the node's claim.
func (d *SlownessDetector) GetState() (Load, Phase, Claim) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sumWindow(), d.phase, d.getClaim()
}

// IsBusy reports whether the node has a queue, shares an overload, or is slow enough to resign.
func (d *SlownessDetector) IsBusy() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isSlow := d.sampleTime-d.lastSlowTime <= maxSlowGap && d.lastSlowTime-d.firstSlowTime >= minSlowDuration
	return isSlow || d.overload.peakLatency > 0 || d.sumWindow().StandingLatency > overloadLatency
}

// IsOverloaded reports whether most peers have recently had a high latency.
func (d *SlownessDetector) IsOverloaded() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.overload.peakLatency > 0
}

func (d *SlownessDetector) getClaim() Claim {
	if d.phase == Leading {
		return Claim{}
	}
	return Claim{Node: d.Name, Latency: d.claimLatency}
}

func (d *SlownessDetector) sumWindow() Load {
	load := Load{StandingLatency: d.window[0].StandingLatency}
	for _, sample := range d.window {
		load = Load{max(load.MaxLatency, sample.MaxLatency), min(load.StandingLatency, sample.StandingLatency), load.CommittedBytes + sample.CommittedBytes}
	}
	return load
}

// CloseSample must be called once per interval. It reports whether the phase has changed.
func (d *SlownessDetector) CloseSample(now, interval time.Duration, isReplaying bool, peers []PeerReport) (isChanged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// While the whole process stalls, writes wait in its sockets, where only a late call reveals them.
	d.sample.MaxLatency = max(d.sample.MaxLatency, now-d.sampleTime-interval)
	d.sample.StandingLatency = max(d.sample.StandingLatency, d.sample.MaxLatency)
	copy(d.window[:], d.window[1:])
	d.window[windowSampleCount-1] = d.sample
	followerLatency := d.getFollowerLatency(peers)
	latency, window := max(d.sample.MaxLatency, followerLatency), d.sumWindow()
	peerLatency, peerStandingLatency := d.getPeerLatencies(peers)
	// Alone, the arrival delay could be that of a slow gateway. The node's own commits must also be able to confirm it,
	// because a slow link holds back the peers' reports of followerLatency.
	if latency > latencyRatio*peerLatency {
		latency = max(latency, d.getArrivalDelay())
	}
	if peerLatency > overloadLatency {
		d.overload.extend(now, peerLatency, maxOverloadDuration)
	}
	d.overload.endIfQuiet(now, max(window.StandingLatency, peerStandingLatency), d.getArrivalDelay())
	// One sample is compared with the peers' whole windows, so a stall that they share does not count.
	isSlow := peerLatency > 0 && latency > max(latencyRatio*peerLatency, peerLatency+latencyMargin)
	switch {
	case d.phase != Resigned:
		isSlow = isSlow && latency > latencyRatio*d.overload.peakLatency && (!isReplaying || latency > maxReplayLatency)
	case followerLatency == backlogLatency:
		isSlow = peerStandingLatency <= maxSpareLatency
	}
	if isSlow {
		// The fullest node's latency rises first, so an overload can explain the start of a series in retrospect.
		isStartExplained := d.phase != Resigned && d.firstSlowLatency <= latencyRatio*d.overload.peakLatency
		if now-d.lastSlowTime > maxSlowGap || d.lastSlowTime == 0 || isStartExplained {
			d.firstSlowTime, d.firstSlowLatency = now, latency
		}
		d.lastSlowTime = now
	}
	previousPhase, claim := d.phase, Claim{Node: d.Name, Latency: max(latency, window.MaxLatency, d.getArrivalDelay())}
	switch {
	case d.phase != Leading && slices.ContainsFunc(peers, func(peer PeerReport) bool { return peer.Claim.Node != d.Name && peer.Claim.Outranks(d.getClaim()) }):
		d.phase, d.resignationEnd = Leading, min(d.resignationEnd, now)
	case d.phase == Resigned:
		d.continueResignation(now, interval, followerLatency, peerStandingLatency)
	case isSlow && now-d.firstSlowTime >= minSlowDuration && now <= d.successorExpiry && !slices.ContainsFunc(peers, claim.isBlockedBy):
		d.resign(now, claim.Latency)
	case d.overload.peakLatency == 0:
		d.phase = Leading
	}
	d.sample, d.sampleTime, d.arrivedBytes, d.arrivalDelaySum = Load{}, now, 0, 0
	return d.phase != previousPhase
}

// isBlockedBy is true if the peers already carry the work of another node, and so have no known spare capacity.
func (c Claim) isBlockedBy(peer PeerReport) bool {
	return peer.HasOtherBacklog || peer.Claim.Node != c.Node && c.Latency <= peer.Claim.Latency*preemptionPercent/100
}

// getFollowerLatency returns the latency that half of the peers with writes observe of this node. Unlike the commit
// latency it is still measured after a resignation, so a node that stays slow gets no group back.
func (d *SlownessDetector) getFollowerLatency(peers []PeerReport) time.Duration {
	var latencies []time.Duration
	for _, peer := range peers {
		switch follower := peer.Follower; {
		case follower.HasBacklog && d.phase == Resigned:
			// A link that is too slow for all replicas may still carry those of most peers.
			return backlogLatency
		case follower.HasBacklog && d.lastSlowTime == d.sampleTime && d.lastSlowTime-d.firstSlowTime >= minSlowDuration/2:
			// The replicas have fallen behind during a series of slow samples, which must not end with their timing.
			latencies = append(latencies, backlogLatency)
		case follower.HasBacklog:
			// A node that catches up is slow only if its backlog delays the writes to its own groups.
			latencies = append(latencies, d.getArrivalDelay())
		case follower.MaxLatency > 0:
			latencies = append(latencies, follower.MaxLatency)
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	// A slow link delays only its largest flows, so half of the peers suffice. One of several does not.
	return latencies[max(min(len(latencies)/2, len(latencies)-2), 0)]
}

// getPeerLatencies returns the latency that most of the busy peers do not exceed, and their highest standing
// latency. Both are 0 without a busy peer.
func (d *SlownessDetector) getPeerLatencies(peers []PeerReport) (majority, standing time.Duration) {
	var latencies []time.Duration
	minBytes := d.sumWindow().CommittedBytes / throughputRatio
	for _, peer := range peers {
		if peer.Load.CommittedBytes > minBytes {
			latencies, standing = append(latencies, peer.Load.MaxLatency), max(standing, peer.Load.StandingLatency)
		}
	}
	if len(latencies) == 0 {
		return 0, 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], standing
}

func (d *SlownessDetector) resign(now, latency time.Duration) {
	if d.resignationEnd > 0 && now-d.resignationEnd < relapseInterval {
		d.relapseCount = min(d.relapseCount+1, len(minResignationDurations)-1)
	} else {
		d.relapseCount = 0
	}
	d.phase, d.resignationEnd = Resigned, now+minResignationDurations[d.relapseCount]
	d.claimLatency, d.harmDuration = latency, 0
}

func (d *SlownessDetector) continueResignation(now, interval, followerLatency, peerStandingLatency time.Duration) {
	d.resignationEnd = max(d.resignationEnd, d.lastSlowTime+quietDuration)
	// A node that keeps up as a follower may only have been busy. Its successors must then do much better.
	tolerableLatency := max(d.claimLatency/latencyRatio, latencyMargin)
	if now-d.lastSlowTime <= maxSlowGap {
		tolerableLatency = max(d.claimLatency, followerLatency)
	} else if followerLatency != backlogLatency {
		tolerableLatency = min(tolerableLatency, maxSpareLatency)
	}
	if peerStandingLatency > tolerableLatency {
		d.harmDuration += interval
	} else {
		d.harmDuration = max(d.harmDuration-interval, 0)
	}
	if d.harmDuration >= rollbackDelay {
		d.phase, d.resignationEnd, d.claimLatency = RolledBack, now, max(d.claimLatency, peerStandingLatency)
		d.overload.hasRollback = true
		d.overload.extend(now, d.claimLatency, maxRollbackDuration)
	} else if now >= d.resignationEnd {
		d.phase = Leading
	}
}
