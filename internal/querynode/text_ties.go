package querynode

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	// Reading the key of a tie costs about as much as scoring keysPerTie rows of a range of keys.
	keysPerTie = 8
	// minSkippedTieCount ties cost about as much as finding the first ranges in a full memtable of the keys.
	minSkippedTieCount = 1024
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
	return max(minSkippedTieCount, int(math.Sqrt(rangeMargin*float64(topK)*float64(rowCount)/keysPerTie)))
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
	requiredCount, postingCount := s.best.(*bestHits).countTiedHits(), max(ranking.CountPostings(), 1)
	firstRowCount, remainingCount := int(2*int64(requiredCount)*max(s.lookup.liveRowCount/postingCount, 1)), keysPerTie*postingCount
	for _, remaining := range termquery.ListStringRangesAfter("") {
		ranges, earlierCount := newKeyRanges(s.lookup.terms, remaining, firstRowCount), s.addedCount
		for ranges.hasMore && s.addedCount-earlierCount < requiredCount {
			if err := s.addTiesOfKeys(ctx, ranking, ranges.selectNext(), &remainingCount); err != nil {
				return err
			}
		}
	}
	return nil
}

// addTiesOfKeys adds the ties among the rows of keys, and subtracts those rows from *remainingCount, which they must not exceed.
func (s *textSearch) addTiesOfKeys(ctx context.Context, ranking *termindex.Ranking, keys *termquery.Selector, remainingCount *int64) error {
	matches := s.lookup.terms.Lookup(keys, s.lookup.applied)
	defer matches.Release()
	if *remainingCount -= matches.EstimateCount(); *remainingCount < 0 || len(matches.GetUncoveredRanges()) > 0 || !matches.IsExact() {
		return errKeyOrderTooCostly
	}
	err := visitSelectedRows(matches, func(selected []termindex.RowID) error {
		return s.addCandidates(ctx, slices.DeleteFunc(ranking.ScoreRows(selected), func(row termindex.ScoredRow) bool { return row.Score != s.minScore }))
	})
	if err == nil && matches.GetError() != nil {
		return errKeyOrderTooCostly
	}
	return err
}
