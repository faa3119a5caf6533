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
}

// computeCost is proportional to the time that the node would take for its unanswered calls and one more. Its random
// part keeps gateways with few calls from all preferring the same node.
func (l *nodeLoad) computeCost() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return (float64(l.callCount.Load()) + 1 + rand.Float64()) * float64(max(l.latency, minLatency))
}

func (l *nodeLoad) recordLatency(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latency = cmp.Or(l.latency, duration)
	l.latency += (duration - l.latency) / latencyWeightDivisor
}

func (l *nodeLoad) multiplyLatency(factor float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latency = min(time.Duration(factor*float64(max(l.latency, minLatency))), maxLatency)
}

// recordSkip notes that a search chose another node. An unanswered call will update the estimate by itself.
func (l *nodeLoad) recordSkip() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.callCount.Load() == 0 {
		l.latency -= l.latency / skipDecayDivisor
	}
}
