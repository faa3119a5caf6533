package metastore

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// prefixObserver receives the state of a key prefix. Calls are serial and revisions never decrease.
type prefixObserver interface {
	// applyListing replaces everything delivered before.
	applyListing(pairs []*mvccpb.KeyValue, revision int64)
	// applyEvents receives whole transactions.
	applyEvents(events []*clientv3.Event, revision int64)
}

// followPrefix lists and then watches prefix until ctx ends or the Store is closed. It lists again
// whenever the watch breaks, which covers compaction and a change of endpoint alike.
func (c *etcdConnection) followPrefix(ctx context.Context, prefix string, observer prefixObserver) {
	ctx, cancel := wait.JoinContexts(ctx, c.lifetime)
	defer cancel()
	for {
		if listing, err := c.readRange(ctx, prefix, clientv3.WithPrefix()); err == nil {
			observer.applyListing(listing.Kvs, listing.Header.Revision)
			c.watchPrefix(ctx, prefix, listing.Header, observer)
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return
		}
	}
}

func (c *etcdConnection) watchPrefix(ctx context.Context, prefix string, listing *etcdserverpb.ResponseHeader, observer prefixObserver) {
	ctx, client, release := c.endpoints.acquireClient(ctx)
	defer release()
	for response := range client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(listing.Revision+1)) {
		if err := response.Err(); err != nil || response.Header.GetClusterId() != listing.ClusterId || c.history.isSuperseded() {
			c.logger.Debug("metadata watch ended", "prefix", prefix, "error", err)
			return
		}
		// The header's revision can be ahead of the events while a watch catches up.
		if events := response.Events; len(events) > 0 {
			observer.applyEvents(events, events[len(events)-1].Kv.ModRevision)
		}
	}
}
