package service

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/gatewaypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

func (a *administrator) dropCollection(ctx context.Context, request *veclogv1.DropCollectionRequest) (*veclogv1.DropCollectionResponse, error) {
	if !backend.CollectionNamePattern.MatchString(request.Name) {
		return nil, apierror.NewCollectionNotFound(request.Name)
	}
	expectedID, err := backend.ParseExpectedID(request.ExpectedId)
	if err != nil {
		return nil, err
	}
	if request.KeepLive && expectedID != metastore.AnyCollectionID {
		return nil, apierror.NewInvalid("keep_live: value is true, which excludes expected_id")
	}
	if request.Purge && expectedID == metastore.AnyCollectionID && getCallID(ctx) == "" {
		return nil, apierror.NewInvalid("purge: value is true, which needs expected_id or a call ID, so that a resend cannot erase a later collection named %q; "+
			"send the id of the live collection as expected_id, or the result of BeginCall (POST /v1/calls) as the header Veclog-Call-Id", request.Name)
	}
	// This fails fast without meta nodes.
	if _, err := a.Collections.SyncCatalog(ctx); err != nil {
		return nil, err
	}
	var live *metapb.Collection
	drop := metastore.DropRequest{Name: request.Name, ExpectedID: expectedID, KeepLive: request.KeepLive}
	if request.Purge {
		err = a.SnapshotStore.PurgeCollection(ctx, drop)
	} else {
		live, err = a.Catalog.SoftDeleteCollection(ctx, drop, a.DropRetention)
	}
	switch {
	case errors.Is(err, metastore.ErrNotFound) && expectedID != metastore.AnyCollectionID:
		return nil, apierror.NewCollectionIDNotFound(request.Name, expectedID)
	case errors.Is(err, metastore.ErrNotFound):
		return nil, apierror.NewCollectionNotFound(request.Name)
	case err != nil:
		return nil, convertMetadataError(err)
	}
	if state := a.Catalog.GetState(); a.syncGateways(ctx, state) && state.SoftDeleted[live.GetId()] {
		// Otherwise the name becomes free when the collection's logs have ended.
		if err := a.SnapshotStore.ReleaseName(ctx, live); err != nil {
			a.Logger.Warn("the name of a dropped collection stays reserved until its last rows are sealed", "collection", live.Name, "error", err)
		}
	}
	return &veclogv1.DropCollectionResponse{}, nil
}

// notificationTimeout is the time for which a change of the catalog waits for a gateway without a liveness lease.
const notificationTimeout = 500 * time.Millisecond

// syncGateways makes every gateway read the catalog, and reports whether all have. An unreachable gateway learns of a drop
// from its watch, or from the log and query nodes, which stop serving the collection ID.
func (a *administrator) syncGateways(ctx context.Context, state *metastore.CatalogState) (areAllSynced bool) {
	return len(a.listUnsyncedGateways(ctx, state)) == 0
}

// listUnsyncedGateways is syncGateways that returns the records of the gateways that did not confirm.
func (a *administrator) listUnsyncedGateways(ctx context.Context, state *metastore.CatalogState) (gateways []*metapb.Node) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for name, registration := range state.Nodes {
		if registration.Role != metapb.RoleGateway {
			continue
		}
		calls.Go(func() {
			timeout := backend.CatalogSyncTimeout
			if !state.LiveNodes[name] {
				timeout = notificationTimeout
			}
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			connection, err := a.Connect(name)
			if err == nil {
				_, err = gatewaypb.NewGatewayClient(connection).SyncCatalog(ctx, &gatewaypb.SyncCatalogRequest{})
			}
			if err != nil {
				a.Logger.Warn("gateway did not confirm a catalog change", "gateway", name, "error", err)
				mutex.Lock()
				defer mutex.Unlock()
				gateways = append(gateways, registration)
			}
		})
	}
	calls.Wait()
	return gateways
}
