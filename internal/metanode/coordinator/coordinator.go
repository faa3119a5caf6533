package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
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
	// retirements also belongs to deleteDrainedNodes.
	retirements map[string]*retirement
	// textPollTime is when completeTextRebuilds last asked the query nodes. Only that function uses it.
	textPollTime time.Time
}

// term is a coordinator's state from its election until the next one.
type term struct {
	liveness      *livenessTracker
	logWeights    weightTracker[logPoll]
	logReductions weightReductions
	queryWeights  weightTracker[queryPoll]
	// indexFailureTimes holds when a query node last reported that it cannot build its lists.
	indexFailureTimes map[placement.NodeIndex]time.Time
	// refusalTimes holds when it last reported that another shard does not fit its disk.
	refusalTimes map[placement.NodeIndex]time.Time
	// lastWriteTime paces placement writes, each of which every node receives and decodes.
	lastWriteTime time.Time
	// The inputs of the last plan that changed nothing and had no move to wait for.
	stableRevision int64
	stableNodes    map[string][]placement.Node
}

func newCoordinator(runtime *node.Runtime, config Config) *coordinator {
	runtime.Registry.MustRegister(catalogCollector{runtime})
	return &coordinator{runtime: runtime, config: config, absenceStates: map[string]*metastore.CatalogState{}, retirements: map[string]*retirement{}, placementWrites: runtime.Metrics.NewCounter(prometheus.CounterOpts{
		Name: "veclog_coordinator_placement_writes_total", Help: "Placements that this node has stored.",
	})}
}

func (c *coordinator) run(ctx context.Context) {
	var drops sync.WaitGroup
	drops.Go(func() { c.repeatStep(ctx, c.completeDrops) })
	drops.Go(func() { c.repeatStep(ctx, c.deleteDrainedNodes) })
	drops.Go(func() { c.repeatStep(ctx, c.completeTextRebuilds) })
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
		c.term.refusalTimes = map[placement.NodeIndex]time.Time{}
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
	if err := c.term.liveness.measureAbsentQueryNodes(measureContext, catalogState, time.Now(), c.runtime.Meta.VisitManifests); err != nil && ctx.Err() == nil {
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
	if len(changes) == 0 && !hasMoves && len(state.FailedIndexes)+len(state.FullNodes) == 0 {
		c.term.stableRevision, c.term.stableNodes = catalogState.Revision, nodes
	}
	storedCount, err := c.runtime.Meta.PutPlacements(ctx, catalogState, changes)
	if storedCount > 0 {
		c.term.lastWriteTime = time.Now()
		c.placementWrites.Add(float64(storedCount))
	}
	return err
}
