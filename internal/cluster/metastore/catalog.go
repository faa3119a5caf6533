package metastore

import (
	"context"
	"fmt"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"
)

// Catalog is a local, watched copy of all metadata except manifests. It keeps its last state while the
// meta nodes are unreachable.
type Catalog struct {
	store   *Store
	current atomic.Pointer[CatalogState]
	// entries is indexed by etcd key and belongs to the watch goroutine.
	entries map[string]catalogEntry

	// syncReadCount numbers the reads of Sync as they start. syncLock is held for each, and guards lastSyncRead.
	syncReadCount atomic.Uint64
	syncLock      *semaphore.Weighted
	lastSyncRead  syncRead
}

// syncRead describes the catalog in etcd at the time of one read.
type syncRead struct {
	number, term                          uint64
	revision, lastWriteRevision, keyCount int64
}

// OpenCatalog waits until the cluster is bootstrapped and its catalog is listed. The catalog follows
// changes until the Store is closed.
func (s *Store) OpenCatalog(ctx context.Context) (*Catalog, error) {
	catalog := &Catalog{store: s, syncLock: semaphore.NewWeighted(1)}
	catalog.current.Store(buildState(nil, 0))
	s.etcd.background.Go(func() { s.etcd.followPrefix(s.etcd.lifetime, catalogPrefix, catalog) })
	state, err := catalog.WaitUntil(ctx, func(state *CatalogState) bool { return state.ClusterID != "" })
	if err != nil {
		return nil, fmt.Errorf("wait for a bootstrapped cluster: %w", err)
	}
	if err := checkFeatureVersion(state.FeatureVersion); err != nil {
		return nil, err
	}
	if s.localCopy != nil {
		if err := s.localCopy.startFollowing(state.ClusterID); err != nil {
			return nil, err
		}
	}
	return catalog, nil
}

// GetState returns the latest state received. It costs one atomic load.
func (c *Catalog) GetState() *CatalogState {
	return c.current.Load()
}

// Sync returns a state that includes every change committed before the call. Later calls of
// GetState return one at least as recent.
func (c *Catalog) Sync(ctx context.Context) (*CatalogState, error) {
	read, err := c.shareSyncRead(SkipConfirmation(ctx))
	if err != nil {
		return nil, err
	}
	if err := c.store.etcd.confirmTerm(ctx, read.term); err != nil {
		return nil, err
	}
	// Manifest commits advance the revision without a catalog event, so a state may never reach the
	// read's revision. Only deletions can follow the newest write, and each lowers the key count.
	return c.WaitUntil(ctx, func(state *CatalogState) bool {
		return state.Revision >= read.revision || state.Revision >= read.lastWriteRevision && state.keyCount == read.keyCount
	})
}

// shareSyncRead returns a read that started after the call. etcd visits every catalog key for it, so any number of
// concurrent calls share at most two.
func (c *Catalog) shareSyncRead(ctx context.Context) (syncRead, error) {
	startedCount := c.syncReadCount.Load()
	if err := c.syncLock.Acquire(ctx, 1); err != nil {
		return syncRead{}, fmt.Errorf("meta nodes did not answer: %w", err)
	}
	defer c.syncLock.Release(1)
	if c.lastSyncRead.number > startedCount {
		return c.lastSyncRead, nil
	}
	number := c.syncReadCount.Add(1)
	// etcd filters before it sorts. Count includes the keys that it filters out.
	options := append(clientv3.WithLastRev(), clientv3.WithKeysOnly(), clientv3.WithMinModRev(c.GetState().Revision+1))
	newest, err := c.store.etcd.readRange(ctx, catalogPrefix, options...)
	if err != nil {
		return syncRead{}, err
	}
	if newest.Count == 0 {
		return syncRead{}, fmt.Errorf("catalog is empty at revision %d", newest.Header.Revision)
	}
	c.lastSyncRead = syncRead{number: number, term: newest.Header.RaftTerm, revision: newest.Header.Revision, keyCount: newest.Count}
	if len(newest.Kvs) > 0 {
		c.lastSyncRead.lastWriteRevision = newest.Kvs[0].ModRevision
	}
	return c.lastSyncRead, nil
}

// WaitUntil returns the first state, starting with the current one, that is seen to satisfy condition.
func (c *Catalog) WaitUntil(ctx context.Context, condition func(*CatalogState) bool) (*CatalogState, error) {
	for {
		state := c.GetState()
		if condition(state) {
			return state, nil
		}
		select {
		case <-state.Changed():
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-c.store.etcd.lifetime.Done():
			return nil, ErrClosed
		}
	}
}

func (c *Catalog) applyListing(pairs []*mvccpb.KeyValue, revision int64) {
	c.entries = make(map[string]catalogEntry, len(pairs))
	for _, pair := range pairs {
		c.putEntry(pair)
	}
	c.publishState(revision)
}

func (c *Catalog) applyEvents(events []*clientv3.Event, revision int64) {
	for _, event := range events {
		if event.Type == clientv3.EventTypeDelete {
			delete(c.entries, string(event.Kv.Key))
		} else {
			c.putEntry(event.Kv)
		}
	}
	c.publishState(revision)
}

func (c *Catalog) putEntry(pair *mvccpb.KeyValue) {
	key := string(pair.Key)
	entry, err := decodeCatalogEntry(key, pair.Value, pair.CreateRevision, pair.ModRevision)
	if err != nil {
		c.store.etcd.logger.Error("ignoring an undecodable catalog key", "key", key, "error", err)
		entry = ignoreEntry
	}
	c.entries[key] = entry
}

func (c *Catalog) publishState(revision int64) {
	c.store.etcd.endpoints.membersMayDiffer.Store(true)
	close(c.current.Swap(buildState(c.entries, revision)).changed)
}
