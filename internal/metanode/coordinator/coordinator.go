package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

const (
	reconcileInterval = 250 * time.Millisecond
	reconcileTimeout  = 10 * time.Second
)

// coordinator runs on every meta node, and acts while the catalog names this node.
type coordinator struct {
	runtime         *node.Runtime
	config          Config
	placementWrites prometheus.Counter
	// term is nil unless this node is the coordinator. Only reconcile uses it.
	term *term
	// absenceStates holds, for each drained log node, the first state that showed it absent. Only deleteDrainedNodes uses it.
	absenceStates map[string]*metastore.CatalogState
}

// term is a coordinator's state from its election until the next one.
type term struct {
	liveness      *livenessTracker
	logWeights    weightTracker[logPoll]
	logReductions weightReductions
	queryWeights  weightTracker[queryPoll]
	// indexFailureTimes holds when a query node last reported that it cannot build its lists.
	indexFailureTimes map[placement.NodeIndex]time.Time
	// lastWriteTime paces placement writes, each of which every node receives and decodes.
	lastWriteTime time.Time
	// The inputs of the last plan that changed nothing and had no move to wait for.
	stableRevision int64
	stableNodes    map[string][]placement.Node
}

func newCoordinator(runtime *node.Runtime, config Config) *coordinator {
	runtime.Registry.MustRegister(catalogCollector{runtime})
	return &coordinator{runtime: runtime, config: config, absenceStates: map[string]*metastore.CatalogState{}, placementWrites: runtime.Metrics.NewCounter(prometheus.CounterOpts{
		Name: "veclog_coordinator_placement_writes_total", Help: "Placements that this node has stored.",
	})}
}

func (c *coordinator) run(ctx context.Context) {
	var drops sync.WaitGroup
	drops.Go(func() { c.repeatStep(ctx, c.completeDrops) })
	drops.Go(func() { c.repeatStep(ctx, c.deleteDrainedNodes) })
	drops.Go(func() { c.watchLinks(ctx) })
	c.repeatStep(ctx, c.reconcile)
	drops.Wait()
}

// repeatStep calls step after each catalog change and at least every reconcileInterval.
func (c *coordinator) repeatStep(ctx context.Context, step func(context.Context, *metastore.CatalogState) error) {
	for ctx.Err() == nil {
		state := c.runtime.Catalog.GetState()
		stepCtx, cancel := context.WithTimeout(ctx, reconcileTimeout)
		err := step(stepCtx, state)
		cancel()
		if err != nil && ctx.Err() == nil && !errors.Is(err, metastore.ErrConflict) {
			c.runtime.Logger.Warn("coordinator step failed", "error", err)
		}
		select {
		case <-state.Changed():
		case <-time.After(reconcileInterval):
		case <-ctx.Done():
		}
	}
}

func (c *coordinator) reconcile(ctx context.Context, state *metastore.CatalogState) error {
	name := c.runtime.Name
	if state.Coordinator != name {
		c.term = nil
		if state.LiveNodes[name] && !state.Draining[name] && !state.LiveNodes[state.Coordinator] {
			return c.runtime.Meta.ElectCoordinator(ctx, state, name)
		}
		return nil
	}
	if c.term == nil {
		c.term = &term{liveness: newLivenessTracker(time.Now(), c.config.ReplacementDelay), indexFailureTimes: map[placement.NodeIndex]time.Time{}}
		c.term.queryWeights.weights = placement.ReadQueryWeights(state.Placements)
		c.runtime.Logger.Info("elected coordinator", "revision", state.Revision)
	}
	// While the catalog cannot change, the absence of a lease says nothing about a node.
	if !state.LiveNodes[name] || !c.runtime.Meta.GetHealth().Reachable {
		c.term.liveness.startGracePeriod(time.Now())
	}
	if err := c.runtime.Meta.RaiseFeatureVersion(ctx, state, feature.Latest); err != nil {
		return err
	}
	return c.updatePlacements(ctx, state)
}

func (c *coordinator) updatePlacements(ctx context.Context, catalogState *metastore.CatalogState) error {
	// A failure delays only the replacement of those nodes.
	measureContext, cancel := context.WithTimeout(ctx, reconcileTimeout/2)
	defer cancel()
	if err := c.term.liveness.measureAbsentQueryNodes(measureContext, catalogState, time.Now(), c.runtime.Meta.ListManifests); err != nil && ctx.Err() == nil {
		c.runtime.Logger.Warn("cannot choose a replacement delay", "error", err)
	}
	nodes := c.term.liveness.classifyNodes(catalogState, time.Now())
	c.measureLogCapacities(ctx, catalogState, nodes[metapb.RoleLog])
	c.measureQueryCapacities(ctx, catalogState, nodes[metapb.RoleQuery])
	if catalogState.Revision == c.term.stableRevision && maps.EqualFunc(nodes, c.term.stableNodes, slices.Equal) {
		return nil
	}
	hasNewCollection := len(catalogState.Placements) < len(catalogState.Collections)
	if !hasNewCollection && time.Since(c.term.lastWriteTime) < reconcileInterval {
		return nil
	}
	if hasNewCollection {
		c.suspectUnresponsiveLogNodes(ctx, catalogState, nodes[metapb.RoleLog])
	}
	state := placement.State{
		LogNodes: nodes[metapb.RoleLog], QueryNodes: nodes[metapb.RoleQuery], FlushNodes: nodes[metapb.RoleFlush],
		Collections: catalogState.Collections, Placements: catalogState.Placements, Indexes: catalogState.Indexes,
	}
	hasMoves := c.collectReports(ctx, catalogState, &state)
	changes := placement.Plan(state, c.config.Policy)
	if len(changes) == 0 && !hasMoves && len(state.FailedIndexes) == 0 {
		c.term.stableRevision, c.term.stableNodes = catalogState.Revision, nodes
	}
	for id, next := range changes {
		if err := c.runtime.Meta.PutPlacement(ctx, catalogState, id, next); err != nil {
			return err
		}
		c.term.lastWriteTime = time.Now()
		c.placementWrites.Inc()
	}
	return nil
}

// deleteDrainedNodes deletes the record of each drained node that has stopped.
func (c *coordinator) deleteDrainedNodes(ctx context.Context, state *metastore.CatalogState) error {
	if state.Coordinator != c.runtime.Name {
		return nil
	}
	maps.DeleteFunc(c.absenceStates, func(name string, first *metastore.CatalogState) bool { return first.Nodes[name] != state.Nodes[name] })
	for name := range state.Draining {
		var err error
		switch record := state.Nodes[name]; {
		case record == nil || !state.IsDrainedAndAbsent(name):
		// A gateway keeps its liveness lease for seconds after a partition, in which this node could renew its alias lease.
		case record.Role == metapb.RoleLog && !record.HasStopped && (state.MayServeStaleCatalog(name) || !c.syncLiveGateways(ctx, state)):
			err = c.deleteFormerGrantor(ctx, state, name)
		case !state.MayServeStaleCatalog(name):
			err = c.runtime.Meta.DeleteNode(ctx, state, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deleteFormerGrantor takes a step towards deleting a drained log node that an unreachable gateway may still ask for its alias lease.
// Only a catalog from before the node's absence makes a gateway ask it, and the other log nodes can deny all leases for those.
func (c *coordinator) deleteFormerGrantor(ctx context.Context, state *metastore.CatalogState, name string) error {
	if state.CanGrantAliasLease(state.LiveNodes) {
		return nil
	}
	if c.absenceStates[name] == nil {
		c.absenceStates[name] = state
	}
	absenceState := c.absenceStates[name]
	if state.AliasesRevision < absenceState.Revision {
		return c.runtime.Meta.EndAliasLeases(ctx, state)
	}
	deniesLease := callNodes(ctx, c.runtime, listLiveNodes(state, metapb.RoleLog), func(ctx context.Context, connection *grpc.ClientConn) (bool, error) {
		response, err := nodepb.NewMonitorClient(connection).GetAliasesRevision(ctx, &nodepb.GetAliasesRevisionRequest{})
		return response.GetRevision() >= absenceState.Revision, err
	})
	if state.CanGrantAliasLease(deniesLease) {
		return nil
	}
	delete(c.absenceStates, name)
	return c.runtime.Meta.DeleteNode(ctx, absenceState, name)
}

// syncLiveGateways reports whether each live gateway has read state or a later one.
func (c *coordinator) syncLiveGateways(ctx context.Context, state *metastore.CatalogState) bool {
	names := listLiveNodes(state, metapb.RoleGateway)
	return len(names) == len(callNodes(ctx, c.runtime, names, func(ctx context.Context, connection *grpc.ClientConn) (*gatewaypb.SyncCatalogResponse, error) {
		return gatewaypb.NewGatewayClient(connection).SyncCatalog(ctx, &gatewaypb.SyncCatalogRequest{})
	}))
}
