package status

import (
	"context"
	"sync"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/recallmeter"
)

// ReadRecallTallies returns the tallies of every live gateway that answers. A collectionID of 0 selects all collections.
func ReadRecallTallies(ctx context.Context, cluster *backend.Cluster, state *metastore.CatalogState, collectionID uint64) []*gatewaypb.RecallTally {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	tallies := cluster.RecallMeter.ListTallies(collectionID)
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for name, registration := range state.Nodes {
		if registration.Role != metapb.RoleGateway || name == cluster.NodeName || !state.LiveNodes[name] || len(state.Indexes) == 0 {
			continue
		}
		calls.Go(func() {
			if connection, err := cluster.Connect(name); err == nil {
				response, _ := gatewaypb.NewGatewayClient(connection).ListRecallTallies(ctx, &gatewaypb.ListRecallTalliesRequest{CollectionId: collectionID})
				mutex.Lock()
				defer mutex.Unlock()
				tallies = append(tallies, response.GetTallies()...)
			}
		})
	}
	calls.Wait()
	return tallies
}

// RequestFirstRecall calls meter.MeasureStoredRows if index is ready and has no measurement. Otherwise it returns nil.
func RequestFirstRecall(meter *recallmeter.Meter, index *veclogv1.Index, collectionID uint64) (done <-chan struct{}) {
	if index.GetState() != indexStateReady || index.MeasuredRecall > 0 || len(index.RecallByKind) > 0 {
		return nil
	}
	return meter.MeasureStoredRows(collectionID)
}
