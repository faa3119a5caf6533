package querynode

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
)

// textQuery is a validated querypb.TextQuery.
type textQuery struct{ *textquery.Query }

// parseTextQuery returns nil for nil. Its error is a gRPC status. Without weights, every word has the same.
func parseTextQuery(indexes *collectionIndexSet, request *querypb.TextQuery) (*textQuery, error) {
	if request == nil {
		return nil, nil
	}
	column, err := indexes.terms.FindTextColumn(request.IndexId, analyzer.Version(request.AnalyzerVersion))
	switch {
	case errors.Is(err, termindex.ErrTextIndexDropped), errors.Is(err, termindex.ErrTextIndexRebuilt):
		// The gateway's catalog is outdated, so no replica would answer, but the caller's request may be valid.
		return nil, status.Error(codes.NotFound, err.Error())
	case err != nil:
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	weights, meanLength := request.Weights, request.MeanLength
	if len(weights) == 0 {
		weights, meanLength = slices.Repeat([]float32{1}, len(request.Words)), 1
	}
	isInvalid := func(value float32) bool { return !(value > 0 && value <= math.MaxFloat32) }
	if len(request.Words) > limits.MaxTextWordCount || len(weights) != len(request.Words) || slices.ContainsFunc(weights, isInvalid) || isInvalid(meanLength) {
		return nil, status.Errorf(codes.InvalidArgument, "text has %d words, %d weights and mean_length %v, expected at most %d words and a positive number for each",
			len(request.Words), len(weights), meanLength, limits.MaxTextWordCount)
	}
	terms := make([]textquery.Term, len(request.Words))
	for index, word := range request.Words {
		if word == "" || index > 0 && word <= request.Words[index-1] {
			return nil, status.Errorf(codes.InvalidArgument, "text.words[%d] is %.64q, expected a word above the previous one", index, word)
		}
		terms[index] = textquery.Term{Word: word, Weight: weights[index]}
	}
	return &textQuery{textquery.New(column, terms, request.RequiresAllWords, meanLength)}, nil
}

// restrictFilter returns a filter of the rows that both base and t match. Either may be nil.
func (t *textQuery) restrictFilter(base *rowFilter) *rowFilter {
	switch {
	case t == nil:
		return base
	case base == nil:
		return &rowFilter{compiled: filter.RequireText(nil, t.Query)}
	default:
		return &rowFilter{compiled: filter.RequireText(base.compiled, t.Query), memory: base.memory}
	}
}

// scoreRows sets scores[i] to the score of rows[i], which is 0 without a match. rows ascend, and are live in the views of lookup.
// It reads the text index, and analyzes only the rows that this lacks. The caller guards the reads of the views.
func (t *textQuery) scoreRows(lookup *termLookup, rows []termindex.RowID, scores []float32) error {
	ranking := lookup.terms.StartRanking(t.Query, lookup.applied)
	defer ranking.Release()
	clear(scores)
	for _, scored := range ranking.ScoreRows(rows) {
		if index, isFound := slices.BinarySearch(rows, scored.ID); isFound {
			scores[index] = scored.Score
		}
	}
	var verifier replica.RowVerifier
	for _, positions := range ranking.GetUncoveredRanges() {
		index, _ := slices.BinarySearch(rows, termindex.NewRowID(positions.ShardIndex, positions.Start+1))
		for ; index < len(rows) && rows[index] <= termindex.NewRowID(positions.ShardIndex, positions.End); index++ {
			if row, isLive := lookup.views[positions.ShardIndex].FindLiveRow(rows[index].GetPosition()); isLive {
				if err := verifier.VerifyFields(row); err != nil {
					return convertCorruption(err)
				}
				scores[index] = t.ScoreAttributes(row.GetAttributes())
			}
		}
	}
	return checkRanking(ranking)
}

// countUncoveredRows returns the statistics of the live rows that the text index lacks. A gateway keeps statistics until the next
// write, so without those rows the scores would stay wrong after the index is complete.
func (t *textQuery) countUncoveredRows(
	ctx context.Context, core *scheduler.Core, views []*replica.View, uncovered []termindex.Range,
) (statistics termindex.TextStatistics, rowCount int64, err error) {
	statistics.MatchCounts = make([]uint64, len(t.Terms))
	verifier, frequencies := newFieldVerifier(core, false), make([]uint8, len(t.Terms))
	err = visitLiveRows(ctx, views, uncovered, func(row replica.StoredRow) error {
		core.Yield()
		if err := verifier.verifyFields(row); err != nil {
			return err
		}
		rowCount++
		statistics.WordCount += uint64(t.CountTerms(row.GetAttributes(), frequencies))
		for index, frequency := range frequencies {
			statistics.MatchCounts[index] += uint64(min(frequency, 1))
		}
		return nil
	})
	return statistics, rowCount, err
}

// checkRanking returns a status with which the gateway repeats the read, if the results of ranking may have been wrong.
func checkRanking(ranking *termindex.Ranking) error {
	if err := ranking.GetError(); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// chooseLengthCount returns the number of live rows from whose lengths the word_count of request follows. Each costs about 100 ns.
// Below feature version 6 the sample is small, because a gateway of an earlier release asks for that sum with each uncached word.
func (n *queryNode) chooseLengthCount(request *querypb.TextStatisticsRequest) int {
	switch {
	case request.OmitsWordCount:
		return 0
	case n.getFeatureVersion() < feature.Version6:
		return 1 << 10
	default:
		return 1 << 15
	}
}

// GetTextStatistics implements querypb.QueryServer.
func (n *queryNode) GetTextStatistics(ctx context.Context, request *querypb.TextStatisticsRequest) (*querypb.TextStatisticsResponse, error) {
	if err := n.admitRead(); err != nil {
		return nil, err
	}
	defer n.finishRead()
	collection, shards, err := n.selectShards(ctx, request.Selection)
	if err != nil {
		return nil, err
	} else if len(shards) == 0 {
		return &querypb.TextStatisticsResponse{Coverage: n.startCoverage(request.Selection, shards)}, nil
	}
	// Without weights, the terms keep the order of the words.
	text, err := parseTextQuery(collection.indexes, &querypb.TextQuery{
		IndexId: request.Text.GetIndexId(), AnalyzerVersion: request.Text.GetAnalyzerVersion(), Words: request.Text.GetWords(),
	})
	if err != nil {
		return nil, err
	}
	job := n.cores.StartJob(ctx, getReadClass(shards, kindRowRead|uint8(methodText), nil))
	defer job.Finish()
	core, err := job.AcquireCore(ctx)
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer core.Release()
	read := beginFilteredRead(collection.indexes, shards, nil)
	defer read.end()
	response := &querypb.TextStatisticsResponse{Coverage: read.coverage, RowCount: uint64(read.liveRowCount)}
	ranking := read.terms.StartRanking(text.Query, read.applied)
	defer ranking.Release()
	if err := checkTextCoverage(ranking, read.views); err != nil {
		return nil, err
	}
	err = replica.GuardReads(read.iterateViews(), func() error {
		uncovered, uncoveredRowCount, err := text.countUncoveredRows(ctx, core, read.views, ranking.GetUncoveredRanges())
		if err != nil {
			return err
		}
		removeDeadRows := func(rows []termindex.RowID) ([]termindex.RowID, error) {
			core.Yield()
			return read.removeDeadRows(rows), ctx.Err()
		}
		statistics, err := ranking.ComputeStatistics(read.liveRowCount-uncoveredRowCount, n.chooseLengthCount(request), removeDeadRows)
		response.WordCount, response.MatchCounts = statistics.WordCount+uncovered.WordCount, statistics.MatchCounts
		for index, count := range uncovered.MatchCounts {
			response.MatchCounts[index] += count
		}
		return cmp.Or(checkRanking(ranking), err)
	})
	if err := read.checkResult(ctx, nil, err); err != nil {
		return nil, err
	}
	return response, nil
}
