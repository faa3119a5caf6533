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
	// quietDuration is the time without a slow sample that ends a resignation, and without an overload that ends a rollback.
	quietDuration = 3 * time.Second
	// relapseInterval is the time after the return of its groups in which a node's slowness is attributed to their load.
	relapseInterval = 10 * time.Second

	// A resignation is rolled back once it has lowered the throughput and overloaded a peer for rollbackDelay.
	rollbackDelay   = time.Second
	overloadLatency = 100 * time.Millisecond
	// maxRollbackDuration lets a node try again under a lasting overload.
	maxRollbackDuration = time.Minute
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
}

// Phase is the state of a SlownessDetector.
type Phase uint8

// In the phases other than Leading, the node keeps all others from resigning.
const (
	Leading Phase = iota
	// A Resigned node leads no group that another can lead, and serves no subscriber.
	Resigned
	// A RolledBack node leads again, because it had been busy and not slow.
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
	// phaseStart is 0 before the first resignation. The phase ends at phaseEnd, unless that is Leading.
	phaseStart, phaseEnd time.Duration
	// firstSlowTime and lastSlowTime bound the latest series of slow samples.
	firstSlowTime, lastSlowTime time.Duration
	relapseCount                int
	// resignationLoad holds this node's latency, and the bytes of it and its peers, when it resigned.
	resignationLoad Load
	// harmDuration is the time for which the resignation has been worse than resignationLoad, less the time for which it has not.
	harmDuration time.Duration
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
func (d *SlownessDetector) CloseSample(now, interval time.Duration, peers []PeerReport) (isChanged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	// While the whole process stalls, writes wait in its sockets, where only a late call reveals them.
	d.sample.Add(Load{MaxLatency: now - d.sampleTime - interval})
	copy(d.window[:], d.window[1:])
	d.window[windowSampleCount-1] = d.sample
	latency := max(d.sample.MaxLatency, d.getFollowerLatency(peers))
	isSlow, total := d.isSlow(latency, peers), d.sumWindow()
	for _, peer := range peers {
		total.Add(peer.Load)
	}
	if isSlow {
		if now-d.lastSlowTime > maxSlowGap || d.lastSlowTime == 0 {
			d.firstSlowTime = now
		}
		d.lastSlowTime = now
	}
	previousPhase := d.phase
	switch d.phase {
	case Leading:
		isUnclaimed := !slices.ContainsFunc(peers, func(peer PeerReport) bool { return peer.Claimant != "" && peer.Claimant != d.Name })
		if isSlow && now-d.firstSlowTime >= minSlowDuration && d.hasSuccessor && isUnclaimed {
			d.resign(now, Load{MaxLatency: latency, CommittedBytes: total.CommittedBytes})
		}
	case Resigned:
		d.phaseEnd = max(d.phaseEnd, d.lastSlowTime+quietDuration)
		d.rollBackIfHarmful(now, interval, total)
	case RolledBack:
		if isSlow || total.MaxLatency > overloadLatency {
			d.phaseEnd = min(now+quietDuration, d.phaseStart+maxRollbackDuration)
		}
	}
	// Of two nodes that have resigned within one probe interval, the first by name keeps the claim.
	isOutranked := slices.ContainsFunc(peers, func(peer PeerReport) bool { return peer.Claimant != "" && peer.Claimant < d.Name })
	if d.phase != Leading && (now >= d.phaseEnd || isOutranked) {
		d.phase, d.phaseStart = Leading, now
	}
	d.sample, d.hasSuccessor, d.sampleTime = Load{}, false, now
	return d.phase != previousPhase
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

// isSlow reports whether most busy peers are far faster than latency. It compares one sample with the peers' whole
// windows, so a stall that they share does not count.
func (d *SlownessDetector) isSlow(latency time.Duration, peers []PeerReport) bool {
	fasterCount, busyCount, minBytes := 0, 0, d.sumWindow().CommittedBytes/throughputRatio
	for _, peer := range peers {
		if peer.Load.CommittedBytes > minBytes {
			busyCount++
			if latency > max(latencyRatio*peer.Load.MaxLatency, peer.Load.MaxLatency+latencyMargin) {
				fasterCount++
			}
		}
	}
	return 2*fasterCount > busyCount
}

func (d *SlownessDetector) resign(now time.Duration, load Load) {
	if d.phaseStart > 0 && now-d.phaseStart < relapseInterval {
		d.relapseCount = min(d.relapseCount+1, len(minResignationDurations)-1)
	} else {
		d.relapseCount = 0
	}
	d.phase, d.phaseStart, d.phaseEnd = Resigned, now, now+minResignationDurations[d.relapseCount]
	d.resignationLoad, d.harmDuration = load, 0
}

// rollBackIfHarmful tells a busy node from a slow one, which its latency alone cannot: in a saturated cluster, one
// leader holds the queue of all.
func (d *SlownessDetector) rollBackIfHarmful(now, interval time.Duration, total Load) {
	if total.MaxLatency > max(d.resignationLoad.MaxLatency/2, overloadLatency) && total.CommittedBytes < d.resignationLoad.CommittedBytes {
		d.harmDuration += interval
	} else {
		d.harmDuration = max(d.harmDuration-interval, 0)
	}
	if d.harmDuration >= rollbackDelay {
		d.phase, d.phaseStart, d.phaseEnd = RolledBack, now, now+quietDuration
	}
}
