package logclient

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

func TestAnnouncementsCauseFewVisitsOfManySubscriptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each visit reads the catalog once.
		var readCount atomic.Int64
		state := &metastore.CatalogState{}
		client := newClient(dependencies{getCatalogState: func() *metastore.CatalogState {
			readCount.Add(1)
			return state
		}})
		defer client.Close()
		for range minPacedSubscriptionCount {
			client.Subscribe(testCollection, 0, 0, nil)
		}
		readCount.Store(0)
		for range 1000 {
			client.leaders.recordLeaderships(&peer{lifetime: t.Context()}, nil)
			time.Sleep(time.Millisecond)
		}
		require.InDelta(t, int(time.Second/(minPacedSubscriptionCount*pausePerSubscription)), readCount.Load(), 2)
	})
}
