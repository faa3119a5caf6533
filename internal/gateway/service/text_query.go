package service

import (
	"context"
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

// parseText validates the text of a search or count, and returns its words. It returns nil for an empty text.
// The weights of the result are how often the text has each word, which suffices for a count.
func (r *reader) parseText(ctx context.Context, route *fanout.ReadRoute, text, operator string) (*querypb.TextQuery, error) {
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
	words, counts, err := textquery.ParseText(analyzer.Language(index.Language), text)
	if err != nil {
		return nil, apierror.NewInvalid("text: %v", err)
	}
	query := &querypb.TextQuery{IndexId: index.Id, Words: words, RequiresAllWords: operator == "and", MeanLength: 1}
	for _, count := range counts {
		query.Weights = append(query.Weights, float32(count))
	}
	return query, nil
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
	rowCount   uint64
	meanLength float32
	// positionSum sums the applied positions of the shards, so it grows by 1 with each written row.
	positionSum uint64
	readTime    time.Time
}

func (s *textStatistics) isUsable(positionSum uint64, now time.Time) bool {
	maxAge := min(time.Duration(s.rowCount)*statisticsAgePerRow, maxStatisticsAge)
	return positionSum <= s.positionSum || positionSum-s.positionSum <= s.rowCount/rowsPerToleratedWrite && now.Sub(s.readTime) <= maxAge
}

// wordStatistics has the number of rows with a word.
type wordStatistics struct {
	*textStatistics
	matchCount uint64
}

type wordKey struct {
	indexID uint64
	word    string
}

type wordStatisticsCache = lru.Cache[wordKey, wordStatistics]

func newWordStatisticsCache() *wordStatisticsCache {
	cache, _ := lru.New[wordKey, wordStatistics](maxCachedWordCount) // It fails only for a size below 1.
	return cache
}

// runWeightedSearch calls search with query, a result of parseText, under the BM25 weights of the whole collection.
//
// Invariant: all query nodes score one search with the same weights. With those of its own shards, each would rank differently:
//
//  1. Node A holds the one row with "zebra" and 9 others. Node B holds 10 rows, of which one has "photo", like all 10 on A.
//  2. In a search for "zebra photo", B finds "photo" as rare as A finds "zebra".
//  3. B's row can then precede A's, although it has only the word that half of the collection has.
//
// Reading the statistics takes a round trip, so they are cached. Only the search itself reveals the writes through other gateways,
// so it is repeated if those have outdated the cached statistics.
func (r *reader) runWeightedSearch(ctx context.Context, route *fanout.ReadRoute, query *querypb.TextQuery, search func(weighted *querypb.TextQuery) error) error {
	if len(query.GetWords()) == 0 {
		return search(query)
	}
	now, statistics := time.Now(), make([]wordStatistics, len(query.Words))
	for index, word := range query.Words {
		statistics[index], _ = r.wordStatistics.Get(wordKey{query.IndexId, word})
	}
	areUsable := func() bool {
		positionSum := route.SumKnownPositions()
		for _, word := range statistics {
			if word.textStatistics == nil || !word.isUsable(positionSum, now) {
				return false
			}
		}
		return true
	}
	if areUsable() {
		if err := search(applyStatistics(query, statistics)); err != nil || areUsable() {
			return err
		}
	}
	statistics, err := r.readTextStatistics(ctx, route, query)
	if err != nil {
		return err
	}
	return search(applyStatistics(query, statistics))
}

func applyStatistics(query *querypb.TextQuery, statistics []wordStatistics) *querypb.TextQuery {
	weighted, latest := &querypb.TextQuery{IndexId: query.IndexId, Words: query.Words, RequiresAllWords: query.RequiresAllWords}, statistics[0].textStatistics
	for index, word := range statistics {
		weighted.Weights = append(weighted.Weights, query.Weights[index]*textquery.ComputeWeight(word.matchCount, word.rowCount))
		if word.positionSum > latest.positionSum {
			latest = word.textStatistics
		}
	}
	weighted.MeanLength = latest.meanLength
	return weighted
}

// readTextStatistics sums the statistics of all shards, and caches them.
func (r *reader) readTextStatistics(ctx context.Context, route *fanout.ReadRoute, query *querypb.TextQuery) ([]wordStatistics, error) {
	total, wordCount := &textStatistics{readTime: time.Now()}, uint64(0)
	responses, _, err := fanout.ReadShards(ctx, r.Reader, route, fanout.Query[*querypb.TextStatisticsResponse]{
		Shards: route.AllShards,
		Send: func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (*querypb.TextStatisticsResponse, error) {
			return client.GetTextStatistics(ctx, &querypb.TextStatisticsRequest{Selection: selection, Text: query})
		},
	})
	if err != nil {
		return nil, err
	}
	statistics := make([]wordStatistics, len(query.Words))
	for _, response := range responses {
		total.rowCount, wordCount = total.rowCount+response.RowCount, wordCount+response.WordCount
		for _, position := range response.Coverage.AppliedPositions {
			total.positionSum += position
		}
		for index, count := range response.MatchCounts[:min(len(response.MatchCounts), len(statistics))] {
			statistics[index].matchCount += count
		}
	}
	total.meanLength = float32(float64(max(wordCount, 1)) / float64(max(total.rowCount, 1)))
	for index, word := range query.Words {
		statistics[index].textStatistics = total
		r.wordStatistics.Add(wordKey{query.IndexId, word}, statistics[index])
	}
	return statistics, nil
}
