package restore

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/completeness"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const modelShardCount = 2

// objectMap is the content of a store, by key.
type objectMap map[string][]byte

func (objects objectMap) inspect(t require.TestingT, config Config) (*sourcePlan, error) {
	config.Source, config.Concurrency = objectstore.NewMemory(), 2
	for key, data := range objects {
		require.NoError(t, objectstore.CreateFromBytes(context.Background(), config.Source, key, data))
	}
	return inspectSource(context.Background(), config)
}

// modelCluster writes a bucket as flush nodes do, and keeps its content after every change. The index of a state is its time.
type modelCluster struct {
	objectstore.Store
	t require.TestingT
	// createMutex serializes the goroutines of a Writer.
	createMutex sync.Mutex
	states      []objectMap
	// writers stand for two flush nodes.
	writers     [2]*completeness.Writer
	revision    int64
	collections map[uint64]*metapb.Collection
	manifests   map[shard.ID]manifest.Manifest
	// acknowledgementTimes holds the time at which each position of a shard was acknowledged.
	acknowledgementTimes map[shard.ID][]int64
	flushes              []modelFlush
	dropTimes            map[uint64]int64
	// settings holds the catalog's fields that describe settings.
	settings metastore.CatalogState
}

type modelFlush struct {
	collectionID          uint64
	startTime, returnTime int64
}

func newModelCluster(t require.TestingT, version feature.Version) *modelCluster {
	c := &modelCluster{
		Store: objectstore.NewMemory(), t: t, states: []objectMap{{}}, collections: map[uint64]*metapb.Collection{},
		manifests: map[shard.ID]manifest.Manifest{}, acknowledgementTimes: map[shard.ID][]int64{}, dropTimes: map[uint64]int64{},
	}
	c.writers = [2]*completeness.Writer{completeness.NewWriter(c, c, func() {}), completeness.NewWriter(c, c, func() {})}
	require.NoError(t, bucket.Claim(context.Background(), c, "cluster", version, c))
	c.states = c.states[len(c.states)-1:]
	return c
}

func (c *modelCluster) GetBucketID(context.Context) (string, error) { return "", nil }

func (c *modelCluster) RegisterBucketID(_ context.Context, bucketID string) (string, error) {
	return bucketID, nil
}

func (c *modelCluster) ListManifests(_ context.Context, collectionID uint64) (map[uint32]manifest.Manifest, error) {
	manifests := map[uint32]manifest.Manifest{}
	for index := range uint32(modelShardCount) {
		manifests[index] = c.manifests[shard.ID{Collection: collectionID, Index: index}]
	}
	return manifests, nil
}

func (c *modelCluster) getTime() int64 { return int64(len(c.states) - 1) }

func (c *modelCluster) getObjects() objectMap { return maps.Clone(c.states[c.getTime()]) }

func (c *modelCluster) Create(ctx context.Context, key string, write func(io.Writer) error) (err error) {
	c.createMutex.Lock()
	defer c.createMutex.Unlock()
	if err = c.Store.Create(ctx, key, write); err == nil {
		next := c.getObjects()
		next[key], err = objectstore.ReadAll(ctx, c.Store, key)
		c.states = append(c.states, next)
	}
	return err
}

func (c *modelCluster) Delete(ctx context.Context, key string) error {
	next := c.getObjects()
	delete(next, key)
	c.states = append(c.states, next)
	return c.Store.Delete(ctx, key)
}

func (c *modelCluster) DeleteAll(ctx context.Context, prefix string) error {
	for _, key := range c.getObjects().listKeys(prefix) {
		require.NoError(c.t, c.Delete(ctx, key))
	}
	return nil
}

func (objects objectMap) listKeys(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

func (c *modelCluster) getCatalogState() *metastore.CatalogState {
	state := c.settings
	state.Revision, state.CollectionsRevision, state.Collections = c.revision, c.revision, c.collections
	return &state
}

func (c *modelCluster) createCollection(name string) uint64 {
	c.revision++
	collection := &metapb.Collection{Id: uint64(c.revision), Name: name, Dimension: 1, ShardCount: modelShardCount}
	c.collections[collection.Id] = collection
	require.NoError(c.t, bucket.WriteSchema(context.Background(), c, collection, c.revision))
	return collection.Id
}

// unlistCollection is the first half of a drop.
func (c *modelCluster) unlistCollection(id uint64) {
	c.revision++
	delete(c.collections, id)
	require.NoError(c.t, c.writers[1].WriteCatalog(context.Background(), c.getCatalogState()))
	c.dropTimes[id] = c.getTime()
}

func (c *modelCluster) dropCollection(id uint64) {
	c.unlistCollection(id)
	require.NoError(c.t, bucket.DeleteCollection(context.Background(), c, id))
}

// writeSegment stores one row for each of the last rowCount positions of id.
func (c *modelCluster) writeSegment(shardID shard.ID, id manifest.SegmentID, rowCount uint64) manifest.Segment {
	entry, err := bucket.Shard{Store: c, ID: shardID, Dimension: 1}.CreateSegment(context.Background(), id, func(writer *segment.Writer) error {
		for position := id.End - rowCount + 1; position <= id.End; position++ {
			require.NoError(c.t, writer.Append(position, record.Row{Key: fmt.Append(nil, position), Vector: make([]byte, 4)}))
		}
		return nil
	})
	require.NoError(c.t, err)
	return entry
}

func (c *modelCluster) sealRows(shardID shard.ID, rowCount uint64) {
	current := c.manifests[shardID]
	c.acknowledgementTimes[shardID] = append(c.acknowledgementTimes[shardID], slices.Repeat([]int64{c.getTime()}, int(rowCount))...)
	c.manifests[shardID] = current.AppendSeal(c.writeSegment(shardID, manifest.SegmentID{Start: current.Checkpoint, End: current.Checkpoint + rowCount}, rowCount))
}

// compactShard merges all segments into one that drops rows, stores a manifest copy, and deletes the garbage.
func (c *modelCluster) compactShard(shardID shard.ID) {
	current := c.manifests[shardID]
	if current.Checkpoint == 0 {
		return
	}
	garbageKeys := c.getObjects().listKeys(manifest.GetShardPrefix(shardID))
	output := c.writeSegment(shardID, manifest.SegmentID{End: current.Checkpoint, Epoch: 1, Sequence: current.Version}, 1)
	current.Epoch = 1
	c.manifests[shardID] = current.ReplaceSegments(0, len(current.Segments), output)
	require.NoError(c.t, bucket.Shard{Store: c, ID: shardID}.WriteManifestCopy(context.Background(), c.manifests[shardID]))
	for _, key := range garbageKeys {
		require.NoError(c.t, c.Delete(context.Background(), key))
	}
}

func (c *modelCluster) flushCollection(id uint64, writerIndex int) {
	startTime, checkpoints := c.getTime(), make([]uint64, modelShardCount)
	for index := range checkpoints {
		checkpoints[index] = c.manifests[shard.ID{Collection: id, Index: uint32(index)}].Checkpoint
	}
	require.NoError(c.t, c.writers[writerIndex].WriteRecord(context.Background(), c.getCatalogState(), id, checkpoints, startTime))
	c.flushes = append(c.flushes, modelFlush{id, startTime, c.getTime()})
}

// runRandomSteps delays the deletions of superseded records past any number of other steps.
func (c *modelCluster) runRandomSteps(t *rapid.T) {
	var supersededKeys []string
	for range rapid.IntRange(1, 30).Draw(t, "step count") {
		name := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name")
		shardID := shard.ID{Index: rapid.Uint32Range(0, modelShardCount-1).Draw(t, "shard")}
		for id, collection := range c.collections {
			if collection.Name == name {
				shardID.Collection = id
			}
		}
		if shardID.Collection == 0 {
			shardID.Collection = c.createCollection(name)
		}
		switch rapid.SampledFrom([]string{"seal", "seal", "seal", "flush", "flush", "compact", "supersede", "delete", "drop"}).Draw(t, "step") {
		case "seal":
			c.sealRows(shardID, 2)
		case "flush":
			c.flushCollection(shardID.Collection, int(shardID.Index))
		case "compact":
			c.compactShard(shardID)
		case "supersede":
			keys, err := c.writers[shardID.Index].SupersedeRecords(context.Background(), c.collections[shardID.Collection])
			require.NoError(t, err)
			catalogKeys, err := c.writers[shardID.Index].ListSupersededCatalogs(context.Background())
			require.NoError(t, err)
			supersededKeys = slices.Concat(supersededKeys, keys, catalogKeys)
		case "delete":
			for _, key := range supersededKeys {
				require.NoError(t, c.Delete(context.Background(), key))
			}
			supersededKeys = nil
		case "drop":
			c.dropCollection(shardID.Collection)
		}
	}
}

// requireTrueTimes checks that each collection of plan holds every write that was acknowledged before the time that it reports.
func (c *modelCluster) requireTrueTimes(plan *sourcePlan) (completeTimes map[uint64]int64) {
	completeTimes = map[uint64]int64{}
	for _, collection := range plan.collections {
		completeTimes[collection.schema.ID] = collection.record.CompleteUnixMillis
		for index, segments := range collection.segments {
			var end uint64
			if len(segments) > 0 {
				end = segments[len(segments)-1].End
			}
			require.NoError(c.t, manifest.Manifest{Checkpoint: end, Segments: segments}.Validate())
			if missing := c.acknowledgementTimes[collection.getShard(nil, index).ID][end:]; len(missing) > 0 {
				require.GreaterOrEqual(c.t, missing[0], collection.record.CompleteUnixMillis)
			}
		}
	}
	return completeTimes
}

// requireTruePlan also checks that plan, of the state at startTime, reflects every earlier flush and drop.
func (c *modelCluster) requireTruePlan(plan *sourcePlan, startTime int64) {
	completeTimes := c.requireTrueTimes(plan)
	for _, flush := range c.flushes {
		if _, isDropped := c.dropTimes[flush.collectionID]; flush.returnTime <= startTime && !isDropped {
			require.Contains(c.t, completeTimes, flush.collectionID)
			require.GreaterOrEqual(c.t, completeTimes[flush.collectionID], flush.startTime)
		}
	}
	for id, dropTime := range c.dropTimes {
		if dropTime <= startTime {
			require.NotContains(c.t, completeTimes, id)
		}
	}
}
