package callstats

import (
	"math/bits"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// Each latency bucket has twice the upper bound of the previous one.
const (
	firstBucketBound = 250 * time.Microsecond
	bucketCount      = 18
)

// Counters holds the totals of one method for one collection.
type Counters struct {
	// collectionName is empty for the calls that name no existing collection, or were refused before they were decoded.
	collectionName string

	successCount                                           atomic.Uint64
	acknowledgedRowCount, refusedRowCount, unknownRowCount atomic.Uint64
	// durationCounts is not cumulative. Its last element counts the calls above every bound.
	durationCounts [bucketCount + 1]atomic.Uint64
	// durationSumMicros is not in nanoseconds, which 10,000 concurrent calls would overflow in three weeks.
	durationSumMicros atomic.Uint64
	errors            [codes.Unauthenticated + 1]errorCounter
}

type errorCounter struct {
	count atomic.Uint64
	// latest is not nil if count is positive.
	latest atomic.Pointer[occurrence]
}

type occurrence struct {
	message string
	time    time.Time
}

// RecordDuration counts an admitted call, whatever its outcome.
func (c *Counters) RecordDuration(duration time.Duration) {
	index := bits.Len64(uint64(max(duration-1, 0) / firstBucketBound))
	c.durationCounts[min(index, bucketCount)].Add(1)
	c.durationSumMicros.Add(uint64(duration.Microseconds()))
}

// RecordSuccess counts a call without an error.
func (c *Counters) RecordSuccess() { c.successCount.Add(1) }

// RecordAcknowledgedRows counts committed rows, which a failed call can also have.
func (c *Counters) RecordAcknowledgedRows(rowCount int) { c.acknowledgedRowCount.Add(uint64(rowCount)) }

// RecordFailure counts a failed call and its refused and unknown rows, and keeps its message.
func (c *Counters) RecordFailure(now time.Time, failure *apierror.Error) {
	code := failure.Code
	if int(code) >= len(c.errors) {
		code = codes.Unknown
	}
	c.errors[code].latest.Store(&occurrence{failure.Message, now})
	c.errors[code].count.Add(1)
	c.refusedRowCount.Add(uint64(len(failure.RefusedRows)))
	c.unknownRowCount.Add(uint64(len(failure.UnknownRows)))
}

// totals is the part of Counters that a status response sums over collections.
type totals struct {
	acknowledgedRowCount, refusedRowCount uint64
	// cumulativeCounts is indexed as Counters.durationCounts.
	cumulativeCounts [bucketCount + 1]uint64
}

func (t *totals) addCounters(c *Counters) {
	t.acknowledgedRowCount += c.acknowledgedRowCount.Load()
	t.refusedRowCount += c.refusedRowCount.Load()
	var cumulativeCount uint64
	for index := range c.durationCounts {
		cumulativeCount += c.durationCounts[index].Load()
		t.cumulativeCounts[index] += cumulativeCount
	}
}

func getBucketBoundSeconds(index int) float64 { return (firstBucketBound << index).Seconds() }
