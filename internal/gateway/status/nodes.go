package status

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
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
	// query is set by a query node. observed is nil for a node of the first release.
	query    *querypb.GetStatusResponse
	observed *nodepb.NodeHealth
}

// addToShards merges what the node reports as a query replica or as a log leader.
func (r *nodeReport) addToShards(shardsByCollection map[uint64][]shardReport) {
	for _, replica := range r.query.GetShards() {
		if shards := shardsByCollection[replica.CollectionId]; int(replica.Shard) < len(shards) {
			shards[replica.Shard].addReplica(r.Name, replica)
		}
	}
	for _, group := range r.observed.GetLogGroups() {
		for _, led := range group.Shards {
			if shards := shardsByCollection[group.CollectionId]; int(led.Shard) < len(shards) {
				shards[led.Shard].addLeader(r.Name, group.SyncedNodes, led)
			}
		}
	}
}

func (r *nodeReport) buildObservation(snapshot *metastore.Snapshot) health.Node {
	node := health.Node{Name: r.Name, Role: r.Role, HasLease: snapshot.LiveNodes[r.Name], Error: r.Error, Report: r.observed, IndexErrors: map[string]string{}}
	for _, replica := range r.query.GetShards() {
		if replica.LoadError != "" && node.LoadError == "" {
			node.LoadError = fmt.Sprintf("shard %d of collection %s: %s", replica.Shard, snapshot.Collections[replica.CollectionId].GetName(), replica.LoadError)
		}
	}
	for _, index := range r.query.GetIndexes() {
		node.IndexErrors[snapshot.Collections[index.CollectionId].GetName()] = index.Error
	}
	return node
}

// inspectNodes returns a report for each of nodes, in name order.
func (i *Inspector) inspectNodes(ctx context.Context, nodes map[string]*metapb.Node) []nodeReport {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	reports := make([]nodeReport, len(nodes))
	var calls sync.WaitGroup
	for index, name := range slices.Sorted(maps.Keys(nodes)) {
		report := &reports[index]
		report.NodeStatus = &veclogv1.NodeStatus{Name: name, Role: nodes[name].Role, Zone: nodes[name].Zone, Address: nodes[name].Address}
		report.FeatureVersion = uint32(metastore.GetSupportedFeatureVersion(nodes[name]))
		calls.Go(func() { report.Error = status.Convert(i.inspectNode(ctx, report)).Message() })
	}
	calls.Wait()
	return reports
}

func (i *Inspector) inspectNode(ctx context.Context, report *nodeReport) error {
	connection, err := i.Connect(report.Name)
	if err != nil {
		return err
	}
	var calls errgroup.Group
	calls.Go(func() error { return report.readMetrics(ctx, connection) })
	calls.Go(func() (err error) {
		if report.observed, err = nodepb.NewMonitorClient(connection).GetHealth(ctx, &nodepb.GetHealthRequest{}); status.Code(err) == codes.Unimplemented {
			return nil
		}
		return err
	})
	if report.Role == metapb.RoleQuery {
		calls.Go(func() (err error) {
			report.query, err = querypb.NewQueryClient(connection).GetStatus(ctx, &querypb.GetStatusRequest{})
			report.SearchKernel = report.query.GetKernelName()
			return err
		})
	}
	return calls.Wait()
}

func (r *nodeReport) readMetrics(ctx context.Context, connection grpc.ClientConnInterface) error {
	response, err := nodepb.NewMonitorClient(connection).GetMetrics(ctx, &nodepb.GetMetricsRequest{FamilyNames: []string{
		obtainedMemoryMetricName, releasedMemoryMetricName, residentMemoryMetricName, memoryLimitMetricName, backend.RowsMetricName, backend.DurationMetricName,
	}})
	if err != nil {
		return err
	}
	values, err := decodeMetrics(response.Families)
	if err != nil {
		return err
	}
	if r.Role == metapb.RoleGateway {
		r.Counters = &veclogv1.GatewayCounters{
			AcknowledgedRowCount: uint64(values[metricKey{backend.RowsMetricName, "acknowledged"}].GetCounter().GetValue()),
			RefusedRowCount:      uint64(values[metricKey{backend.RowsMetricName, "refused"}].GetCounter().GetValue()),
			InsertLatency:        convertHistogram(values[metricKey{backend.DurationMetricName, "Insert"}]),
			SearchLatency:        convertHistogram(values[metricKey{backend.DurationMetricName, "Search"}]),
		}
	}
	getGauge := func(name string) uint64 { return uint64(values[metricKey{name: name}].GetGauge().GetValue()) }
	r.MemoryBytes = cmp.Or(response.AnonymousMemoryBytes, getGauge(obtainedMemoryMetricName)-getGauge(releasedMemoryMetricName))
	r.ResidentMemoryBytes, r.MemoryLimitBytes = getGauge(residentMemoryMetricName), getGauge(memoryLimitMetricName)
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
