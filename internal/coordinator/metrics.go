package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gunnarsen-visual/veclog/internal/etcdserver"
)

type metrics struct {
	active          prometheus.Gauge
	placementWrites prometheus.Counter
}

func newMetrics(factory promauto.Factory) metrics {
	return metrics{
		active: factory.NewGauge(prometheus.GaugeOpts{
			Name: "veclog_coordinator_active", Help: "1 if this meta node is the coordinator.",
		}),
		placementWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "veclog_coordinator_placement_writes_total", Help: "Placements that this node has stored.",
		}),
	}
}

func registerEtcdMetrics(factory promauto.Factory, member *etcdserver.Member) {
	addGauge := func(name, help string, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("veclog_meta_database_bytes", "Size of the etcd database file.",
		func() int64 { return member.Server.Backend().Size() })
	addGauge("veclog_meta_database_used_bytes", "Bytes of the etcd database file that are not free pages.",
		func() int64 { return member.Server.Backend().SizeInUse() })
	addGauge("veclog_meta_database_quota_bytes", "Database file size at which etcd refuses writes.",
		func() int64 { return member.Server.Cfg.QuotaBackendBytes })
	addGauge("veclog_meta_has_leader", "1 if this etcd member knows a leader.",
		func() int64 { return int64(min(member.Server.Lead(), 1)) })
}
