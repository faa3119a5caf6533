// Package sensor measures, inside a node, what package health evaluates. Nothing in it runs unless it is called.
package sensor

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

const (
	bucketCount    = int64(health.OutcomeWindow / time.Second)
	maxErrorLength = 500
)

// Window counts the outcomes of the last health.OutcomeWindow without a lock. The zero value is ready for use.
// An outcome that coincides with the start of a second may go uncounted.
type Window struct {
	buckets   [bucketCount]bucket
	lastError atomic.Pointer[string]
}

type bucket struct {
	second                     atomic.Int64
	successCount, failureCount atomic.Uint64
}

// processStart makes the seconds monotonic.
var processStart = time.Now()

func getSecond(instant time.Time) int64 {
	return int64(max(instant.Sub(processStart), 0) / time.Second)
}

func (w *Window) getBucket(instant time.Time) *bucket {
	second := getSecond(instant)
	b := &w.buckets[second%bucketCount]
	if previous := b.second.Load(); previous < second && b.second.CompareAndSwap(previous, second) {
		b.successCount.Store(0)
		b.failureCount.Store(0)
	}
	return b
}

// RecordSuccess counts one success.
func (w *Window) RecordSuccess(instant time.Time) { w.getBucket(instant).successCount.Add(1) }

// RecordFailure counts one failure and keeps its message.
func (w *Window) RecordFailure(instant time.Time, message string) {
	w.lastError.Store(&message)
	w.getBucket(instant).failureCount.Add(1)
}

// GetOutcomes returns the counts of the window that ends at now.
func (w *Window) GetOutcomes(now time.Time, operation string) *nodepb.Outcomes {
	outcomes := &nodepb.Outcomes{Operation: operation}
	for index := range w.buckets {
		if b := &w.buckets[index]; b.second.Load() > getSecond(now)-bucketCount {
			outcomes.SuccessCount += b.successCount.Load()
			outcomes.FailureCount += b.failureCount.Load()
		}
	}
	if outcomes.FailureCount > 0 {
		outcomes.LastError = shortenMessage(*w.lastError.Load())
	}
	return outcomes
}

// shortenMessage returns a string that a protocol buffer accepts.
func shortenMessage(message string) string {
	return strings.ToValidUTF8(message[:min(len(message), maxErrorLength)], "?")
}
