package backend

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// disconnectedCatalog reaches no meta node.
type disconnectedCatalog struct {
	Catalog
	addedLogNodes []string
}

func (c disconnectedCatalog) GetState() *metastore.CatalogState {
	state := &metastore.CatalogState{
		Revision: 5, Aliases: map[string]*metapb.Alias{"live": {Collection: "photos"}},
		Nodes:             map[string]*metapb.Node{"a": {Role: metapb.RoleLog}, "b": {Role: metapb.RoleLog}, "c": {Role: metapb.RoleLog}, "query": {}},
		CollectionsByName: map[string]*metapb.Collection{"photos": {Id: 1, Name: "photos"}},
	}
	for _, name := range c.addedLogNodes {
		state.Nodes[name] = &metapb.Node{Role: metapb.RoleLog}
	}
	return state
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
		require.Nil(t, cache.FindCached("live"), "one log node grants no lease")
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

// newRevisionReader reaches only the nodes of revisions.
func newRevisionReader(revisions map[string]int64) ReadAliasesRevision {
	return func(_ context.Context, nodeName string) (int64, error) {
		if revision, isReachable := revisions[nodeName]; isReachable {
			return revision, nil
		}
		return 0, status.Error(codes.Unavailable, "unreachable")
	}
}

func TestAliasChangeWaitsForAPartitionWhateverLogNodesAreAdded(t *testing.T) {
	for _, partitionedCatalog := range []disconnectedCatalog{{}, {addedLogNodes: []string{"d", "e"}}} {
		synctest.Test(t, func(t *testing.T) {
			partitioned := NewCollectionCache(partitionedCatalog, newRevisionReader(map[string]int64{"a": 5, "b": 5}))
			connected := NewCollectionCache(disconnectedCatalog{addedLogNodes: []string{"d", "e"}}, newRevisionReader(map[string]int64{"c": 6, "d": 6, "e": 6}))
			go partitioned.RenewAliasLease(t.Context())
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.ErrorIs(t, connected.WaitForAliasLeases(ctx, 6), context.DeadlineExceeded)
			require.NotNil(t, partitioned.FindCached("live"))
		})
	}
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
