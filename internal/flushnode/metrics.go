package flushnode

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
	"github.com/gunnarsen-visual/veclog/internal/manifest"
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
	n.metrics.readPauses = n.runtime.Metrics.NewCounter(prometheus.CounterOpts{
		Name: metricPrefix + "read_pauses_total", Help: "Times that a shard stopped reading its log at a buffer limit.",
	})
	counters := &n.environment.Counters
	n.registerCounter("seals_total", "Committed seals.", &counters.Seals)
	n.registerCounter("uploaded_rows_total", "Rows sent to the object store in seals, retries included.", &counters.UploadedRows)
	n.registerCounter("uploaded_bytes_total", "Bytes sent to the object store in seals, retries included.", &counters.UploadedBytes)
	n.registerCounter("adopted_rows_total", "Rows of seals that an earlier owner uploaded but did not commit.", &counters.AdoptedRows)
	n.registerCounter("corrupt_objects_total", "Reads of stored objects that failed verification.", &counters.CorruptObjects)

	n.registerGauge("buffer_bytes", "Memory held by write buffers.", n.budget.usage.Load)
	n.registerGauge("buffer_limit_bytes", "Limit of the memory held by write buffers.", func() int64 { return n.budget.limit })
	n.registerGauge("shards", "Shards assigned to this node.", func() int64 { return int64(len(n.listWorkers())) })
	n.registerGauge("segments", "Segments in the manifests of this node's shards.", func() int64 {
		return n.sumSegments(func(manifest.Segment) int64 { return 1 })
	})
	n.registerGauge("segment_bytes", "Size of the segments in the manifests of this node's shards.", func() int64 {
		return n.sumSegments(func(segment manifest.Segment) int64 { return segment.Size })
	})
}

func (n *flushNode) registerCounter(name, help string, counter *atomic.Int64) {
	n.runtime.Metrics.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(counter.Load()) })
}

func (n *flushNode) registerGauge(name, help string, getValue func() int64) {
	n.runtime.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
}

func (n *flushNode) sumSegments(getValue func(manifest.Segment) int64) (sum int64) {
	for _, worker := range n.listWorkers() {
		worker.inspectMachine(func(machine *shardowner.Machine) {
			for _, segment := range machine.GetManifest().Segments {
				sum += getValue(segment)
			}
		})
	}
	return sum
}
