package metastore

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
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

// maxResumedRevisions is the number of revisions that etcd sends to a lagging watch in one response.
const maxResumedRevisions = 1000

// followPrefix lists and then watches prefix until ctx ends or the Store is closed. A broken watch resumes at its revision, unless
// that is compacted or over maxResumedRevisions old. If every node listed again after each change of endpoint, the listings of
// many collections would delay the probes, which causes the next change (journal/many-elections.md).
func (c *etcdConnection) followPrefix(ctx context.Context, prefix string, observer prefixObserver) {
	ctx, cancel := wait.JoinContexts(ctx, c.lifetime)
	defer cancel()
	// position has the last delivered revision, or is nil.
	var position *watchPosition
	for {
		if position != nil {
			// Like a listing, this fails unless the meta nodes continue the history that the node has seen.
			current, err := c.commitTransaction(ctx, transaction{})
			if err != nil || current.Header.ClusterId != position.etcdClusterID || current.Header.Revision-position.revision > maxResumedRevisions {
				position = nil
			}
		}
		if position == nil {
			if listing, err := c.readRange(ctx, prefix, clientv3.WithPrefix()); err == nil {
				observer.applyListing(listing.Kvs, listing.Header.Revision)
				position = &watchPosition{listing.Header.ClusterId, listing.Header.Revision}
			}
		}
		if position != nil {
			// Before the bootstrap, nothing identifies the history.
			seen, _ := c.history.getHistory()
			if err := c.watchPrefix(ctx, prefix, position, observer); errors.Is(err, rpctypes.ErrCompacted) || seen.clusterID == "" {
				position = nil
			}
		}
		if wait.Sleep(ctx, retryDelay) != nil {
			return
		}
	}
}

type watchPosition struct {
	etcdClusterID uint64
	revision      int64
}

// watchPrefix advances position until the watch ends, and returns etcd's error, if there is one.
func (c *etcdConnection) watchPrefix(ctx context.Context, prefix string, position *watchPosition, observer prefixObserver) error {
	ctx, client, release := c.endpoints.acquireClient(ctx)
	defer release()
	for response := range client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(position.revision+1)) {
		if err := response.Err(); err != nil || response.Header.GetClusterId() != position.etcdClusterID || c.history.isSuperseded() {
			c.logger.Debug("metadata watch ended", "prefix", prefix, "error", err)
			return err
		}
		// The header's revision can be ahead of the events while a watch catches up.
		if events := response.Events; len(events) > 0 {
			position.revision = events[len(events)-1].Kv.ModRevision
			observer.applyEvents(events, position.revision)
		}
	}
	return nil
}
