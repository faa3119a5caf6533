package indexer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

const (
	testDimension = 8
	testNodeName  = "flush-0"
	testTimeout   = time.Minute
)

// fixture is a collection with an index, whose segments and manifests the test writes as the shard owners would.
type fixture struct {
	*metatest.Server
	t      *testing.T
	schema *metapb.Collection
	// store has no faults.
	store    objectstore.Store
	storeURL string
	// logs holds each shard's rows by position minus 1.
	logs      [][]record.Row
	manifests []manifest.Manifest
	// keys caches the keys of the compactions' inputs and outputs, if the test sets it.
	keys     *compaction.KeyCache
	nodes    []*testNode
	sequence uint64
	// offeredSize, if not 0, is the size of each write buffer that sealRows offers.
	offeredSize int64
}

// testNode is an Indexer that owns every shard.
type testNode struct {
	*Indexer
	shards       []*Shard
	failureCount atomic.Int64
	stop         func()
}

func newFixture(t *testing.T, shardCount uint32) *fixture {
	return newFixtureInStore(t, shardCount, "file://"+t.TempDir())
}

func newFixtureInStore(t *testing.T, shardCount uint32, storeURL string) *fixture {
	t.Parallel()
	f := &fixture{Server: metatest.Start(t), t: t, storeURL: storeURL, logs: make([][]record.Row, shardCount)}
	f.keys = compaction.NewKeyCache(nil)
	var err error
	f.store, err = objectstore.Open(f.storeURL, nil)
	require.NoError(t, err)
	f.schema, err = f.Catalog.CreateCollection(t.Context(), &metapb.Collection{Name: "photos", Dimension: testDimension, Metric: metapb.Metric_METRIC_L2, ShardCount: shardCount}, nil)
	require.NoError(t, err)
	placement := &metapb.Placement{}
	for shardIndex := range shardCount {
		placement.Shards = append(placement.Shards, &metapb.ShardPlacement{FlushNode: testNodeName})
		current, err := f.Store.FenceShard(t.Context(), f.getShardID(int(shardIndex)), testNodeName)
		require.NoError(t, err)
		f.manifests = append(f.manifests, current)
	}
	f.PutPlacement(t, f.schema.Id, placement)
	require.NoError(t, f.Catalog.CreateIndex(t.Context(), f.schema.Id, 0.95))
	return f
}

func (f *fixture) getShardID(shardIndex int) shard.ID {
	return shard.ID{Collection: f.schema.Id, Index: uint32(shardIndex)}
}

func (f *fixture) getObjects(shardIndex int) bucket.Shard {
	return bucket.Shard{Store: f.store, ID: f.getShardID(shardIndex), Dimension: testDimension, FeatureVersion: feature.Latest}
}

// startNode applies each of changes to the node's configuration.
func (f *fixture) startNode(changes ...func(*Config)) *testNode {
	node, injector := &testNode{}, &faults.Injector{}
	store, err := objectstore.Open(f.storeURL, injector)
	require.NoError(f.t, err)
	config := Config{
		ReadErasureClock: time.Now,
		NodeName:         testNodeName, Store: store, Catalog: f.Catalog, Metadata: f.Store, Logger: slog.New(slog.DiscardHandler), Faults: injector,
		SealCollection: func(context.Context, *metapb.Collection) error { return nil },
		ReportFailure: func(ctx context.Context, operation, subject string, err error) {
			if ctx.Err() == nil && node.failureCount.Add(1) <= 5 {
				f.t.Log(operation, subject, err)
			}
		},
		CoreCount: 4, MemoryLimit: 1 << 30, GracePeriod: time.Hour, IdleInterval: time.Hour, TrainingRowCount: 1 << 30,
	}
	for _, change := range changes {
		change(&config)
	}
	node.Indexer = New(config)
	ctx, cancel := context.WithCancel(context.Background())
	collection := node.NewCollection(f.schema)
	for shardIndex, current := range f.manifests {
		node.shards = append(node.shards, collection.OpenShard(ctx, uint32(shardIndex), current, f.keys))
	}
	var running sync.WaitGroup
	running.Go(func() { collection.Run(ctx) })
	node.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		assert.Zero(f.t, node.Counters.MissingRows.Load())
		assert.True(f.t, node.retainedBytes.TryAcquire(node.getRetentionLimit()), "a write buffer is still retained")
	})
	f.t.Cleanup(node.stop)
	f.nodes = append(f.nodes, node)
	return node
}

func withFaults(rules ...faults.Rule) func(*Config) {
	return func(config *Config) { config.Faults.SetRules(rules...) }
}

func withShortIntervals(config *Config) {
	config.GracePeriod, config.IdleInterval = 20*time.Millisecond, 50*time.Millisecond
}

// generateRows returns inserts of the keys [first, end). Component 0 of a vector is its key, and component 1 is version.
func generateRows(first, end, version int) (rows []record.Row) {
	for key := first; key < end; key++ {
		random, vector := rand.New(rand.NewPCG(uint64(key), uint64(version))), []float32{float32(key), float32(version)}
		for len(vector) < testDimension {
			vector = append(vector, 1000*random.Float32())
		}
		rows = append(rows, record.Row{Key: fmt.Append(nil, key), Vector: arrow.GetBytes(vector)})
	}
	return rows
}

func generateDeletes(first, end int) (rows []record.Row) {
	for key := first; key < end; key++ {
		rows = append(rows, record.Row{Key: fmt.Append(nil, key), Deleted: true})
	}
	return rows
}

// sealRows commits one seal. If isOffered is set, the nodes receive its write buffer.
func (f *fixture) sealRows(shardIndex int, isOffered bool, rows []record.Row) {
	start := f.manifests[shardIndex].Checkpoint
	visitRows := func(visit func(uint64, record.Row) error) error {
		for index, row := range rows {
			if err := visit(start+uint64(index)+1, row); err != nil {
				return err
			}
		}
		return nil
	}
	seal, err := f.getObjects(shardIndex).CreateSegment(f.t.Context(), manifest.SegmentID{Start: start, End: start + uint64(len(rows))},
		func(writer *segment.Writer) error { return visitRows(writer.Append) })
	require.NoError(f.t, err)
	f.logs[shardIndex] = append(f.logs[shardIndex], rows...)
	for _, node := range f.nodes {
		if isOffered {
			node.shards[shardIndex].OfferSeal(seal, visitRows, cmp.Or(f.offeredSize, seal.Size))
		}
	}
	f.commitManifest(shardIndex, f.manifests[shardIndex].AppendSeal(seal))
}

// fillShards gives each shard two seals of rowCount/2 rows, with keys that no other shard has.
func (f *fixture) fillShards(rowCount int) {
	for shardIndex := range f.manifests {
		first := shardIndex * rowCount
		f.sealRows(shardIndex, false, generateRows(first, first+rowCount/2, 0))
		f.sealRows(shardIndex, false, generateRows(first+rowCount/2, first+rowCount, 0))
	}
}

func (f *fixture) compactSegments(shardIndex, first, limit int) {
	ctx, current, objects := f.t.Context(), f.manifests[shardIndex], compaction.Store{Objects: f.getObjects(shardIndex), Keys: f.keys}
	job := compaction.Job{Segments: current.Segments, Window: compaction.Window{First: first, Limit: limit}, Exhaustive: true, MemoryLimit: 1 << 20}
	selection, err := job.SelectRows(ctx, objects)
	require.NoError(f.t, err)
	f.sequence++
	id := manifest.SegmentID{Start: current.Segments[first].Start, End: current.Segments[limit-1].End, Epoch: current.Epoch, Sequence: f.sequence}
	output, err := objects.CreateSegment(ctx, id, func(writer *segment.Writer) error { return selection.VisitRows(ctx, objects, writer.Append) })
	require.NoError(f.t, err)
	f.commitManifest(shardIndex, current.ReplaceSegments(first, limit, output))
}

func (f *fixture) commitManifest(shardIndex int, next manifest.Manifest) {
	require.NoError(f.t, f.Store.CommitManifest(f.t.Context(), f.getShardID(shardIndex), next))
	f.manifests[shardIndex] = next
	for _, node := range f.nodes {
		node.shards[shardIndex].SetManifest(next)
	}
}

func (f *fixture) requestTraining(liveRowCount int) {
	require.NoError(f.t, f.Store.UpdateIndex(f.t.Context(), f.schema.Id, func(index *metapb.Index) bool {
		index.TrainingRequest = &metapb.TrainingRequest{LiveRowCount: uint64(liveRowCount)}
		return true
	}))
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, testTimeout, 5*time.Millisecond, description)
}

func (f *fixture) waitForIndex(description string, condition func(*metapb.Index) bool) (index *metapb.Index) {
	f.t.Helper()
	_, err := f.Catalog.Sync(f.t.Context())
	require.NoError(f.t, err)
	f.waitUntil(description, func() bool { index = f.Catalog.GetState().Indexes[f.schema.Id]; return condition(index) })
	return index
}

func (f *fixture) waitForPromotion() *metapb.Codebook {
	f.t.Helper()
	return f.waitForIndex("the build has ended", func(index *metapb.Index) bool { return !isBuilding(index) }).Codebook
}

// listIndexKeys returns the sorted keys of all index objects.
func (f *fixture) listIndexKeys() []string {
	var keys []string
	for prefixes := []string{indexfile.GetPrefix(f.schema.Id)}; len(prefixes) > 0; prefixes = prefixes[1:] {
		listed, err := f.store.List(context.Background(), prefixes[0])
		assert.NoError(f.t, err)
		for _, key := range listed {
			if strings.HasSuffix(key, "/") {
				prefixes = append(prefixes, key)
			} else {
				keys = append(keys, key)
			}
		}
	}
	slices.Sort(keys)
	return keys
}

func (f *fixture) getFileKey(codebook *metapb.Codebook, shardIndex, segmentIndex int) string {
	files := indexfile.Shard{ID: f.getShardID(shardIndex), Layout: indexfile.Layout{CodebookID: codebook.Id}}
	return files.GetKey(f.manifests[shardIndex].Segments[segmentIndex].SegmentID)
}

// listExpectedKeys returns the sorted keys of codebook and of its files for the current manifests.
func (f *fixture) listExpectedKeys(codebook *metapb.Codebook) []string {
	keys := []string{indexfile.GetCodebookKey(f.schema.Id, codebook.Id)}
	for shardIndex, current := range f.manifests {
		for segmentIndex := range current.Segments {
			keys = append(keys, f.getFileKey(codebook, shardIndex, segmentIndex))
		}
	}
	slices.Sort(keys)
	return keys
}

func (f *fixture) waitForExactObjects(codebook *metapb.Codebook) {
	f.t.Helper()
	expected := f.listExpectedKeys(codebook)
	require.EventuallyWithT(f.t, func(t *assert.CollectT) { assert.Equal(t, expected, f.listIndexKeys()) }, testTimeout, 5*time.Millisecond)
}

// verifyFiles waits until every segment has a file, and compares each with an encoding of the logged rows.
func (f *fixture) verifyFiles(reference *metapb.Codebook) {
	f.t.Helper()
	ctx, expectedKeys := f.t.Context(), f.listExpectedKeys(reference)
	require.EventuallyWithT(f.t, func(t *assert.CollectT) { assert.Subset(t, f.listIndexKeys(), expectedKeys) }, testTimeout, 5*time.Millisecond)
	data, err := indexfile.LoadCodebook(ctx, f.store, f.schema.Id, reference)
	require.NoError(f.t, err)
	codebook, err := ivf.DecodeCodebook(data)
	require.NoError(f.t, err)
	encoder, encoded := codebook.NewEncoder(), make([]byte, codebook.EntrySize())
	for shardIndex, current := range f.manifests {
		files := indexfile.Shard{Store: f.store, ID: f.getShardID(shardIndex), Layout: getLayout(reference, codebook)}
		for _, entry := range current.Segments {
			var expected, actual []string
			reader, err := f.getObjects(shardIndex).OpenSegment(ctx, entry)
			require.NoError(f.t, err)
			require.NoError(f.t, reader.VisitKeys(func(columns *segment.KeyColumns) error {
				for _, position := range columns.Positions {
					if row := f.logs[shardIndex][position-1]; !row.Deleted {
						list := encoder.EncodeRow(arrow.GetData[float32](row.Vector), encoded)
						expected = append(expected, fmt.Sprintf("%d %d %x", position, list, encoded))
					}
				}
				return nil
			}))
			require.NoError(f.t, files.VisitBlocks(ctx, entry, func(block *indexfile.Block) error {
				for row, position := range block.Positions {
					actual = append(actual, fmt.Sprintf("%d %d %x", position, block.Lists[row], block.GetEntry(row)))
				}
				return nil
			}))
			require.Equal(f.t, expected, actual, files.GetKey(entry.SegmentID))
		}
	}
}

// corruptObject inverts the byte at a fraction of the object's size.
func (f *fixture) corruptObject(key string, fraction float64) {
	data, err := objectstore.ReadAll(f.t.Context(), f.store, key)
	require.NoError(f.t, err)
	data[int(fraction*float64(len(data)))] ^= 0xff
	require.NoError(f.t, f.store.Delete(f.t.Context(), key))
	require.NoError(f.t, objectstore.CreateFromBytes(f.t.Context(), f.store, key, data))
}
