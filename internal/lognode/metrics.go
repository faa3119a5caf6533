package lognode

import (
	"github.com/prometheus/client_golang/prometheus"
)

func registerGauges(n *logNode) {
	factory := n.runtime.Metrics
	registerGauge := func(name, help string, read func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	registerGauge("veclog_log_backlog_bytes", "Record bytes past the checkpoints, over all replicas.", n.host.Usage.BacklogBytes.Load)
	registerGauge("veclog_log_pinned_bytes", "Record bytes that cannot be truncated until some shard of their group is sealed.", n.host.Usage.PinnedBytes.Load)
	registerGauge("veclog_log_queued_bytes", "Record bytes that are admitted and not yet applied.", n.host.Usage.QueuedBytes.Load)
	registerGauge("veclog_log_retry_entries", "Entries of all retry tables.", n.host.Usage.RetryEntryCount.Load)
	registerGauge("veclog_log_disk_bytes", "Size of the WAL files.", func() int64 { return n.store.GetUsage().DiskBytes })
	registerGauge("veclog_log_free_disk_bytes", "Free space on the WAL's volume.", n.host.Usage.FreeDiskBytes.Load)
	registerGauge("veclog_log_stored_entries", "Raft entries in the WAL that are not truncated.", n.host.Usage.StoredEntryCount.Load)
	registerGauge("veclog_log_cache_bytes", "Memory that holds the end of the WAL.", func() int64 { return n.store.GetUsage().CacheBytes })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "veclog_log_syncs_total", Help: "Group commits since the WAL was created."},
		func() float64 { return float64(n.store.GetIdentity().SyncCounter) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "veclog_log_copied_bytes_total", Help: "Bytes rewritten in order to release old WAL files."},
		func() float64 { return float64(n.store.GetUsage().CopiedBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "veclog_log_pending_write_seconds", Help: "Age of the WAL write in progress, or 0 if there is none."},
		func() float64 { return n.store.GetUsage().WriteDuration.Seconds() })
	registerGauge("veclog_log_disk_generation", "Ordinal of this node's disk. It rises when an empty, old or corrupt disk is replaced.",
		func() int64 { return int64(n.start.Disk.Generation) })
	registerGauge("veclog_log_excluded_peers", "Failed log peers for which this node need not wait after a restart.", func() (count int64) {
		for _, p := range n.host.Peers.List() {
			if p.IsExcluded() {
				count++
			}
		}
		return count
	})
	registerGauge("veclog_log_erasure_delay_seconds", "Time since a missed erasure deadline of a WAL file, or 0.",
		func() int64 { return int64(n.store.GetErasureDelay().Seconds()) })
	registerGauge("veclog_log_led_groups", "Raft groups that this node leads.", n.host.LedGroupCount.Load)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "veclog_log_max_commit_latency_seconds", Help: "Longest time from admission to acknowledgement in the last 500 ms."},
		func() float64 { return n.host.GetCommitLatency().Seconds() })
}
