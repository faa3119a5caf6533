package simulation

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const searchesPerCheck = 3

// keyFilters pass all rows, about half of them, and only those of the simulated shard.
var keyFilters = []func(key []byte) bool{nil, nil, func(key []byte) bool { return key[0]%2 == 0 }, func(key []byte) bool { return len(key) == 1 }}

type searchHit struct {
	key      string
	position uint64
	distance float32
}

type liveRow struct {
	record.Row
	position uint64
}

// checkIndexedSearches compares searches of lists with a replay of the log.
func (x *nodeIndex) checkIndexedSearches(lists shardLists, view *replica.View) {
	data := getIndexData()
	var rows []liveRow
	for _, position := range slices.Sorted(maps.Values(x.log.Replay(view.Applied()))) {
		rows = append(rows, liveRow{x.log.GetRow(position), position})
	}
	simulatedRowCount := len(rows)
	for position := uint64(1); position <= staticRowCount; position++ {
		rows = append(rows, liveRow{data.staticLog.GetRow(position), position})
	}
	for range searchesPerCheck {
		// The guarantees hold for any target, and one far below 0 leaves no margin that could hide a fault.
		query := postings.Query{
			Vector: data.drawVector(x.Random), TopK: harness.DrawChoice(x.Random, 1, 5, 20), TargetRecall: harness.DrawChoice(x.Random, -1e4, 0.9), MaxCandidateCount: math.MaxInt,
		}
		if simulatedRowCount > 0 && x.Random.IntN(2) == 0 {
			query.Vector = vector.AsFloats(rows[x.Random.IntN(simulatedRowCount)].Vector)
		}
		acceptKey := harness.DrawChoice(x.Random, keyFilters...)
		if acceptKey != nil {
			query.Accept = func(row replica.StoredRow) bool { return acceptKey(row.GetKey()) }
		}
		hits, isExact := searchLists(lists, view, &query)
		x.result.SearchCount++
		ranked := rankRows(rows, query.Vector, acceptKey)
		x.checkHits(hits, isExact, ranked, &query)
		// A search that another node has planned must find a row's own vector whatever the estimates are.
		query.Extent = &postings.Extent{ProbeCount: 1, MaxEstimate: -math.MaxFloat32}
		hits, isExact = searchLists(lists, view, &query)
		x.checkHits(hits, isExact, ranked, &query)
	}
	// The lists must have every live row, in an entry or in a group.
	query := postings.Query{Vector: data.sharedVectors[0], TopK: len(rows) + 1, TargetRecall: 0.9, MaxCandidateCount: math.MaxInt}
	hits, isExact := searchLists(lists, view, &query)
	x.checkHits(hits, isExact, rankRows(rows, query.Vector, nil), &query)
}

func searchLists(lists shardLists, view *replica.View, query *postings.Query) (hits []searchHit, isExact bool) {
	result, err := lists.NewSearcher(space.ComputeDistances).Search(context.Background(), lists.buildViews(view), query)
	harness.CheckNoError(err)
	for _, hit := range result.Hits {
		hits = append(hits, searchHit{string(hit.GetKey()), hit.GetPosition(), hit.Distance})
	}
	return hits, result.IsExact
}

// rankRows returns the rows that pass acceptKey, which may be nil, in the order of an exact search.
func rankRows(rows []liveRow, query []float32, acceptKey func([]byte) bool) (ranked []searchHit) {
	vectors, distances := make([][]byte, len(rows)), make([]float32, len(rows))
	for index, row := range rows {
		vectors[index] = row.Vector
	}
	space.ComputeDistances(query, vectors, distances)
	for index, row := range rows {
		if acceptKey == nil || acceptKey(row.Key) {
			ranked = append(ranked, searchHit{string(row.Key), row.position, distances[index]})
		}
	}
	slices.SortFunc(ranked, func(left, right searchHit) int {
		return cmp.Or(cmp.Compare(left.distance, right.distance), cmp.Compare(left.key, right.key))
	})
	return ranked
}

func (c *cluster) checkHits(hits []searchHit, isExact bool, ranked []searchHit, query *postings.Query) {
	remaining, expected := ranked, ranked[:min(len(ranked), query.TopK)]
	for _, hit := range hits {
		index := slices.Index(remaining, hit)
		harness.CheckCondition(index >= 0, "hit %v is dead, repeated, out of order, filtered out or has a wrong distance", hit)
		remaining = remaining[index+1:]
	}
	harness.CheckCondition(len(hits) == len(expected) || query.Extent != nil, "the search has %d hits, expected %d", len(hits), len(expected))
	for _, hit := range expected {
		if !slices.Contains(hits, hit) {
			harness.CheckCondition(hit.distance > 0, "the vector of row %v does not find it", hit)
			harness.CheckCondition(!isExact, "an exact result omits row %v", hit)
			c.RecordBranch(branchOmittedNeighbor)
		}
	}
}
