package querynode

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait/waittest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/diskcache"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	testNodeName   = "query-0"
	testShardCount = 2
	testDimension  = 256
	testTimeout    = 2 * time.Minute
)

// fixture runs a query node against real metadata and object storage and a fake log. The test acts as flush node.
type fixture struct {
	t              *testing.T
	meta           *metatest.Server
	schema         *metapb.Collection
	log            *fakeLog
	metadataStore  metadataStore
	faults         faults.Injector
	objects        objectstore.Store
	manifests      [testShardCount]manifest.Manifest
	cacheDirectory string
	config         Config
	memoryLimit    int64
	node           *queryNode
	isReady        atomic.Bool
	stopNode       func()
	// suspendedTime is how far the wall clock has advanced without the monotonic clock.
	suspendedTime atomic.Int64
}

func (f *fixture) readClocks() clock.Instant {
	now := clock.Now()
	now.Wall += time.Duration(f.suspendedTime.Load())
	return now
}

// newFixture places every shard on the node, but does not start it.
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, meta: metatest.Start(t), cacheDirectory: t.TempDir(), config: DefaultConfig(), memoryLimit: 4 << 30}
	f.metadataStore = f.meta.Store
	var err error
	f.config.ObjectStore = "file://" + t.TempDir()
	f.objects, err = objectstore.Open(f.config.ObjectStore, &f.faults)
	require.NoError(t, err)
	f.schema, err = f.meta.Catalog.CreateCollection(t.Context(), &metapb.Collection{
		Name: "images", Dimension: testDimension, Metric: metapb.Metric_METRIC_L2, ShardCount: testShardCount,
	}, nil)
	require.NoError(t, err)
	f.log = &fakeLog{shards: make([]fakeShardLog, testShardCount)}
	for index := range f.log.shards {
		id := shard.ID{Collection: f.schema.Id, Index: uint32(index)}
		f.log.shards[index].ShardID, f.log.shards[index].Dimension, f.log.shards[index].FeatureVersion = id, testDimension, feature.Latest
		f.manifests[index], err = f.meta.Store.FenceShard(t.Context(), id, "flush-0")
		require.NoError(t, err)
	}
	serving := &metapb.ShardPlacement{QueryNodes: []string{testNodeName}}
	f.placeShards(serving, serving)
	return f
}

func (f *fixture) placeShards(placements ...*metapb.ShardPlacement) {
	f.meta.PutPlacement(f.t, f.schema.Id, &metapb.Placement{Shards: placements})
	_, err := f.meta.Catalog.Sync(f.t.Context())
	require.NoError(f.t, err)
}

func (f *fixture) startNode() *fixture {
	memory := newMemoryBudget(f.memoryLimit, int64(f.config.GrowingMemoryLimit))
	n := newQueryNode(testNodeName, f.config, promauto.With(nil), &dependencies{
		readClocks: f.readClocks,
		logger:     slog.New(slog.NewTextHandler(f.t.Output(), nil)),
		log:        f.log,
		manifests:  f.metadataStore,
		objects:    f.objects,
		cache:      diskcache.New(f.cacheDirectory, f.objects, &f.faults, memory.segmentLimit),
		memory:     memory,
		faults:     &f.faults,

		getFeatureVersion: func() feature.Version { return feature.Latest },
	})
	ctx, cancel := context.WithCancel(f.t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		n.run(ctx, f.meta.Catalog, func() { f.isReady.Store(true) })
	}()
	f.node, f.stopNode = n, func() {
		cancel()
		<-done
		require.Zero(f.t, memory.getGrowingBytes(), "a stopped node holds no chunks")
		require.Zero(f.t, memory.keyIndexBytes.Load())
		require.Zero(f.t, n.cache.GetMemoryBytes())
	}
	f.t.Cleanup(f.stopNode)
	f.waitUntil("the node has its placement", func() bool { return len(n.getAssignment()) > 0 })
	return f
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	waittest.WaitUntil(f.t, testTimeout, 2*time.Millisecond, description, condition)
}

// makeKey returns a key of shardIndex that is distinct for each keyIndex.
func makeKey(shardIndex uint32, keyIndex int) string {
	for suffix := 0; ; suffix++ {
		if key := fmt.Sprintf("key-%d-%d", keyIndex, suffix); shard.RouteKey(key, testShardCount) == shardIndex {
			return key
		}
	}
}

// makeVector returns a vector at squared distance value*value from makeVector(0).
func makeVector(value float32) []float32 {
	values := make([]float32, testDimension)
	values[0] = value
	return values
}

func (f *fixture) appendRow(row record.Row) {
	f.log.updateShard(shard.RouteKey(string(row.Key), testShardCount), func(s *fakeShardLog) { s.Append(row) })
}

func (f *fixture) insertRow(key string, value float32) {
	f.appendRow(record.Row{Key: []byte(key), Vector: vector.AsBytes(makeVector(value)), Attributes: []byte("of " + key)})
}

func (f *fixture) deleteRow(key string) { f.appendRow(record.Row{Key: []byte(key), Deleted: true}) }

func (f *fixture) uploadSegment(shardIndex uint32, id manifest.SegmentID, isStored func(uint64) bool) manifest.Segment {
	shardLog := &f.log.shards[shardIndex]
	entry, data, err := shardLog.EncodeSegment(id, isStored)
	require.NoError(f.t, err)
	require.NoError(f.t, objectstore.CreateFromBytes(f.t.Context(), f.objects, id.GetObjectKey(shardLog.ShardID), data))
	return entry
}

func (f *fixture) commitManifest(shardIndex uint32, next manifest.Manifest) {
	require.NoError(f.t, f.meta.Store.CommitManifest(f.t.Context(), f.log.shards[shardIndex].ShardID, next))
	f.manifests[shardIndex] = next
}

func (f *fixture) uploadSeal(shardIndex uint32) manifest.Segment {
	return f.uploadSegment(shardIndex, manifest.SegmentID{Start: f.manifests[shardIndex].Checkpoint, End: f.log.shards[shardIndex].Head()}, nil)
}

func (f *fixture) sealShard(shardIndex uint32) {
	f.commitManifest(shardIndex, f.manifests[shardIndex].AppendSeal(f.uploadSeal(shardIndex)))
}

// compactShard replaces all segments with one that holds only live rows.
func (f *fixture) compactShard(shardIndex uint32) {
	current, shardLog := f.manifests[shardIndex], &f.log.shards[shardIndex]
	livePositions := shardLog.Replay(current.Checkpoint)
	output := f.uploadSegment(shardIndex, manifest.SegmentID{End: current.Checkpoint, Epoch: current.Epoch, Sequence: current.Version},
		func(position uint64) bool { return livePositions[string(shardLog.GetRow(position).Key)] == position })
	f.commitManifest(shardIndex, current.ReplaceSegments(0, len(current.Segments), output))
}

func (f *fixture) getShard(shardIndex uint32) *servedShard {
	return f.node.getAssignment()[f.schema.Id].getLoader(shardIndex).shard
}

func (f *fixture) waitForHandoff(shardIndex uint32) {
	f.t.Helper()
	f.waitUntil("the latest manifest is installed", func() (isInstalled bool) {
		f.getShard(shardIndex).accessReplica(func(r *replica.Replica) { isInstalled = r.Manifest().Version == f.manifests[shardIndex].Version })
		return isInstalled
	})
}

// selectHeads selects all shards and requires every write so far.
func (f *fixture) selectHeads(timeout time.Duration) *querypb.Selection {
	selection := &querypb.Selection{CollectionId: f.schema.Id, WaitTimeoutMs: uint32(timeout.Milliseconds())}
	for shardIndex := range uint32(testShardCount) {
		selection.Shards = append(selection.Shards, shardIndex)
		f.log.updateShard(shardIndex, func(s *fakeShardLog) { selection.MinimumPositions = append(selection.MinimumPositions, s.Head()) })
	}
	return selection
}

func (f *fixture) getCoveredShards(selection *querypb.Selection) []uint32 {
	response, err := f.node.Count(f.t.Context(), &querypb.CountRequest{Selection: selection})
	require.NoError(f.t, err)
	return response.Coverage.Shards
}

// requireCurrentRows checks that a search returns exactly the live rows of the log.
func (f *fixture) requireCurrentRows() {
	f.t.Helper()
	expected, actual := make(map[string]float32), make(map[string]float32)
	for index := range f.log.shards {
		shardLog := &f.log.shards[index]
		for key, position := range shardLog.Replay(shardLog.Head()) {
			value := vector.AsFloats(shardLog.GetRow(position).Vector)[0]
			expected[key] = value * value
		}
	}
	selection := f.selectHeads(testTimeout)
	response, err := f.node.Search(f.t.Context(), &querypb.SearchRequest{Selection: selection, Vector: makeVector(0), TopK: limits.MaxTopK})
	require.NoError(f.t, err)
	require.Equal(f.t, selection.MinimumPositions, response.Coverage.AppliedPositions)
	require.Equal(f.t, len(expected), len(response.Hits))
	for _, hit := range response.Hits {
		require.Equal(f.t, "of "+hit.Key, string(hit.Attributes))
		actual[hit.Key] = hit.Distance
	}
	require.Equal(f.t, expected, actual)
	for index := 0; index < len(response.Hits); index += 1 + len(response.Hits)/8 {
		f.requireRowPassesCodes(selection, response.Hits[index])
	}
}

// requireRowPassesCodes uses a tight bound, under which a wrong quantized code would hide the row.
func (f *fixture) requireRowPassesCodes(selection *querypb.Selection, expected *querypb.Hit) {
	query := makeVector(float32(math.Sqrt(float64(expected.Distance))))
	response, err := f.node.Search(f.t.Context(), &querypb.SearchRequest{Selection: selection, Vector: query, TopK: 1000, MaxDistance: new(float32(0))})
	require.NoError(f.t, err)
	require.True(f.t, slices.ContainsFunc(response.Hits, func(hit *querypb.Hit) bool { return hit.Key == expected.Key }), expected.Key)
}

func (f *fixture) listCacheFiles() []string {
	paths, err := filepath.Glob(filepath.Join(f.cacheDirectory, "segments", "*", "*"))
	require.NoError(f.t, err)
	return paths
}
