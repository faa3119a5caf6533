package fanout

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The estimate moves by 1/latencyWeightDivisor towards the duration of each answered call.
	latencyWeightDivisor = 8
	// An idle node's estimate falls by 1/skipDecayDivisor with each search that chooses its mirror. A node that stays
	// slow or failing therefore gets under 1% of the searches at any search rate (journal/mirror-choice.md).
	skipDecayDivisor = 256
	// Estimates below minLatency count as equal.
	minLatency = 100 * time.Microsecond
	maxLatency = time.Minute

	// A call without a usable answer multiplies the estimate, because its short duration would direct more calls to the node.
	failureFactor = 2
	// redirectFactor is lower, because every node sometimes lags behind its mirror.
	redirectFactor = 1.125

	// A call is late if it takes lateMargin more than twice as long as the earlier calls of its search, which does not
	// depend on the cost of that search. minLateCallCount such calls or failures in a row make a node late for lateDuration.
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
	// latency estimates the duration of a search of the index. It is 0 before the first.
	latency time.Duration
	// measuredLatency is latency without the decay since its latest change.
	measuredLatency time.Duration
	lateCallCount   int
	lateEndTime     time.Time
}

// computeCost is proportional to the time that the node would take for its unanswered calls and one more. Its random
// part keeps gateways with few calls from all preferring the same node.
func (l *nodeLoad) computeCost() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return (float64(l.callCount.Load()) + 1 + rand.Float64()) * float64(max(l.latency, minLatency))
}

func (l *nodeLoad) isLate(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return now.Before(l.lateEndTime)
}

func (l *nodeLoad) recordLateCallLocked(now time.Time) {
	if l.lateCallCount++; l.lateCallCount >= minLateCallCount {
		l.lateEndTime = now.Add(lateDuration)
	}
}

// recordLatency takes the longest duration of the search's earlier calls, or 0.
func (l *nodeLoad) recordLatency(now time.Time, duration, earlierDuration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if earlierDuration > 0 && duration > 2*earlierDuration+lateMargin {
		l.recordLateCallLocked(now)
	} else {
		l.lateCallCount = 0
	}
	l.latency = cmp.Or(l.latency, duration)
	// A call that confirms the estimate undoes its decay.
	l.latency = max(l.latency+(duration-l.latency)/latencyWeightDivisor, min(duration, l.measuredLatency))
	l.measuredLatency = l.latency
}

// recordFailure multiplies the estimate by factor.
func (l *nodeLoad) recordFailure(now time.Time, factor float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.recordLateCallLocked(now)
	l.latency = min(time.Duration(factor*float64(max(l.latency, minLatency))), maxLatency)
	l.measuredLatency = max(l.measuredLatency, l.latency)
}

// recordSkip notes that a search chose another node. An unanswered call will update the estimate by itself.
func (l *nodeLoad) recordSkip() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.callCount.Load() == 0 {
		l.latency -= l.latency / skipDecayDivisor
	}
}
