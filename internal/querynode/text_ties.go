package querynode

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// errKeyOrderTooCostly means that the term index lacks the keys, or that the tied rows do not have low keys.
var errKeyOrderTooCostly = errors.New("the lowest tied keys are not among the first keys of the term index")

// tiedRows holds the candidates whose score equals the minimum score of a search. Only their keys can decide which of them are hits,
// and a later candidate often excludes all of them, so their rows are read last.
type tiedRows struct {
	score float32
	// candidates is incomplete once it has maxCount rows.
	candidates []termindex.ScoredRow
	maxCount   int
}

// computeMaxTieCount returns the number of ties from which the first keys of the collection are cheaper to read than those of the ties.
// Both then cost about the square root of rowCount.
func computeMaxTieCount(topK int, rowCount int64) int {
	return max(maxTieCount, int(2*math.Sqrt(float64(topK)*float64(rowCount))))
}

func (t *tiedRows) addCandidate(candidate termindex.ScoredRow) {
	if candidate.Score != t.score {
		t.score, t.candidates = candidate.Score, t.candidates[:0]
	}
	if len(t.candidates) < t.maxCount {
		t.candidates = append(t.candidates, candidate)
	}
}

// omitsRows reports whether rows with minScore may be missing, so that the ranking need not find any more of them.
func (t *tiedRows) omitsRows(minScore float32) bool {
	return t.score == minScore && len(t.candidates) == t.maxCount
}

// addTies follows the ranking, and adds at least those of the rows with the minimum score that are hits.
func (s *textSearch) addTies(ctx context.Context, ranking *termindex.Ranking) error {
	ties := s.ties
	if s.ties = nil; ties == nil || ties.score != s.minScore {
		return nil
	} else if !ties.omitsRows(s.minScore) {
		// The candidates have passed the mask.
		s.mask = nil
		return s.addCandidates(ctx, ties.candidates)
	}
	return s.addLowestTies(ctx, ranking)
}

// addLowestTies scores consecutive ranges of all keys, until enough rows in them have had the minimum score.
//
// Invariant: the ranges of a kind of keys leave no gap, and each is read completely. Every omitted tie thus has a higher key than
// enough added ones. The bounds of the ranges are estimates, which affect only the cost.
func (s *textSearch) addLowestTies(ctx context.Context, ranking *termindex.Ranking) error {
	requiredCount, remainingCount := s.best.(*bestHits).countTiedHits(), ranking.CountPostings()
	firstRowCount := int(2 * int64(requiredCount) * max(s.lookup.liveRowCount/max(remainingCount, 1), 1))
	for _, remaining := range termquery.ListStringRangesAfter("") {
		ranges, earlierCount := newKeyRanges(s.lookup.terms, remaining, firstRowCount), s.addedCount
		for ranges.hasMore && s.addedCount-earlierCount < requiredCount {
			rows, err := s.listKeyRange(ranges.selectNext(), remainingCount)
			if err != nil {
				return err
			}
			remainingCount -= int64(len(rows))
			for batch := range slices.Chunk(rows, candidateBatchSize) {
				ties := slices.DeleteFunc(ranking.ScoreRows(batch), func(row termindex.ScoredRow) bool { return row.Score != s.minScore })
				if err := s.addCandidates(ctx, ties); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// listKeyRange returns the rows of keys by ascending ID, if the term index has all of them and they are at most maxCount.
func (s *textSearch) listKeyRange(keys *termquery.Selector, maxCount int64) ([]termindex.RowID, error) {
	matches := s.lookup.terms.Lookup(keys, s.lookup.applied)
	defer matches.Release()
	if len(matches.GetUncoveredRanges()) > 0 || !matches.IsExact() {
		return nil, errKeyOrderTooCostly
	}
	rows := matches.AppendRows(nil, 0, termindex.MaxRowID, int(maxCount)+1)
	if int64(len(rows)) > maxCount || matches.GetError() != nil {
		return nil, errKeyOrderTooCostly
	}
	return rows, nil
}
