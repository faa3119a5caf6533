package metastore_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestDropSucceedsAfterALostResponseAndAPurge(t *testing.T) {
	t.Parallel()
	ctx, server := t.Context(), metatest.Start(t)
	created, err := server.Catalog.CreateCollection(ctx, &metapb.Collection{Name: "photos", ShardCount: 1}, nil)
	require.NoError(t, err)
	type dropKey struct{}
	var isLost atomic.Bool
	loseResponse := func(callContext context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if err := invoke(callContext, method, request, reply, connection, options...); err != nil || callContext.Value(dropKey{}) == nil {
			return err
		}
		if state, err := server.Catalog.Sync(ctx); err != nil || !state.SoftDeleted[created.Id] {
			return err
		}
		isLost.Store(true)
		assert.NoError(t, metastore.SnapshotStore{Catalog: server.Catalog}.PurgeCollection(ctx, metastore.DropRequest{Name: "photos"}))
		return status.Error(codes.Unknown, "lost response")
	}
	store, err := metastore.Open(ctx, metastore.Config{
		Endpoints: server.Endpoints, DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(loseResponse)}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(store.Close)
	catalog, err := store.OpenCatalog(ctx)
	require.NoError(t, err)

	_, err = catalog.SoftDeleteCollection(context.WithValue(ctx, dropKey{}, true), metastore.DropRequest{Name: "photos"}, time.Hour)
	require.NoError(t, err)
	require.True(t, isLost.Load())
}

func TestCallTakesEffectAtMostOnce(t *testing.T) {
	t.Parallel()
	ctx, catalog := t.Context(), metatest.Start(t).Catalog
	beginCall := func() metastore.Call {
		id, err := catalog.BeginCall(ctx)
		require.NoError(t, err)
		return metastore.Call{ID: id}
	}
	setAlias := func(call metastore.Call) error {
		_, err := catalog.SetAlias(metastore.AttachCall(ctx, call), "live", "photos", skipPublication)
		return err
	}
	refused, applied := beginCall(), beginCall()
	isApplied, err := catalog.EndCall(metastore.AttachCall(ctx, refused))
	require.NoError(t, err)
	require.False(t, isApplied)
	require.ErrorIs(t, setAlias(refused), metastore.ErrNotFound)

	_, err = catalog.CreateCollection(ctx, &metapb.Collection{Name: "photos", ShardCount: 1}, nil)
	require.NoError(t, err)
	require.NoError(t, setAlias(applied))
	require.Contains(t, catalog.GetState().Aliases, "live")
	require.NoError(t, catalog.DeleteAlias(ctx, "live", skipPublication))
	require.NoError(t, setAlias(applied))
	for _, call := range []metastore.Call{refused, {ID: applied.ID, RequestHash: 1}, {ID: applied.ID + "A"}, {ID: "unknown"}} {
		require.ErrorIs(t, setAlias(call), metastore.ErrCallEnded)
	}
	require.Empty(t, catalog.GetState().Aliases)
}

// A gateway that lacks the drop would serve the name from the dropped collection, for which it needs no alias lease.
func TestAliasWaitsForTheNameOfADroppedCollection(t *testing.T) {
	t.Parallel()
	ctx, catalog := t.Context(), metatest.Start(t).Catalog
	for _, name := range []string{"photos", "photos-v2"} {
		_, err := catalog.CreateCollection(ctx, &metapb.Collection{Name: name, ShardCount: 1}, nil)
		require.NoError(t, err)
	}
	dropped, err := catalog.SoftDeleteCollection(ctx, metastore.DropRequest{Name: "photos"}, time.Hour)
	require.NoError(t, err)
	expiring, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err = catalog.SetAlias(expiring, "photos", "photos-v2", skipPublication)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	require.NoError(t, metastore.SnapshotStore{Catalog: catalog}.ReleaseName(ctx, dropped))
	_, err = catalog.SetAlias(ctx, "photos", "photos-v2", skipPublication)
	require.NoError(t, err)
}

// skipPublication is the metastore.PublishAliases of a cluster without gateways.
func skipPublication(context.Context) error { return nil }
