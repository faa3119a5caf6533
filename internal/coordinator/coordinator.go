package coordinator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/metastore"
	"github.com/gunnarsen-visual/veclog/internal/node"
	"github.com/gunnarsen-visual/veclog/internal/placement"
	"github.com/gunnarsen-visual/veclog/internal/rpc/metapb"
)

const (
	reconcileInterval = 250 * time.Millisecond
	reconcileTimeout  = 10 * time.Second
	// electionGracePeriod lets nodes renew their leases after an outage of the meta nodes.
	electionGracePeriod = metastore.LeaseTTL
)

// coordinator belongs to the goroutine that calls run.
type coordinator struct {
	runtime *node.Runtime
	config  Config
	metrics metrics
	// electionTime is zero unless this node is the coordinator.
	electionTime time.Time
}

func newCoordinator(runtime *node.Runtime, config Config) *coordinator {
	return &coordinator{runtime: runtime, config: config, metrics: newMetrics(runtime.Metrics)}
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
	if snapshot.Coordinator != c.runtime.Name {
		c.electionTime = time.Time{}
		c.metrics.active.Set(0)
		if snapshot.LiveNodes[c.runtime.Name] && !snapshot.LiveNodes[snapshot.Coordinator] {
			return c.runtime.Meta.ElectCoordinator(ctx, snapshot, c.runtime.Name)
		}
		return nil
	}
	if c.electionTime.IsZero() {
		c.electionTime = time.Now()
		c.metrics.active.Set(1)
		c.runtime.Logger.Info("elected coordinator", "revision", snapshot.Revision)
	}
	for id, next := range placement.Plan(c.buildState(snapshot), c.config.Policy) {
		if err := c.runtime.Meta.PutPlacement(ctx, snapshot, id, next); err != nil {
			return err
		}
		c.metrics.placementWrites.Inc()
	}
	return nil
}

func (c *coordinator) buildState(snapshot *metastore.Snapshot) placement.State {
	inGracePeriod := time.Since(c.electionTime) < electionGracePeriod
	nodes := map[string][]placement.Node{}
	for _, name := range slices.Sorted(maps.Keys(snapshot.Nodes)) {
		role := snapshot.Nodes[name].Role
		nodes[role] = append(nodes[role], placement.Node{Name: name, Live: snapshot.LiveNodes[name] || inGracePeriod})
	}
	return placement.State{
		LogNodes: nodes[metapb.RoleLog], QueryNodes: nodes[metapb.RoleQuery], FlushNodes: nodes[metapb.RoleFlush],
		Collections: snapshot.Collections, Placements: snapshot.Placements,
	}
}
