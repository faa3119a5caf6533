package backend

import (
	"context"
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
		CollectionsByName: map[string]*metapb.Collection{"photos": {Id: 1, Name: "photos"}},
	}
}

func (disconnectedCatalog) Sync(ctx context.Context) (*metastore.CatalogState, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAliasIsNotCachedAfterAPauseOrAnAnnouncedChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		announcedRevision := int64(5)
		cache := NewCollectionCache(disconnectedCatalog{}, func() int64 { return announcedRevision })
		requireAliasCached := func(expected bool) {
			t.Helper()
			synctest.Wait()
			require.Equal(t, expected, cache.FindCached("live") != nil)
			require.NotNil(t, cache.FindCached("photos"))
		}
		go cache.DetectPauses(t.Context())
		time.Sleep(time.Minute)
		requireAliasCached(true)

		cache.lastRunTime.Store(new(time.Now().Add(-NotificationTimeout)))
		requireAliasCached(false)
		time.Sleep(CatalogSyncTimeout / 2)
		requireAliasCached(false)
		time.Sleep(CatalogSyncTimeout)
		requireAliasCached(true)

		announcedRevision++
		time.Sleep(time.Minute)
		requireAliasCached(false)
	})
}
