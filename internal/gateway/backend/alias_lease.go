package backend

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// A gateway resolves an alias from its cached catalog only under a lease: a majority of the log nodes knew of no later change
// when the lease began. A change that some gateway does not confirm is complete once a majority knows of it, and the
// leases have then expired. Aliases thus work without the meta nodes (journal/catalog-transactions.md).
const (
	aliasLeaseDuration   = 2 * time.Second
	aliasRenewalInterval = aliasLeaseDuration / 4
)

// ReadAliasesRevision returns the metastore.CatalogState.AliasesRevision of a node.
type ReadAliasesRevision func(ctx context.Context, nodeName string) (int64, error)

// NewAliasesRevisionReader returns a function that calls the nodes through connect.
func NewAliasesRevisionReader(connect func(nodeName string) (*grpc.ClientConn, error)) ReadAliasesRevision {
	return func(ctx context.Context, nodeName string) (int64, error) {
		connection, err := connect(nodeName)
		if err != nil {
			return 0, err
		}
		response, err := nodepb.NewMonitorClient(connection).GetAliasesRevision(ctx, &nodepb.GetAliasesRevisionRequest{})
		return response.GetRevision(), err
	}
}

// hasAliasLease also compares the wall clock, because the monotonic one may not count the suspension of a machine.
func (c *CollectionCache) hasAliasLease() bool {
	start, now := c.aliasLeaseStart.Load(), time.Now()
	return start != nil && max(now.Sub(*start), now.Round(0).Sub(*start)) < aliasLeaseDuration
}

// RenewAliasLease renews the lease while the catalog has aliases, until ctx ends.
func (c *CollectionCache) RenewAliasLease(ctx context.Context) {
	for {
		start, state := time.Now(), c.catalog.GetState()
		if len(state.Aliases) > 0 && c.pollLogMajority(ctx, func(revision int64) bool { return revision <= c.catalog.GetState().Revision }) {
			c.aliasLeaseStart.Store(&start)
		}
		if wait.Sleep(ctx, aliasRenewalInterval) != nil {
			return
		}
	}
}

// WaitForAliasLeases returns once no gateway can resolve an alias from a catalog that lacks the change at aliasesRevision.
func (c *CollectionCache) WaitForAliasLeases(ctx context.Context, aliasesRevision int64) error {
	for !c.pollLogMajority(ctx, func(revision int64) bool { return revision >= aliasesRevision }) {
		if err := wait.Sleep(ctx, aliasRenewalInterval); err != nil {
			return err
		}
	}
	return wait.Sleep(ctx, aliasLeaseDuration)
}

// pollLogMajority reports whether the revisions of a majority of the log nodes satisfy isAccepted. A node of feature
// version 2 reports none, and counts if it answers.
func (c *CollectionCache) pollLogMajority(ctx context.Context, isAccepted func(revision int64) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, aliasLeaseDuration/2)
	defer cancel()
	nodes, nodeCount, acceptedCount := c.catalog.GetState().Nodes, 0, 0
	results := make(chan bool, len(nodes))
	for name, registration := range nodes {
		if registration.Role == metapb.RoleLog {
			nodeCount++
			go func() {
				revision, err := c.readAliasesRevision(ctx, name)
				results <- err == nil && isAccepted(revision) || status.Code(err) == codes.Unimplemented
			}()
		}
	}
	for range nodeCount {
		if <-results {
			if acceptedCount++; 2*acceptedCount > nodeCount {
				return true
			}
		}
	}
	return false
}
