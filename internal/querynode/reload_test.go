package querynode

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// segmentCountingStore counts the reads of segments.
type segmentCountingStore struct {
	objectstore.Store
	readCount atomic.Int64
}

func (s *segmentCountingStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if strings.HasSuffix(key, ".arrow") {
		s.readCount.Add(1)
	}
	return s.Store.Get(ctx, key)
}

// startWithSegments starts a node that has downloaded one segment of each shard.
func startWithSegments(t *testing.T) (*fixture, *segmentCountingStore) {
	f := newFixture(t)
	store := &segmentCountingStore{Store: f.objects}
	f.objects = store
	for shardIndex := range uint32(testShardCount) {
		for keyIndex := range 100 {
			f.insertRow(makeKey(shardIndex, keyIndex), float32(keyIndex))
		}
		f.sealShard(shardIndex)
	}
	f.startNode().requireCurrentRows()
	require.EqualValues(t, testShardCount, store.readCount.Load())
	return f, store
}

func (f *fixture) createTrainedIndex() {
	trainer, random := ivf.NewTrainer(newSpace(f.schema), 1, 1), rand.New(rand.NewPCG(1, 1))
	for range 300 {
		values := make([]float32, testDimension)
		for index := range values {
			values[index] = random.Float32()
		}
		trainer.AddRow(values)
	}
	codebook, err := trainer.Train(f.t.Context(), 1)
	require.NoError(f.t, err)
	reference, err := indexfile.StoreCodebook(f.t.Context(), f.objects, f.schema.Id, codebook.Encode())
	require.NoError(f.t, err)
	reference.ListCount, reference.RowCount = uint32(codebook.ListCount()), 200
	require.NoError(f.t, f.meta.Catalog.CreateIndex(f.t.Context(), f.schema.Id, 0.95))
	require.NoError(f.t, f.meta.Store.UpdateIndex(f.t.Context(), f.schema.Id, func(index *metapb.Index) bool {
		index.Codebook = reference
		return true
	}))
}

func (f *fixture) waitForLists(isServing bool) {
	f.t.Helper()
	f.waitUntil("the lists start or stop serving", func() bool { return f.node.getAssignment()[f.schema.Id].indexes.vectors.IsServing() == isServing })
}

// waitForCodes waits until each cached file has the exact search's codes, or only the checksums of its vectors.
func (f *fixture) waitForCodes(hasCodes bool) {
	f.t.Helper()
	space := newSpace(f.schema)
	space.OmitsCodes = !hasCodes
	f.waitUntil("the cached files have the expected codes", func() bool {
		paths := f.listCacheFiles()
		for shardIndex, path := range paths[:min(len(paths), testShardCount)] {
			entry := f.manifests[shardIndex].Segments[0]
			minSize := entry.Size + int64(replica.GetBatchCodeSize(space, int(entry.RowCount)))
			if info, err := os.Stat(path); err != nil || info.Size() < minSize || info.Size() >= minSize+64 {
				return false
			}
		}
		return len(paths) == testShardCount
	})
}

func TestChangesOfTheIndexDownloadNoSegment(t *testing.T) {
	f, store := startWithSegments(t)
	// A view of the first load must stay intact while the codes change.
	view, _ := f.getShard(0).acquireReplicaView()
	defer view.Release()
	for range 2 {
		f.createTrainedIndex()
		f.waitForLists(true)
		f.waitForCodes(false)

		// Key indexes that fill their limit evict the lists.
		const otherCollectionID = 1
		f.node.memory.addKeyIndexBytes(otherCollectionID, f.node.memory.keyIndexLimit)
		f.waitForLists(false)
		f.node.memory.addKeyIndexBytes(otherCollectionID, -f.node.memory.keyIndexLimit)
		f.waitForLists(true)

		require.NoError(t, f.meta.Catalog.DropIndex(t.Context(), f.schema.Id))
		f.waitForLists(false)
		f.waitForCodes(true)
		f.requireCurrentRows()
	}
	f.node.cache.ScrubMappings(t.Context(), 1<<30, func(_ shard.ID, corruption error) { require.NoError(t, corruption) })
	require.EqualValues(t, testShardCount, store.readCount.Load())
}

// firstSegmentStore fails the reads of all but the first segment of each shard.
type firstSegmentStore struct{ objectstore.Store }

func (s firstSegmentStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if strings.HasSuffix(key, ".arrow") && !strings.Contains(key, "seal-000000000000-") {
		return nil, io.ErrUnexpectedEOF
	}
	return s.Store.Get(ctx, key)
}

// A first load that fails because the codes fill the disk must drop them once an index makes them unnecessary.
func TestUnfinishedFirstLoadDropsItsCodes(t *testing.T) {
	f := newFixture(t)
	f.objects = firstSegmentStore{f.objects}
	for shardIndex := range uint32(testShardCount) {
		for keyIndex := range 200 {
			if f.insertRow(makeKey(shardIndex, keyIndex), float32(keyIndex)); keyIndex%100 == 99 {
				f.sealShard(shardIndex)
			}
		}
	}
	f.startNode()
	f.waitForCodes(true)
	f.createTrainedIndex()
	f.waitForCodes(false)
}

func TestRestartsDownloadNoSegment(t *testing.T) {
	f, store := startWithSegments(t)
	f.stopNode()
	f.createTrainedIndex()
	_, err := f.meta.Catalog.Sync(t.Context())
	require.NoError(t, err)
	for restartCount := range 100 {
		f.startNode().waitForLists(true)
		require.Len(t, f.getCoveredShards(f.selectHeads(testTimeout)), testShardCount)
		f.waitForCodes(false)
		if restartCount%2 == 1 {
			// The goroutines of a node that stops end in any order, so its lists can close while its loaders run.
			f.node.getAssignment()[f.schema.Id].indexes.vectors.Stop()
			require.Len(t, f.getCoveredShards(f.selectHeads(testTimeout)), testShardCount)
		}
		f.stopNode()
		require.EqualValues(t, testShardCount, store.readCount.Load(), "after %d restarts", restartCount)
	}
}
