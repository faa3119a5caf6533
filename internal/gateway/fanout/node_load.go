package fanout

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The estimate moves by 1/latencyWeightDivisor towards the duration of each call.
	latencyWeightDivisor = 8
	// An idle node's estimate falls by 1/skipDecayDivisor with each search that chooses its mirror. A node that stays
	// slow or failing therefore gets under 1% of the searches at any search rate (journal/mirror-choice.md).
	skipDecayDivisor = 256
	// saturatedSkipDecayDivisor applies while that mirror's searches wait longer than lateMargin for its cores.
	saturatedSkipDecayDivisor = 16
	// Estimates below minLatency count as equal.
	minLatency = 100 * time.Microsecond
	maxLatency = time.Minute
	// overlappingCallCount calls hardly delay each other, because they are on the network or on different cores.
	overlappingCallCount = 8

	// A node in another zone counts as crossZoneFactor times as slow, plus crossZonePenalty, while the searches of its mirror
	// in the gateway's zone wait less than maxOwnZoneWait for cores.
	crossZoneFactor  = 2
	crossZonePenalty = 10 * time.Millisecond
	maxOwnZoneWait   = 5 * time.Millisecond

	// A call without a usable answer counts as at least this many times the estimate, because its short duration would
	// direct more calls to the node. redirectFactor is lower, because every node sometimes lags behind its mirror.
	failureFactor  = 9
	redirectFactor = 2

	// A call is late if it takes lateMargin more than twice its reference. minLateCallCount such calls or failures in a
	// row stop the decay for lateDuration.
	lateMargin       = 20 * time.Millisecond
	minLateCallCount = 3
	lateDuration     = 5 * time.Second
)

// nodeLoads holds a nodeLoad for each query node. The zero value is ready for use.
type nodeLoads struct {
	byName sync.Map // string to *nodeLoad
}

func (n *nodeLoads) getLoad(nodeName string) *nodeLoad {
	load, exists := n.byName.Load(nodeName)
	if !exists {
		load, _ = n.byName.LoadOrStore(nodeName, new(nodeLoad))
	}
	return load.(*nodeLoad)
}

// nodeLoad is what this gateway has observed of one query node. It reads no clock.
type nodeLoad struct {
	// callCount is the number of unanswered calls of any kind.
	callCount atomic.Int32

	mutex sync.Mutex
	// latency estimates the duration of a search of the index. It is 0 before the first. measuredLatency lacks its decay.
	latency, measuredLatency time.Duration
	lateCallCount            int
	lateEndTime              time.Time
	// queueWait is the mean of the waits that the node has reported for those searches.
	queueWait time.Duration
	// exactLatency is the mean duration of the calls that do not use the index.
	exactLatency time.Duration
}

// computeCost is proportional to the time that the node would take for one more call. Its random part keeps gateways
// with few calls from all preferring the same node.
func (l *nodeLoad) computeCost(isZoneAvoided bool) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latency := max(l.latency, minLatency)
	if isZoneAvoided {
		latency = crossZoneFactor*latency + crossZonePenalty
	}
	return (float64(l.callCount.Load()) + overlappingCallCount + rand.Float64()) * float64(latency)
}

func (l *nodeLoad) hasSpareCores() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queueWait < maxOwnZoneWait
}

func (l *nodeLoad) getMeasuredLatency(usesIndex bool) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if usesIndex {
		return l.measuredLatency
	}
	return l.exactLatency
}

func (l *nodeLoad) recordExactCall(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.exactLatency = cmp.Or(l.exactLatency, duration)
	l.exactLatency += (duration - l.exactLatency) / latencyWeightDivisor
}

// recordCall takes a factor of 0 for an answered call. reference is 0, or how long a healthy node takes for that search.
func (l *nodeLoad) recordCall(now time.Time, duration, queueWait, reference, factor time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queueWait += (queueWait - l.queueWait) / latencyWeightDivisor
	if factor == failureFactor || reference > 0 && duration > 2*reference+lateMargin {
		l.lateCallCount++
	} else {
		l.lateCallCount = 0
	}
	if l.lateCallCount >= minLateCallCount {
		l.lateEndTime = now.Add(lateDuration)
	}
	duration = min(max(duration, factor*max(l.latency, minLatency)), maxLatency)
	l.latency = cmp.Or(l.latency, duration)
	// A call that confirms the estimate undoes its decay.
	l.latency = max(l.latency+(duration-l.latency)/latencyWeightDivisor, min(duration, l.measuredLatency))
	l.measuredLatency = l.latency
}

// recordCostlyCall takes a call whose duration is probably due to its search. It raises the estimate only as a redirect does:
// a slow node has many such calls, whereas one costly search must not send all cheap ones to the mirror.
func (l *nodeLoad) recordCostlyCall(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latency = cmp.Or(l.latency, duration)
	l.latency += (min(duration, redirectFactor*max(l.latency, minLatency)) - l.latency) / latencyWeightDivisor
	l.measuredLatency = max(l.measuredLatency, l.latency)
}

func (l *nodeLoad) isSaturated() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queueWait > lateMargin
}

// recordSkip notes that a search chose another node. An unanswered call will update the estimate by itself.
// If that mirror is saturated, the set needs both nodes, and the estimate may describe a queue that has drained.
func (l *nodeLoad) recordSkip(now time.Time, isMirrorSaturated bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.callCount.Load() > 0:
	case isMirrorSaturated:
		l.latency -= l.latency / saturatedSkipDecayDivisor
	case !now.Before(l.lateEndTime):
		l.latency -= l.latency / skipDecayDivisor
	}
}
