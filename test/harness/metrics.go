package harness

import (
	"fmt"
	"net/http"
	"slices"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/scrape"
)

// HTTPClient ignores proxy settings and keeps no connection to a node that may be killed.
var HTTPClient = &http.Client{Timeout: Timeout, Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}

// SumMetric returns the sum of a counter or gauge over all labels and all running nodes of target.
// It fails the test if a node does not export the metric.
func (c *Cluster) SumMetric(target, name string) float64 {
	c.t.Helper()
	return c.sumSeries(target, name, func(*dto.Metric) bool { return true })
}

// SumLabeledMetric is SumMetric for the series in which label has labelValue. Each node must export such a series.
func (c *Cluster) SumLabeledMetric(target, name, label, labelValue string) float64 {
	c.t.Helper()
	return c.sumSeries(target, name, func(series *dto.Metric) bool {
		return slices.ContainsFunc(series.Label, func(pair *dto.LabelPair) bool { return pair.GetName() == label && pair.GetValue() == labelValue })
	})
}

func (c *Cluster) sumSeries(target, name string, isSelected func(*dto.Metric) bool) (sum float64) {
	c.t.Helper()
	for _, node := range c.selectRunningNodes(target) {
		response, err := HTTPClient.Get("http://" + node.AdminAddress + "/metrics")
		require.NoError(c.t, err)
		families, err := scrape.ParseFamilies(response.Body)
		response.Body.Close()
		require.NoError(c.t, err)
		selected := slices.DeleteFunc(families[name].GetMetric(), func(series *dto.Metric) bool { return !isSelected(series) })
		value, isExported := scrape.SumFamily(&dto.MetricFamily{Metric: selected})
		require.True(c.t, isExported, "node %s does not export the counter or gauge %s", node.Name, name)
		sum += value
	}
	return sum
}

// WaitForMetricIncrease waits until SumMetric has grown by increase.
func (c *Cluster) WaitForMetricIncrease(target, name string, increase float64) {
	c.t.Helper()
	expected := c.SumMetric(target, name) + increase
	WaitUntil(c.t, fmt.Sprintf("%s of %s reaches %g", name, target, expected), func() bool { return c.SumMetric(target, name) >= expected })
}
