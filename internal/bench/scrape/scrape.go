// Package scrape reads the Prometheus metrics of a node.
package scrape

import (
	"io"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// ParseFamilies parses the body of /metrics into families by name.
func ParseFamilies(body io.Reader) (map[string]*dto.MetricFamily, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(body)
}

// SumFamily returns the sum of a counter or gauge over all labels. isSummable is false for any other type.
func SumFamily(family *dto.MetricFamily) (sum float64, isSummable bool) {
	for _, metric := range family.GetMetric() {
		sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		isSummable = metric.Counter != nil || metric.Gauge != nil
	}
	return sum, isSummable
}
