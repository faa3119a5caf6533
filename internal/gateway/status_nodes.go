package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	dto "github.com/prometheus/client_model/go"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/metastore"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/rpc/querypb"
)

const (
	obtainedMemoryMetricName = "go_memstats_sys_bytes"
	releasedMemoryMetricName = "go_memstats_heap_released_bytes"
	residentMemoryMetricName = "process_resident_memory_bytes"
	memoryLimitMetricName    = "veclog_memory_limit_bytes"
)

// nodeReport is what one node says about itself.
type nodeReport struct {
	*veclogv1.NodeStatus
	replicas []*querypb.ShardStatus
}

// inspectNodes returns a report for each of nodes, in name order.
func (s *service) inspectNodes(ctx context.Context, nodes map[string]*metapb.Node) []nodeReport {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	reports := make([]nodeReport, len(nodes))
	var calls sync.WaitGroup
	for index, name := range slices.Sorted(maps.Keys(nodes)) {
		report := &reports[index]
		report.NodeStatus = &veclogv1.NodeStatus{Name: name, Role: nodes[name].Role, Zone: nodes[name].Zone, Address: nodes[name].Address}
		report.FeatureVersion = uint32(metastore.GetSupportedFeatureVersion(nodes[name]))
		calls.Go(func() { report.Error = status.Convert(s.inspectNode(ctx, report)).Message() })
	}
	calls.Wait()
	return reports
}

func (s *service) inspectNode(ctx context.Context, report *nodeReport) error {
	connection, err := s.connect(report.Name)
	if err != nil {
		return err
	}
	response, err := nodepb.NewMonitorClient(connection).GetMetrics(ctx, &nodepb.GetMetricsRequest{FamilyNames: []string{
		obtainedMemoryMetricName, releasedMemoryMetricName, residentMemoryMetricName, memoryLimitMetricName, rowsMetricName, durationMetricName,
	}})
	if err != nil {
		return err
	}
	values, err := decodeMetrics(response.Families)
	if err != nil {
		return err
	}
	switch report.Role {
	case metapb.RoleQuery:
		queryStatus, err := querypb.NewQueryClient(connection).GetStatus(ctx, &querypb.GetStatusRequest{})
		if err != nil {
			return err
		}
		report.SearchKernel, report.replicas = queryStatus.KernelName, queryStatus.Shards
	case metapb.RoleGateway:
		report.Counters = &veclogv1.GatewayCounters{
			AcknowledgedRowCount: uint64(values[metricKey{rowsMetricName, "acknowledged"}].GetCounter().GetValue()),
			RefusedRowCount:      uint64(values[metricKey{rowsMetricName, "refused"}].GetCounter().GetValue()),
			InsertLatency:        convertHistogram(values[metricKey{durationMetricName, "Insert"}]),
			SearchLatency:        convertHistogram(values[metricKey{durationMetricName, "Search"}]),
		}
	}
	getGauge := func(name string) uint64 { return uint64(values[metricKey{name: name}].GetGauge().GetValue()) }
	report.MemoryBytes = cmp.Or(response.AnonymousMemoryBytes, getGauge(obtainedMemoryMetricName)-getGauge(releasedMemoryMetricName))
	report.ResidentMemoryBytes, report.MemoryLimitBytes = getGauge(residentMemoryMetricName), getGauge(memoryLimitMetricName)
	return nil
}

// metricKey identifies a metric that has at most one label.
type metricKey struct{ name, labelValue string }

func decodeMetrics(families [][]byte) (map[metricKey]*dto.Metric, error) {
	values := map[metricKey]*dto.Metric{}
	for _, encoded := range families {
		family := &dto.MetricFamily{}
		if err := proto.Unmarshal(encoded, family); err != nil {
			return nil, err
		}
		for _, metric := range family.Metric {
			key := metricKey{name: family.GetName()}
			if len(metric.Label) > 0 {
				key.labelValue = metric.Label[0].GetValue()
			}
			values[key] = metric
		}
	}
	return values, nil
}

func convertHistogram(metric *dto.Metric) (buckets []*veclogv1.LatencyBucket) {
	for _, bucket := range metric.GetHistogram().GetBucket() {
		buckets = append(buckets, &veclogv1.LatencyBucket{UpperBoundSeconds: bucket.GetUpperBound(), CumulativeCount: bucket.GetCumulativeCount()})
	}
	return buckets
}
