package querynode

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// minCompactionCount is the least number of hits that a groupedTopK takes between two sorts.
const minCompactionCount = 32

// groupedTopK selects the best topK of hits in any order, with at most size of one group. It is safe for concurrent use.
type groupedTopK struct {
	*grouping
	topK          int
	getAttributes func(vector.Hit) []byte
	compare       func(left, right vector.Hit) int

	mutex sync.Mutex
	// The first keptCount of hits are the result as of the last compaction.
	hits      []groupedHit
	keptCount int
	// cutoffs has the distance of the last hit of each full group among those.
	cutoffs map[attributeindex.Term]float32
}

type groupedHit struct {
	vector.Hit
	group attributeindex.Term
}

// collectHits is a vector.Query.Collect.
func (t *groupedTopK) collectHits(hits []vector.Hit) (maxDistance float32) {
	var buffer [64]byte
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hit := range hits {
		group := t.appendGroup(buffer[:0], t.getAttributes(hit))
		if cutoff, isFull := t.cutoffs[attributeindex.Term(group)]; !isFull || hit.Distance <= cutoff {
			t.hits = append(t.hits, groupedHit{hit, attributeindex.Term(group)})
		}
	}
	if len(t.hits) >= t.keptCount+max(t.keptCount/2, minCompactionCount) {
		t.compactHits()
	}
	if t.keptCount < t.topK {
		return float32(math.Inf(1))
	}
	return t.hits[t.topK-1].Distance
}

func (t *groupedTopK) compactHits() {
	slices.SortFunc(t.hits, func(left, right groupedHit) int { return t.compare(left.Hit, right.Hit) })
	kept, hitCounts := t.hits[:0], map[attributeindex.Term]int{}
	t.cutoffs = map[attributeindex.Term]float32{}
	for _, hit := range t.hits {
		if len(kept) == t.topK {
			break
		}
		if hit.group == "" || hitCounts[hit.group] < t.size {
			kept = append(kept, hit)
			if hitCounts[hit.group]++; hit.group != "" && hitCounts[hit.group] == t.size {
				t.cutoffs[hit.group] = hit.Distance
			}
		}
	}
	t.hits, t.keptCount = kept, len(kept)
}

// appendResult needs all calls of collectHits to have returned.
func (t *groupedTopK) appendResult(output []vector.Hit) []vector.Hit {
	t.compactHits()
	for _, hit := range t.hits {
		output = append(output, hit.Hit)
	}
	return output
}

// scanGroups is scan for scanQueries with the groupings of queries. It makes at most two rounds, which the searches share.
//
// The first is an ordinary search, which suffices for small groups. The second excludes the groups that the first has filled
// through the attribute indexes, because it reads the attributes of every other row that is nearer than the last hit.
func scanGroups(
	scan func([]vector.Query) ([][]vector.Hit, error), queries []searchQuery, scanQueries []vector.Query,
	reader *replica.AttributeReader, cache *attributeindex.Cache,
) ([][]vector.Hit, error) {
	getAttributes := func(hit vector.Hit) []byte { return reader.GetAttributes(hit.Source, hit.Row) }
	compare := func(left, right vector.Hit) int {
		if left.Distance != right.Distance {
			return cmp.Compare(left.Distance, right.Distance)
		}
		return bytes.Compare(reader.GetKey(left.Source, left.Row), reader.GetKey(right.Source, right.Row))
	}
	firstRound, collectors := slices.Clone(scanQueries), make([]*groupCollector[vector.Hit], len(queries))
	for index, query := range queries {
		collectors[index] = newGroupCollector[vector.Hit](query.grouping, query.TopK)
		firstRound[index].TopK = collectors[index].fetchCount
	}
	results, err := scan(firstRound)
	if err != nil {
		return nil, err
	}
	var secondRound []vector.Query
	remainders := map[int]*groupedTopK{}
	for index, collector := range collectors {
		var isComplete bool
		if results[index], isComplete = collector.addRound(results[index], getAttributes, compare); !isComplete {
			remainders[index] = &groupedTopK{grouping: collector.grouping, topK: collector.countMissingHits(), getAttributes: getAttributes, compare: compare}
			query := excludeFullGroups(scanQueries[index], collector, reader, cache)
			query.Collect = remainders[index].collectHits
			secondRound = append(secondRound, query)
		}
	}
	if len(secondRound) == 0 {
		return results, nil
	}
	if _, err := scan(secondRound); err != nil {
		return nil, err
	}
	for index, remainder := range remainders {
		results[index] = remainder.appendResult(collectors[index].finalHits)
		slices.SortFunc(results[index], compare)
	}
	return results, nil
}

func excludeFullGroups(query vector.Query, collector *groupCollector[vector.Hit], reader *replica.AttributeReader, cache *attributeindex.Cache) vector.Query {
	round, selector := query, collector.buildSelector()
	round.Accept = func(source, row int) bool {
		return !collector.isExcluded(reader.GetAttributes(source, row)) && (query.Accept == nil || query.Accept(source, row))
	}
	round.Select = func(source, firstRow int, masks []uint32) {
		if reader.FilterMasks(cache, selector, source, firstRow, masks); query.Select != nil {
			query.Select(source, firstRow, masks)
		}
	}
	return round
}
