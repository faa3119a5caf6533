package fanout

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const (
	// suspicionTimeout is how long a node may leave probes unanswered before reads avoid it.
	suspicionTimeout = 100 * time.Millisecond
	probeInterval    = 20 * time.Millisecond
	probeTimeout     = time.Second

	// The estimate of a node's delay is the peak of its samples, up to maxDelay. It falls by 1/delayDecayDivisor of the elapsed
	// time, so it outlasts the intervals between repeated stalls, and forgets a short one soon.
	delayDecayDivisor = 20
	maxDelay          = 250 * time.Millisecond

	// readsPerHedge limits the hedges of slow calls to responsive nodes to 5% of all reads.
	readsPerHedge  = 20
	maxHedgeTokens = 10 * readsPerHedge
)

// replicaHealth distinguishes an unresponsive or delayed query node from a busy one, which a search's duration cannot: a scan
// may take seconds, whereas a probe does no work. A node's delay is the duration of a probe plus the lag that it reports.
// Only reads start probes, so an idle gateway sends nothing.
type replicaHealth struct {
	connect func(nodeName string) (grpc.ClientConnInterface, error)

	mutex sync.Mutex
	nodes map[string]*probeState
	// delayEndTimes has the time at which the estimate of each node's delay reaches 0.
	delayEndTimes map[string]time.Time
	// Each read adds one of hedgeTokens, and each hedge takes readsPerHedge.
	hedgeTokens int
}

type probeState struct {
	isProbing bool
	// unansweredSince is the start of the first probe since the node's last answer, or zero if there is none.
	unansweredSince time.Time
}

func newReplicaHealth(connect func(string) (grpc.ClientConnInterface, error)) *replicaHealth {
	return &replicaHealth{connect: connect, nodes: map[string]*probeState{}, delayEndTimes: map[string]time.Time{}, hedgeTokens: maxHedgeTokens}
}

// checkNode probes nodeName in the background, unless a probe is in flight or has just ended.
func (h *replicaHealth) checkNode(nodeName string, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.startProbeLocked(nodeName, now)
}

// listSuspects returns the unresponsive nodes, and keeps probing them so that their recovery is noticed.
func (h *replicaHealth) listSuspects(now time.Time) (suspects []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for nodeName, state := range h.nodes {
		if !state.unansweredSince.IsZero() && now.Sub(state.unansweredSince) >= suspicionTimeout {
			suspects = append(suspects, nodeName)
			h.startProbeLocked(nodeName, now)
		}
	}
	return suspects
}

// recordDelay adds a sample to the estimate of the delay of nodeName.
func (h *replicaHealth) recordDelay(nodeName string, delay time.Duration, now time.Time) {
	if delay < lateMargin {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if endTime := now.Add(delayDecayDivisor * min(delay, maxDelay)); endTime.After(h.delayEndTimes[nodeName]) {
		h.delayEndTimes[nodeName] = endTime
	}
}

// listDelays returns the delays of at least lateMargin by node. It keeps probing those nodes, so no read has to find out
// whether they have recovered.
func (h *replicaHealth) listDelays(now time.Time) (delays map[string]time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	addDelay := func(nodeName string, delay time.Duration) {
		if delays == nil {
			delays = map[string]time.Duration{}
		}
		delays[nodeName] = max(delays[nodeName], delay)
	}
	for nodeName, endTime := range h.delayEndTimes {
		if delay := endTime.Sub(now) / delayDecayDivisor; delay >= lateMargin {
			addDelay(nodeName, delay)
			h.startProbeLocked(nodeName, now)
		} else {
			delete(h.delayEndTimes, nodeName)
		}
	}
	for nodeName, state := range h.nodes {
		if !state.unansweredSince.IsZero() && now.Sub(state.unansweredSince) >= lateMargin {
			addDelay(nodeName, now.Sub(state.unansweredSince))
		}
	}
	return delays
}

func (h *replicaHealth) startProbeLocked(nodeName string, now time.Time) {
	if h.nodes[nodeName] == nil {
		h.nodes[nodeName] = &probeState{}
	}
	state := h.nodes[nodeName]
	if state.isProbing {
		return
	}
	state.isProbing = true
	if state.unansweredSince.IsZero() {
		state.unansweredSince = now
	}
	go h.runProbe(nodeName, state)
}

func (h *replicaHealth) runProbe(nodeName string, state *probeState) {
	isUnresponsive := h.sendProbe(nodeName)
	if !isUnresponsive {
		h.mutex.Lock()
		state.unansweredSince = time.Time{}
		h.mutex.Unlock()
	}
	time.Sleep(probeInterval)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state.isProbing = false
	if !isUnresponsive {
		delete(h.nodes, nodeName)
	}
}

// sendProbe counts the rows of no shards. A node that has left the cluster needs no more probes.
func (h *replicaHealth) sendProbe(nodeName string) (isUnresponsive bool) {
	connection, err := h.connect(nodeName)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	startTime := time.Now()
	response, err := querypb.NewQueryClient(connection).Count(ctx, &querypb.CountRequest{Selection: &querypb.Selection{}})
	if err == nil {
		h.recordDelay(nodeName, time.Since(startTime)+getLag(response), time.Now())
	}
	return err != nil && status.Code(err) != codes.ResourceExhausted
}

func getLag(response queryResponse) time.Duration {
	return time.Duration(response.GetCoverage().GetLagMs()) * time.Millisecond
}

// recordRead adds one read's share to the hedge budget.
func (h *replicaHealth) recordRead() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hedgeTokens = min(h.hedgeTokens+1, maxHedgeTokens)
}

// reserveHedge reports whether the budget allows one more hedge of a call to a responsive node.
func (h *replicaHealth) reserveHedge() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hedgeTokens < readsPerHedge {
		return false
	}
	h.hedgeTokens -= readsPerHedge
	return true
}
