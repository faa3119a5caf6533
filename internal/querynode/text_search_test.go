package querynode

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
)

func (f *fixture) searchText(request *querypb.SearchRequest) []*querypb.Hit {
	request.Selection = f.selectHeads(testTimeout)
	response, err := f.node.Search(f.t.Context(), request)
	require.NoError(f.t, err)
	require.Len(f.t, response.Coverage.Shards, testShardCount)
	return response.Hits
}

// startTextBuild creates a text index of titles, whose build hangs until finishBuild is called.
func startTextBuild(t *testing.T, titles []string) (_ *fixture, indexID uint64, finishBuild func()) {
	f := newFixture(t).startNode()
	f.insertTitles(titles)
	require.Len(t, f.getCoveredShards(f.selectHeads(testTimeout)), testShardCount)
	f.faults.SetRules(faults.Rule{Point: termindex.FaultWriteFile, Action: faults.Hang})
	indexID = f.createTextIndex()
	countBuiltShards := func() int {
		response, err := f.node.GetStatus(t.Context(), &querypb.GetStatusRequest{})
		require.NoError(t, err)
		return len(slices.DeleteFunc(response.Shards, func(reported *querypb.ShardStatus) bool { return reported.TextIndexId != indexID }))
	}
	require.Zero(t, countBuiltShards())
	return f, indexID, func() {
		f.faults.SetRules()
		f.waitUntil("the text index is built", func() bool { return countBuiltShards() == testShardCount })
	}
}

func TestRowsThatTheTextIndexLacksHaveTheSameScores(t *testing.T) {
	titles := make([]string, 600)
	for index := range titles {
		titles[index] = strings.Repeat("red ", index%3) + strings.Repeat("bicycles ", index%5) + strings.Repeat("other ", index%11)
	}
	f, indexID, finishBuild := startTextBuild(t, titles)
	// The index has the new versions of these rows.
	f.insertTitles(titles[300:400])
	text := &querypb.TextQuery{IndexId: indexID, AnalyzerVersion: uint32(testSettings.Version), Words: []string{"bicycl", "red"}, Weights: []float32{1.5, 2.5}, MeanLength: 8}
	readAll := func() (hits [][]*querypb.Hit, rowCounts []uint64) {
		for _, text.RequiresAllWords = range []bool{false, true} {
			for _, filter := range []string{"", `key >= "0000050"`} {
				hits = append(hits, f.searchText(&querypb.SearchRequest{Text: text, Filter: filter, TopK: 50}))
				count, err := f.node.Count(t.Context(), &querypb.CountRequest{Selection: f.selectHeads(testTimeout), Text: text, Filter: filter})
				require.NoError(t, err)
				rowCounts = append(rowCounts, count.RowCount)
			}
		}
		return hits, rowCounts
	}
	readStatistics := func() []uint64 {
		response, err := f.node.GetTextStatistics(t.Context(), &querypb.TextStatisticsRequest{Selection: f.selectHeads(testTimeout), Text: text})
		require.NoError(t, err)
		return append(response.MatchCounts, response.RowCount, response.WordCount)
	}
	expectedStatistics := []uint64{480, 400, 600, 4788}
	hits, rowCounts := readAll()
	require.Equal(t, expectedStatistics, readStatistics())
	require.Len(t, hits[3], 50)
	require.Equal(t, []uint64{560, 514, 320, 293}, rowCounts)
	finishBuild()
	indexedHits, indexedRowCounts := readAll()
	require.Equal(t, hits, indexedHits)
	require.Equal(t, rowCounts, indexedRowCounts)
	require.Equal(t, expectedStatistics, readStatistics())
}

func TestNodeIsNotReadyWhileItRebuildsAReadyTextIndex(t *testing.T) {
	f, indexID, finishBuild := startTextBuild(t, slices.Repeat([]string{"photo"}, 100))
	require.NoError(t, f.node.checkShardsLoaded(t.Context()), "no search depends on the index yet")
	require.NoError(t, f.meta.Catalog.MarkTextIndexReady(t.Context(), f.schema.Id, indexID))
	f.waitUntil("the node is not ready", func() bool { return f.node.checkShardsLoaded(t.Context()) != nil })
	require.ErrorContains(t, f.node.checkShardsLoaded(t.Context()), "building its text index")
	// A node that was paused during a rebuild has found the same index complete, with its earlier words.
	for shardIndex := range uint32(testShardCount) {
		f.getShard(shardIndex).builtTextIndex.Store(&metapb.TextIndex{Id: indexID, AnalyzerVersion: uint32(analyzer.OriginalVersion)})
	}
	require.ErrorContains(t, f.node.checkShardsLoaded(t.Context()), "building its text index")
	finishBuild()
	require.NoError(t, f.node.checkShardsLoaded(t.Context()))
}

func TestKeywordSearchWaitsForALargeBuildAndThenOrdersTiesByKey(t *testing.T) {
	f, indexID, finishBuild := startTextBuild(t, slices.Repeat([]string{"photo"}, maxAnalyzedRowCount+1))
	request := &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Text: &querypb.TextQuery{IndexId: indexID, AnalyzerVersion: uint32(testSettings.Version), Words: []string{"photo"}}, TopK: 20}
	_, err := f.node.Search(t.Context(), request)
	require.Equal(t, codes.Unavailable, status.Code(err), err)
	finishBuild()
	hits := f.searchText(request)
	require.Len(t, hits, 20)
	for index, hit := range hits {
		require.Equal(t, fmt.Sprintf("%07d", index), hit.Key)
	}

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = f.node.Search(ctx, request)
	require.Equal(t, codes.Canceled, status.Code(err), err)
}

func TestOnlyATextIndexThatTheNodeHasNotSeenYetIsWorthARetry(t *testing.T) {
	f := newFixture(t).startNode()
	droppedID := f.createTextIndex()
	require.NoError(t, f.meta.Catalog.DropTextIndex(t.Context(), f.schema.Id))
	currentID := f.createTextIndex()
	for indexID, expected := range map[uint64]codes.Code{droppedID: codes.NotFound, currentID: codes.OK, currentID + 1: codes.Unavailable} {
		_, err := f.node.Count(t.Context(), &querypb.CountRequest{Selection: f.selectHeads(testTimeout), Text: &querypb.TextQuery{IndexId: indexID, AnalyzerVersion: uint32(testSettings.Version), Words: []string{"photo"}}})
		require.Equal(t, expected, status.Code(err), err)
	}
}
