package backend

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gunnarsen-visual/veclog/internal/gateway/callstats"
)

// Metrics holds the Prometheus metrics of a gateway.
type Metrics struct {
	Calls                              *callstats.Table
	ReadRetries, ReadRedirects, Hedges prometheus.Counter
}

// NewMetrics registers the metrics. Those of calls have a series for each collection in catalog.
func NewMetrics(registerer prometheus.Registerer, catalog Catalog) Metrics {
	factory, calls := promauto.With(registerer), callstats.NewTable(catalog)
	registerer.MustRegister(calls)
	return Metrics{
		Calls: calls,
		Hedges: factory.NewCounter(prometheus.CounterOpts{
			Name: "veclog_gateway_hedges_total", Help: "Query node calls for shards that another call had not answered in time.",
		}),
		ReadRedirects: factory.NewCounter(prometheus.CounterOpts{
			Name: "veclog_gateway_read_redirects_total", Help: "Calls of index searches that a lagging query node left to its mirror.",
		}),
		ReadRetries: factory.NewCounter(prometheus.CounterOpts{
			Name: "veclog_gateway_read_retries_total", Help: "Query node calls that failed or left shards uncovered.",
		}),
	}
}
