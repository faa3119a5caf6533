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
}

// term is a coordinator's state from its election until the next one.
type term struct {
	liveness   *livenessTracker
	capacities capacityTracker
	// lastWriteTime paces placement writes, each of which every node receives and decodes.
	lastWriteTime time.Time
	// The inputs of the last plan that changed nothing and had no move to wait for.
	stableRevision int64
	stableNodes    map[string][]placement.Node
}

func newCoordinator(runtime *node.Runtime, config Config) *coordinator {
	runtime.Registry.MustRegister(catalogCollector{runtime})
	return &coordinator{runtime: runtime, config: config, placementWrites: runtime.Metrics.NewCounter(prometheus.CounterOpts{
		Name: "veclog_coordinator_placement_writes_total", Help: "Placements that this node has stored.",
	})}
}

func (c *coordinator) run(ctx context.Context) {
	var drops sync.WaitGroup
	drops.Go(func() { c.repeatStep(ctx, c.completeDrops) })
	c.repeatStep(ctx, c.reconcile)
	drops.Wait()
}

// repeatStep calls step after each catalog change and at least every reconcileInterval.
func (c *coordinator) repeatStep(ctx context.Context, step func(context.Context, *metastore.Snapshot) error) {
	for ctx.Err() == nil {
		snapshot := c.runtime.Catalog.Snapshot()
		stepCtx, cancel := context.WithTimeout(ctx, reconcileTimeout)
		err := step(stepCtx, snapshot)
		cancel()
		if err != nil && ctx.Err() == nil && !errors.Is(err, metastore.ErrConflict) {
			c.runtime.Logger.Warn("coordinator step failed", "error", err)
		}
		select {
		case <-snapshot.Changed():
		case <-time.After(reconcileInterval):
		case <-ctx.Done():
		}
	}
}

func (c *coordinator) reconcile(ctx context.Context, snapshot *metastore.Snapshot) error {
	name := c.runtime.Name
	if snapshot.Coordinator != name {
		c.term = nil
		if snapshot.LiveNodes[name] && !snapshot.Draining[name] && !snapshot.LiveNodes[snapshot.Coordinator] {
			return c.runtime.Meta.ElectCoordinator(ctx, snapshot, name)
		}
		return nil
	}
	if c.term == nil {
		c.term = &term{liveness: newLivenessTracker(time.Now(), c.config.ReplacementDelay)}
		c.runtime.Logger.Info("elected coordinator", "revision", snapshot.Revision)
	}
	// While the catalog cannot change, the absence of a lease says nothing about a node.
	if !snapshot.LiveNodes[name] || !c.runtime.Meta.GetHealth().Reachable {
		c.term.liveness.startGracePeriod(time.Now())
	}
	if err := c.deleteDrainedNodes(ctx, snapshot); err != nil {
		return err
	}
	if err := c.runtime.Meta.RaiseFeatureVersion(ctx, snapshot, feature.Latest); err != nil {
		return err
	}
	return c.updatePlacements(ctx, snapshot)
}

func (c *coordinator) updatePlacements(ctx context.Context, snapshot *metastore.Snapshot) error {
	nodes := c.term.liveness.classifyNodes(snapshot, time.Now())
	c.measureLogCapacities(ctx, snapshot, nodes[metapb.RoleLog])
	if snapshot.Revision == c.term.stableRevision && maps.EqualFunc(nodes, c.term.stableNodes, slices.Equal) {
		return nil
	}
	hasNewCollection := len(snapshot.Placements) < len(snapshot.Collections)
	if !hasNewCollection && time.Since(c.term.lastWriteTime) < reconcileInterval {
		return nil
	}
	if hasNewCollection {
		c.suspectUnresponsiveLogNodes(ctx, snapshot, nodes[metapb.RoleLog])
	}
	state := placement.State{
		LogNodes: nodes[metapb.RoleLog], QueryNodes: nodes[metapb.RoleQuery], FlushNodes: nodes[metapb.RoleFlush],
		Collections: snapshot.Collections, Placements: snapshot.Placements, Indexes: snapshot.Indexes,
	}
	hasMoves := c.collectReports(ctx, snapshot, &state)
	changes := placement.Plan(state, c.config.Policy)
	if len(changes) == 0 && !hasMoves {
		c.term.stableRevision, c.term.stableNodes = snapshot.Revision, nodes
	}
	for id, next := range changes {
		if err := c.runtime.Meta.PutPlacement(ctx, snapshot, id, next); err != nil {
			return err
		}
		c.term.lastWriteTime = time.Now()
		c.placementWrites.Inc()
	}
	return nil
}

// deleteDrainedNodes deletes the record of each drained node that has stopped.
func (c *coordinator) deleteDrainedNodes(ctx context.Context, snapshot *metastore.Snapshot) error {
	for name := range snapshot.Draining {
		if snapshot.Nodes[name] == nil || snapshot.LiveNodes[name] || placement.CountAssignments(snapshot.Placements)[name] > 0 {
			continue
		}
		if err := c.runtime.Meta.DeleteNode(ctx, snapshot, name); err != nil {
			return err
		}
	}
	return nil
}
