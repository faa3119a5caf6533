package backend

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	RowsMetricName     = "veclog_gateway_rows_total"
	DurationMetricName = "veclog_gateway_request_duration_seconds"
)

// Metrics holds the Prometheus metrics of a gateway.
type Metrics struct {
	RequestDuration                            *prometheus.HistogramVec
	RequestErrors                              *prometheus.CounterVec
	AcknowledgedRows, RefusedRows, UnknownRows prometheus.Counter
	ReadRetries, ReadRedirects, Hedges         prometheus.Counter
}

func NewMetrics(factory promauto.Factory) Metrics {
	rows := factory.NewCounterVec(prometheus.CounterOpts{
		Name: RowsMetricName, Help: "Inserted and deleted rows by outcome.",
	}, []string{"outcome"})
	return Metrics{
		RequestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: DurationMetricName, Help: "Duration of public API calls, without decoding and encoding.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
		}, []string{"method"}),
		RequestErrors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "veclog_gateway_request_errors_total", Help: "Failed public API calls by gRPC status code.",
		}, []string{"method", "code"}),
		AcknowledgedRows: rows.WithLabelValues("acknowledged"),
		RefusedRows:      rows.WithLabelValues("refused"),
		UnknownRows:      rows.WithLabelValues("unknown"),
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
