package searchstream

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const (
	// minCoalescedCallCount unanswered calls make it likely that an interval collects several.
	minCoalescedCallCount = 3
	// Both directions delay a call, and the queue must outlast their sum.
	queueWaitDivisor = 3
	// A shorter sleep can take minCoalescingInterval too.
	minCoalescingInterval, maxCoalescingInterval = time.Millisecond, 3 * time.Millisecond
)

// getShortestQueueWait returns how long all of results have waited for the cores of their node. The longest wait could
// result from the coalescing itself, whose calls arrive together.
func getShortestQueueWait(results []*querypb.SearchResult) (queueWait time.Duration) {
	for index, result := range results {
		if wait := time.Duration(result.Response.GetQueueWaitNs()); index == 0 || wait < queueWait {
			queueWait = wait
		}
	}
	return queueWait
}

// computeCoalescingInterval returns the delay between a message of messageCallCount calls or results and the next, while
// the stream has pendingCallCount calls. A node whose searches queue has no idle core, so a delay of a part of queueWait
// costs no throughput, and saves both sides system calls and wake-ups (journal/search-fixed-cost.md).
func computeCoalescingInterval(queueWait time.Duration, messageCallCount, pendingCallCount int) time.Duration {
	interval := queueWait / queueWaitDivisor
	if interval < minCoalescingInterval || pendingCallCount < minCoalescedCallCount || messageCallCount >= maxBatchSize {
		return 0
	}
	return min(interval, maxCoalescingInterval)
}
