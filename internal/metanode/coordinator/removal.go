package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/placement"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/nodepb"
)

// retirement is the progress of deleting a retired gateway's record.
type retirement struct {
	record *metapb.Node
	// revision is an AliasesRevision that includes the retirement.
	revision int64
	// confirmationTime is when enough log nodes had reported revision, or zero.
	confirmationTime time.Time
}

// deleteDrainedNodes deletes the record of each drained node that has stopped or can no longer serve.
func (c *coordinator) deleteDrainedNodes(ctx context.Context, state *metastore.CatalogState) error {
	if state.Coordinator != c.runtime.Name {
		return nil
	}
	maps.DeleteFunc(c.absenceStates, func(name string, first *metastore.CatalogState) bool { return first.Nodes[name] != state.Nodes[name] })
	maps.DeleteFunc(c.retirements, func(name string, progress *retirement) bool { return !progress.record.EqualVT(state.Nodes[name]) })
	for name := range state.Draining {
		var err error
		switch record := state.Nodes[name]; {
		case record == nil || !state.IsDrainedAndAbsent(name):
		// A gateway keeps its liveness lease for seconds after a partition, in which this node could renew its alias lease.
		case record.Role == metapb.RoleLog && !record.HasStopped && (state.MayServeStaleCatalog(name) || !c.syncLiveGateways(ctx, state)):
			err = c.deleteFormerGrantor(ctx, state, name)
		case !state.MayServeStaleCatalog(name):
			err = c.runtime.Meta.DeleteNode(ctx, state, name)
		case record.ProcessId != 0 && state.FeatureVersion >= feature.Version5:
			err = c.deleteAbsentGateway(ctx, state, name)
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
	if state.CanGrantAliasLease(c.findInformedLogNodes(ctx, state, absenceState.Revision)) {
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

// deleteAbsentGateway takes a step towards deleting a drained gateway that may still run. Each log node that can lead a
// group must know of the retirement, because followers do not check whose appends they replicate.
func (c *coordinator) deleteAbsentGateway(ctx context.Context, state *metastore.CatalogState, name string) error {
	record := state.Nodes[name]
	if !record.IsRetired {
		return c.runtime.Meta.RetireGateway(ctx, state, name)
	}
	if c.retirements[name] == nil {
		c.retirements[name] = &retirement{record: record, revision: state.AliasesRevision}
	}
	progress := c.retirements[name]
	if progress.confirmationTime.IsZero() {
		isInformed := c.findInformedLogNodes(ctx, state, progress.revision)
		assignmentCounts := placement.CountAssignments(state.Placements)
		// A replaced log node can lead until deleteFormerGrantor finds that the others know its successor.
		mayAdmit := func(logName string) bool {
			return !isInformed[logName] && (assignmentCounts[logName] > 0 || state.GetSuccessor(logName) != nil)
		}
		if slices.ContainsFunc(state.ListNodeNames(metapb.RoleLog), mayAdmit) || state.CanGrantAliasLease(isInformed) {
			return nil
		}
		progress.confirmationTime = time.Now()
	}
	if time.Since(progress.confirmationTime) < max(metastore.AliasLeaseDuration, metastore.ProcessLeaseDuration) {
		return nil
	}
	return c.runtime.Meta.DeleteNode(ctx, state, name)
}

// findInformedLogNodes reports which live log nodes have a catalog with aliasesRevision or a later one.
func (c *coordinator) findInformedLogNodes(ctx context.Context, state *metastore.CatalogState, aliasesRevision int64) map[string]bool {
	return callNodes(ctx, c.runtime, listLiveNodes(state, metapb.RoleLog), func(ctx context.Context, connection *grpc.ClientConn) (bool, error) {
		response, err := nodepb.NewMonitorClient(connection).GetAliasesRevision(ctx, &nodepb.GetAliasesRevisionRequest{})
		return response.GetRevision() >= aliasesRevision, err
	})
}
