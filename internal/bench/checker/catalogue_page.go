package checker

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
)

// PageQuery is a search of all keys of a Catalogue for the vector [Upload].
type PageQuery struct {
	Upload, Offset, TopK int
	// GroupSize, unless 0, groups by revision.
	GroupSize     int
	IncludeVector bool
	// OutputAttributes is a subset of "revision" and "batch".
	OutputAttributes []string
}

// PageHit is one row of the response to a PageQuery.
type PageHit struct {
	Key        string
	Distance   float32
	Attributes map[string]any
	Vector     []float32
}

// CheckPage checks an exact search under the l2 metric.
func (m *Catalogue) CheckPage(query PageQuery, hits []PageHit) {
	getDistance := func(row CatalogueRow) float32 {
		return float32((row.Upload - query.Upload) * (row.Upload - query.Upload))
	}
	var expected []PageHit
	hitCountsByRevision := map[int]int{}
	for _, row := range slices.SortedFunc(maps.Values(m.rows), func(left, right CatalogueRow) int {
		return cmp.Or(cmp.Compare(getDistance(left), getDistance(right)), cmp.Compare(left.Key, right.Key))
	}) {
		if hitCountsByRevision[row.Revision]++; query.GroupSize > 0 && hitCountsByRevision[row.Revision] > query.GroupSize {
			continue
		}
		hit := PageHit{Key: row.Key, Distance: getDistance(row), Attributes: map[string]any{"revision": float64(row.Revision), "batch": float64(row.Batch)}}
		maps.DeleteFunc(hit.Attributes, func(name string, _ any) bool { return !slices.Contains(query.OutputAttributes, name) })
		if query.IncludeVector {
			hit.Vector = []float32{float32(row.Upload)}
		}
		expected = append(expected, hit)
	}
	expected = expected[min(query.Offset, len(expected)):min(query.Offset+query.TopK, len(expected))]
	if !slices.EqualFunc(expected, hits, func(left, right PageHit) bool {
		return left.Key == right.Key && left.Distance == right.Distance && slices.Equal(left.Vector, right.Vector) && maps.EqualFunc(left.Attributes, right.Attributes, reflect.DeepEqual)
	}) {
		m.checker.ReportViolation(WrongPage, "search %+v returned %v, expected %v", query, hits, expected)
	}
}
