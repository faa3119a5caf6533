package flushnode

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
)

const metricPrefix = "veclog_flush_"

type metrics struct {
	failures   *prometheus.CounterVec
	readPauses prometheus.Counter
}

func (n *flushNode) registerMetrics() {
	n.metrics.failures = n.runtime.Metrics.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "failures_total", Help: "Failed attempts, by operation.",
	}, []string{"operation"})
	// The series exists from the start, so that its first failure is an increase.
	n.metrics.failures.WithLabelValues(recordOperation)
	n.metrics.readPauses = n.runtime.Metrics.NewCounter(prometheus.CounterOpts{
		Name: metricPrefix + "read_pauses_total", Help: "Times that a shard stopped reading its log at a buffer limit.",
	})
	counters := &n.environment.Counters
	n.registerCounter("seals_total", "Committed seals.", &counters.Seals)
	n.registerCounter("uploaded_rows_total", "Rows sent to the object store in seals, retries included.", &counters.UploadedRows)
	n.registerCounter("uploaded_bytes_total", "Bytes sent to the object store in seals, retries included.", &counters.UploadedBytes)
	n.registerCounter("adopted_rows_total", "Rows of seals that an earlier owner uploaded but did not commit.", &counters.AdoptedRows)
	n.registerCounter("compactions_total", "Committed compactions.", &counters.Compactions)
	n.registerCounter("compacted_bytes_total", "Bytes sent to the object store in compaction outputs.", &counters.CompactedBytes)
	n.registerCounter("deleted_objects_total", "Objects deleted by garbage collection.", &counters.DeletedObjects)
	n.registerCounter("corrupt_objects_total", "Reads of stored objects that failed verification.", &counters.CorruptObjects)

	n.registerGauge("buffer_bytes", "Memory held by write buffers.", n.budget.usage.Load)
	n.registerGauge("buffer_limit_bytes", "Limit of the memory held by write buffers.", func() int64 { return n.budget.limit })
	n.registerGauge("key_cache_bytes", "Disk space held by the cached keys of segments.", n.compactionConfig.KeyDisk.GetSize)
	n.registerGauge("shards", "Shards assigned to this node.", func() int64 { return int64(len(n.listWorkers())) })
	n.registerGauge("segments", "Segments in the manifests of this node's shards.", func() int64 { return n.summarizeManifests().segmentCount })
	n.registerGauge("segment_bytes", "Size of the segments in the manifests of this node's shards.", func() int64 { return n.summarizeManifests().size })
	n.registerGauge("max_shard_segments", "Highest segment count among this node's shards.", func() int64 { return n.summarizeManifests().maxSegmentCount })
	n.registerGauge("erasure_delay_seconds", "Time since a missed erasure deadline of this node's shards and snapshots, or 0.", func() int64 {
		return int64(n.getErasureDelay().Seconds())
	})
	n.registerGauge("oldest_delete_age_seconds", "Age of the oldest sealed write whose deleted or replaced row may still be in a segment.", func() int64 {
		return int64(n.summarizeManifests().oldestDeleteAge.Seconds())
	})
}

func (n *flushNode) registerCounter(name, help string, counter *atomic.Int64) {
	n.runtime.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(counter.Load()) })
}

func (n *flushNode) registerGauge(name, help string, getValue func() int64) {
	n.runtime.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
}

type manifestSummary struct {
	segmentCount, maxSegmentCount, size int64
	oldestDeleteAge                     time.Duration
}

func (n *flushNode) summarizeManifests() (summary manifestSummary) {
	for _, worker := range n.listWorkers() {
		var current manifest.Manifest
		worker.inspectMachine(func(machine *shardowner.Machine) { current = machine.GetManifest() })
		summary.segmentCount += int64(len(current.Segments))
		summary.maxSegmentCount = max(summary.maxSegmentCount, int64(len(current.Segments)))
		summary.size += compaction.SumSizes(current.Segments)
		if oldestDelete := current.Statistics.OldestDeleteUnixMillis; oldestDelete != 0 {
			summary.oldestDeleteAge = max(summary.oldestDeleteAge, n.clock.Now().Sub(time.UnixMilli(oldestDelete)))
		}
	}
	return summary
}
