package checker

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/bench/synthetic"
)

func TestTermsFollowZipfDistribution(t *testing.T) {
	const rowCount = 100_000
	source := rand.NewPCG(1, 2)
	keywordCounts, contributorCounts := make([]float64, TermCount+1), make([]float64, TermCount+1)
	for range rowCount {
		var keywords Keywords
		keywords.Draw(source)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(keywords[:]))), KeywordCount)
		for _, keyword := range keywords {
			keywordCounts[keyword]++
		}
		contributorCounts[DrawTerm(source)]++
	}
	require.Zero(t, keywordCounts[0]+contributorCounts[0])
	for _, terms := range [][2]uint32{{1, 1}, {2, 2}, {3, 10}, {100, 1000}, {100_000, TermCount}} {
		var keywordCount, expectedKeywordCount, contributorCount, expectedContributorCount float64
		for term := terms[0]; term <= terms[1]; term++ {
			keywordCount, contributorCount = keywordCount+keywordCounts[term], contributorCount+contributorCounts[term]
			expectedKeywordCount += rowCount * Filter{Keywords: [2]uint32{term}}.GetSelectivity()
			expectedContributorCount += rowCount * Filter{Contributor: term}.GetSelectivity()
		}
		require.InEpsilon(t, expectedKeywordCount, keywordCount, 0.02, "terms %v", terms)
		require.InEpsilon(t, expectedContributorCount, contributorCount, 0.04, "terms %v", terms)
	}
	random := rand.New(source)
	for _, selectivity := range []float64{0.05, 0.001, 0.0001} {
		require.InEpsilon(t, selectivity, Filter{Keywords: [2]uint32{ChooseKeyword(random, selectivity)}}.GetSelectivity(), 0.3)
		require.InEpsilon(t, selectivity/10, Filter{Contributor: ChooseContributor(random, selectivity/10)}.GetSelectivity(), 0.3)
	}
}

func newTermFixture() *indexedFixture {
	f := newIndexedFixture("l2")
	f.fixture = &fixture{}
	f.Checker = newChecker(Config{Dimension: 24, ShardCount: 1, HasAttributes: true, HasTerms: true, Clock: func() time.Duration { return f.now }})
	f.PermitApproximateResults()
	f.writeKeys(0, indexedKeyCount, false)
	return f
}

// termCase is a filter with its expression, and the equivalent test of the attributes that were sent.
type termCase struct {
	filter     Filter
	expression string
	passesRow  func(attributes map[string]any) bool
}

func hasKeyword(attributes map[string]any, keyword string) bool {
	return slices.Contains(attributes["keywords"].([]string), keyword)
}

var termCases = map[string]termCase{
	"keyword": {Filter{Keywords: [2]uint32{100}}, `"word100" in attributes.keywords`, func(a map[string]any) bool { return hasKeyword(a, "word100") }},
	"two keywords": {
		Filter{Keywords: [2]uint32{30, 7}}, `"word30" in attributes.keywords && "word7" in attributes.keywords`,
		func(a map[string]any) bool { return hasKeyword(a, "word30") && hasKeyword(a, "word7") },
	},
	"contributor": {Filter{Contributor: 2}, `attributes.contributor == "contributor-2"`, func(a map[string]any) bool { return a["contributor"] == "contributor-2" }},
	"date and keyword": {
		Filter{FirstRank: 24, EndRank: 8760, isByDate: true, Keywords: [2]uint32{3}},
		`attributes.date >= "2015-01-02T00:00:00Z" && attributes.date < "2016-01-01T00:00:00Z" && "word3" in attributes.keywords`,
		func(a map[string]any) bool {
			return strings.HasPrefix(a["date"].(string), "2015") && a["date"].(string) >= "2015-01-02" && hasKeyword(a, "word3")
		},
	},
}

// splitRows returns the rows that pass and those that fail, each nearest first.
func (f *indexedFixture) splitRows(vector []float32, c termCase) (passing, failing []Hit) {
	for _, hit := range f.rankRows(vector, Filter{}) {
		if c.passesRow(f.attributes[hit.Key]) {
			passing = append(passing, hit)
		} else {
			failing = append(failing, hit)
		}
	}
	return passing, failing
}

func listViolationKinds(c *Checker) (kinds []Kind) {
	violations, _ := c.GetViolations()
	for _, violation := range violations {
		kinds = append(kinds, violation.Kind)
	}
	return kinds
}

func TestSearchWithTermsIsChecked(t *testing.T) {
	for name, c := range termCases {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, c.expression, c.filter.FormatExpression())
			f := newTermFixture()
			query := f.NewHeldOutQuery(f.random, 100)
			query.Filter, query.TargetKey = c.filter, indexedKeyCount
			passing, _ := f.splitRows(query.Vector, c)
			require.Greater(t, len(passing), 5)

			// The complete result stays correct although every row is replaced before the evaluation.
			f.checkSearch(query, Result{Hits: passing})
			sampled := query
			sampled.TopK, sampled.IsSampled, sampled.Labels = 4, true, []string{name}
			f.checkSearch(sampled, Result{Hits: passing[1:5]})
			f.now += time.Millisecond
			f.writeKeys(0, indexedKeyCount, false)
			evaluations, err := f.EvaluateSamples(t.Context())
			require.NoError(t, err)
			require.Len(t, evaluations, 1)
			require.Equal(t, RecallCounts{Expected: 4, Returned: 3}, evaluations[0].Neighbors)
			require.Equal(t, []string{name}, evaluations[0].Labels)
			require.Empty(t, listViolationKinds(f.Checker))

			// A result with fewer than top_k hits must be complete even if it is not sampled.
			passing, _ = f.splitRows(query.Vector, c)
			f.checkSearch(query, Result{Hits: passing[:len(passing)-1]})
			f.writeKeys(0, indexedKeyCount/2, true)
			_, err = f.EvaluateSamples(t.Context())
			require.NoError(t, err)
			require.Equal(t, []Kind{MissingRow}, listViolationKinds(f.Checker))

			_, failing := f.splitRows(query.Vector, c)
			query.TopK = 1
			f.checkSearch(query, Result{Hits: failing[:1]})
			require.Equal(t, []Kind{MissingRow, WrongVersion}, listViolationKinds(f.Checker))
		})
	}
}

func TestMatchesCheckCountsAndScans(t *testing.T) {
	for name, c := range termCases {
		t.Run(name, func(t *testing.T) {
			f := newTermFixture()
			f.writeKeys(0, indexedKeyCount/5, true)
			passing, failing := f.splitRows(f.NewVector(0, 1), c)
			var rows []Row
			for _, hit := range passing {
				rows = append(rows, Row{Key: hit.Key})
			}
			matches, err := f.ListMatches([]Filter{c.filter})
			require.NoError(t, err)
			matches[0].CheckCount(uint64(len(rows)))
			matches[0].CheckScan(rows)
			require.Empty(t, listViolationKinds(f.Checker))

			matches[0].CheckCount(uint64(len(rows) + 1))
			matches[0].CheckScan(append(rows[1:], Row{Key: failing[0].Key}))
			require.Equal(t, []Kind{WrongCount, WrongPage}, listViolationKinds(f.Checker))

			f.BeginWrite([]uint64{7}, false).End(Outcome{UnknownRows: []int{0}})
			_, err = f.ListMatches([]Filter{c.filter})
			require.ErrorContains(t, err, "the latest version is unknown")
		})
	}
}

func BenchmarkMarketplaceRow(b *testing.B) {
	const dimension = 768
	c := newChecker(Config{Dimension: dimension, ShardCount: 1, VectorType: "float16", HasAttributes: true, HasSubjects: true, HasTerms: true, HasShoots: true})
	vector := make([]float32, dimension)
	for sequence := uint64(1); b.Loop(); sequence++ {
		c.FillVector(vector, sequence, sequence)
		c.getAttributes(versionID{sequence, sequence}, vector)
	}
}

// Earlier generators have preloaded collections that `bench verify` must still recognize.
func TestMarketplaceRowsKeepTheirContent(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("other architectures fuse the multiplications that fit the projection")
	}
	checker := newChecker(Config{Seed: 1, Dimension: 768, ShardCount: 4, VectorType: "float16", HasAttributes: true, HasSubjects: true, HasTerms: true, HasShoots: true})
	checker.SetDrift(synthetic.New(2, 768), 0.25)
	digest, vector := xxhash.New(), make([]float32, 768)
	for index := range uint64(3000) {
		id := versionID{index, 1 + index*7}
		checker.FillVector(vector, id.key, id.sequence)
		fmt.Fprint(digest, vector, checker.getAttributes(id, vector))
	}
	require.Equal(t, uint64(0xb45b65e382fe0e3a), digest.Sum64())
}
