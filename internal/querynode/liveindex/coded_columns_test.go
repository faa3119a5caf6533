package liveindex

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// indexTerms sets a term index whose files have the present rows in the columns of compiled. It gets no later rows.
func (f *listFixture) indexTerms(compiled ...*filter.Filter) {
	node := termindex.NewNode(termindex.Config{
		Logger: slog.New(slog.DiscardHandler), Metrics: promauto.With(nil), MemoryLimit: 1 << 30, BuildWorkerCount: 1,
		AcquireSpareCore: func(context.Context) (func(), error) { return func() {}, nil },
		AcquireCore:      func(context.Context) (func(), error) { return func() {}, nil }, CanShareColumns: func() bool { return false },
		MapFile: func(file *os.File, _ int64) ([]byte, func(), error) {
			data, err := os.ReadFile(file.Name())
			return data, func() {}, err
		},
	})
	terms := node.StartCollection(f.t.Context(), f.collection.schema, f.t.TempDir(), nil)
	f.t.Cleanup(func() {
		f.stop()
		terms.Stop()
	})
	require.NoError(f.t, terms.WaitUntilStarted(f.t.Context()))
	view, _ := f.shard.acquireView()
	defer view.Release()
	terms.AddShard(0, f.shard.acquireView).AddRebuiltRows(f.t.Context(), &view)
	for _, one := range compiled {
		require.NoError(f.t, terms.WaitForBuild(f.t.Context(), one.GetSelector()))
	}
	f.collection.SetTerms(terms)
}

// searchByCodes returns the number of rows that pass compiled, or -1 after a request for its codes.
func (f *listFixture) searchByCodes(compiled *filter.Filter) (hitCount int) {
	search := f.collection.BeginSearch(0, func(read func()) { read() })
	defer search.End()
	view, _ := f.shard.acquireView()
	defer view.Release()
	search.AddView(f.shard, &view)
	require.True(f.t, search.FinishViews())
	query := postings.Query{Vector: make([]float32, f.log.Dimension), TopK: int(view.LiveRowCount()), Selection: search.SelectCodes(compiled.GetSelector())}
	if query.Selection == nil {
		search.RequestCodes(compiled.GetSelector().Column)
		return -1
	}
	query.Accept = func(row replica.StoredRow) bool {
		isMatch, _ := compiled.Match(row.GetKey(), row.GetAttributes())
		return isMatch
	}
	result, _, err := search.FindHits(f.t.Context(), query)
	require.NoError(f.t, err)
	require.Less(f.t, result.RefinedRowCount, query.TopK/2)
	return len(result.Hits)
}

func TestCodesCoverArrivingAndRebuiltRowsWhileTheirAttributeIsIndexed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, base := trainBase(t)
		f := startListFixture(t, base, 1<<30)
		f.overwriteRows(generator.FillRow)
		compiled, err := filter.Compile(`key.startsWith("1")`)
		require.NoError(t, err)
		f.indexTerms(compiled)
		matchCount := 111
		time.Sleep(2 * checkInterval)
		require.Equal(t, matchCount, f.searchByCodes(compiled))
		newMatch := func() record.Row {
			values := make([]float32, f.log.Dimension)
			generator.FillRow(values, uint64(fixtureKeyCount+matchCount))
			matchCount++
			return record.Row{Key: fmt.Append(nil, "15-", matchCount), Vector: vector.AsBytes(values)}
		}
		f.applyRows([]record.Row{newMatch()})
		require.Equal(t, matchCount, f.searchByCodes(compiled))

		// A rebuilt replica has a row that the lists have not received.
		start := f.log.Head()
		f.log.Append(newMatch())
		require.NoError(t, f.replica.Apply(start+1, f.log.GetRecordAfter(start)))
		view := f.replica.AcquireView()
		f.shard.AddRebuiltRows(t.Context(), &view)
		view.Release()
		require.Negative(t, f.searchByCodes(compiled))
		time.Sleep(2 * checkInterval)
		require.Equal(t, matchCount, f.searchByCodes(compiled))

		first := f.getCodedColumns()[0]
		for range 3 {
			time.Sleep(maxCodeAge / 2)
			synctest.Wait()
			require.Equal(t, matchCount, f.searchByCodes(compiled))
		}
		require.Len(t, f.getCodedColumns(), 1)
		require.NotSame(t, first.codes, f.getCodedColumns()[0].codes)
		f.indexTerms()
		time.Sleep(2 * checkInterval)
		require.Empty(t, f.getCodedColumns())
	})
}

func TestSearchesDecideWhichAttributesHaveCodesWithinTheMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, base := trainBase(t)
		var memoryLimit atomic.Int64
		f := startListFixture(t, base, 0)
		synctest.Wait()
		f.collection.GetMemoryLimit = memoryLimit.Load
		var rows []record.Row
		var filters []*filter.Filter
		addTrainingRows(generator.FillRow, f.log.Dimension, func(values []float32) {
			encoded, err := attributes.EncodeMap(map[string]any{"a": len(rows), "b": len(rows), "c": len(rows), "d": len(rows), "e": len(rows)})
			require.NoError(t, err)
			rows = append(rows, record.Row{Key: fmt.Append(nil, len(rows)), Vector: slices.Clone(vector.AsBytes(values)), Attributes: encoded})
		})
		f.applyRows(rows)
		for _, name := range "abcde"[:maxCodedColumnCount+1] {
			compiled, err := filter.Compile(fmt.Sprintf("attributes.%c < 100", name))
			require.NoError(t, err)
			filters = append(filters, compiled)
		}
		f.indexTerms(filters...)
		time.Sleep(10 * checkInterval)
		require.Empty(t, f.getCodedColumns())

		memoryLimit.Store(1 << 30)
		time.Sleep(2 * refusalDuration)
		require.Len(t, f.getCodedColumns(), maxCodedColumnCount)
		searchRepeatedly := func(compiled *filter.Filter) (hitCount int) {
			for range minRequestCount + 1 {
				hitCount = f.searchByCodes(compiled)
				synctest.Wait()
			}
			return hitCount
		}
		for _, compiled := range filters[1:] {
			require.Equal(t, 100, searchRepeatedly(compiled))
		}
		require.Negative(t, searchRepeatedly(filters[0]), "the other attributes are in use")
		time.Sleep(minReplacedIdleTime + checkInterval)
		require.Equal(t, 100, searchRepeatedly(filters[0]))

		memoryLimit.Store(0)
		time.Sleep(2 * checkInterval)
		require.Empty(t, f.getCodedColumns())
	})
}

func TestCodesOutlastAFailedReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, base := trainBase(t)
		f := startListFixture(t, base, 0)
		synctest.Wait()
		var memoryLimit atomic.Int64
		memoryLimit.Store(1 << 30)
		f.collection.GetMemoryLimit = memoryLimit.Load
		f.overwriteRows(generator.FillRow)
		compiled, err := filter.Compile(`key.startsWith("1")`)
		require.NoError(t, err)
		f.indexTerms(compiled)
		time.Sleep(2 * checkInterval)
		first := f.getCodedColumns()[0]

		// The limit has room for half of a second column.
		usedByteCount := f.collection.getByteCount() + f.getLists().EstimateCodeByteCount()/2
		memoryLimit.Store(int64(float64(usedByteCount) / maxCodeMemoryUse / ServingMemoryShare))
		time.Sleep(maxCodeAge + 2*refusalDuration)
		require.Len(t, f.getCodedColumns(), 1)
		require.Same(t, first.codes, f.getCodedColumns()[0].codes)
		require.Equal(t, 111, f.searchByCodes(compiled))

		memoryLimit.Store(1 << 30)
		time.Sleep(2 * refusalDuration)
		require.Len(t, f.getCodedColumns(), 1)
		require.NotSame(t, first.codes, f.getCodedColumns()[0].codes)
		require.Equal(t, 111, f.searchByCodes(compiled))
	})
}

func TestNewCodebookServesOnlyWithTheCodesThatSearchesUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		generator, base := trainBase(t)
		f := startListFixture(t, base, 1<<30)
		f.overwriteRows(generator.FillRow)
		compiled, err := filter.Compile(`key.startsWith("1")`)
		require.NoError(t, err)
		f.indexTerms(compiled)
		time.Sleep(2 * checkInterval)
		// With this many lists the build takes a slot, and needs no idle core.
		trainer := ivf.NewTrainer(base.Space(), outgrownListRatio*base.ListCount(), 1)
		addTrainingRows(generator.FillRow, f.log.Dimension, trainer.AddRow)
		successor, err := trainer.Train(t.Context(), 1)
		require.NoError(t, err)
		synctest.Wait()
		// A build holds the shard's mutex, which the fixture's function takes. No more rows arrive.
		lastView, _ := f.shard.acquireView()
		defer lastView.Release()
		f.shard.acquireView = func() (replica.View, bool) {
			lastView.Retain()
			return lastView, true
		}
		c, metadata := f.collection, &metapb.Index{TargetRecall: 0.95, Codebook: &metapb.Codebook{Id: 2}}
		c.evictionLock, c.waiting = &mirrorLock{collection: c}, loadedCodebook{id: 2, codebook: successor}
		defer c.closeLists(func(g *codebookLists) bool { return g.id == 2 })
		for startTime := time.Now(); c.serving.Load().id != 2; time.Sleep(checkInterval / 10) {
			require.Less(t, time.Since(startTime), time.Minute)
			require.Equal(t, 111, f.searchByCodes(compiled))
			require.NoError(t, c.reconcileLists(t.Context(), metadata))
			require.Equal(t, 111, f.searchByCodes(compiled))
		}
	})
}
