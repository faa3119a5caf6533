package querynode

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "veclog_query_"

type metrics struct {
	handoffs, rebuilds, loadFailures   prometheus.Counter
	refusedReads, incompleteHeadRounds prometheus.Counter
	batchSizes                         prometheus.Histogram
}

func newMetrics(factory promauto.Factory) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return &metrics{
		handoffs:             newCounter("handoffs_total", "Manifest installs that advanced a shard's checkpoint."),
		rebuilds:             newCounter("rebuilds_total", "Shards built from a manifest instead of from the log."),
		loadFailures:         newCounter("load_failures_total", "Failed attempts to load or install a manifest."),
		refusedReads:         newCounter("refused_reads_total", "Reads refused because of a limit."),
		incompleteHeadRounds: newCounter("incomplete_head_rounds_total", "Head polls that timed out before every shard was answered."),
		batchSizes: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "scan_batch_size", Help: "Searches per scan.", Buckets: prometheus.ExponentialBuckets(1, 2, 9),
		}),
	}
}

func (n *queryNode) registerGauges(factory promauto.Factory) {
	registerGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	registerShardSum := func(name, help string, getValue func(*servedShard) int64) {
		registerGauge(name, help, func() (sum int64) {
			for loader := range n.getAssignment().iterateLoaders() {
				sum += getValue(loader.shard)
			}
			return sum
		})
	}
	registerGauge("growing_bytes", "Memory of growing chunks.", n.allocator.allocatedBytes.Load)
	registerGauge("pending_reads", "Reads that are waiting or running.", n.pendingReadCount.Load)
	registerShardSum("shards", "Shards placed on the node.", func(*servedShard) int64 { return 1 })
	registerShardSum("stale_shards", "Shards that cannot answer a read without waiting.", func(s *servedShard) int64 {
		if n.isFresh(s) {
			return 0
		}
		return 1
	})
	registerShardSum("lag_rows", "Positions between applied and the confirmed head, over all shards.",
		func(s *servedShard) int64 { return int64(s.getLag()) })
	registerShardSum("live_rows", "Live keys.", func(s *servedShard) int64 { return s.getStatistics().LiveRowCount })
	registerShardSum("superseded_rows", "Stored rows that searches skip.", func(s *servedShard) int64 { return s.getStatistics().SupersededRowCount })
	registerShardSum("growing_rows", "Applied positions past the installed checkpoints.", func(s *servedShard) int64 { return s.getStatistics().GrowingRowCount })
	registerShardSum("index_bytes", "Memory of the key indexes.", func(s *servedShard) int64 { return s.getStatistics().IndexBytes })
}
