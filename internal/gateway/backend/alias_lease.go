package backend

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// A gateway resolves an alias from its cached catalog only under a lease: when that began, the meta nodes or metastore.AliasGrantorCount log nodes
// knew of no later change. A change that some gateway does not confirm is complete once fewer log nodes than that may lack it,
// and the leases have then expired. Unlike two majorities, those sets intersect whichever log nodes were added since the
// gateway read its catalog (journal/catalog-transactions.md).
const (
	aliasLeaseDuration   = metastore.AliasLeaseDuration
	aliasRenewalInterval = aliasLeaseDuration / 4
)

// ReadAliasesRevision returns the metastore.CatalogState.AliasesRevision of a node.
type ReadAliasesRevision func(ctx context.Context, nodeName string) (int64, error)

// NewAliasesRevisionReader returns a function that calls the nodes through connect. It fails if the revision is not comparable with those of catalog.
func NewAliasesRevisionReader(catalog *metastore.Catalog, connect func(nodeName string) (grpc.ClientConnInterface, error)) ReadAliasesRevision {
	return func(ctx context.Context, nodeName string) (int64, error) {
		connection, err := connect(nodeName)
		if err != nil {
			return 0, err
		}
		response, err := nodepb.NewMonitorClient(connection).GetAliasesRevision(ctx, &nodepb.GetAliasesRevisionRequest{})
		if err != nil {
			return 0, err
		}
		return response.Revision, catalog.CheckRevisionIsComparable(response.RefusesOldDisk)
	}
}

// isLeaseValid also compares the wall clock, because the monotonic one may not count the suspension of a machine.
func isLeaseValid(start *time.Time, duration time.Duration) bool {
	now := time.Now()
	return start != nil && max(now.Sub(*start), now.Round(0).Sub(*start)) < duration
}

func (c *CollectionCache) hasAliasLease() bool {
	return isLeaseValid(c.aliasLeaseStart.Load(), aliasLeaseDuration)
}

// RenewAliasLease renews the lease until ctx ends. MayMissRetirement needs it in a catalog without aliases too.
func (c *CollectionCache) RenewAliasLease(ctx context.Context) {
	// The confirmation that succeeded last comes first, or the lease would expire during each timeout of the other.
	confirmations := []func(context.Context) bool{c.confirmWithLogNodes, c.confirmWithMetaNodes}
	for {
		for index, confirm := range confirmations {
			if start := time.Now(); confirm(ctx) {
				c.aliasLeaseStart.Store(&start)
				confirmations[0], confirmations[index] = confirm, confirmations[0]
				break
			}
		}
		if wait.Sleep(ctx, aliasRenewalInterval) != nil {
			return
		}
	}
}

// isRevisionCached reports whether the named node knows of no change that the cached catalog lacks.
func (c *CollectionCache) isRevisionCached(ctx context.Context, nodeName string) bool {
	revision, err := c.readAliasesRevision(ctx, nodeName)
	return err == nil && revision <= c.catalog.GetState().Revision
}

// confirmWithLogNodes reports that no change of an alias that the cached catalog lacks is complete.
func (c *CollectionCache) confirmWithLogNodes(ctx context.Context) bool {
	// The coordinator deletes the record of a drained node without a lease once every gateway has seen that state. A change then no longer asks it.
	state := c.catalog.GetState()
	grantors := slices.DeleteFunc(state.ListNodeNames(metapb.RoleLog), func(name string) bool { return state.Draining[name] && !state.LiveNodes[name] })
	return pollNodes(ctx, grantors, c.isRevisionCached, func(accepted map[string]bool) bool { return len(accepted) >= metastore.AliasGrantorCount })
}

func (c *CollectionCache) confirmWithMetaNodes(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, aliasRenewalInterval)
	defer cancel()
	_, err := c.catalog.Sync(ctx)
	return err == nil
}

// WaitForAliasLeases returns once no gateway can resolve an alias from a catalog that lacks the change at aliasesRevision.
func (c *CollectionCache) WaitForAliasLeases(ctx context.Context, aliasesRevision int64) error {
	deniesLease := func(ctx context.Context, nodeName string) bool {
		revision, err := c.readAliasesRevision(ctx, nodeName)
		return err == nil && revision >= aliasesRevision
	}
	for {
		state := c.catalog.GetState()
		if pollNodes(ctx, state.ListNodeNames(metapb.RoleLog), deniesLease, func(accepted map[string]bool) bool { return !state.CanGrantAliasLease(accepted) }) {
			return wait.Sleep(ctx, aliasLeaseDuration)
		}
		if err := wait.Sleep(ctx, aliasRenewalInterval); err != nil {
			return err
		}
	}
}

// pollNodes reports whether the nodes that satisfy isAccepted satisfy isEnough. It returns as soon as that is decided.
func pollNodes(ctx context.Context, names []string, isAccepted func(ctx context.Context, nodeName string) bool, isEnough func(accepted map[string]bool) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, aliasLeaseDuration/2)
	defer cancel()
	type answer struct {
		name       string
		isAccepted bool
	}
	answers, accepted, unrefused := make(chan answer, len(names)), map[string]bool{}, map[string]bool{}
	for _, name := range names {
		unrefused[name] = true
		go func() { answers <- answer{name, isAccepted(ctx, name)} }()
	}
	for !isEnough(accepted) && isEnough(unrefused) {
		if next := <-answers; next.isAccepted {
			accepted[next.name] = true
		} else {
			delete(unrefused, next.name)
		}
	}
	return isEnough(accepted)
}
