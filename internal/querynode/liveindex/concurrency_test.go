package liveindex

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// checkSearch searches for the vector of a random live row, and requires that row, TopK hits and no repeated key.
func (f *listFixture) checkSearch(random *rand.Rand, compiled *filter.Filter) {
	query := postings.Query{TopK: 1 + random.IntN(100), Yield: runtime.Gosched}
	if random.IntN(8) == 0 {
		query.Yield = func() { time.Sleep(time.Millisecond) }
	}
	if random.IntN(2) == 0 {
		query.Accept = func(row replica.StoredRow) bool {
			isMatch, _ := compiled.Match(row.GetKey(), row.GetAttributes())
			return isMatch
		}
	}
	search := f.collection.BeginSearch(0, func(read func()) { read() })
	defer search.End()
	view, _ := f.shard.acquireView()
	defer view.Release()
	search.AddView(f.shard, &view)
	assert.True(f.t, search.FinishViews())
	rows := slices.DeleteFunc(slices.Collect(view.IterateLiveRows(0, view.Applied())), func(row replica.StoredRow) bool { return query.Accept != nil && !query.Accept(row) })
	if query.Accept != nil && random.IntN(3) > 0 {
		query.Selection = search.SelectCodes(compiled.GetSelector())
	}
	if query.Accept != nil && query.Selection == nil {
		query.Selection = search.StartSelection()
		for index := 0; query.Selection != nil && index < len(rows); index++ {
			search.AddRows(query.Selection, []termindex.RowID{termindex.NewRowID(0, rows[index].GetPosition())})
		}
	}
	if query.Selection != nil {
		// The search must then find every match, so the selection may omit none.
		query.TopK = len(rows)
	}
	expected := rows[random.IntN(len(rows))]
	query.Vector = expected.GetVector()
	result, _, err := search.FindHits(f.ctx, query)
	keys := map[string]bool{}
	for _, hit := range result.Hits {
		keys[string(hit.GetKey())] = true
	}
	assert.NoError(f.t, err)
	assert.Equal(f.t, query.TopK, len(keys), "distinct keys among %d hits", len(result.Hits))
	assert.True(f.t, keys[string(expected.GetKey())], "the hits lack the row with the query's vector")
}

func TestSearchesHoldWhileRowsAndExtensionsChangeConcurrently(t *testing.T) {
	generator, base := trainBase(t)
	topic := generator.SelectTopic(synthetic.UnseenTopic)
	compiled, err := filter.Compile(`key.startsWith("1")`)
	require.NoError(t, err)
	for _, base := range []*ivf.Codebook{base, base.WithSecondEntries()} {
		extended := trainExtension(t, base, topic)
		f := startListFixture(t, base, 1<<30)
		f.overwriteRows(topic.FillRow)
		f.indexTerms(compiled)
		ctx, cancel := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		repeatTask := func(seed uint64, task func(*rand.Rand)) {
			tasks.Go(func() {
				for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil && !t.Failed(); time.Sleep(time.Millisecond) {
					task(random)
				}
			})
		}
		for seed := range uint64(4) {
			repeatTask(seed, func(random *rand.Rand) { f.checkSearch(random, compiled) })
		}
		repeatTask(4, func(random *rand.Rand) {
			f.overwriteRows([]func([]float32, uint64){generator.FillRow, topic.FillRow, topic.FillRow}[random.IntN(3)])
			time.Sleep(100 * time.Millisecond)
		})
		repeatTask(5, func(random *rand.Rand) {
			f.codeMutex.Lock()
			if f.openColumn(compiled.GetSelector().Column, &columnUsage{}, urgentWorkerCount); len(f.getCodedColumns()) > 1 {
				f.closeColumn(f.getCodedColumns()[0])
			}
			f.codeMutex.Unlock()
			time.Sleep(time.Duration(random.IntN(20)*random.IntN(20)) * time.Millisecond)
		})
		random := rand.New(rand.NewPCG(6, 0))
		for id := range uint64(40) {
			request := &extensionRequest{loadedCodebook{extensionIDs: []uint64{id}, codebook: extended}, []uint64{fixtureKeyCount}}
			if len(f.getLayers().extensionIDs) > 0 && random.IntN(2) == 0 {
				request = &extensionRequest{loadedCodebook: loadedCodebook{codebook: base}}
			}
			for f.requestExtensions(request); f.extensionRequest.Load() != nil; {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(time.Duration(random.IntN(10)*random.IntN(20)) * time.Millisecond)
		}
		cancel()
		tasks.Wait()
		require.Positive(t, testutil.ToFloat64(f.collection.metrics.codedSearches))
	}
}
