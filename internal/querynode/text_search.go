package querynode

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

const (
	// A search analyzes at most maxAnalyzedRowCount rows that the text index lacks, which takes some tens of milliseconds.
	maxAnalyzedRowCount = termindex.MaxToleratedRowCount
	// Scoring a given row costs, for each term, as much as postingsPerProbe postings of a ranking.
	postingsPerProbe = 8
	// testedGroupSize candidates are tested between two updates of the minimum score. A mask tests at most 64 at once.
	testedGroupSize = 32
)

// checkTextCoverage makes the gateway use another replica, or wait, while the node builds much of the text index. views is indexed by shard.
func checkTextCoverage(ranking *termindex.Ranking, views []*replica.View) error {
	var rowCount int64
	for _, positions := range ranking.GetUncoveredRanges() {
		rowCount += min(int64(positions.End-positions.Start), views[positions.ShardIndex].LiveRowCount())
	}
	if rowCount > maxAnalyzedRowCount {
		return status.Errorf(codes.Unavailable, "the node is building its text index, which lacks %d rows", rowCount)
	}
	return nil
}

// hitCollector is bestHits or groupedTopK.
type hitCollector interface {
	collectHits(hits []replica.Hit) (maxDistance float32)
	appendResult(output []replica.Hit) []replica.Hit
}

// textSearch finds the best matches of a text in the views of a lookup.
type textSearch struct {
	query *searchQuery
	// lookup is that of the filter.
	lookup *termLookup
	// mask is nil unless the term index excludes candidates before their rows are read.
	mask     *termindex.Mask
	core     *scheduler.Core
	verifier fieldVerifier
	// best holds negated scores as distances. No row below minScore can enter it.
	best     hitCollector
	minScore float32
	hits     []replica.Hit
	// addedCount counts the rows that best has received.
	addedCount int
	// ties is nil if the rows with minScore are read like all others.
	ties *tiedRows
}

// findTextHits returns the best query.TopK matches of query.text that pass the filter and the grouping of query. The distance of
// each is its negated score. views are those of coverage, and the caller holds them and core. The error is a gRPC status.
func findTextHits(ctx context.Context, core *scheduler.Core, query *searchQuery, coverage *querypb.Coverage, views []*replica.View) ([]replica.Hit, searchCost, error) {
	lookup := lookUpTerms(query.terms, query.filter, coverage, views)
	defer lookup.release()
	hits, cost, err := rankText(ctx, core, query, lookup, query.grouping == nil)
	if errors.Is(err, errKeyOrderTooCostly) {
		var secondCost searchCost
		hits, secondCost, err = rankText(ctx, core, query, lookup, false)
		cost.add(secondCost)
	}
	return hits, cost, cmp.Or(checkFilterResult(ctx, query.filter), convertCorruption(err), lookup.checkIndex(), checkCorruption(views))
}

// rankText is one attempt of findTextHits. Only with skipsTies, which excludes a grouping, can it return errKeyOrderTooCostly.
func rankText(ctx context.Context, core *scheduler.Core, query *searchQuery, lookup *termLookup, skipsTies bool) (hits []replica.Hit, _ searchCost, _ error) {
	ranking := query.terms.StartRanking(query.text.Query, lookup.applied)
	defer ranking.Release()
	if err := checkTextCoverage(ranking, lookup.views); err != nil {
		return nil, searchCost{}, err
	}
	search := &textSearch{query: query, lookup: lookup, core: core, verifier: newFieldVerifier(core, false), best: &bestHits{topK: query.TopK}}
	if query.grouping != nil {
		search.best = &newCandidateScorer(nil, query).best
	} else if skipsTies {
		search.ties = &tiedRows{maxCount: computeMaxTieCount(query.TopK, lookup.liveRowCount)}
	}
	err := replica.GuardReads(lookup.iterateViews(), func() error {
		if err := search.addIndexedRows(ctx, ranking); err != nil {
			return err
		}
		if err := search.addTies(ctx, ranking); err != nil {
			return err
		}
		err := search.addUncoveredRows(ctx, ranking.GetUncoveredRanges())
		hits = search.best.appendResult(nil)
		return err
	})
	return hits, searchCost{entryCount: ranking.GetDecodedCount()}, cmp.Or(err, checkRanking(ranking))
}

// addIndexedRows scores the rows of the filter if those are few. Otherwise it ranks the matches, and tests the filter on the best.
func (s *textSearch) addIndexedRows(ctx context.Context, ranking *termindex.Ranking) (err error) {
	matches, postingCount := s.lookup.matches, ranking.CountPostings()
	if matches != nil && len(s.lookup.uncovered) == 0 && matches.GetMaxCount()*postingsPerProbe*int64(len(s.query.text.Terms)) < postingCount {
		return visitSelectedRows(matches, func(selected []termindex.RowID) error { return s.addCandidates(ctx, ranking.ScoreRows(selected)) })
	}
	if matches != nil {
		// The filter is tested until enough rows have passed it, and then only on better ones.
		testCount := 4 * int64(s.query.TopK) * s.lookup.liveRowCount / max(s.lookup.estimateCandidateCount(), 1)
		s.mask = matches.NewMask(int(min(testCount, postingCount)))
	}
	for hasMore := true; hasMore && err == nil; {
		var candidates []termindex.ScoredRow
		if s.ties != nil && s.ties.omitsRows(s.minScore) {
			ranking.SkipTies(s.minScore)
		}
		candidates, hasMore = ranking.FindNextRows(s.minScore)
		err = s.addCandidates(ctx, candidates)
	}
	return err
}

// visitSelectedRows passes the rows of matches to visit in ascending batches, until that fails.
func visitSelectedRows(matches *termindex.Matches, visit func([]termindex.RowID) error) error {
	var selected []termindex.RowID
	for last := termindex.RowID(0); ; last = selected[len(selected)-1] {
		if selected = matches.AppendRows(selected[:0], last, termindex.MaxRowID, candidateBatchSize); len(selected) == 0 {
			return nil
		} else if err := visit(selected); err != nil || len(selected) < candidateBatchSize {
			return err
		}
	}
}

// addCandidates takes the best first, which spares most of the others their tests.
func (s *textSearch) addCandidates(ctx context.Context, candidates []termindex.ScoredRow) error {
	s.core.Yield()
	if len(candidates) > testedGroupSize {
		slices.SortFunc(candidates, func(left, right termindex.ScoredRow) int { return cmp.Compare(right.Score, left.Score) })
	}
	for group := range slices.Chunk(candidates, testedGroupSize) {
		selected := ^uint64(0)
		if s.mask != nil {
			var ids [testedGroupSize]termindex.RowID
			for index, candidate := range group {
				ids[index] = candidate.ID
			}
			selected = s.mask.TestRows(ids[:len(group)])
		}
		for index, candidate := range group {
			if candidate.Score < s.minScore || selected>>index&1 == 0 {
				continue
			} else if candidate.Score == s.minScore && s.ties != nil {
				s.ties.addCandidate(candidate)
			} else if row, isLive := s.lookup.views[candidate.ID.GetShardIndex()].FindLiveRow(candidate.ID.GetPosition()); isLive {
				if err := s.addRow(ctx, row, candidate.Score); err != nil {
					return err
				}
			}
		}
		s.collectHits()
	}
	return cmp.Or(ctx.Err(), s.query.filter.getError())
}

func (s *textSearch) addRow(ctx context.Context, row replica.StoredRow, score float32) error {
	if s.query.filter != nil {
		if isMatch, err := s.verifier.matchRow(ctx, s.query.filter, row); !isMatch {
			return err
		}
	}
	s.hits = append(s.hits, replica.Hit{StoredRow: row, Distance: -score})
	return nil
}

func (s *textSearch) collectHits() {
	if s.addedCount += len(s.hits); len(s.hits) > 0 {
		s.minScore, s.hits = max(-s.best.collectHits(s.hits), s.minScore), s.hits[:0]
	}
}

// addUncoveredRows scores the rows that the text index lacks from their attributes.
func (s *textSearch) addUncoveredRows(ctx context.Context, uncovered []termindex.Range) error {
	return visitLiveRows(ctx, s.lookup.views, uncovered, func(row replica.StoredRow) error {
		if isMatch, err := s.verifier.matchRow(ctx, s.query.filter, row); !isMatch {
			return err
		}
		if score := s.query.text.ScoreAttributes(row.GetAttributes()); score > 0 && score >= s.minScore {
			s.hits = append(s.hits, replica.Hit{StoredRow: row, Distance: -score})
			s.collectHits()
		}
		return nil
	})
}

// visitLiveRows stops without an error if ctx ends. views is indexed by shard, and the caller guards their reads.
func visitLiveRows(ctx context.Context, views []*replica.View, ranges []termindex.Range, visit func(replica.StoredRow) error) (err error) {
	var rows []replica.StoredRow
	for _, positions := range ranges {
		for _, run := range views[positions.ShardIndex].AppendRuns(nil, positions.Start, positions.End) {
			if rows, err = run.AppendLiveRows(rows[:0]); err != nil || ctx.Err() != nil {
				return err
			}
			for _, row := range rows {
				if err := visit(row); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// searchText is the attempt of methodText.
func (n *queryNode) searchText(ctx context.Context, shards []*servedShard, query *searchQuery) attemptOutcome {
	return n.runSearchJob(ctx, shards, query, func(core *scheduler.Core, cost *searchCost) (outcome attemptOutcome) {
		read := beginViewRead(shards[0].readers)
		defer read.end()
		coverage := loadViews(read.epoch, shards, func(_ *servedShard, view *replica.View) { read.views = append(read.views, view) })
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		core.Abort, core.OnSliceEnd = cancel, read.leaveEpoch
		hits, rankingCost, err := findTextHits(ctx, core, query, coverage, read.views)
		if cost.add(rankingCost); err != nil {
			return newFailure(err)
		}
		if err := replica.GuardReads(slices.Values(read.views), func() error {
			outcome = query.buildOutcome(hits, nil, nil, coverage, read.views)
			return nil
		}); err != nil {
			return newFailure(convertCorruption(err))
		}
		return outcome
	})
}
