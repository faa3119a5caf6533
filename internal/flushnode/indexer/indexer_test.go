package indexer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	clusternode "github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/disk"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

// startTrainedNode returns a node whose index has a codebook and files for rowCount rows in each shard.
func (f *fixture) startTrainedNode(rowCount int, changes ...func(*Config)) (*testNode, *metapb.Codebook) {
	f.fillShards(rowCount)
	node := f.startNode(changes...)
	f.requestTraining(rowCount * len(f.manifests))
	codebook := f.waitForPromotion()
	f.verifyFiles(codebook)
	f.waitForRowCounts(node, int64(rowCount*len(f.manifests)), 0)
	return node, codebook
}

func (f *fixture) waitForRowCounts(node *testNode, expectedEncoded, expectedCopied int64) {
	f.t.Helper()
	counters := &node.Counters
	f.waitUntil("the rows are counted", func() bool {
		return counters.EncodedRows.Load()+counters.CopiedRows.Load() >= expectedEncoded+expectedCopied && counters.MissingRows.Load() == 0
	})
	require.Equal(f.t, []int64{expectedEncoded, expectedCopied}, []int64{counters.EncodedRows.Load(), counters.CopiedRows.Load()})
}

// Releases before feature version 3 kept a trained codebook in field 4 of the index, beside its request, while they wrote its files.
func TestUnfinishedBuildOfAnEarlierReleaseIsTrainedAgain(t *testing.T) {
	f := newFixture(t, 2)
	node, codebook := f.startTrainedNode(200)
	node.stop()
	encodedCodebook, err := codebook.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, f.Store.UpdateIndex(t.Context(), f.schema.Id, func(index *metapb.Index) bool {
		index.Codebook, index.TrainingRequest = nil, &metapb.TrainingRequest{LiveRowCount: 400}
		index.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 4, protowire.BytesType), encodedCodebook))
		return true
	}))
	node = f.startNode()
	require.NotNil(t, f.waitForPromotion())
	require.EqualValues(t, 1, node.Counters.Trainings.Load())
}

func TestSampleIsUniformOverLiveRows(t *testing.T) {
	f := newFixture(t, 4)
	f.fillShards(200)
	for shardIndex := range f.manifests {
		f.sealRows(shardIndex, false, append(generateRows(200*shardIndex, 200*shardIndex+50, 1), generateDeletes(200*shardIndex+100, 200*shardIndex+200)...))
	}
	collection, manifests := f.startNode().NewCollection(f.schema), map[uint32]manifest.Manifest{}
	for shardIndex, current := range f.manifests {
		manifests[uint32(shardIndex)] = current
	}
	random := rand.New(rand.NewPCG(1, 0))
	readSample := func(rowCount int64) (versions map[int]int, err error) {
		versions = map[int]int{}
		addedRowCount, err := collection.readSample(t.Context(), manifests, rowCount, random, parallel.Workers{}, func(vector []float32) {
			versions[int(vector[0])] = int(vector[1])
		})
		require.Len(t, versions, int(addedRowCount))
		return versions, err
	}
	expected := map[int]int{}
	for key := range 800 {
		if key%200 < 100 {
			expected[key] = 1 - key%200/50
		}
	}
	actual, err := readSample(1000)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	// Each of 8 groups of 50 rows has a probability of at least 1/4 to be in a sample, so 100 samples miss one with a probability of 1e-12.
	groupCounts := map[int]int{}
	for range 100 {
		actual, err := readSample(30)
		require.NoError(t, err)
		require.Len(t, actual, 30)
		for key := range actual {
			groupCounts[key/50]++
		}
	}
	require.Len(t, groupCounts, 8)
	require.InDelta(t, 1500, groupCounts[0]+groupCounts[4]+groupCounts[8]+groupCounts[12], 200)

	f.corruptObject(f.manifests[1].Segments[0].GetObjectKey(f.getShardID(1)), 0.8)
	actual, _ = readSample(300)
	require.Len(t, actual, 300)
}

func TestTrainingFitsItsMemory(t *testing.T) {
	space := vector.Space{Dimension: 768, Metric: vector.Cosine}
	for _, liveRowCount := range []int64{1, 100_000, 10_000_000, 2_000_000_000} {
		for _, memoryLimit := range []int64{16 << 20, 256 << 20, 4 << 30} {
			listCount, sampleRowCount := chooseTrainingSize(space, liveRowCount, 0, memoryLimit)
			require.LessOrEqual(t, ivf.GetTrainingByteCount(space, listCount, sampleRowCount), memoryLimit)
			require.Positive(t, listCount)
			require.GreaterOrEqual(t, int64(sampleRowCount), min(liveRowCount, int64(minRowsPerList*listCount)))
		}
		listCount, _ := chooseTrainingSize(space, liveRowCount, 0, 64<<30)
		require.Equal(t, ivf.ChooseListCount(liveRowCount), listCount)
	}
}

func TestDefaultMemoryAdmitsTheWholeSampleOfTwoBillionRows(t *testing.T) {
	const rowCount = 2_000_000_000
	config := Config{MemoryLimit: int64(clusternode.ChooseMemoryLimit(metapb.RoleFlush, 48<<30))}
	listCount, sampleRowCount := chooseTrainingSize(vector.Space{Dimension: 768, Metric: vector.Cosine}, rowCount, 0, config.getTrainingLimit())
	require.Equal(t, ivf.ChooseListCount(rowCount), listCount)
	require.Equal(t, ivf.ChooseSampleCount(rowCount, listCount), sampleRowCount)
	require.EqualValues(t, 1<<30, Config{MemoryLimit: 4 << 30}.getTrainingLimit(), "a small node needs the rest for its buffers")
}

func TestTrainingWaitsForUnsealedRows(t *testing.T) {
	f := newFixture(t, 2)
	f.sealRows(0, false, generateRows(1000, 1010, 0))
	node := f.startNode(func(config *Config) {
		config.SealCollection = func(context.Context, *metapb.Collection) error { return errors.New("no log leader") }
	})
	f.requestTraining(410)
	f.waitUntil("a training has failed", func() bool { return node.failureCount.Load() > 0 })
	require.Zero(t, node.Counters.Trainings.Load())
	f.fillShards(200)
	require.EqualValues(t, 410, f.waitForPromotion().RowCount)
}

func TestOutdatedRequestTrainsOnTheRemainingRows(t *testing.T) {
	f := newFixture(t, 1)
	f.fillShards(400)
	f.sealRows(0, false, generateDeletes(3, 400))
	f.startNode()
	f.requestTraining(1_000_000)
	codebook := f.waitForPromotion()
	require.EqualValues(t, 3, codebook.RowCount)
	f.sealRows(0, false, generateDeletes(0, 3))
	f.requestTraining(1_000_000)
	require.Equal(t, codebook.Id, f.waitForPromotion().Id)
	f.verifyFiles(codebook)
}

func TestSealsAndCompactionsNeedNoReadOfASegment(t *testing.T) {
	f, keyDirectory := newFixture(t, 1), t.TempDir()
	f.keys = compaction.NewKeyCache(&compaction.KeyDisk{
		MaxSize: 1 << 30, MaxFileCount: 100, CreateFile: func() (compaction.File, error) { return disk.CreateUnlinkedFile(keyDirectory) },
	})
	node, codebook := f.startTrainedNode(200)
	node.Faults.SetRules(faults.Rule{Point: objectstore.FaultGet, Subject: manifest.GetShardPrefix(f.getShardID(0)), Action: faults.Fail})
	f.sealRows(0, true, append(generateRows(150, 5000, 1), generateDeletes(0, 10)...))
	f.verifyFiles(codebook)
	f.waitForRowCounts(node, 5050, 0)
	require.EqualValues(t, 4850, node.Counters.BufferedRows.Load())

	f.compactSegments(0, 1, 3)
	f.waitForRowCounts(node, 5050, 4900)
	f.compactSegments(0, 0, 2)
	f.waitForRowCounts(node, 5050, 4900+4990)
	f.verifyFiles(codebook)
	require.Zero(t, node.failureCount.Load())
}

func TestWriteBufferWaitsForNoUploadAndNoOtherJob(t *testing.T) {
	f := newFixture(t, 1)
	node, codebook := f.startTrainedNode(200)
	workerCount, uploadCount := int64(node.workerCount), int64(uploadsPerWorker*node.workerCount)
	require.NoError(t, node.workerPermits.Acquire(t.Context(), workerCount))
	defer node.workerPermits.Release(workerCount)
	require.NoError(t, node.uploadPermits.Acquire(t.Context(), uploadCount))
	defer node.uploadPermits.Release(uploadCount)
	require.NoError(t, node.sealUploadPermits.Acquire(t.Context(), uploadCount))

	// Each buffer takes over half of the limit, so it is retained only if the previous one has been released.
	f.offeredSize = node.getRetentionLimit()/2 + 1
	for first := 200; first < 500; first += 100 {
		f.sealRows(0, true, generateRows(first, first+100, 0))
		f.waitUntil("the write buffer is released", func() bool { return node.retainedBytes.TryAcquire(f.offeredSize) })
		node.retainedBytes.Release(f.offeredSize)
	}
	require.False(t, node.retainedBytes.TryAcquire(node.getRetentionLimit()), "the files that wait for their upload are not counted")
	node.sealUploadPermits.Release(uploadCount)
	f.verifyFiles(codebook)
	f.waitUntil("every seal was encoded from its buffer", func() bool { return node.Counters.BufferedRows.Load() == 300 })
}

func TestSealIsReadIfMemoryIsShort(t *testing.T) {
	f := newFixture(t, 1)
	node, codebook := f.startTrainedNode(200)
	require.True(t, node.retainedBytes.TryAcquire(node.getRetentionLimit()))
	defer node.retainedBytes.Release(node.getRetentionLimit())
	f.sealRows(0, true, generateRows(200, 300, 0))
	f.verifyFiles(codebook)
	require.Zero(t, node.Counters.BufferedRows.Load())
}

func TestCompactionEncodesOnlyWhatItsSourcesLack(t *testing.T) {
	f := newFixture(t, 1)
	node, codebook := f.startTrainedNode(200)
	f.sealRows(0, true, generateRows(200, 5200, 0))
	f.waitForRowCounts(node, 5200, 0)
	require.NoError(t, f.store.Delete(t.Context(), f.getFileKey(codebook, 0, 0)))
	f.corruptObject(f.getFileKey(codebook, 0, 2), 0.95)
	f.compactSegments(0, 0, 3)
	f.verifyFiles(codebook)
	// The first block of the corrupt file is intact.
	f.waitForRowCounts(node, 5200+100+5000-4096, 100+4096)
	require.Positive(t, node.Counters.CorruptFiles.Load())
}

func TestLostFilesAreRewrittenAndGarbageIsDeleted(t *testing.T) {
	f := newFixture(t, 2)
	_, codebook := f.startTrainedNode(200, withShortIntervals)
	retiredKey := f.getFileKey(codebook, 0, 0)
	f.sealRows(0, true, generateDeletes(0, 50))
	f.compactSegments(0, 0, 3)
	require.NoError(t, f.store.Delete(t.Context(), f.getFileKey(codebook, 1, 1)))
	f.waitForExactObjects(codebook)
	f.verifyFiles(codebook)

	// A crashed or paused writer can store these at any later time.
	for _, key := range []string{retiredKey, indexfile.GetCodebookKey(f.schema.Id, 5), f.getFileKey(&metapb.Codebook{Id: 5}, 0, 0)} {
		require.NoError(t, objectstore.CreateFromBytes(t.Context(), f.store, key, []byte("late")))
	}
	f.waitForExactObjects(codebook)

	f.requestTraining(350)
	next := f.waitForPromotion()
	require.NotEqual(t, codebook.Id, next.Id)
	f.waitForExactObjects(next)
}

func TestSuccessorDeletesADroppedIndex(t *testing.T) {
	f := newFixture(t, 2)
	node, _ := f.startTrainedNode(200)
	waitForSetting := func(expected float64) {
		f.waitUntil("the setting is recorded", func() bool {
			index, err := f.readIndexSetting(t.Context())
			return err == nil && index.GetTargetRecall() == expected
		})
	}
	waitForSetting(0.95)
	node.stop()
	require.NoError(t, f.Catalog.DropIndex(t.Context(), f.schema.Id))
	f.startNode(func(config *Config) { config.GracePeriod = 0 })
	f.waitUntil("no index object is left", func() bool { return len(f.listIndexKeys()) == 0 })
	waitForSetting(0)
}

func TestSuccessorDeletesUnusedFilesWithoutANewGracePeriod(t *testing.T) {
	f := newFixture(t, 2)
	node, codebook := f.startTrainedNode(200)
	node.stop()
	require.NoError(t, f.Catalog.DropIndex(t.Context(), f.schema.Id))
	require.Greater(t, len(f.listIndexKeys()), 1)
	f.startNode()
	f.waitUntil("only the codebook is left", func() bool {
		return slices.Equal(f.listIndexKeys(), []string{indexfile.GetCodebookKey(f.schema.Id, codebook.Id)})
	})
}

func TestFailingIndexFilesDoNotBlockThePromotion(t *testing.T) {
	for _, rule := range []faults.Rule{{Point: objectstore.FaultPut, Subject: ".index"}, {Point: objectstore.FaultList, Subject: "/0001/"}} {
		t.Run(rule.Point, func(t *testing.T) {
			f := newFixture(t, 2)
			f.fillShards(200)
			rule.Action = faults.Fail
			node := f.startNode(withFaults(rule))
			f.requestTraining(400)
			codebook := f.waitForPromotion()
			require.NotContains(t, f.listIndexKeys(), f.getFileKey(codebook, 1, 0))
			node.Faults.SetRules()
			f.verifyFiles(codebook)
		})
	}
}

func TestLostCodebookIsReplaced(t *testing.T) {
	f := newFixture(t, 1)
	node, lost := f.startTrainedNode(200)
	node.stop()
	f.corruptObject(indexfile.GetCodebookKey(f.schema.Id, lost.Id), 0.5)
	f.startNode(withShortIntervals)
	f.sealRows(0, true, generateRows(200, 300, 0))
	codebook := f.waitForIndex("the codebook is replaced", func(index *metapb.Index) bool { return index.Codebook.Id != lost.Id }).Codebook
	f.waitForExactObjects(codebook)
	f.verifyFiles(codebook)
}

func TestReplacementOfALostCodebookKeepsItsFurtherLists(t *testing.T) {
	const liveRowCount = 1_000_000
	f := newFixture(t, 1)
	lost := &metapb.Codebook{Id: 1, RowCount: liveRowCount, ListCount: 10_000, HasSecondEntries: true}
	require.NoError(t, f.Store.UpdateIndex(t.Context(), f.schema.Id, func(index *metapb.Index) bool {
		index.Codebook = lost
		return true
	}))
	node := f.startNode(func(config *Config) { config.NodeName = "without-shards" })
	require.NoError(t, node.NewCollection(f.schema).replaceLostCodebook(t.Context(), lost))
	request := f.waitForIndex("the request is visible", isBuilding).TrainingRequest
	require.True(t, request.HasSecondEntries)
	require.EqualValues(t, lost.ListCount, ivf.ClampListCount(int(request.PreferredListCount), liveRowCount))
}

func TestDeposedTrainerPublishesNothing(t *testing.T) {
	f := newFixture(t, 1)
	f.fillShards(200)
	f.requestTraining(200)
	readState := f.waitForIndex("the request is visible", isBuilding)
	node := f.startNode(withShortIntervals)
	codebook := f.waitForPromotion()
	node.Faults.SetRules(faults.Rule{Point: FaultBeforeTraining, Action: faults.Hang})
	f.requestTraining(200)

	deposed := f.startNode(func(config *Config) { config.NodeName = "deposed" })
	require.NoError(t, deposed.NewCollection(f.schema).publishCodebook(t.Context(), readState))
	index := f.waitForIndex("the request is visible", isBuilding)
	require.Equal(t, buildKey{readState.Id, codebook.Id, true, 200}, getBuildKey(index))
}

// countingStore counts the requests that an idle node could make.
type countingStore struct {
	objectstore.Store
	requestCount *atomic.Int64
}

func (s countingStore) List(ctx context.Context, prefix string) ([]string, error) {
	defer s.requestCount.Add(1)
	return s.Store.List(ctx, prefix)
}

func (s countingStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	defer s.requestCount.Add(1)
	return s.Store.Get(ctx, key)
}

func TestIdleCollectionMakesNoRequests(t *testing.T) {
	f := newFixture(t, 3)
	node, _ := f.startTrainedNode(200)
	f.waitUntil("the setting is recorded", func() bool {
		index, _ := f.readIndexSetting(t.Context())
		return index != nil
	})
	node.stop()
	var requestCount atomic.Int64
	node = f.startNode(func(config *Config) { config.GracePeriod, config.Store = 0, countingStore{config.Store, &requestCount} })
	// Each shard lists twice. The leader lists the codebooks three times and the settings once, and reads neither.
	const expectedCount = 3*2 + 4
	f.waitUntil("the node has started", func() bool { return requestCount.Load() >= expectedCount })
	// A count of round trips, unlike a duration, cannot elapse during a stall.
	for range 30 {
		time.Sleep(10 * time.Millisecond)
		_, err := f.Catalog.Sync(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, expectedCount, requestCount.Load())
	}
	require.Zero(t, node.Counters.WrittenFiles.Load())
}

// Two nodes both act as the owner of everything, and are replaced at random times, while the store fails some requests.
func TestRandomSchedulesConverge(t *testing.T) {
	for seed, storeURL := range []string{"file://" + t.TempDir(), "file://" + t.TempDir(), s3test.CreateFakeBucket(t)} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newFixtureInStore(t, 2, storeURL), rand.New(rand.NewPCG(uint64(seed), 0))
			f.fillShards(100)
			f.requestTraining(200)
			startNode := func() *testNode {
				return f.startNode(withShortIntervals, withFaults(faults.Rule{Point: "objectstore.", Action: faults.Fail, Probability: 0.05}))
			}
			nodes := []*testNode{startNode(), startNode()}
			for step := range 80 {
				shardIndex, first := random.IntN(2), random.IntN(150)
				switch segmentCount := len(f.manifests[shardIndex].Segments); random.IntN(10) {
				case 0:
					nodes[shardIndex].stop()
					nodes[shardIndex] = startNode()
				case 1:
					f.requestTraining(200)
				case 2, 3, 4:
					first = random.IntN(segmentCount)
					f.compactSegments(shardIndex, first, first+1+random.IntN(segmentCount-first))
				case 5:
					f.sealRows(shardIndex, true, generateDeletes(first, first+5))
				default:
					f.sealRows(shardIndex, random.IntN(2) == 0, generateRows(first, first+1+random.IntN(50), step))
				}
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			for _, node := range nodes {
				node.Faults.SetRules()
			}
			codebook := f.waitForPromotion()
			f.waitForExactObjects(codebook)
			f.verifyFiles(codebook)
		})
	}
}

func (f *fixture) readIndexSetting(ctx context.Context) (*metapb.Index, error) {
	settings := &metapb.CollectionSettings{Schema: f.schema}
	_, err := bucket.IndexSetting.Read(ctx, f.store, settings, bucket.SettingRevisions{})
	return settings.Index, err
}
