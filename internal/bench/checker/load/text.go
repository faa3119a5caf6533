package load

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker"
)

// IsFoundByKeywords makes a bounded search for the three rarest keywords of the first row of write, which has vector, and reports
// whether the row is a hit. The collection needs a text index of checker.KeywordAttribute. The model does not check the search.
func (s *Session) IsFoundByKeywords(ctx context.Context, write *checker.Write, vector []float32) (bool, error) {
	// A rarer keyword has a higher number.
	keywords := slices.SortedFunc(slices.Values(write.GetAttributes(0, vector)[checker.KeywordAttribute].([]string)), func(left, right string) int {
		return cmp.Or(cmp.Compare(len(right), len(left)), strings.Compare(right, left))
	})
	query := client.Query{Text: strings.Join(keywords[:3], " "), TextOperator: "and", OutputAttributes: []string{}}
	result, err := s.client.Search(ctx, s.collection, query, Bounded.request...)
	return slices.ContainsFunc(result.Hits, func(hit client.Hit) bool { return hit.Key == write.Keys[0] }), err
}
