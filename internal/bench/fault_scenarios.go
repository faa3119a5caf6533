package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// runFailover injects each kind of fault into each role, one at a time and at equal intervals.
func runFailover(ctx context.Context, r *faultRunner) error {
	type step struct{ role, kind string }
	var steps []step
	for _, role := range roles {
		for _, kind := range r.listKinds(role) {
			steps = append(steps, step{role, kind})
		}
	}
	random := rand.New(rand.NewPCG(r.config.Seed, 0))
	for index, step := range steps {
		interval := (r.config.Duration - r.config.FaultStart) / time.Duration(len(steps))
		if err := sleepUntil(ctx, r.start.Add(r.config.FaultStart+time.Duration(index)*interval)); err != nil {
			return err
		}
		if time.Now().After(r.getEndTime()) {
			return fmt.Errorf("the load ended after %d of %d faults; use a longer --duration", index, len(steps))
		}
		node, err := r.findBusiestNode(ctx, step.role)
		if err != nil {
			return err
		}
		if err := r.runNodeFault(ctx, step.kind, node, min(r.config.FaultDuration, interval/2), random); err != nil {
			return err
		}
	}
	return nil
}

// findBusiestNode returns the node of role whose loss matters most: the one that leads, flushes or serves the most
// shards, or the coordinator.
func (r *faultRunner) findBusiestNode(ctx context.Context, role string) (devcluster.Node, error) {
	shards, err := r.client.ListShards(ctx, r.collection)
	if err != nil {
		return devcluster.Node{}, fmt.Errorf("list shards: %w", err)
	}
	weights := map[string]int{}
	for _, shard := range shards {
		for _, name := range append(shard.QueryNodes, shard.LogLeader, shard.FlushNode) {
			weights[name]++
		}
	}
	for _, node := range r.local.Nodes(metapb.RoleMeta) {
		weights[node.Name] = int(r.cluster.scrapeNode(ctx, node.AdminAddress).Metrics[coordinatorMetric])
	}
	return slices.MaxFunc(r.local.Nodes(role), func(a, b devcluster.Node) int { return weights[a.Name] - weights[b.Name] }), nil
}

// runChaos runs one seeded sequence of faults per role. Faults of different roles overlap, and those of one role
// do not, so that every quorum survives.
func runChaos(ctx context.Context, r *faultRunner) error {
	catalogue, err := r.client.CreateCollection(ctx, client.Collection{
		Name: "catalogue", Dimension: load.CatalogueDimension, Metric: client.L2, ShardCount: 6, SealInterval: r.config.SealInterval,
	})
	if err != nil {
		return fmt.Errorf("create the collection for conditional writes: %w", err)
	}
	declared, err := r.client.CreateCollection(ctx, load.NewDeclaredCollection("declared"))
	if err != nil {
		return fmt.Errorf("create the collection with declared attributes: %w", err)
	}
	var versioned client.Collection
	if r.config.SendsVersions {
		if versioned, err = r.client.CreateCollection(ctx, client.Collection{
			Name: "versioned", Dimension: load.VersionStreamDimension, Metric: client.L2, ShardCount: 6, SealInterval: r.config.SealInterval, TombstoneRetention: tombstoneRetention,
		}); err != nil {
			return fmt.Errorf("create the collection for out-of-order versions: %w", err)
		}
	}
	background := r.session.Start(ctx, load.Config{
		Seed: r.config.Seed, FirstKey: r.keys.probeKeyCount, DeleteFraction: 0.1, Interval: 20 * time.Millisecond,
		CatalogueCollection: catalogue.Name, DeclaredCollection: declared.Name, VersionedCollection: versioned.Name,
	})
	defer func() {
		counts := background.Stop()
		fmt.Fprintf(r.progress, "checked %d updates, %d scans, %d catalogue requests and %d steps of a version stream\n",
			counts.UpdateCount, counts.ScanCount, counts.CatalogueStepCount, counts.VersionStepCount)
	}()
	group, ctx := errgroup.WithContext(ctx)
	if r.config.HasIndex {
		group.Go(func() error {
			return r.recreateIndexRandomly(ctx, rand.New(rand.NewPCG(r.config.Seed, uint64(len(roles)))))
		})
	}
	for index, role := range roles {
		if kinds := r.listKinds(role); len(kinds) > 0 {
			group.Go(func() error {
				return r.runRandomFaults(ctx, role, kinds, rand.New(rand.NewPCG(r.config.Seed, uint64(index))))
			})
		}
	}
	return group.Wait()
}

func (r *faultRunner) runRandomFaults(ctx context.Context, role string, kinds []string, random *rand.Rand) error {
	drawDuration := func() time.Duration { return time.Duration(random.Int64N(int64(r.config.FaultDuration))) }
	for next := r.start.Add(r.config.FaultStart + drawDuration()); next.Before(r.getEndTime()); next = time.Now().Add(drawDuration()) {
		if err := sleepUntil(ctx, next); err != nil {
			return err
		}
		nodes := r.local.Nodes(role)
		if err := r.runNodeFault(ctx, kinds[random.IntN(len(kinds))], nodes[random.IntN(len(nodes))], drawDuration(), random); err != nil {
			return err
		}
	}
	return nil
}

// runStall hangs every object storage write.
func runStall(ctx context.Context, r *faultRunner) error {
	return r.runStorageFault(ctx, "stall", faults.Rule{Point: objectstore.FaultPut, Action: faults.Hang})
}

func runSlowStorage(ctx context.Context, r *faultRunner) error {
	var rules []faults.Rule
	for _, point := range []string{objectstore.FaultPut, objectstore.FaultGet, objectstore.FaultList, objectstore.FaultDelete} {
		rules = append(rules, faults.Rule{Point: point, Action: faults.Delay, Delay: 100 * time.Millisecond})
	}
	return r.runStorageFault(ctx, "slow", rules...)
}

// runStorageFault applies nodeRules to every node that uses the object store.
func (r *faultRunner) runStorageFault(ctx context.Context, kind string, nodeRules ...faults.Rule) error {
	if err := sleepUntil(ctx, r.start.Add(r.config.FaultStart)); err != nil {
		return err
	}
	rules := rulesByNode{}
	for _, node := range slices.Concat(r.local.Nodes(metapb.RoleFlush), r.local.Nodes(metapb.RoleQuery)) {
		rules[node.Name] = nodeRules
	}
	return r.recordFault(ctx, kind, "object-store", r.config.FaultDuration, func(ctx context.Context, hold func() error) error {
		return r.rules.applyDuring(ctx, rules, hold)
	})
}
