package callstats

import (
	"fmt"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
)

// messageRetention is the time for which a status response contains the message of an error.
const messageRetention = time.Minute

// BuildReport returns the counters of the methods that read or write rows.
func (t *Table) BuildReport(now time.Time) *veclogv1.GatewayCounters {
	report := &veclogv1.GatewayCounters{UptimeSeconds: now.Sub(t.startTime).Round(time.Millisecond).Seconds()}
	for _, name := range health.ListMethods() {
		all, sum := t.GetMethod(name).listCounters()
		report.AcknowledgedRowCount += sum.acknowledgedRowCount
		report.RefusedRowCount += sum.refusedRowCount
		switch name {
		case "Insert":
			report.InsertLatency = sum.describeLatency()
		case "Search":
			report.SearchLatency = sum.describeLatency()
		}
		for _, counters := range all {
			if calls := counters.describeCalls(now, name); calls.SuccessCount > 0 || len(calls.Errors) > 0 {
				report.Calls = append(report.Calls, calls)
			}
		}
	}
	return report
}

func (t *totals) describeLatency() (buckets []*veclogv1.LatencyBucket) {
	for index, count := range t.cumulativeCounts[:bucketCount] {
		buckets = append(buckets, &veclogv1.LatencyBucket{UpperBoundSeconds: getBucketBoundSeconds(index), CumulativeCount: count})
	}
	return buckets
}

func (c *Counters) describeCalls(now time.Time, methodName string) *veclogv1.CallCounters {
	calls := &veclogv1.CallCounters{
		Method: methodName, Collection: c.collectionName, SuccessCount: c.successCount.Load(),
		AcknowledgedRowCount: c.acknowledgedRowCount.Load(), RefusedRowCount: c.refusedRowCount.Load(), UnknownRowCount: c.unknownRowCount.Load(),
	}
	for code := range c.errors {
		count := c.errors[code].count.Load()
		if count == 0 {
			continue
		}
		latest := c.errors[code].latest.Load()
		age := max(now.Sub(latest.time), 0)
		described := &veclogv1.ErrorCounter{Code: codes.Code(code).String(), Count: count, AgeSeconds: uint32(age.Seconds())}
		if age < messageRetention {
			described.Message = fmt.Sprintf("%.500s", latest.message)
		}
		calls.Errors = append(calls.Errors, described)
	}
	return calls
}
