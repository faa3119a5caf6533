package lognode

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	elections         prometheus.Counter
	peerFailures      prometheus.Counter
	truncations       prometheus.Counter
	snapshots         prometheus.Counter
	proposedEntries   prometheus.Counter
	committedWrites   prometheus.Counter
	duplicateWrites   prometheus.Counter
	membershipChanges prometheus.Counter
	sentMessages      prometheus.Counter
	replayedBytes     prometheus.Counter
	releasedGroups    prometheus.Counter
	pressureSeals     prometheus.Counter
	replicas          prometheus.Gauge
	applyLatency      prometheus.Histogram
}

func registerMetrics(n *logNode) metrics {
	factory := n.runtime.Metrics
	registerCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	registerGauge := func(name, help string, read func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	registerGauge("veclog_log_backlog_bytes", "Record bytes past the checkpoints, over all replicas.", n.usage.backlogBytes.Load)
	registerGauge("veclog_log_pinned_bytes", "Record bytes that cannot be truncated until some shard of their group is sealed.", n.usage.pinnedBytes.Load)
	registerGauge("veclog_log_queued_bytes", "Record bytes that are admitted and not yet applied.", n.usage.queuedBytes.Load)
	registerGauge("veclog_log_retry_entries", "Entries of all retry tables.", n.usage.retryEntryCount.Load)
	registerGauge("veclog_log_disk_bytes", "Size of the WAL files.", func() int64 { return n.store.GetUsage().DiskBytes })
	registerGauge("veclog_log_free_disk_bytes", "Free space on the WAL's volume.", n.usage.freeDiskBytes.Load)
	registerGauge("veclog_log_stored_entries", "Raft entries in the WAL that are not truncated.", n.usage.storedEntryCount.Load)
	registerGauge("veclog_log_cache_bytes", "Memory that holds the end of the WAL.", func() int64 { return n.store.GetUsage().CacheBytes })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "veclog_log_syncs_total", Help: "Group commits since the WAL was created."},
		func() float64 { return float64(n.store.GetIdentity().SyncCounter) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "veclog_log_copied_bytes_total", Help: "Bytes rewritten in order to release old WAL files."},
		func() float64 { return float64(n.store.GetUsage().CopiedBytes) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "veclog_log_pending_write_seconds", Help: "Age of the WAL write in progress, or 0 if there is none."},
		func() float64 { return n.store.GetUsage().WriteDuration.Seconds() })
	registerGauge("veclog_log_disk_generation", "Ordinal of this node's disk. It rises when an empty, old or corrupt disk is replaced.",
		func() int64 { return int64(n.disk.Generation) })
	registerGauge("veclog_log_led_groups", "Raft groups that this node leads.", n.leaderLoad.ledGroupCount.Load)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "veclog_log_max_commit_latency_seconds", Help: "Longest time from admission to acknowledgement in the last 500 ms."},
		func() float64 { return time.Duration(n.describeLeaderLoad().MaxLatencyNs).Seconds() })
	return metrics{
		elections:         registerCounter("veclog_log_elections_total", "Elections that this node has won."),
		peerFailures:      registerCounter("veclog_log_peer_failures_total", "Times that the failure detector marked a peer unavailable."),
		truncations:       registerCounter("veclog_log_truncations_total", "Times that a group discarded flushed entries."),
		snapshots:         registerCounter("veclog_log_snapshots_received_total", "Raft snapshots received from leaders."),
		proposedEntries:   registerCounter("veclog_log_proposed_entries_total", "Raft entries with records that this node has proposed."),
		committedWrites:   registerCounter("veclog_log_committed_writes_total", "New writes that this node has acknowledged."),
		duplicateWrites:   registerCounter("veclog_log_duplicate_writes_total", "Retries answered with their original position."),
		membershipChanges: registerCounter("veclog_log_membership_changes_total", "Membership changes that this node has proposed."),
		replicas:          factory.NewGauge(prometheus.GaugeOpts{Name: "veclog_log_replicas", Help: "Raft group replicas on this node."}),
		sentMessages:      registerCounter("veclog_log_sent_messages_total", "Raft messages queued for peers."),
		replayedBytes:     registerCounter("veclog_log_replayed_bytes_total", "Record bytes sent to subscriptions that replay a backlog."),
		releasedGroups:    registerCounter("veclog_log_released_groups_total", "Leadership transfers started because this node committed far more slowly than a peer."),
		pressureSeals:     registerCounter("veclog_log_pressure_seals_total", "Shard seals that this node requested in order to truncate its log."),
		applyLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "veclog_log_apply_latency_seconds",
			Help:    "Sampled time from a record's commit to a query node's confirmation that it has applied the record.",
			Buckets: prometheus.ExponentialBuckets(100e-6, 1.3, 45),
		}),
	}
}
