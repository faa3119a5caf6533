package querynode

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func newPhotoQuery(indexID uint64) *querypb.TextQuery {
	return &querypb.TextQuery{IndexId: indexID, AnalyzerVersion: uint32(testSettings.Version), Words: []string{"photo"}}
}

func TestFacetDuringABuildIsNoErrorOfTheCaller(t *testing.T) {
	m := startMixedModel(t)
	m.writeMixedRows(4000, 1<<20, 0)
	m.faults.SetRules(faults.Rule{Point: termindex.FaultWriteFile, Action: faults.Hang})
	m.node.memory.responseLimit = 100_000
	countContributors := func() error {
		_, err := m.node.Count(t.Context(), &querypb.CountRequest{Selection: m.selectHeads(testTimeout), Facets: []string{"contributor"}, FacetLimit: 3})
		return err
	}
	err := countContributors()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotEqual(t, codes.InvalidArgument, status.Code(err), err) })

	m.faults.SetRules()
	m.waitForColumns(termquery.Column{Name: "contributor"})
	require.NoError(t, countContributors())
}

func TestHybridSearchWithinTheResponseLimitIsAnswered(t *testing.T) {
	// The hits take 18 MB, and the candidates of both rankings 68 MB.
	const hitCount, candidateCount, paddingSize = 1100, 2100, 16_200
	f := newFixture(t).startNode()
	text := newPhotoQuery(f.createTextIndex())
	// The nearest rows lack the word, so the rankings are disjoint.
	for distance, title := range []string{"other", "photo"} {
		encoded, err := attributes.EncodeMap(map[string]any{"title": title, "padding": strings.Repeat("x", paddingSize)})
		require.NoError(t, err)
		for index := range candidateCount {
			f.appendRow(record.Row{Key: fmt.Append(nil, title, index), Vector: vector.AsBytes(makeVector(float32(distance))), Attributes: encoded})
		}
	}
	request := &querypb.SearchRequest{
		Selection: f.selectHeads(testTimeout), Vector: makeVector(0), TopK: candidateCount, Text: text, Reranking: &querypb.Reranking{HitCount: hitCount},
	}
	_, err := f.node.Search(t.Context(), request)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })

	request.Reranking.HitCount = 10
	require.Len(t, f.searchText(request), 2*candidateCount)
}

func TestTextSearchIsAnsweredOnAFullDisk(t *testing.T) {
	f := newFixture(t).startNode()
	f.node.termIndexes.MemoryLimit = 16 << 10
	request := &querypb.SearchRequest{Text: newPhotoQuery(f.createTextIndex()), TopK: 10}
	f.faults.SetRules(faults.Rule{Point: termindex.FaultWriteFile, Action: faults.Fail})
	titles := make([]string, 2*maxAnalyzedRowCount)
	for index := range titles {
		titles[index] = fmt.Sprint("photo w", index)
	}
	f.insertTitles(titles)
	request.Selection = f.selectHeads(testTimeout)
	require.Len(t, f.getCoveredShards(request.Selection), testShardCount)
	searchPhotos := func() error {
		_, err := f.node.Search(t.Context(), request)
		return err
	}
	err := searchPhotos()
	for deadline := time.Now().Add(time.Second); err != nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		err = searchPhotos()
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })

	f.faults.SetRules()
	f.waitUntil("the text search succeeds with free space", func() bool { return searchPhotos() == nil })
}

// blockedMetadataStore delivers no manifest until released is closed.
type blockedMetadataStore struct {
	metadataStore
	released chan struct{}
}

func (s blockedMetadataStore) GetManifest(ctx context.Context, id shard.ID) (manifest.Manifest, error) {
	<-s.released
	return s.metadataStore.GetManifest(ctx, id)
}

func (s blockedMetadataStore) WatchManifests(ctx context.Context, onManifest func(shard.ID, manifest.Manifest)) {
	<-s.released
	s.metadataStore.WatchManifests(ctx, onManifest)
}

func TestReadsWithoutAFilterDoNotWaitForTermsAfterAPowerLoss(t *testing.T) {
	f, _, finishBuild := startTextBuild(t, slices.Repeat([]string{"photo"}, 100))
	finishBuild()
	for shardIndex := range uint32(testShardCount) {
		f.sealShard(shardIndex)
		f.waitForHandoff(shardIndex)
	}
	f.stopNode()
	// The node syncs no file of the term index.
	require.NoError(t, filepath.WalkDir(f.cacheDirectory, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.Name() == "state" {
			return os.Truncate(path, 0)
		}
		return err
	}))
	f.faults.SetRules(faults.Rule{Point: termindex.FaultWriteFile, Action: faults.Hang})
	// A shard of this size could otherwise load before the node knows the text index.
	store := blockedMetadataStore{f.metadataStore, make(chan struct{})}
	f.metadataStore = store
	f.startNode()
	close(store.released)
	shards := f.getCoveredShards(f.selectHeads(2 * time.Second))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Len(t, shards, testShardCount) })

	f.faults.SetRules()
	require.Len(t, f.getCoveredShards(f.selectHeads(testTimeout)), testShardCount)
}

func TestExcessCountsRefuseNoCheapRead(t *testing.T) {
	const maxPendingReads = 64
	f := newFixture(t)
	f.config.MaxPendingReads = maxPendingReads
	f.startNode().insertTitles(slices.Repeat([]string{"photo"}, 100))
	selection := f.selectHeads(testTimeout)
	require.Len(t, f.getCoveredShards(selection), testShardCount)
	readKey := func() error {
		_, err := f.node.Get(t.Context(), &querypb.GetRequest{Selection: selection, Keys: []string{"0000000"}})
		return err
	}

	// The counts queue behind earlier ones, which hold all cores.
	job := f.node.cores.StartJob(t.Context(), getReadClass([]*servedShard{f.getShard(0)}, kindRowRead, nil))
	defer job.Finish()
	var releaseFunctions []func()
	for range f.node.cores.GetCoreCount() {
		core, err := job.AcquireCore(t.Context())
		require.NoError(t, err)
		releaseFunctions = append(releaseFunctions, core.Release)
	}
	var counts sync.WaitGroup
	var endedCount atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	for sentCount := range int64(maxPendingReads) {
		counts.Go(func() {
			_, _ = f.node.Count(ctx, &querypb.CountRequest{Selection: selection, Filter: `attributes.title.endsWith("7")`})
			endedCount.Add(1)
		})
		f.waitUntil("the count waits or is refused", func() bool { return endedCount.Load()+f.node.pendingReadCount.Load() > sentCount })
	}
	err := readKey()
	cancel()
	for _, release := range releaseFunctions {
		release()
	}
	counts.Wait()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	require.NoError(t, readKey())
}
