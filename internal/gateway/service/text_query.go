package service

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
	"github.com/gunnarsen-visual/veclog/internal/search/analyzer"
	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
)

const (
	// The statistics of maxCachedWordCount words take about 30 MB.
	maxCachedWordCount = 1 << 17
	// Statistics outlast writes that number at most one in rowsPerToleratedWrite rows, for statisticsAgePerRow times the rows and
	// at most for maxStatisticsAge. A small collection, where one row can change a ranking, thus has current ones.
	rowsPerToleratedWrite = 32
	statisticsAgePerRow   = 100 * time.Microsecond
	maxStatisticsAge      = time.Minute
)

// parsedText is the valid text of a search or count.
type parsedText struct {
	text     string
	language analyzer.Language
	// The weights of query are how often text has each word, which suffices for a count.
	query *querypb.TextQuery
}

// parseText validates the text of a search or count, and finds its words. It returns nil for an empty text.
func (r *reader) parseText(ctx context.Context, route *fanout.ReadRoute, text, operator string) (*parsedText, error) {
	switch {
	case operator != "" && operator != "or" && operator != "and":
		return nil, apierror.NewInvalid(`text_operator: value is %.64q, expected "or" or "and"`, operator)
	case text == "":
		return nil, nil
	}
	index, err := r.findReadyTextIndex(ctx, route)
	if err != nil {
		return nil, err
	}
	parsed := &parsedText{text, analyzer.Language(index.Language), &querypb.TextQuery{IndexId: index.Id, RequiresAllWords: operator == "and"}}
	parsed.query, err = parsed.buildQuery(analyzer.Version(index.AnalyzerVersion))
	return parsed, err
}

// buildQuery returns t.query with the words of version.
func (t *parsedText) buildQuery(version analyzer.Version) (*querypb.TextQuery, error) {
	words, counts, err := textquery.ParseText(analyzer.Settings{Version: version, Language: t.language}, t.text)
	if err != nil {
		return nil, apierror.NewInvalid("text: %v", err)
	}
	query := &querypb.TextQuery{
		IndexId: t.query.IndexId, AnalyzerVersion: uint32(version), Words: words, RequiresAllWords: t.query.RequiresAllWords, MeanLength: 1,
	}
	for _, count := range counts {
		query.Weights = append(query.Weights, float32(count))
	}
	return query, nil
}

// runRead calls read with the query of t, or with nil if t is nil. A query node can learn of the end of a rebuild before this gateway
// does. The whole read is then repeated with the new words, so that no result combines the matches of two versions.
func (t *parsedText) runRead(read func(*querypb.TextQuery) error) error {
	if t == nil {
		return read(nil)
	}
	if err := read(t.query); !errors.Is(err, fanout.ErrTextIndexRebuilt) {
		return err
	}
	query, err := t.buildQuery(analyzer.LatestVersion)
	if err != nil {
		return err
	}
	return read(query)
}

// findReadyTextIndex refuses a text only after it has confirmed that the cached catalog is current.
func (r *reader) findReadyTextIndex(ctx context.Context, route *fanout.ReadRoute) (*metapb.TextIndex, error) {
	state, schema := r.Catalog.GetState(), route.Schema
	if index := state.TextIndexes[schema.Id]; index.GetIsReady() {
		return index, checkTextIsSupported(state)
	}
	state, err := r.Collections.SyncCatalog(ctx)
	if err != nil {
		return nil, err
	}
	switch index := state.TextIndexes[schema.Id]; {
	case state.IsDropped(schema.Id):
		return nil, apierror.NewCollectionReplaced(schema.Name)
	case index == nil:
		return nil, apierror.New(codes.FailedPrecondition, "text: collection %q has no text index; create one with `veclog text-index create`", schema.Name)
	case inspectTextIndex(ctx, r.Cluster, schema, index).Progress < 1:
		return nil, apierror.New(codes.FailedPrecondition, "text: the text index of collection %q is being built; wait until its state is %q", schema.Name, textIndexReady)
	default:
		return index, checkTextIsSupported(state)
	}
}

// textStatistics describes a whole collection at one time.
type textStatistics struct {
	rowCount uint64
	// positionSum sums the applied positions of the shards, so it grows by 1 with each written row.
	positionSum uint64
	readTime    time.Time
	// isRenewing is set once a search has begun to read the successor of the statistics of allWords.
	isRenewing atomic.Bool
}

// claimRenewal returns true once, when s has used three quarters of the writes or of the time for which it is usable. One search thus
// renews the statistics of allWords while the others still use them. Otherwise all concurrent searches would read them at their expiry.
func (s *textStatistics) claimRenewal(positionSum uint64, now time.Time) bool {
	if s == nil || positionSum <= s.positionSum {
		return false
	}
	return !s.isUsable(positionSum+(positionSum-s.positionSum)/3, now.Add(now.Sub(s.readTime)/3)) && s.isRenewing.CompareAndSwap(false, true)
}

// isUsable is false for nil.
func (s *textStatistics) isUsable(positionSum uint64, now time.Time) bool {
	if s == nil {
		return false
	}
	maxAge := min(time.Duration(s.rowCount)*statisticsAgePerRow, maxStatisticsAge)
	return positionSum <= s.positionSum || positionSum-s.positionSum <= s.rowCount/rowsPerToleratedWrite && now.Sub(s.readTime) <= maxAge
}

// wordStatistics has the number of rows with a word. For allWords it has the number of words of all rows together.
type wordStatistics struct {
	*textStatistics
	count uint64
}

// allWords is no word of any text.
const allWords = ""

type wordKey struct {
	indexID         uint64
	analyzerVersion uint32
	word            string
}

func newWordKey(query *querypb.TextQuery, word string) wordKey {
	return wordKey{query.IndexId, query.AnalyzerVersion, word}
}

type wordStatisticsCache = lru.Cache[wordKey, wordStatistics]

func newWordStatisticsCache() *wordStatisticsCache {
	cache, _ := lru.New[wordKey, wordStatistics](maxCachedWordCount) // It fails only for a size below 1.
	return cache
}

// runWeightedSearch calls search with the query of text, which may be nil, under the BM25 weights of the whole collection.
//
// Invariant: all query nodes score one search with the same weights. With those of its own shards, each would rank differently:
//
//  1. Node A holds the one row with "zebra" and 9 others. Node B holds 10 rows, of which one has "photo", like all 10 on A.
//  2. In a search for "zebra photo", B finds "photo" as rare as A finds "zebra".
//  3. B's row can then precede A's, although it has only the word that half of the collection has.
//
// Reading the statistics takes a round trip, so they are cached. Only the search itself reveals the writes through other gateways,
// so it is repeated if those have outdated the cached statistics.
func (r *reader) runWeightedSearch(ctx context.Context, route *fanout.ReadRoute, text *parsedText, search func(weighted *querypb.TextQuery) error) error {
	return text.runRead(func(query *querypb.TextQuery) error {
		if len(query.GetWords()) == 0 {
			return search(query)
		}
		now, statistics := time.Now(), make([]wordStatistics, len(query.Words))
		total, _ := r.wordStatistics.Get(newWordKey(query, allWords))
		if total.claimRenewal(route.SumKnownPositions(), now) {
			total = wordStatistics{}
		}
		for index, word := range query.Words {
			statistics[index], _ = r.wordStatistics.Get(newWordKey(query, word))
		}
		isOutdated := func(word wordStatistics) bool { return !word.isUsable(route.SumKnownPositions(), now) }
		areUsable := func() bool { return !isOutdated(total) && !slices.ContainsFunc(statistics, isOutdated) }
		if areUsable() {
			if err := search(applyStatistics(query, total, statistics)); err != nil || areUsable() {
				return err
			}
		}
		// The words of all rows cost a query node far more than the matches of one word, so they are read only once they are outdated.
		// The first read can reveal that.
		for {
			omitsWordCount := !isOutdated(total)
			newTotal, statistics, err := r.readTextStatistics(ctx, route, &querypb.TextStatisticsRequest{Text: query, OmitsWordCount: omitsWordCount})
			switch {
			case err != nil:
				return err
			case !omitsWordCount:
				return search(applyStatistics(query, newTotal, statistics))
			case total.isUsable(newTotal.positionSum, now):
				return search(applyStatistics(query, total, statistics))
			}
			total = wordStatistics{}
		}
	})
}

// applyStatistics takes the statistics of allWords as total.
func applyStatistics(query *querypb.TextQuery, total wordStatistics, statistics []wordStatistics) *querypb.TextQuery {
	weighted := query.CloneVT()
	for index, word := range statistics {
		weighted.Weights[index] *= textquery.ComputeWeight(word.count, word.rowCount)
	}
	weighted.MeanLength = float32(float64(max(total.count, 1)) / float64(max(total.rowCount, 1)))
	return weighted
}

// readTextStatistics sums the statistics of all shards, and caches them. total is that of allWords, whose count request can omit.
func (r *reader) readTextStatistics(
	ctx context.Context, route *fanout.ReadRoute, request *querypb.TextStatisticsRequest,
) (total wordStatistics, statistics []wordStatistics, _ error) {
	query := request.Text
	total.textStatistics = &textStatistics{readTime: time.Now()}
	responses, _, err := fanout.ReadShards(ctx, r.Reader, route, fanout.Query[*querypb.TextStatisticsResponse]{
		Shards: route.AllShards,
		Send: func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.TextStatisticsResponse, error) {
			return client.GetTextStatistics(ctx, &querypb.TextStatisticsRequest{Selection: selection, Text: query, OmitsWordCount: request.OmitsWordCount})
		},
	})
	if err != nil {
		return total, nil, err
	}
	statistics = make([]wordStatistics, len(query.Words))
	for _, response := range responses {
		total.rowCount, total.count = total.rowCount+response.RowCount, total.count+response.WordCount
		for _, position := range response.Coverage.AppliedPositions {
			total.positionSum += position
		}
		for index, count := range response.MatchCounts[:min(len(response.MatchCounts), len(statistics))] {
			statistics[index].count += count
		}
	}
	for index, word := range query.Words {
		statistics[index].textStatistics = total.textStatistics
		r.wordStatistics.Add(newWordKey(query, word), statistics[index])
	}
	if !request.OmitsWordCount {
		r.wordStatistics.Add(newWordKey(query, allWords), total)
	}
	return total, statistics, nil
}
