package postings

import (
	"context"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

const (
	// A match is skipped if its estimate is groupMargin standard errors, at an effort of 0, beyond the last hit of its
	// group or of the search (journal/grouped-search.md).
	groupMarginSlope = 0.5
	// The error of all rescored rows counts as priorErrorCount rows of each group.
	priorErrorCount = 2
	// The bias is biasMargin standard deviations below the mean error of the groups.
	biasMargin = 2
	// maxGroupedProbeCount bounds the memory of a search that finds too few groups.
	maxGroupedProbeCount = 4096
)

const groupMargin, groupEvidence = 2.5, -0.75

// Grouping limits the hits of each group.
type Grouping struct {
	Size int
	// AppendGroup appends the attributeindex.Term of the row's group, or nothing if it belongs to none.
	AppendGroup func(buffer []byte, row replica.StoredRow) []byte
	// The XOR of the summaries of SummaryKeys is equal for two rows only if they are in the same group, unless attributeindex.IsSummaryAmbiguous.
	SummaryKeys []attributeindex.SummaryKey
}

// errorSum accumulates the errors of estimates.
type errorSum struct{ sum, squares, count float64 }

func (e *errorSum) addError(value float64) {
	e.sum, e.squares, e.count = e.sum+value, e.squares+float64(value*value), e.count+1
}

// sumSquares returns the sum of the squared differences from center.
func (e errorSum) sumSquares(center float64) float64 {
	return max(0, e.squares-float64(2*center*e.sum)+float64(e.count*center*center))
}

type groupHit struct {
	replica.Hit
	// rank is that of the row's list.
	rank uint32
}

func compareGroupHits(left, right groupHit) int { return compareHits(left.Hit, right.Hit) }

type groupState struct {
	// hits are the best Size rescored rows, in order.
	hits   []groupHit
	errors errorSum
	// A match whose estimate exceeds cutoff is skipped. It never increases.
	cutoff float32
}

// groupSet is the state of a grouped search. It rescores the matches in the order of their estimates, and skips those that their own
// group outranks. The scanner drops such entries by their summaries, before their rows are read, which changes no result.
type groupSet struct {
	byName    map[string]*groupState
	bySummary map[uint64]*groupState
	// groups also has one for each row that belongs to none.
	groups []*groupState
	errors errorSum
	// bias is the part of the error that nearly all groups share. The rest counts as random, also if it is common to
	// the near-duplicates of one group, whose estimates then say nothing about their order.
	bias float64
	// hits are those of all groups, in order.
	hits   []groupHit
	buffer []byte
}

func newGroupSet() *groupSet {
	return &groupSet{byName: map[string]*groupState{}, bySummary: map[uint64]*groupState{}}
}

func (g *groupSet) isSummaryOutranked(summary uint64, estimate float32) bool {
	group := g.bySummary[summary]
	return group != nil && estimate > group.cutoff
}

// findGroup returns nil if no rescored row shares the group of row. It leaves its name in buffer.
func (g *groupSet) findGroup(grouping *Grouping, row replica.StoredRow) *groupState {
	g.buffer = grouping.AppendGroup(g.buffer[:0], row)
	return g.byName[string(g.buffer)]
}

func (g *groupSet) addGroup(grouping *Grouping, row replica.StoredRow) *groupState {
	group := &groupState{cutoff: infinity}
	if g.groups = append(g.groups, group); len(g.buffer) > 0 {
		if g.byName[string(g.buffer)] = group; !attributeindex.IsSummaryAmbiguous(g.buffer) {
			var summary uint64
			for _, key := range grouping.SummaryKeys {
				summary ^= key.Encode(row.GetKey(), row.GetAttributes())
			}
			g.bySummary[summary] = group
			// A summary of 0 is unknown.
			delete(g.bySummary, 0)
		}
	}
	return group
}

// addMatches takes rescored matches.
func (g *groupSet) addMatches(grouping *Grouping, matches []match, margin float64) {
	changed := make([]*groupState, len(matches))
	for index := range matches {
		row := &matches[index]
		group := g.findGroup(grouping, row.row)
		if group == nil {
			group = g.addGroup(grouping, row.row)
		}
		hit := groupHit{replica.Hit{StoredRow: row.row, Distance: row.distance}, row.rank}
		if position, _ := slices.BinarySearchFunc(group.hits, hit, compareGroupHits); position < grouping.Size {
			group.hits = slices.Insert(group.hits[:min(len(group.hits), grouping.Size-1)], position, hit)
		}
		if changed[index] = group; row.estimate > -infinity {
			group.errors.addError(float64(row.distance) - float64(row.estimate))
			g.errors.addError(float64(row.distance) - float64(row.estimate))
		}
	}
	g.updateBias()
	for _, group := range changed {
		if len(group.hits) == grouping.Size {
			group.cutoff = min(group.cutoff, g.computeCutoff(group.hits[grouping.Size-1].Distance, group.errors, margin))
		}
	}
}

func (g *groupSet) updateBias() {
	var means errorSum
	for _, group := range g.groups {
		if group.errors.count > 0 {
			means.addError(group.errors.sum / group.errors.count)
		}
	}
	if means.count >= minListSampleCount {
		mean := means.sum / means.count
		g.bias = max(0, mean-float64(biasMargin*math.Sqrt(means.sumSquares(mean)/means.count)))
	}
}

// computeCutoff returns the estimate above which a row is unlikely to be nearer than distance. own has the errors of its group.
func (g *groupSet) computeCutoff(distance float32, own errorSum, margin float64) float32 {
	if g.errors.count < minRescoringCount {
		return infinity
	}
	variance := (own.sumSquares(g.bias) + float64(priorErrorCount*g.errors.sumSquares(g.bias))/g.errors.count) / (own.count + priorErrorCount)
	return distance + float32(float64(margin*math.Sqrt(variance))-g.bias)
}

// selectHits sets hits to the best count.
func (g *groupSet) selectHits(count int) {
	limit := infinity
	if len(g.hits) >= count {
		limit = g.hits[count-1].Distance
	}
	g.hits = g.hits[:0]
	for _, group := range g.groups {
		for _, hit := range group.hits {
			if hit.Distance <= limit {
				g.hits = append(g.hits, hit)
			}
		}
	}
	slices.SortFunc(g.hits, compareGroupHits)
	g.hits = g.hits[:min(len(g.hits), count)]
}

// deepenGroups is Deepen for a query with a grouping.
func (s *Searcher) deepenGroups(ctx context.Context, query *Query) (Result, error) {
	scanner, groups := &s.finder.refiner.scanner, s.finder.refiner.groups
	s.finder.query = query
	margin := groupMargin + float64(groupMarginSlope*max(s.getEffort(), 0))
	for batch := range slices.Chunk(s.ownMatches, ownRescoringStep) {
		for index := range batch {
			batch[index].estimate = -infinity
		}
		s.computeMatchDistances(batch)
		groups.addMatches(query.Grouping, batch, margin)
	}
	clear(s.ownMatches)
	s.ownMatches = s.ownMatches[:0]
	neededCount := max(query.TopK, min(minEffortHitCount*query.Grouping.Size, rankSampleCount))
	for {
		if err := s.rescoreGroups(ctx, neededCount, margin); err != nil {
			return Result{}, err
		}
		growth := float64(neededCount+1) / float64(len(groups.hits)+1)
		if scanner.hasScannedAllLists() {
			break
		} else if len(groups.hits) == neededCount {
			if growth = s.computeGroupedGrowth(groups.hits[max(neededCount-listSampleCount, 0):]); growth <= 1 {
				break
			}
		}
		probeCount := growProbeCount(scanner.probeCount, growth)
		if probeCount > maxGroupedProbeCount {
			result := s.buildResult(false)
			result.Hits, result.HasTooFewGroups = nil, true
			return result, nil
		}
		s.finder.scanLists(probeCount)
	}
	s.hits = s.hits[:0]
	for _, hit := range groups.hits[:min(len(groups.hits), query.TopK)] {
		s.hits = append(s.hits, hit.Hit)
	}
	return s.buildResult(false), nil
}

// rescoreGroups consumes matches until the others are unlikely to be among the best neededCount hits.
func (s *Searcher) rescoreGroups(ctx context.Context, neededCount int, margin float64) error {
	finder, groups, grouping := &s.finder, s.finder.refiner.groups, s.finder.query.Grouping
	for {
		limit := infinity
		if groups.selectHits(neededCount); len(groups.hits) == neededCount {
			limit = groups.computeCutoff(groups.hits[neededCount-1].Distance, errorSum{}, margin)
		}
		// The batch is the first matches that are not outranked, however many of the others the scanner has dropped.
		batchSize, checkedCount := max(2*minRescoringCount, s.rescoredRowCount/4), 0
		for extraCount := 0; checkedCount < batchSize; extraCount = 2*extraCount + 1 {
			matches, err := finder.findMatches(ctx, batchSize+extraCount)
			if err != nil {
				return err
			}
			isLast := len(matches) < batchSize+extraCount || matches[len(matches)-1].estimate > limit
			kept := slices.DeleteFunc(matches[checkedCount:], func(row match) bool {
				group := groups.findGroup(grouping, row.row)
				return group != nil && row.estimate > group.cutoff
			})
			checkedCount += len(kept)
			if finder.matches = slices.Delete(finder.matches, checkedCount, len(matches)); isLast {
				break
			}
		}
		batch := finder.matches[:min(checkedCount, batchSize)]
		for len(batch) > 0 && batch[len(batch)-1].estimate > limit {
			batch = batch[:len(batch)-1]
		}
		if len(batch) == 0 {
			return ctx.Err()
		}
		s.computeMatchDistances(batch)
		groups.addMatches(grouping, batch, margin)
		finder.matches = slices.Delete(finder.matches, 0, len(batch))
	}
}

// computeGroupedGrowth returns the factor by which the probe count must grow. It samples the last hits, because the
// lists of nearer groups say little about those that could hold a further one.
func (s *Searcher) computeGroupedGrowth(lastHits []groupHit) float64 {
	scanner := &s.finder.refiner.scanner
	probes, ranked := scanner.query.GetProbes(scanner.probeCount), make([]match, len(lastHits))
	s.samples = s.samples[:0]
	for index, hit := range lastHits {
		if ranked[index].rank = hit.rank; !slices.ContainsFunc(lastHits[:index], func(other groupHit) bool { return other.rank == hit.rank }) {
			s.samples = append(s.samples, listSample{scanner.query.GetOrderKey(probes[hit.rank]), hit.Distance})
		}
	}
	evidence := s.computeDistanceEvidence(lastHits[len(lastHits)-1].Distance) + s.computeRankEvidence(ranked)
	return math.Exp((s.getRequiredEvidence() + groupEvidence - evidence) / evidenceSlope)
}
