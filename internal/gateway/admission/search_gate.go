package admission

import (
	"math"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

const (
	// A search is refused if it would wait longer than maxSearchWait behind at least minQueueLength others, or longer than half of its
	// timeout behind at least minUrgentQueueLength.
	maxSearchWait        = 400 * time.Millisecond
	minQueueLength       = 256
	minUrgentQueueLength = 8
	// The queue of searches that share no scan overflows at a predicted wait of maxBurstWait already. At the onset of an overload,
	// maxSearchWait would delay over 1% of a minute's searches by more than 150 ms. It still applies to a stall.
	maxBurstWait = 250 * time.Millisecond
	// A queue that has overflowed absorbs no burst. Until overloadHoldTime passes without a refusal, searches of the index
	// may therefore wait only standingSearchWait, not counting minUrgentQueueLength others. That term gives all such gateways equal shares.
	standingSearchWait = 30 * time.Millisecond
	// That queue is replaced within standingRetryDelay. At twice the capacity 1% of the searches need eight attempts, so a longer
	// delay would decide when their rows are findable.
	standingRetryDelay = 40 * time.Millisecond
	// minQueueLengthWithoutLists replaces minQueueLength while query nodes scan for lack of lists.
	minQueueLengthWithoutLists = 32
	// The estimate is a geometric mean, so the few searches that a paused node has held move it little.
	searchWaitWeight = 1.0 / 16
	minWaitPerSearch = time.Microsecond
)

// SearchKind is a set of the properties that make a search costly. Each kind has its own queue on query nodes, and its own gate.
type SearchKind uint8

const (
	SearchIsExact SearchKind = 1 << iota
	SearchIsFiltered
	SearchIsGrouped
	SearchIsInBatch
	SearchHasText
	SearchIsReranked
	SearchKindCount = 1 << iota
)

// SearchGate refuses the searches of one kind and collection that would wait too long on query nodes. It decides once
// for all nodes: if each refused its own excess, few searches would be admitted by all of them.
//
// Query nodes report each search's wait. Divided by the searches that were unanswered at its start, that predicts the wait
// behind any number of them, also if other gateways add theirs (journal/search-overload.md). The zero value is ready for use.
type SearchGate struct {
	mutex       sync.Mutex
	queueLength int
	// logWaitPerSearch is the natural logarithm of the estimate, in units of minWaitPerSearch.
	logWaitPerSearch float64
	// progressTime is that of the latest answer, or of the start of the first unanswered search.
	progressTime    time.Time
	lastOutcome     SearchOutcome
	overloadEndTime time.Time
	idleBalance     idleBalance
}

// SearchOutcome describes an answered search.
type SearchOutcome struct {
	QueueWait time.Duration
	// IsScanned is false for an exact search that has only read the matches of its filter.
	IsScanned bool
	// LacksLists means that the search has scanned only because the index does not serve.
	LacksLists bool
}

// SearchPermit describes the start of a search.
type SearchPermit struct {
	ExpectedWait time.Duration
	startTime    time.Time
	queueLength  int
}

func (g *SearchGate) predictWaitLocked(queueLength int) time.Duration {
	return time.Duration(float64(queueLength) * math.Exp(g.logWaitPerSearch) * float64(minWaitPerSearch))
}

func (g *SearchGate) endOverloadIfIdleLocked(now time.Time) {
	if g.idleBalance.recordInterval(now, g.overloadEndTime, g.queueLength < minUrgentQueueLength) {
		g.overloadEndTime = now
	}
}

// CheckOpen returns the refusal of a search that has until deadline.
func (g *SearchGate) CheckOpen(now, deadline time.Time) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.endOverloadIfIdleLocked(now)
	if g.queueLength < minUrgentQueueLength {
		return nil
	}
	expectedWait, allowedWait := g.predictWaitLocked(g.queueLength), deadline.Sub(now)/2
	if g.queueLength >= minQueueLength || g.lastOutcome.LacksLists && g.queueLength >= minQueueLengthWithoutLists {
		expectedWait, allowedWait = max(expectedWait, now.Sub(g.progressTime)), min(allowedWait, maxSearchWait)
	}
	hasOverflowed := now.Before(g.overloadEndTime) || g.queueLength >= minQueueLength && g.predictWaitLocked(g.queueLength) > maxBurstWait
	// Searches share their scans, so a short queue would lower their throughput.
	if hasOverflowed && !g.lastOutcome.IsScanned && g.predictWaitLocked(g.queueLength-minUrgentQueueLength) > standingSearchWait {
		allowedWait = standingSearchWait
	} else if expectedWait <= allowedWait {
		return nil
	}
	// A refusal for a short timeout shows no overload.
	if allowedWait == standingSearchWait || expectedWait > maxSearchWait {
		g.overloadEndTime = now.Add(overloadHoldTime)
	}
	cause := "searches exceed the capacity"
	if g.lastOutcome.LacksLists {
		cause = "no replica has the lists of the index yet, so every search scans all rows"
	}
	refusal := apierror.New(codes.ResourceExhausted, "%s: the search would wait about %d ms behind %d others, expected at most %d ms",
		cause, expectedWait.Milliseconds(), g.queueLength, allowedWait.Milliseconds())
	if allowedWait == standingSearchWait {
		refusal.RetryDelay = standingRetryDelay
	}
	return refusal
}

// StartSearch counts a search until FinishSearch, which takes its result.
func (g *SearchGate) StartSearch(now time.Time) SearchPermit {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.queueLength++; g.queueLength == 1 {
		g.progressTime = now
	}
	return SearchPermit{g.predictWaitLocked(g.queueLength), now, g.queueLength}
}

// FinishSearch takes a nil outcome if the search has failed.
func (g *SearchGate) FinishSearch(now time.Time, permit SearchPermit, outcome *SearchOutcome) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.endOverloadIfIdleLocked(now)
	if g.queueLength--; outcome == nil {
		return
	}
	// In a long queue, the whole latency counts: it includes waits for the network and for this gateway's processors.
	waitPerSearch := now.Sub(permit.startTime) / time.Duration(max(permit.queueLength, minQueueLength))
	// Searches share their scans, so the wait in a short queue predicts nothing about a long one.
	if !outcome.IsScanned || outcome.LacksLists {
		waitPerSearch = max(waitPerSearch, outcome.QueueWait/time.Duration(permit.queueLength))
	}
	sample := math.Log(max(1, float64(waitPerSearch)/float64(minWaitPerSearch)))
	g.logWaitPerSearch += searchWaitWeight * (sample - g.logWaitPerSearch)
	g.progressTime, g.lastOutcome = now, *outcome
}
