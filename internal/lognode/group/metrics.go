package group

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics holds the counters that the replicas and their streams update.
type Metrics struct {
	Elections         prometheus.Counter
	PeerFailures      prometheus.Counter
	Truncations       prometheus.Counter
	Snapshots         prometheus.Counter
	ProposedEntries   prometheus.Counter
	CommittedWrites   prometheus.Counter
	DuplicateWrites   prometheus.Counter
	StaleWrites       prometheus.Counter
	MembershipChanges prometheus.Counter
	SentMessages      prometheus.Counter
	ReplayedBytes     prometheus.Counter
	ResignedGroups    prometheus.Counter
	PressureSeals     prometheus.Counter
	refusedRows       *prometheus.CounterVec
	Replicas          prometheus.Gauge
	LaggingFollowers  prometheus.Gauge
	ApplyLatency      prometheus.Histogram
}

// NewMetrics registers the metrics with factory.
func NewMetrics(factory promauto.Factory) *Metrics {
	registerCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &Metrics{
		Elections:         registerCounter("veclog_log_elections_total", "Elections that this node has won."),
		PeerFailures:      registerCounter("veclog_log_peer_failures_total", "Times that the failure detector marked a peer unavailable."),
		Truncations:       registerCounter("veclog_log_truncations_total", "Times that a group discarded flushed entries."),
		Snapshots:         registerCounter("veclog_log_snapshots_received_total", "Raft snapshots received from leaders."),
		ProposedEntries:   registerCounter("veclog_log_proposed_entries_total", "Raft entries with records that this node has proposed."),
		CommittedWrites:   registerCounter("veclog_log_committed_writes_total", "New writes that this node has acknowledged."),
		StaleWrites:       registerCounter("veclog_log_stale_writes_total", "Conditional writes that a gateway had to compute again."),
		DuplicateWrites:   registerCounter("veclog_log_duplicate_writes_total", "Retries answered with their original position."),
		MembershipChanges: registerCounter("veclog_log_membership_changes_total", "Membership changes that this node has proposed."),
		refusedRows:       factory.NewCounterVec(prometheus.CounterOpts{Name: "veclog_log_refused_rows_total", Help: "Rows refused by admission control."}, []string{"reason"}),
		Replicas:          factory.NewGauge(prometheus.GaugeOpts{Name: "veclog_log_replicas", Help: "Raft group replicas on this node."}),
		LaggingFollowers:  factory.NewGauge(prometheus.GaugeOpts{Name: "veclog_log_lagging_followers", Help: "Followers of this node's groups that receive a backlog or wait for one."}),
		SentMessages:      registerCounter("veclog_log_sent_messages_total", "Raft messages queued for peers."),
		ReplayedBytes:     registerCounter("veclog_log_replayed_bytes_total", "Record bytes sent to subscriptions that replay a backlog."),
		ResignedGroups:    registerCounter("veclog_log_released_groups_total", "Leaderships that this node gave up because it was far slower than its peers."),
		PressureSeals:     registerCounter("veclog_log_pressure_seals_total", "Shard seals that this node requested in order to truncate its log."),
		ApplyLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "veclog_log_apply_latency_seconds",
			Help:    "Sampled time from a record's commit to a query node's confirmation that it has applied the record.",
			Buckets: prometheus.ExponentialBuckets(100e-6, 1.3, 45),
		}),
	}
}
