package querynode

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "veclog_query_"

type metrics struct {
	handoffs, rebuilds, loadFailures         prometheus.Counter
	refusedReads, incompleteHeadRounds       prometheus.Counter
	spillFailures, pauses, discardedReplicas prometheus.Counter
	spillWrittenBytes                        prometheus.Counter
	reencodedSeals, reencodedMerges          prometheus.Counter
	scrubs, corruptFiles, divergedShards     prometheus.Counter
	fullPasses                               prometheus.Counter
	batchSizes, viewWaits                    prometheus.Histogram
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
		incompleteHeadRounds: newCounter("incomplete_head_rounds_total", "Calls for heads that a log node did not answer for every shard."),
		spillWrittenBytes:    newCounter("spill_written_bytes_total", "Bytes of growing chunks written to disk."),
		reencodedMerges:      newCounter("reencoded_merges_total", "Outputs of compactions rebuilt from their cached inputs instead of being downloaded."),
		reencodedSeals:       newCounter("reencoded_seals_total", "Seals rebuilt from growing rows instead of being downloaded."),
		spillFailures:        newCounter("spill_failures_total", "Failed attempts to write growing chunks to disk."),
		pauses:               newCounter("pauses_total", "Times that a shard stopped reading its log because of a memory limit."),
		discardedReplicas:    newCounter("discarded_replicas_total", "Replicas discarded because they could neither hand off nor spill."),
		scrubs:               newCounter("scrubs_total", "Passes that verified every mapped file."),
		divergedShards:       newCounter("diverged_shards_total", "Shards that were reloaded because their logs had lost applied writes."),
		corruptFiles:         newCounter("damaged_files_total", "Mapped files that a scrub found changed or unreadable."),
		fullPasses:           newCounter("full_passes_total", "Searches and counts that evaluated their filter on every row."),
		batchSizes: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "scan_batch_size", Help: "Searches per scan.", Buckets: prometheus.ExponentialBuckets(1, 2, 9),
		}),
		viewWaits: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "view_wait_seconds", Help: "Waits of reads for shards that were stale or behind the required position.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 9),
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
	registerGauge("growing_bytes", "Memory of growing chunks.", n.memory.getGrowingBytes)
	registerGauge("index_bytes", "Memory of the key indexes.", n.memory.keyIndexBytes.Load)
	registerGauge("index_limit_bytes", "Memory for the key indexes. Inserts are refused before it is used up.", n.memory.getInsertLimit)
	registerGauge("unmapped_segment_bytes", "Sealed segments held in memory because they could not be mapped.", n.cache.GetMemoryBytes)
	registerGauge("mappings", "Mapped segment and spill files.", n.cache.GetMappingCount)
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
	registerShardSum("spilled_bytes", "Growing chunks on disk.", func(s *servedShard) int64 { return s.getStatistics().SpilledBytes })
}
