package callstats

import (
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
)

var (
	durationDescription = prometheus.NewDesc("veclog_gateway_request_duration_seconds",
		"Duration of public API calls, without decoding and encoding.", []string{"method", "collection"}, nil)
	errorsDescription = prometheus.NewDesc("veclog_gateway_request_errors_total",
		"Failed public API calls by gRPC status code.", []string{"method", "collection", "code"}, nil)
	rowsDescription = prometheus.NewDesc("veclog_gateway_rows_total",
		"Inserted, updated and deleted rows by outcome.", []string{"method", "collection", "outcome"}, nil)

	writeMethodNames = []string{"Insert", "Update", "Delete"}
)

// Describe implements prometheus.Collector.
func (t *Table) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- durationDescription
	descriptions <- errorsDescription
	descriptions <- rowsDescription
}

// Collect implements prometheus.Collector.
func (t *Table) Collect(metrics chan<- prometheus.Metric) {
	t.mutex.Lock()
	methods := maps.Clone(t.methods)
	t.mutex.Unlock()
	for name, method := range methods {
		all, _ := method.listCounters()
		for _, counters := range all {
			counters.collectMetrics(metrics, name)
		}
	}
}

func (c *Counters) collectMetrics(metrics chan<- prometheus.Metric, methodName string) {
	var sum totals
	sum.addCounters(c)
	buckets := make(map[float64]uint64, bucketCount)
	for index, count := range sum.cumulativeCounts[:bucketCount] {
		buckets[getBucketBoundSeconds(index)] = count
	}
	metrics <- prometheus.MustNewConstHistogram(durationDescription,
		sum.cumulativeCounts[bucketCount], float64(c.durationSumMicros.Load())/1e6, buckets, methodName, c.collectionName)

	collectCounter := func(description *prometheus.Desc, labelValue string, count uint64) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(count), methodName, c.collectionName, labelValue)
	}
	for code := range c.errors {
		if count := c.errors[code].count.Load(); count > 0 {
			collectCounter(errorsDescription, codes.Code(code).String(), count)
		}
	}
	if slices.Contains(writeMethodNames, methodName) {
		collectCounter(rowsDescription, "acknowledged", sum.acknowledgedRowCount)
		collectCounter(rowsDescription, "refused", sum.refusedRowCount)
		collectCounter(rowsDescription, "unknown", c.unknownRowCount.Load())
	}
}
