package querynode

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/querynode/liveindex"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// The first round of a grouped search fetches firstFetchFactor times top_k rows. A further one fetches
	// fetchMargin times the rows that the missing hits need at the previous round's rate.
	firstFetchFactor = 4
	fetchMargin      = 1.5
	maxFetchGrowth   = 4
	maxFetchCount    = 2 * limits.MaxTopK
	// A round of a search of the lists tries initialFetchFactor times top_k rows first, and then deepeningGrowth times as many as before.
	initialFetchFactor, deepeningGrowth = 2, 2
	// roundCost and rescoredRowCost are in scanned entries.
	roundCost, rescoredRowCost = 10_000, 100
	// laterRoundMissFactor scales the misses that a search of the lists may have after its second round. The best row of a
	// group that has few rows in a round is missed more often than the round's average row.
	laterRoundMissFactor = 0.5
)

func getFirstFetchCount(topK int) int { return min(firstFetchFactor*topK, maxFetchCount) }

// grouping is the group_by and group_size of a search.
type grouping struct {
	name string
	// nestedPath is read in a row that has no attribute called name. It is nil if name has no dot, or more parts than a row has levels.
	nestedPath []string
	size       int
}

func parseGrouping(request *querypb.SearchRequest) *grouping {
	if request.GroupBy == "" {
		return nil
	}
	// The term index keeps the name, which must not retain the request.
	parsed := &grouping{name: strings.Clone(request.GroupBy), size: max(int(request.GroupSize), 1)}
	// A name with more parts than a row has levels is only a name. As a path, it would be split again for every row.
	if dotCount := strings.Count(parsed.name, "."); dotCount > 0 && dotCount < attributes.MaxDepth {
		parsed.nestedPath = strings.Split(parsed.name, ".")
	}
	return parsed
}

// appendGroup appends the term of a row's group, or nothing if it belongs to none.
func (g *grouping) appendGroup(buffer, encodedAttributes []byte) []byte {
	value, exists := attributes.Lookup(encodedAttributes, g.name)
	if !exists && g.nestedPath != nil {
		value, exists = attributes.Lookup(encodedAttributes, g.nestedPath...)
	}
	if !exists {
		return buffer
	}
	return termquery.AppendScalarTerm(buffer, value)
}

// hashGroup is a postings.Query.HashGroup.
func (g *grouping) hashGroup(row replica.StoredRow) uint64 {
	var buffer [64]byte
	if group := g.appendGroup(buffer[:0], row.GetAttributes()); len(group) > 0 {
		return xxhash.Sum64(group)
	}
	return 0
}

// selectOtherGroups returns a selector of the rows that are in none of groups.
func (g *grouping) selectOtherGroups(groups ...termquery.Term) *termquery.Selector {
	otherTerms := termquery.AllRows.Xor(termquery.NewTermSet(groups...))
	selector := termquery.SelectTerms(g.name, otherTerms)
	if g.nestedPath == nil {
		return selector
	}
	return termquery.Intersect(selector, termquery.Union(
		termquery.SelectTerms(g.name, termquery.AllValues), termquery.SelectTerms(termquery.GetColumnName(g.nestedPath), otherTerms)))
}

// groupCollector finds the hits of a grouped search in rounds, which must all read the same views. A round is an
// ordinary search of the rows outside the full groups. It completes the result or fills another group, whatever the
// size of the groups. journal/grouped-search.md has the alternatives.
type groupCollector[Hit any] struct {
	*grouping
	topK, fetchCount int
	// finalHits are the hits of fullGroups. Each round finds all others again.
	finalHits  []Hit
	fullGroups map[termquery.Term]bool
}

func newGroupCollector[Hit any](g *grouping, topK int) *groupCollector[Hit] {
	return &groupCollector[Hit]{grouping: g, topK: topK, fetchCount: getFirstFetchCount(topK), fullGroups: map[termquery.Term]bool{}}
}

// countMissingHits returns how many hits the rows outside the full groups must add, after a round that was not complete.
func (c *groupCollector[Hit]) countMissingHits() int { return c.topK - len(c.finalHits) }

// isExcluded may be called concurrently during a round.
func (c *groupCollector[Hit]) isExcluded(encodedAttributes []byte) bool {
	var buffer [64]byte
	return c.fullGroups[termquery.Term(c.appendGroup(buffer[:0], encodedAttributes))]
}

// buildSelector returns a selector of the rows that are not excluded.
func (c *groupCollector[Hit]) buildSelector() *termquery.Selector {
	return c.selectOtherGroups(slices.Collect(maps.Keys(c.fullGroups))...)
}

// selectHits returns finalHits with the hits among the ordered candidates, and the latter by group.
func (c *groupCollector[Hit]) selectHits(candidates []Hit, getAttributes func(Hit) []byte) (hits []Hit, hitsByGroup map[termquery.Term][]Hit) {
	hits, hitsByGroup = slices.Clone(c.finalHits), map[termquery.Term][]Hit{}
	var group []byte
	for _, candidate := range candidates {
		// No later candidate can be among the first topK.
		if len(hits)-len(c.finalHits) == c.topK {
			break
		}
		if group = c.appendGroup(group[:0], getAttributes(candidate)); len(group) == 0 {
			hits = append(hits, candidate)
		} else if members := hitsByGroup[termquery.Term(group)]; len(members) < c.size {
			hits, hitsByGroup[termquery.Term(group)] = append(hits, candidate), append(members, candidate)
		}
	}
	return hits, hitsByGroup
}

// addRound takes the ordered result of a search for fetchCount rows. If isComplete, hits is the grouped result.
func (c *groupCollector[Hit]) addRound(candidates []Hit, getAttributes func(Hit) []byte, compare func(left, right Hit) int) (hits []Hit, isComplete bool) {
	hits, hitsByGroup := c.selectHits(candidates, getAttributes)
	if len(hits) >= c.topK || len(candidates) < c.fetchCount {
		slices.SortFunc(hits, compare)
		return hits[:min(len(hits), c.topK)], true
	}
	rowsPerHit := float64(c.fetchCount) / float64(len(hits)-len(c.finalHits))
	for group, members := range hitsByGroup {
		if len(members) == c.size {
			c.finalHits, c.fullGroups[group] = append(c.finalHits, members...), true
		}
	}
	// With at least topK rows, the next round reaches beyond every final hit.
	neededCount := max(int(fetchMargin*rowsPerHit*float64(c.topK-len(c.finalHits))), c.topK)
	c.fetchCount = min(neededCount, maxFetchGrowth*c.fetchCount, maxFetchCount)
	return nil, false
}

func compareHits(left, right replica.Hit) int {
	if left.Distance != right.Distance {
		return cmp.Compare(left.Distance, right.Distance)
	}
	return bytes.Compare(left.GetKey(), right.GetKey())
}

// groupRounds is the rounds of one grouped search of the lists.
type groupRounds struct {
	*groupCollector[replica.Hit]
	search *liveindex.Search
	// lookup is that of the filter of query.
	lookup *termLookup
	query  postings.Query
	// round is that of the latest call of search. exclusionCount rounds have preceded it.
	round          postings.Query
	exclusionCount int
	isApproximate  bool
	// hitsPerCost describes the round up to its previous step.
	hitsPerCost float64
}

// findHits is liveindex.Search.FindHits.
func (r *groupRounds) findHits(ctx context.Context) (_ postings.Result, isAnswered bool, _ error) {
	findHits := r.search.FindHits
	r.query.HashGroup = r.hashGroup
	for r.round = r.query; ; {
		r.round.TopK = min(max(r.round.TopK, initialFetchFactor*r.topK), maxFetchCount)
		r.fetchCount = r.round.TopK
		result, isAnswered, err := findHits(ctx, r.round)
		if isAnswered {
			// Corruption could move a row into a full group.
			err = new(replica.RowVerifier).VerifyHits(result.Hits)
		}
		if !isAnswered || err != nil {
			return postings.Result{}, false, err
		}
		r.isApproximate = r.isApproximate || !result.IsExact
		if r.shouldDeepenRound(result) {
			findHits, r.round.TopK = r.search.DeepenHits, deepeningGrowth*r.round.TopK
			continue
		}
		if hits, isComplete := r.addRound(result.Hits, replica.Hit.GetAttributes, compareHits); isComplete {
			return postings.Result{Hits: hits, IsExact: !r.isApproximate}, true, nil
		}
		if r.exclusionCount++; r.exclusionCount == 2 {
			r.search.ScaleMissRate(laterRoundMissFactor)
		}
		findHits, r.round.TopK, r.hitsPerCost, r.round.Accept = r.search.FindHits, 0, 0, r.acceptRow
		if mask := r.lookup.lookUpRefinement(r.buildSelector()).newListMask(r.query.Selection != nil); mask != nil {
			r.round.TestRows = mask.TestRows
		}
	}
}

// shouldDeepenRound reports whether further rows of the round are a cheaper source of hits than a round without the full groups.
// That holds while rescoring has cost less than the scan, which a new round repeats, or while each step lowers the cost of a hit.
func (r *groupRounds) shouldDeepenRound(result postings.Result) bool {
	hits, _ := r.selectHits(result.Hits, replica.Hit.GetAttributes)
	if len(hits) >= r.topK || len(result.Hits) < r.round.TopK || r.round.TopK == maxFetchCount {
		return false
	}
	scanCost, rescoringCost := roundCost+result.ScannedRowCount, rescoredRowCost*result.RescoredRowCount
	previousHitsPerCost := r.hitsPerCost
	r.hitsPerCost = float64(len(hits)-len(r.finalHits)) / float64(scanCost+rescoringCost)
	return rescoringCost < scanCost || r.hitsPerCost > previousHitsPerCost
}

func (r *groupRounds) acceptRow(row replica.StoredRow) bool {
	return !r.isExcluded(row.GetAttributes()) && (r.query.Accept == nil || r.query.Accept(row))
}
