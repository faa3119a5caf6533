package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	rowsMetricName     = "veclog_gateway_rows_total"
	durationMetricName = "veclog_gateway_request_duration_seconds"
)

type metrics struct {
	requestDuration                            *prometheus.HistogramVec
	requestErrors                              *prometheus.CounterVec
	acknowledgedRows, refusedRows, unknownRows prometheus.Counter
	readRetries, readRedirects, hedges         prometheus.Counter
}

func newMetrics(factory promauto.Factory) metrics {
	rows := factory.NewCounterVec(prometheus.CounterOpts{
		Name: rowsMetricName, Help: "Inserted and deleted rows by outcome.",
	}, []string{"outcome"})
	return metrics{
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: durationMetricName, Help: "Duration of public API calls, without decoding and encoding.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
		}, []string{"method"}),
		requestErrors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "veclog_gateway_request_errors_total", Help: "Failed public API calls by gRPC status code.",
		}, []string{"method", "code"}),
		acknowledgedRows: rows.WithLabelValues("acknowledged"),
		refusedRows:      rows.WithLabelValues("refused"),
		unknownRows:      rows.WithLabelValues("unknown"),
		hedges: factory.NewCounter(prometheus.CounterOpts{
			Name: "veclog_gateway_hedges_total", Help: "Query node calls for shards that another call had not answered in time.",
		}),
		readRedirects: factory.NewCounter(prometheus.CounterOpts{
			Name: "veclog_gateway_read_redirects_total", Help: "Calls of index searches that a lagging query node left to its mirror.",
		}),
		readRetries: factory.NewCounter(prometheus.CounterOpts{
			Name: "veclog_gateway_read_retries_total", Help: "Query node calls that failed or left shards uncovered.",
		}),
	}
}
