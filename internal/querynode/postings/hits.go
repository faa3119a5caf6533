package postings

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// Duplicates of the query are rescored in steps, so that the hits so far exclude most of them from the sort.
const identicalCodeRescoringStep = 256

// startHits begins a stage of the search with the rows that earlier stages have rescored, and with those that have the query's own entry.
func (s *Searcher) startHits(query *Query) {
	s.finder.query = query
	if s.hitTopK == query.TopK && s.hitShare == query.HitShare {
		return
	}
	s.hits, s.hitTopK, s.hitShare = s.hits[:0], query.TopK, query.HitShare
	s.addHits(s.finder.matches, true)
	s.addHits(s.members.rescored, true)
	s.members.reopenGroups()
	// These rows are rescored whatever their number and estimates, so a row's own vector always finds it.
	for batch := range slices.Chunk(s.identicalCodeMatches, max(query.TopK, identicalCodeRescoringStep)) {
		s.addHits(batch, true)
		s.rescoreRows(batch)
	}
}

// rescoreMatches merges into the hits the rows of matches, and those members of their groups that may be among the best neededCount hits.
func (s *Searcher) rescoreMatches(ctx context.Context, matches []match, neededCount int) error {
	s.rescoreRows(matches)
	s.members.addGroups(matches, &s.finder.refiner.scanner)
	if err := s.rescoreMembers(ctx, neededCount); err != nil || s.rescoredRowCount <= s.finder.query.MaxCandidateCount {
		return err
	}
	return ErrTooManyCandidates
}

// getHitBound returns the distance beyond which a row is not among the best count hits.
func (s *Searcher) getHitBound(count int) float32 {
	if len(s.hits) >= count {
		return s.hits[count-1].Distance
	} else if maxDistance := s.finder.query.MaxDistance; maxDistance != nil {
		return *maxDistance
	}
	return infinity
}

// The vectors of verifiedRowCount rows stay in a core's cache between their distances and their verification, and fill a disk's queue.
const verifiedRowCount = 128

// rescoreRows computes the exact distances that matches lack, and merges those rows into the hits.
func (s *Searcher) rescoreRows(matches []match) {
	s.finder.yieldCore()
	s.vectors, s.rows = s.vectors[:0], s.rows[:0]
	for index := range matches {
		if !matches[index].isRescored {
			s.vectors, s.rows = append(s.vectors, matches[index].row.GetStoredVector()), append(s.rows, matches[index].row)
		}
	}
	s.distances = slices.Grow(s.distances[:0], len(s.vectors))[:len(s.vectors)]
	for start := 0; start < len(s.vectors); start += verifiedRowCount {
		end := min(start+verifiedRowCount, len(s.vectors))
		s.computeDistances(s.finder.query.Vector, s.vectors[start:end], s.distances[start:end])
		// A corrupt vector could make its row lose to a farther one.
		new(replica.RowVerifier).VerifyVectors(s.rows[start:end])
	}
	s.rescoredRowCount += len(s.vectors)
	clear(s.vectors)
	clear(s.rows)
	distances := s.distances
	for index := range matches {
		if row := &matches[index]; !row.isRescored {
			row.distance, distances = distances[0], distances[1:]
		}
	}
	s.addHits(matches, false)
}

// addHits merges into the hits those of matches that have the given isRescored, and sets it. They must have distances.
// A row can be rescored twice: it may have a second entry or an unsettled copy, or be a member with the query's own entry.
func (s *Searcher) addHits(matches []match, isRescored bool) {
	topK := s.finder.query.TopK
	bound, previousCount := s.getHitBound(topK), len(s.hits)
	for index := range matches {
		if row := &matches[index]; row.isRescored == isRescored {
			if row.isRescored = true; row.distance < bound || row.distance == bound && (previousCount < topK || bytes.Compare(row.row.GetKey(), s.hits[topK-1].GetKey()) < 0) {
				s.hits = append(s.hits, replica.Hit{StoredRow: row.row, Distance: row.distance})
			}
		}
	}
	if len(s.hits) > previousCount {
		s.hits = mergeAppendedHits(s.hits, previousCount)
		s.hits = slices.CompactFunc(s.hits, func(left, right replica.Hit) bool { return compareHits(left, right) == 0 })
		s.hits = s.hits[:min(len(s.hits), topK)]
	}
}

// mergeAppendedHits sorts hits, of which the first sortedCount are sorted. It uses their capacity as its buffer.
func mergeAppendedHits(hits []replica.Hit, sortedCount int) []replica.Hit {
	count := len(hits)
	if slices.SortFunc(hits[sortedCount:], compareHits); sortedCount == 0 {
		return hits
	}
	hits = append(hits, hits[sortedCount:]...)
	for appended := hits[count:]; len(appended) > 0; {
		if output := &hits[sortedCount+len(appended)-1]; sortedCount > 0 && compareHits(hits[sortedCount-1], appended[len(appended)-1]) > 0 {
			*output, sortedCount = hits[sortedCount-1], sortedCount-1
		} else {
			*output, appended = appended[len(appended)-1], appended[:len(appended)-1]
		}
	}
	clear(hits[count:])
	return hits[:count]
}

func compareHits(left, right replica.Hit) int {
	if order := cmp.Compare(left.Distance, right.Distance); order != 0 {
		return order
	}
	return bytes.Compare(left.GetKey(), right.GetKey())
}
