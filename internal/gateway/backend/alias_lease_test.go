package backend

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// disconnectedCatalog reaches no meta node.
type disconnectedCatalog struct{ Catalog }

func (disconnectedCatalog) GetState() *metastore.CatalogState {
	return &metastore.CatalogState{
		Revision: 5, Aliases: map[string]*metapb.Alias{"live": {Collection: "photos"}},
		Nodes:             map[string]*metapb.Node{"a": {Role: metapb.RoleLog}, "b": {Role: metapb.RoleLog}, "c": {Role: metapb.RoleLog}, "query": {}},
		CollectionsByName: map[string]*metapb.Collection{"photos": {Id: 1, Name: "photos"}},
	}
}

func (disconnectedCatalog) Sync(ctx context.Context) (*metastore.CatalogState, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAliasLeaseExpiresBeforeAChangeIsComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var revisions sync.Map
		cache := NewCollectionCache(disconnectedCatalog{}, func(ctx context.Context, nodeName string) (int64, error) {
			if revision, isReachable := revisions.Load(nodeName); isReachable {
				return int64(revision.(int)), nil
			}
			<-ctx.Done()
			return 0, ctx.Err()
		})
		go cache.RenewAliasLease(t.Context())
		revisions.Store("a", 5)
		revisions.Store("query", 5)
		time.Sleep(time.Minute)
		require.Nil(t, cache.FindCached("live"), "a minority grants no lease")
		require.NotNil(t, cache.FindCached("photos"))

		revisions.Store("b", 5)
		revisions.Store("c", 6)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, cache.WaitForAliasLeases(ctx, 6), context.DeadlineExceeded)
		require.NotNil(t, cache.FindCached("live"))

		revisions.Store("b", 6)
		require.NoError(t, cache.WaitForAliasLeases(t.Context(), 6))
		require.Nil(t, cache.FindCached("live"))
	})
}

func TestAliasResolvesIfTheLeaseBeginsDuringAFailedSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := NewCollectionCache(disconnectedCatalog{}, func(context.Context, string) (int64, error) { return 5, nil })
		time.AfterFunc(time.Millisecond, func() { cache.RenewAliasLease(t.Context()) })
		target, err := cache.ResolveName(t.Context(), "live")
		require.NoError(t, err)
		require.Equal(t, "photos", target.Schema.Name)
	})
}
