package querynode

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// minCompactionCount is the least number of hits that a groupedTopK takes between two sorts.
const minCompactionCount = 32

// groupedTopK selects the best topK of hits in any order, with at most size of one group unless grouping is nil. It is safe for concurrent use.
type groupedTopK[Hit any] struct {
	*grouping
	topK          int
	getDistance   func(Hit) float32
	getAttributes func(Hit) []byte
	compare       func(left, right Hit) int

	mutex sync.Mutex
	// The first keptCount of hits are the result as of the last compaction.
	hits      []groupedHit[Hit]
	keptCount int
	// cutoffs has the distance of the last hit of each full group among those.
	cutoffs map[termquery.Term]float32
}

type groupedHit[Hit any] struct {
	hit   Hit
	group termquery.Term
}

// collectHits is a vector.Query.Collect.
func (t *groupedTopK[Hit]) collectHits(hits []Hit) (maxDistance float32) {
	var buffer [64]byte
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, hit := range hits {
		var group []byte
		if t.grouping != nil {
			group = t.appendGroup(buffer[:0], t.getAttributes(hit))
		}
		if cutoff, isFull := t.cutoffs[termquery.Term(group)]; !isFull || t.getDistance(hit) <= cutoff {
			t.hits = append(t.hits, groupedHit[Hit]{hit, termquery.Term(group)})
		}
	}
	if t.keptCount == 0 && len(t.hits) >= t.topK || len(t.hits) >= t.keptCount+max(t.keptCount/2, minCompactionCount) {
		t.compactHits()
	}
	if t.keptCount < t.topK {
		return infinity
	}
	return t.getDistance(t.hits[t.topK-1].hit)
}

func (t *groupedTopK[Hit]) compactHits() {
	slices.SortFunc(t.hits, func(left, right groupedHit[Hit]) int { return t.compare(left.hit, right.hit) })
	kept, hitCounts := t.hits[:0], map[termquery.Term]int{}
	t.cutoffs = map[termquery.Term]float32{}
	for _, hit := range t.hits {
		if len(kept) == t.topK {
			break
		}
		if hit.group == "" || hitCounts[hit.group] < t.size {
			kept = append(kept, hit)
			if hitCounts[hit.group]++; hit.group != "" && hitCounts[hit.group] == t.size {
				t.cutoffs[hit.group] = t.getDistance(hit.hit)
			}
		}
	}
	t.hits, t.keptCount = kept, len(kept)
}

// appendResult needs all calls of collectHits to have returned.
func (t *groupedTopK[Hit]) appendResult(output []Hit) []Hit {
	t.compactHits()
	for _, hit := range t.hits {
		output = append(output, hit.hit)
	}
	return output
}

// scanGroups is scan for scanQueries with the groupings of queries. It makes at most two rounds, which the searches share.
//
// The first is an ordinary search, which suffices for small groups. The second excludes the groups that the first has filled
// through the term index, because it reads the attributes of every other row that is nearer than the last hit.
func scanGroups(scan func([]vector.Query) ([][]vector.Hit, error), queries []scannedQuery, scanQueries []vector.Query, input *scanInput) ([][]vector.Hit, error) {
	reader := &input.attributes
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
	remainders := map[int]*groupedTopK[vector.Hit]{}
	for index, collector := range collectors {
		var isComplete bool
		if results[index], isComplete = collector.addRound(results[index], getAttributes, compare); !isComplete {
			remainders[index] = &groupedTopK[vector.Hit]{
				grouping: collector.grouping, topK: collector.countMissingHits(),
				getDistance: func(hit vector.Hit) float32 { return hit.Distance }, getAttributes: getAttributes, compare: compare,
			}
			query := excludeFullGroups(scanQueries[index], collector, reader)
			queries[index].lookup.lookUpRefinement(collector.buildSelector()).attachToScan(&query, input)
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

func excludeFullGroups(query vector.Query, collector *groupCollector[vector.Hit], reader *replica.AttributeReader) vector.Query {
	round := query
	round.Accept = func(source, row int) bool {
		return !collector.isExcluded(reader.GetAttributes(source, row)) && (query.Accept == nil || query.Accept(source, row))
	}
	return round
}
