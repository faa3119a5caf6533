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
	// minQueueLengthWithoutLists replaces minQueueLength while query nodes scan for lack of lists.
	minQueueLengthWithoutLists = 32
	// sharedScanLength is how many exact searches a query node answers with one scan.
	sharedScanLength = 256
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
	progressTime time.Time
	lacksLists   bool
}

// SearchOutcome describes an answered search.
type SearchOutcome struct {
	QueueWait time.Duration
	IsExact   bool
	// LacksLists means that the search was exact only because the index does not serve.
	LacksLists bool
}

// CheckOpen returns the refusal of a search that has until deadline.
func (g *SearchGate) CheckOpen(now, deadline time.Time) error {
	g.mutex.Lock()
	queueLength, logWaitPerSearch, progressTime, lacksLists := g.queueLength, g.logWaitPerSearch, g.progressTime, g.lacksLists
	g.mutex.Unlock()
	if queueLength < minUrgentQueueLength {
		return nil
	}
	expectedWait := time.Duration(float64(queueLength) * math.Exp(logWaitPerSearch) * float64(minWaitPerSearch))
	allowedWait, cause := deadline.Sub(now)/2, "query nodes are overloaded"
	if lacksLists {
		cause = "no replica has the lists of the index yet, so every search scans all rows"
	}
	if queueLength >= minQueueLength || lacksLists && queueLength >= minQueueLengthWithoutLists {
		expectedWait, allowedWait = max(expectedWait, now.Sub(progressTime)), min(allowedWait, maxSearchWait)
	}
	if expectedWait <= allowedWait {
		return nil
	}
	return apierror.New(codes.ResourceExhausted, "%s: the search would wait about %d ms behind %d others, expected at most %d ms",
		cause, expectedWait.Milliseconds(), queueLength, allowedWait.Milliseconds())
}

// StartSearch counts a search until FinishSearch, which takes its result.
func (g *SearchGate) StartSearch(now time.Time) (queueLength int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.queueLength++; g.queueLength == 1 {
		g.progressTime = now
	}
	return g.queueLength
}

// FinishSearch takes a nil outcome if the search has failed.
func (g *SearchGate) FinishSearch(now time.Time, queueLength int, outcome *SearchOutcome) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.queueLength--; outcome == nil {
		return
	}
	if outcome.IsExact && !outcome.LacksLists {
		queueLength = max(queueLength, sharedScanLength)
	}
	sample := math.Log(max(1, float64(outcome.QueueWait)/float64(queueLength)/float64(minWaitPerSearch)))
	g.logWaitPerSearch += searchWaitWeight * (sample - g.logWaitPerSearch)
	g.progressTime, g.lacksLists = now, outcome.LacksLists
}
