package indexer

import (
	"context"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// Collection does a node's index work for one collection.
type Collection struct {
	*Indexer
	schema     *metapb.Collection
	goroutines sync.WaitGroup

	// mutex guards the fields below and the writers of each shard.
	mutex     sync.Mutex
	shards    map[*Shard]bool
	codebooks map[uint64]*activeCodebook
}

// NewCollection returns the state of a collection, which does nothing until Run.
func (x *Indexer) NewCollection(schema *metapb.Collection) *Collection {
	return &Collection{Indexer: x, schema: schema, shards: map[*Shard]bool{}, codebooks: map[uint64]*activeCodebook{}}
}

// Run follows the collection's index until ctx ends. Nothing is written after it has returned.
func (c *Collection) Run(ctx context.Context) {
	defer c.goroutines.Wait()
	defer c.setCodebooks(ctx, nil)
	var build keyedTask[buildKey]
	var recording keyedTask[settingKey]
	var cleanup keyedTask[bool]
	var publication keyedTask[uint64]
	for {
		state := c.Catalog.GetState()
		index := state.Indexes[c.schema.Id]
		c.setCodebooks(ctx, listCodebooks(index))
		isLeader := c.isLeader(state)
		build.update(ctx, &c.goroutines, isLeader && isBuilding(index), getBuildKey(index), func(ctx context.Context) { c.buildIndex(ctx, index) })
		recording.update(ctx, &c.goroutines, isLeader, getSettingKey(index), func(ctx context.Context) { c.recordSetting(ctx, state) })
		cleanup.update(ctx, &c.goroutines, isLeader, true, c.collectCodebooks)
		isDelayOutdated := index != nil && index.PurgeDelayNs != c.getIndexPurgeDelay() && state.FeatureVersion >= feature.Version4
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

// listCodebooks returns the codebooks that index, which may be nil, refers to.
func listCodebooks(index *metapb.Index) []*metapb.Codebook {
	return slices.DeleteFunc([]*metapb.Codebook{index.GetCodebook(), index.GetNextCodebook()}, func(codebook *metapb.Codebook) bool { return codebook == nil })
}

func containsCodebook(codebooks []*metapb.Codebook, id uint64) bool {
	return slices.ContainsFunc(codebooks, func(codebook *metapb.Codebook) bool { return codebook.Id == id })
}

// setCodebooks runs one file writer for each pair of an open shard and one of references.
func (c *Collection) setCodebooks(ctx context.Context, references []*metapb.Codebook) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, codebook := range c.codebooks {
		if !containsCodebook(references, id) {
			codebook.cancel()
			delete(c.codebooks, id)
		}
	}
	for _, reference := range references {
		if c.codebooks[reference.Id] == nil {
			c.codebooks[reference.Id] = c.activateCodebook(ctx, reference)
			for shard := range c.shards {
				shard.startWriterLocked(c.codebooks[reference.Id])
			}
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
