package searchstream

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const (
	// minCoalescedCallCount unanswered calls make it likely that an interval collects several.
	minCoalescedCallCount = 3
	maxCoalescingInterval = 3 * time.Millisecond
)

// getLongestQueueWait returns how long results have waited for the cores of their node.
func getLongestQueueWait(results []*querypb.SearchResult) (queueWait time.Duration) {
	for _, result := range results {
		queueWait = max(queueWait, time.Duration(result.Response.GetQueueWaitNs()))
	}
	return queueWait
}

// computeCoalescingInterval returns the delay between a message of messageCallCount calls or results and the next, while
// the stream has pendingCallCount calls. A node whose searches queue has no idle core, so a delay of up to queueWait
// costs no throughput, and saves both sides system calls and wake-ups (journal/search-fixed-cost.md).
func computeCoalescingInterval(queueWait time.Duration, messageCallCount, pendingCallCount int) time.Duration {
	if pendingCallCount < minCoalescedCallCount || messageCallCount >= maxBatchSize {
		return 0
	}
	return min(queueWait, maxCoalescingInterval)
}
