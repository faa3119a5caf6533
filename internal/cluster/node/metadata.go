package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func (r *Runtime) registerMetadataMetrics() {
	addGauge := func(name, help string, isSet func(metastore.Health) bool) {
		r.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if isSet(r.Meta.GetHealth()) {
				return 1
			}
			return 0
		})
	}
	addGauge("veclog_metadata_reachable", "1 if the node reaches a quorum of its meta nodes.",
		func(health metastore.Health) bool { return health.Reachable })
	addGauge("veclog_metadata_foreign_cluster", "1 if the node ignores its meta endpoints because they have another cluster ID.",
		func(health metastore.Health) bool { return health.ForeignCluster })
	addGauge("veclog_metadata_revision_regressed", "1 if the node ignores its meta nodes because they lost committed state.",
		func(health metastore.Health) bool { return health.RevisionRegressed })
}

// isDrainedGateway takes a gateway out of its load balancer. Unless it is retired, it keeps answering the clients that remain.
func (r *Runtime) isDrainedGateway() bool {
	return r.Role == metapb.RoleGateway && (r.Catalog.GetState().Draining[r.Name] || r.Catalog.IsGatewayRetired())
}
