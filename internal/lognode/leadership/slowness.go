package leadership

import (
	"slices"
	"sync"
	"time"
)

// A request that spans shards waits for every leader, so one slow leader delays all of them. A node that stays much
// slower than its peers therefore resigns from its groups. journal/slow-log-node.md has the measurements.

const (
	// A latency is slow if it exceeds both latencyRatio times the peers' and theirs plus latencyMargin.
	latencyRatio  = 2
	latencyMargin = 25 * time.Millisecond
	// A peer that commits less than 1/throughputRatio of this node's bytes may be fast only because it is idle.
	throughputRatio = 8
	// windowSampleCount is the number of samples that a Load covers.
	windowSampleCount = 5
	// A node resigns once its slow samples span minSlowDuration, without a gap of over maxSlowGap. One stall does not suffice.
	minSlowDuration = 350 * time.Millisecond
	maxSlowGap      = 600 * time.Millisecond
	// backlogLatency stands for the latency of a resigned node that lags. While its peers are as slow, a lag does not
	// prolong the resignation, whose load may be the cause.
	backlogLatency = 500 * time.Millisecond
	// quietDuration is the time without a slow sample that ends a resignation, and without a high latency that ends an overload.
	quietDuration = 3 * time.Second
	// relapseInterval is the time after the return of its groups in which a node's slowness is attributed to their load.
	relapseInterval = 10 * time.Second

	// overloadLatency is the latency of most peers at which an overload begins.
	overloadLatency = 125 * time.Millisecond
	// maxReplayLatency is the most that a paced replay explains.
	maxReplayLatency = 250 * time.Millisecond
	// A resignation is rolled back once a peer has been no faster than this node for rollbackDelay.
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
	MaxLatency     time.Duration
	CommittedBytes int64
}

// Add includes the work of other.
func (l *Load) Add(other Load) {
	l.MaxLatency = max(l.MaxLatency, other.MaxLatency)
	l.CommittedBytes += other.CommittedBytes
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
	// Claimant is the node, among the peer and its own peers, that has the sole right to resign, or "".
	Claimant string
	// HasOtherBacklog is set if a follower of the peer, other than the receiver of the report, is not in sync.
	HasOtherBacklog bool
}

// Phase is the state of a SlownessDetector.
type Phase uint8

// In the phases other than Leading, the node keeps all others from resigning.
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
	// sample and hasSuccessor accumulate the groups' reports since sampleTime.
	sample       Load
	hasSuccessor bool
	sampleTime   time.Duration
	window       [windowSampleCount]Load

	phase Phase
	// resignationEnd is in the future while the phase is Resigned. It is 0 before the first resignation.
	resignationEnd time.Duration
	// firstSlowTime and lastSlowTime bound the latest series of slow samples.
	firstSlowTime, lastSlowTime time.Duration
	relapseCount                int
	// resignationLatency is the node's latency when it resigned.
	resignationLatency time.Duration
	// harmDuration is the time for which a peer has since been no faster, less the time for which all have been.
	harmDuration time.Duration
	overload     overload
}

// overload is the memory of a latency that several nodes have had. While a saturated cluster works off its backlog,
// one leader after the other holds the whole queue, so its latency alone would make each of them look slow.
type overload struct {
	// peakLatency is 0 without an overload.
	peakLatency        time.Duration
	quietEnd, deadline time.Duration
}

func (o *overload) extend(now, latency, maxDuration time.Duration) {
	*o = overload{peakLatency: max(o.peakLatency, latency), quietEnd: now + quietDuration, deadline: max(o.deadline, now+maxDuration)}
}

// endIfQuiet takes the highest latency of all nodes.
func (o *overload) endIfQuiet(now, latency time.Duration) {
	if latency > min(o.peakLatency/latencyRatio, overloadLatency) {
		o.quietEnd = now + quietDuration
	}
	if now >= min(o.quietEnd, o.deadline) {
		*o = overload{}
	}
}

// AddLoad adds the work of one group to the current sample.
func (d *SlownessDetector) AddLoad(load Load) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.sample.Add(load)
}

// ReportSuccessor notes, for the current sample, that the followers of a group could elect one of themselves.
func (d *SlownessDetector) ReportSuccessor() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.hasSuccessor = true
}

// GetState returns the load of the last samples, and the phase.
func (d *SlownessDetector) GetState() (Load, Phase) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.sumWindow(), d.phase
}

func (d *SlownessDetector) sumWindow() (load Load) {
	for _, sample := range d.window {
		load.Add(sample)
	}
	return load
}

// CloseSample must be called once per interval. It reports whether the phase has changed.
func (d *SlownessDetector) CloseSample(now, interval time.Duration, isReplaying bool, peers []PeerReport) (isChanged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// While the whole process stalls, writes wait in its sockets, where only a late call reveals them.
	d.sample.Add(Load{MaxLatency: now - d.sampleTime - interval})
	copy(d.window[:], d.window[1:])
	d.window[windowSampleCount-1] = d.sample
	followerLatency := d.getFollowerLatency(peers)
	latency := max(d.sample.MaxLatency, followerLatency)
	peerLatency, worstPeerLatency := d.getPeerLatencies(peers)
	if peerLatency > overloadLatency {
		d.overload.extend(now, peerLatency, maxOverloadDuration)
	}
	d.overload.endIfQuiet(now, max(d.sample.MaxLatency, worstPeerLatency))
	// One sample is compared with the peers' whole windows, so a stall that they share does not count.
	isSlow := peerLatency > 0 && latency > max(latencyRatio*peerLatency, peerLatency+latencyMargin)
	if d.phase != Resigned && (latency <= latencyRatio*d.overload.peakLatency || isReplaying && latency <= maxReplayLatency) {
		isSlow = false
	}
	if isSlow {
		if now-d.lastSlowTime > maxSlowGap || d.lastSlowTime == 0 {
			d.firstSlowTime = now
		}
		d.lastSlowTime = now
	}
	previousPhase := d.phase
	switch {
	case d.phase == Resigned:
		d.continueResignation(now, interval, followerLatency, worstPeerLatency, peers)
	case isSlow && now-d.firstSlowTime >= minSlowDuration && d.hasSuccessor && !slices.ContainsFunc(peers, d.reportsOtherFault):
		d.resign(now, latency)
	case d.overload.peakLatency == 0:
		d.phase = Leading
	}
	d.sample, d.hasSuccessor, d.sampleTime = Load{}, false, now
	return d.phase != previousPhase
}

// reportsOtherFault is true if the peers already carry the work of another node, and so have no known spare capacity.
func (d *SlownessDetector) reportsOtherFault(peer PeerReport) bool {
	return peer.HasOtherBacklog || peer.Claimant != "" && peer.Claimant != d.Name
}

// getFollowerLatency returns the latency that most of the peers with writes observe of this node. Unlike the commit
// latency it is still measured after a resignation, so a node that stays slow gets no group back.
func (d *SlownessDetector) getFollowerLatency(peers []PeerReport) time.Duration {
	var latencies []time.Duration
	for _, peer := range peers {
		switch follower := peer.Follower; {
		case follower.HasBacklog && d.phase == Resigned:
			latencies = append(latencies, backlogLatency)
		case follower.HasBacklog:
			// A node that catches up is not slow.
			latencies = append(latencies, 0)
		case follower.MaxLatency > 0:
			latencies = append(latencies, follower.MaxLatency)
		}
	}
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}

// getPeerLatencies returns the latency that most of the busy peers do not exceed, and the highest. Both are 0 without a busy peer.
func (d *SlownessDetector) getPeerLatencies(peers []PeerReport) (majority, worst time.Duration) {
	var latencies []time.Duration
	minBytes := d.sumWindow().CommittedBytes / throughputRatio
	for _, peer := range peers {
		if peer.Load.CommittedBytes > minBytes {
			latencies = append(latencies, peer.Load.MaxLatency)
		}
	}
	if len(latencies) == 0 {
		return 0, 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2], latencies[len(latencies)-1]
}

func (d *SlownessDetector) resign(now, latency time.Duration) {
	if d.resignationEnd > 0 && now-d.resignationEnd < relapseInterval {
		d.relapseCount = min(d.relapseCount+1, len(minResignationDurations)-1)
	} else {
		d.relapseCount = 0
	}
	d.phase, d.resignationEnd = Resigned, now+minResignationDurations[d.relapseCount]
	d.resignationLatency, d.harmDuration = latency, 0
}

func (d *SlownessDetector) continueResignation(now, interval, followerLatency, worstPeerLatency time.Duration, peers []PeerReport) {
	d.resignationEnd = max(d.resignationEnd, d.lastSlowTime+quietDuration)
	// A node that keeps up as a follower may only have been busy. Its successors must then do much better.
	tolerableLatency := d.resignationLatency / latencyRatio
	if now-d.lastSlowTime <= maxSlowGap {
		tolerableLatency = max(d.resignationLatency, followerLatency)
	}
	if worstPeerLatency > tolerableLatency {
		d.harmDuration += interval
	} else {
		d.harmDuration = max(d.harmDuration-interval, 0)
	}
	// Of two nodes that have resigned within one probe interval, the first by name keeps the claim.
	isOutranked := slices.ContainsFunc(peers, func(peer PeerReport) bool { return peer.Claimant != "" && peer.Claimant < d.Name })
	if d.harmDuration >= rollbackDelay {
		d.phase, d.resignationEnd = RolledBack, now
		d.overload.extend(now, worstPeerLatency, maxRollbackDuration)
	} else if now >= d.resignationEnd || isOutranked {
		d.phase, d.resignationEnd = Leading, now
	}
}
