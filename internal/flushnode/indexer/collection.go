package indexer

import (
	"context"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Collection does a node's index work for one collection.
type Collection struct {
	*Indexer
	schema     *metapb.Collection
	goroutines sync.WaitGroup

	// mutex guards the fields below and the writers of each shard.
	mutex  sync.Mutex
	shards map[*Shard]bool
	// codebook is nil while the index has none.
	codebook *activeCodebook
}

// NewCollection returns the state of a collection, which does nothing until Run.
func (x *Indexer) NewCollection(schema *metapb.Collection) *Collection {
	return &Collection{Indexer: x, schema: schema, shards: map[*Shard]bool{}}
}

// Run follows the collection's index until ctx ends. Nothing is written after it has returned.
func (c *Collection) Run(ctx context.Context) {
	defer c.goroutines.Wait()
	defer c.setActiveCodebook(ctx, nil)
	var build keyedTask[buildKey]
	var recording keyedTask[settingKey]
	var cleanup keyedTask[bool]
	var publication, requests keyedTask[uint64]
	for {
		state := c.Catalog.GetState()
		index := state.Indexes[c.schema.Id]
		c.setActiveCodebook(ctx, index.GetCodebook())
		isLeader := c.isLeader(state)
		build.update(ctx, &c.goroutines, isLeader && isBuilding(index), getBuildKey(index), func(ctx context.Context) { c.buildIndex(ctx, index) })
		requests.update(ctx, &c.goroutines, isLeader && index != nil && !c.hasLiveQueryReplica(state), index.GetId(), c.requestTrainings)
		recording.update(ctx, &c.goroutines, isLeader, getSettingKey(index), func(ctx context.Context) { c.recordSetting(ctx, state) })
		cleanup.update(ctx, &c.goroutines, isLeader, true, c.collectCodebooks)
		isDelayOutdated := index != nil && index.PurgeDelayNs != c.getIndexPurgeDelay()
		publication.update(ctx, &c.goroutines, isLeader && isDelayOutdated, index.GetId(), c.publishPurgeDelay)
		select {
		case <-state.Changed():
		case <-ctx.Done():
			return
		}
	}
}

// getIndexPurgeDelay returns the node's value of metapb.Index.PurgeDelayNs.
func (c *Collection) getIndexPurgeDelay() int64 {
	if c.PurgeDelay >= metapb.MaxIndexPurgeDelay {
		return 0
	}
	return int64(c.PurgeDelay)
}

// publishPurgeDelay tells the query nodes how long their lists may keep the entries of deleted rows.
func (c *Collection) publishPurgeDelay(ctx context.Context) {
	c.retryOperation(ctx, "publish_purge_delay", c.schema.Name, func(ctx context.Context) error {
		return c.Metadata.UpdateIndex(ctx, c.schema.Id, func(index *metapb.Index) bool {
			isChanged := index.PurgeDelayNs != c.getIndexPurgeDelay()
			index.PurgeDelayNs = c.getIndexPurgeDelay()
			return isChanged
		})
	})
}

// isLeader reports whether this node does the work that belongs to no shard. Two nodes may briefly both do so.
func (c *Collection) isLeader(state *metastore.CatalogState) bool {
	shards := state.Placements[c.schema.Id].GetShards()
	return len(shards) > 0 && shards[0].FlushNode == c.NodeName
}

// setActiveCodebook runs one file writer for each open shard, unless reference is nil.
func (c *Collection) setActiveCodebook(ctx context.Context, reference *metapb.Codebook) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.codebook != nil && c.codebook.reference.Id != reference.GetId() {
		c.codebook.cancel()
		c.codebook = nil
	}
	if c.codebook == nil && reference != nil {
		c.codebook = c.activateCodebook(ctx, reference)
		for shard := range c.shards {
			shard.startWriterLocked(c.codebook)
		}
	}
}

// keyedTask is a goroutine that is replaced when its key changes.
type keyedTask[Key comparable] struct {
	key Key
	// cancel is nil unless the task was started for key.
	cancel context.CancelFunc
}

func (t *keyedTask[Key]) update(ctx context.Context, goroutines *sync.WaitGroup, isNeeded bool, key Key, run func(context.Context)) {
	if t.cancel != nil && (!isNeeded || key != t.key) {
		t.cancel()
		t.cancel = nil
	}
	if t.cancel == nil && isNeeded {
		ctx, t.cancel = context.WithCancel(ctx)
		t.key = key
		goroutines.Go(func() { run(ctx) })
	}
}
