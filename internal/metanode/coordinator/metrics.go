package coordinator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
	"github.com/gunnarsen-visual/veclog/internal/metanode/etcdserver"
)

var (
	activeMetric   = prometheus.NewDesc("veclog_coordinator_active", "1 if this meta node is the coordinator.", nil, nil)
	nodeLiveMetric = prometheus.NewDesc("veclog_cluster_node_live", "1 if a node that is not drained has a lease.", []string{"node", "role"}, nil)
	movesMetric    = prometheus.NewDesc("veclog_cluster_moves", "Replicas that are being moved.", []string{"role"}, nil)
	unplacedMetric = prometheus.NewDesc("veclog_cluster_unplaced_collections", "Collections that wait for enough log nodes.", nil, nil)
	stoppedMetric  = prometheus.NewDesc("veclog_cluster_stopped_mirrors", "Mirrors that have copied nothing for 30 s, or have left a move unfinished.", nil, nil)
)

// catalogCollector derives cluster-wide gauges from the catalog at each scrape.
type catalogCollector struct{ runtime *node.Runtime }

func (catalogCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{activeMetric, nodeLiveMetric, movesMetric, unplacedMetric, stoppedMetric} {
		descriptions <- description
	}
}

func (c catalogCollector) Collect(metrics chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	state := c.runtime.Catalog.GetState()
	sendGauge(activeMetric, convertBool(state.Coordinator == c.runtime.Name))
	sendGauge(unplacedMetric, len(state.Collections)-len(state.Placements))
	for name, record := range state.Nodes {
		if !state.Draining[name] {
			sendGauge(nodeLiveMetric, convertBool(state.LiveNodes[name]), name, record.Role)
		}
	}
	stoppedCount := 0
	for id, stored := range state.WriteStates {
		if !state.IsDropped(id) && (stored.IsMirrorStopped || stored.Mode == writestate.Retired && stored.IsSwitching) {
			stoppedCount++
		}
	}
	sendGauge(stoppedMetric, stoppedCount)
	var logTotal, queryTotal int
	for _, current := range state.Placements {
		logMoveCount, queryMoveCount := placement.CountMoves(current)
		logTotal, queryTotal = logTotal+logMoveCount, queryTotal+queryMoveCount
	}
	sendGauge(movesMetric, logTotal, metapb.RoleLog)
	sendGauge(movesMetric, queryTotal, metapb.RoleQuery)
}

func convertBool(value bool) int {
	if value {
		return 1
	}
	return 0
}

// registerEtcdMetrics adds gauges that are zero while getMember returns nil.
func registerEtcdMetrics(factory promauto.Factory, getMember func() *etcdserver.Member) {
	addGauge := func(name, help string, getValue func(*etcdserver.Member) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if member := getMember(); member != nil {
				return float64(getValue(member))
			}
			return 0
		})
	}
	addGauge("veclog_meta_database_bytes", "Size of the etcd database file.",
		func(member *etcdserver.Member) int64 { return member.Server.Backend().Size() })
	addGauge("veclog_meta_database_used_bytes", "Bytes of the etcd database file that are not free pages.",
		func(member *etcdserver.Member) int64 { return member.Server.Backend().SizeInUse() })
	addGauge("veclog_meta_database_quota_bytes", "Database file size at which etcd refuses writes.",
		func(member *etcdserver.Member) int64 { return member.Server.Cfg.QuotaBackendBytes })
	addGauge("veclog_meta_has_leader", "1 if this etcd member knows a leader.",
		func(member *etcdserver.Member) int64 { return int64(min(member.Server.Lead(), 1)) })
}
