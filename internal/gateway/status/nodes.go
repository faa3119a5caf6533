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
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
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
	// query is set by a query node.
	query       *querypb.GetStatusResponse
	observed    *nodepb.NodeHealth
	hasTimedOut bool
}

// addToShards merges what the node reports as a query replica, a flush node or a log leader.
func (r *nodeReport) addToShards(shardsByCollection map[uint64][]shardReport) {
	for _, replica := range r.query.GetShards() {
		if shards := shardsByCollection[replica.CollectionId]; int(replica.Shard) < len(shards) {
			shards[replica.Shard].addReplica(r.Name, replica)
		}
	}
	for _, id := range r.observed.GetNewFlushShards() {
		if shards := shardsByCollection[id.CollectionId]; int(id.Shard) < len(shards) && shards[id.Shard].status.FlushNode == r.Name {
			shards[id.Shard].observation.IsFlushNodeNew = true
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

func (r *nodeReport) buildObservation(state *metastore.CatalogState) health.Node {
	node := health.Node{Name: r.Name, Role: r.Role, HasLease: state.LiveNodes[r.Name], Error: r.Error, Report: r.observed}
	node.IndexErrors, node.TermIndexErrors = map[string]string{}, map[string]string{}
	for _, replica := range r.query.GetShards() {
		if replica.LoadError != "" && node.LoadError == "" {
			node.LoadError = fmt.Sprintf("shard %d of collection %s: %s", replica.Shard, state.Collections[replica.CollectionId].GetName(), replica.LoadError)
		}
	}
	for _, index := range r.query.GetIndexes() {
		node.IndexErrors[state.Collections[index.CollectionId].GetName()] = index.Error
	}
	for collectionID, message := range r.query.GetTermIndexErrors() {
		node.TermIndexErrors[state.Collections[collectionID].GetName()] = message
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
		report.FeatureVersion, report.Version = uint32(metastore.GetSupportedFeatureVersion(nodes[name])), nodes[name].Version
		calls.Go(func() {
			result := status.Convert(i.inspectNode(ctx, report))
			report.Error, report.hasTimedOut = result.Message(), result.Code() == codes.DeadlineExceeded
		})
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
	calls.Go(func() error { return report.readMemory(ctx, connection) })
	calls.Go(func() (err error) {
		report.observed, err = nodepb.NewMonitorClient(connection).GetHealth(ctx, &nodepb.GetHealthRequest{})
		return err
	})
	if report.Role == metapb.RoleGateway {
		calls.Go(func() (err error) {
			report.Counters, err = gatewaypb.NewGatewayClient(connection).GetCounters(ctx, &gatewaypb.GetCountersRequest{})
			return err
		})
	}
	if report.Role == metapb.RoleQuery {
		calls.Go(func() (err error) {
			report.query, err = querypb.NewQueryClient(connection).GetStatus(ctx, &querypb.GetStatusRequest{})
			report.SearchKernel = report.query.GetKernelName()
			return err
		})
	}
	return calls.Wait()
}

func (r *nodeReport) readMemory(ctx context.Context, connection grpc.ClientConnInterface) error {
	response, err := nodepb.NewMonitorClient(connection).GetMetrics(ctx, &nodepb.GetMetricsRequest{FamilyNames: []string{
		obtainedMemoryMetricName, releasedMemoryMetricName, residentMemoryMetricName, memoryLimitMetricName,
	}})
	if err != nil {
		return err
	}
	values, err := decodeGauges(response.Families)
	if err != nil {
		return err
	}
	r.MemoryBytes = cmp.Or(response.AnonymousMemoryBytes, values[obtainedMemoryMetricName]-values[releasedMemoryMetricName])
	r.ResidentMemoryBytes, r.MemoryLimitBytes = values[residentMemoryMetricName], values[memoryLimitMetricName]
	return nil
}

// decodeGauges returns the value of each family by name. Each must have one series.
func decodeGauges(families [][]byte) (map[string]uint64, error) {
	values := map[string]uint64{}
	for _, encoded := range families {
		family := &dto.MetricFamily{}
		if err := proto.Unmarshal(encoded, family); err != nil {
			return nil, err
		}
		for _, metric := range family.Metric {
			values[family.GetName()] = uint64(metric.GetGauge().GetValue())
		}
	}
	return values, nil
}
