package test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func indexTitles(t *testing.T, c *client.Client, collection string) {
	createTextIndex(t, c, collection, client.TextIndexOptions{Attributes: []string{"title"}})
}

func drawTitle(random *rand.Rand) string {
	words := make([]string, 2+random.IntN(12))
	for index := range words {
		words[index] = fmt.Sprint("word", random.IntN(1+random.IntN(60)))
	}
	return strings.Join(words, " ")
}

// rankFunctions computes each rank_by of the tests. NaN is a failure.
var rankFunctions = map[string]func(distance, textScore, sales float64) float64{
	"attributes.sales":                    func(_, _, sales float64) float64 { return sales },
	"text_score * sqrt(attributes.sales)": func(_, textScore, sales float64) float64 { return textScore * math.Sqrt(sales) },
	"-text_score":                         func(_, textScore, _ float64) float64 { return -textScore },
	"distance":                            func(distance, _, _ float64) float64 { return distance },
	"text_score - distance":               func(distance, textScore, _ float64) float64 { return textScore - distance },
}

func sortByScore(hits []client.Hit) []client.Hit {
	getScore := func(hit client.Hit) float64 { return *cmp.Or(hit.Score, new(math.Inf(-1))) }
	slices.SortFunc(hits, func(left, right client.Hit) int {
		return cmp.Or(cmp.Compare(getScore(right), getScore(left)), strings.Compare(left.Key, right.Key))
	})
	return hits
}

// computeRerankedHits returns all hits of query without groups, from its two complete rankings, of which one may be empty.
func computeRerankedHits(query client.Query, byVector, byText []client.Hit) []client.Hit {
	distances, textScores, candidates := map[string]float32{}, map[string]float64{}, map[string]client.Hit{}
	for _, hit := range byVector {
		distances[hit.Key] = hit.Distance
	}
	for _, hit := range byText {
		textScores[hit.Key] = *hit.Score
	}
	candidateCount := cmp.Or(query.CandidateCount, 1000)
	if query.Exact && query.RankBy != "" {
		candidateCount = math.MaxInt
	}
	for _, ranking := range [][]client.Hit{byVector, byText} {
		for index, hit := range ranking[:min(len(ranking), candidateCount)] {
			if hit.Distance = distances[hit.Key]; query.MaxDistance == nil || hit.Distance <= *query.MaxDistance {
				hit.Score = new(*cmp.Or(candidates[hit.Key].Score, new(0.0)) + 1/float64(60+index+1))
				candidates[hit.Key] = hit
			}
		}
	}
	hits := sortByScore(slices.AppendSeq([]client.Hit{}, maps.Values(candidates)))
	if query.RankBy == "" {
		return hits
	}
	hits = hits[:min(len(hits), candidateCount)]
	for index, hit := range hits {
		sales, exists := hit.Attributes["sales"].(float64)
		if !exists {
			sales = math.NaN()
		}
		if hits[index].Score = new(rankFunctions[query.RankBy](float64(hit.Distance), textScores[hit.Key], sales)); math.IsNaN(*hits[index].Score) {
			hits[index].Score = nil
		}
	}
	return sortByScore(hits)
}

func TestRerankedSearchesEqualAFusionOfTheirRankings(t *testing.T) {
	const rowCount = 4000
	c, random := startPhotoCluster(t, nil).Client, rand.New(rand.NewPCG(1, 2))
	indexTitles(t, c, "photos")
	for range 2 {
		insertNumberedPhotos(t, c, rowCount, func(index int) map[string]any {
			fields := map[string]any{"title": drawTitle(random), "shoot": index / 40}
			if random.IntN(5) > 0 {
				fields["sales"] = random.IntN(1 + random.IntN(1000))
			}
			return fields
		})
	}
	rankBys := append(slices.Sorted(maps.Keys(rankFunctions)), "", "", "")
	for range 40 {
		base := client.Query{Filter: []string{"", "attributes.shoot >= 50", `!key.endsWith("7")`}[random.IntN(3)], TopK: rowCount, IncludeVector: true}
		vector, text := []float32{float32(random.IntN(rowCount)) + 0.25, 0}, fmt.Sprintf("word%d word%d", random.IntN(60), random.IntN(60))
		var byVector, byText []client.Hit
		kind := random.IntN(4)
		if search := base; kind != 0 {
			search.Vector = vector
			byVector = searchHits(t, c, "photos", search)
		} else {
			vector = nil
		}
		if base.TextOperator = []string{"or", "and"}[random.IntN(2)]; kind != 1 {
			base.Text = text
			byText = searchHits(t, c, "photos", base)
		}
		var queries []client.Query
		for len(queries) < 6 {
			query := base
			query.Vector, query.RankBy, query.TopK = vector, rankBys[random.IntN(len(rankBys))], []int{1, 10, 25}[random.IntN(3)]
			query.CandidateCount, query.Exact, query.GroupBy = []int{0, 50, 300}[random.IntN(3)], random.IntN(4) == 0, []string{"", "", "shoot"}[random.IntN(3)]
			if vector != nil && random.IntN(4) == 0 {
				query.MaxDistance = new(float32(300 * 300))
			}
			if (kind > 1 || query.RankBy != "") && (vector != nil || !strings.Contains(query.RankBy, "distance")) {
				queries = append(queries, query)
			}
		}
		for range 2 {
			results, err := c.BatchSearch(t.Context(), "photos", queries)
			require.NoError(t, err)
			for index, query := range queries {
				require.Equal(t, selectPage(computeRerankedHits(query, byVector, byText), query), results[index].Hits, "%+v", query)
				queries[index].Offset, queries[index].PageToken = query.TopK, results[index].NextPageToken
			}
		}
	}
}

func TestCandidateCountLimitsEachRankingAndClearsExactForRankBy(t *testing.T) {
	c := startPhotoCluster(t, nil).Client
	indexTitles(t, c, "photos")
	// The 20 nearest rows form two shoots, and the 20 rows with the word form two others.
	insertNumberedPhotos(t, c, 40, func(index int) map[string]any {
		return map[string]any{"title": []string{"harbor", "sunset"}[index/20], "shoot": index / 10, "sales": index}
	})
	origin := []float32{0, 0}
	require.Len(t, searchHits(t, c, "photos", client.Query{Vector: origin, Text: "sunset", GroupBy: "shoot", CandidateCount: 20}), 4)

	for _, query := range []client.Query{{Vector: origin}, {Text: "sunset"}, {Vector: origin, Text: "harbor"}} {
		query.RankBy, query.TopK = "attributes.sales", 3
		for candidateCount, isExact := range map[int]bool{15: false, 41: true} {
			query.CandidateCount = candidateCount
			result, err := c.Search(t.Context(), "photos", query)
			require.NoError(t, err)
			require.Equal(t, []bool{isExact, isExact}, []bool{result.Exact, result.Hits[0].Key == "photo-00039"}, "%+v", query)
		}
	}
}

func TestHybridSearchUsesTheIndex(t *testing.T) {
	c, random := startSyntheticCollection(t, buildIndexConfig(4), client.Collection{}), rand.New(rand.NewPCG(1, 2))
	indexTitles(t, c.cluster.Client, c.Name)
	rows := buildShootRows(c, random, 12_000)[3000:]
	for _, row := range rows {
		row.Attributes["title"] = drawTitle(random)
	}
	for batch := range slices.Chunk(rows, 2000) {
		insertRows(t, c.cluster.Client, c.Name, batch...)
	}
	c.waitForNewCodebook(nil)
	foundCount, expectedCount, approximateCount := 0, 0, 0
	for range 20 {
		query := client.Query{Key: rows[random.IntN(len(rows))].Key, Text: fmt.Sprint("word", random.IntN(60)), CandidateCount: 100, GroupBy: "shoot", GroupSize: 3}
		result, err := c.cluster.Client.Search(t.Context(), c.Name, query)
		require.NoError(t, err)
		if !result.Exact {
			approximateCount++
		}
		for _, expected := range c.searchExactly(query) {
			if expectedCount++; slices.ContainsFunc(result.Hits, func(hit client.Hit) bool { return hit.Key == expected.Key && hit.Distance == expected.Distance }) {
				foundCount++
			}
		}
	}
	require.Positive(t, approximateCount)
	require.Greater(t, foundCount, expectedCount*9/10)
}

// Each version of the row is first in only one of the rankings, so a fusion of two views would give it a score that neither has.
func TestHybridSearchReadsOneViewOfEachShard(t *testing.T) {
	c := startPhotoCluster(t, nil).Client
	indexTitles(t, c, "photos")
	insertNumberedPhotos(t, c, 3000, func(int) map[string]any { return map[string]any{"title": "other"} })
	versions := []client.Row{
		{Key: "changing", Vector: []float32{-1, 0}, Attributes: map[string]any{"title": "near"}},
		{Key: "changing", Vector: []float32{1e6, 0}, Attributes: map[string]any{"title": "zebra"}},
	}
	insertRows(t, c, "photos", versions[0])
	// The gateway's later reads include the rows that this one has seen.
	_, err := c.Count(t.Context(), "photos")
	require.NoError(t, err)
	isDone := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < 500 && err == nil; index++ {
			_, err = c.Insert(t.Context(), "photos", versions[index%2:][:1])
		}
		isDone <- err
	}()
	for len(isDone) == 0 {
		hits := searchHits(t, c, "photos", client.Query{Vector: []float32{-1, 0}, Text: "zebra", TopK: 3}, client.WithoutSessionPositions())
		require.Equal(t, []any{"changing", 1.0 / 61, "photo-00000"}, []any{hits[0].Key, *hits[0].Score, hits[1].Key})
		require.Equal(t, hits[0].Attributes["title"] == "near", hits[0].Distance == 0)
	}
	require.NoError(t, <-isDone)
}

func TestRerankingThroughHTTPAndTheCommandLine(t *testing.T) {
	cluster := startPhotoCluster(t, map[string]string{"title": "string", "sales": "integer", "counts": "list<integer>"})
	indexTitles(t, cluster.Client, "photos")
	insertNumberedPhotos(t, cluster.Client, 3, func(index int) map[string]any {
		return []map[string]any{{"title": "sea"}, {"sales": 0, "counts": make([]int, 1000)}, {"title": "red bicycle", "sales": 4}}[index]
	})
	api := newHTTPAPI(t, cluster)
	api.requireResult("/photos/search", `{"vector": [0, 0], "rank_by": "sqrt(attributes.sales)", "output_attributes": [], "consistency": "strong"}`, `{"exact": true, "hits": [
		{"key": "photo-00002", "distance": 4, "score": 2, "attributes": {}}, {"key": "photo-00001", "distance": 1, "score": 0, "attributes": {}},
		{"key": "photo-00000", "distance": 0, "attributes": {}}]}`)
	output, err := cluster.RunCommand("search", "photos", "--key=photo-00000", "--text=bicycles", "--candidate-count=3", "--top-k=1")
	require.NoError(t, err)
	require.Regexp(t, `^KEY +SCORE +DISTANCE +ATTRIBUTES\nphoto-00002 +0.0322665 +4 `, output)

	token := api.post("/photos/search", `{"vector": [0, 0], "rank_by": "distance", "top_k": 1}`, http.StatusOK).fields["next_page_token"].(string)
	for fields, expectedError := range map[string]string{
		`"text": "sea", "top_k": 1001`:                                                       "candidate_count: value is 1000, expected at least offset + top_k, which is 1001",
		`"text": "sea", "candidate_count": 15, "offset": 10`:                                 "which is 20",
		`"text": "sea", "candidate_count": 16385`:                                            "candidate_count: value is 16385, expected 1 to 16384",
		`"candidate_count": 10`:                                                              "expected none without rank_by or a hybrid",
		`"rank_by": "attributes.sale"`:                                                       `rank_by: attribute "sale" is not declared`,
		`"rank_by": "distance > 1.0"`:                                                        "expected a number",
		`"rank_by": "-distance", "offset": 1, "page_token": "` + token + `"`:                 "belongs to another query",
		`"rank_by": "size(attributes.counts.filter(x, attributes.counts.exists(y, y > x)))"`: "rank_by: evaluation on one row exceeds the cost limit",
	} {
		api.requireRejection("/photos/search", `{"vector": [0, 0], `+fields+`}`, http.StatusBadRequest, expectedError)
	}
	api.requireRejection("/photos/search", `{"text": "sea", "rank_by": "distance"}`, http.StatusBadRequest, "needs vector or key")
	api.requireRejection("/photos/search", `{"text": "sea", "candidate_count": 10}`, http.StatusBadRequest, "expected none without rank_by or a hybrid")
	api.requireRejection("/photos/search", `{"rank_by": "1.0"}`, http.StatusBadRequest, "vector and key are both empty")
}
