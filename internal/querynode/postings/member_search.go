package postings

import (
	"cmp"
	"context"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	// memberStepSize members are rescored together, so that their cache misses overlap.
	memberStepSize = 8
	// Once minTieCount members with one entry, and at least TopK, have had one distance, the others with that entry count as the same vector.
	minTieCount = 1024
)

// foundGroup is a group of which a search has rescored one member, the first that is live and passes the filter.
type foundGroup struct {
	// estimate is a distance that its members are assumed to exceed.
	estimate float32
	groupMatch
}

// tie counts the rescored members with one entry. count is negative if their distances differ.
type tie struct {
	distance float32
	count    int
}

// memberSearch rescores the members of the groups that a search has found. It opens the groups in the order of their estimates, while one of
// their members may be a hit, and then rescores the members in the order of theirs. A member without a code has the estimate of its group.
type memberSearch struct {
	// groups[:openedCount] are open.
	groups      []foundGroup
	openedCount int
	// estimates[i] is that of pending[i], or noEstimate once it is taken. Its length is a multiple of ivf.BlockRowCount.
	estimates []float32
	pending   []*member
	// rescored holds the members that are live and pass the filter. It is empty in the usual search, which has a single stage.
	rescored []match
	// The current stage has added rescored[stageStart:], which can repeat the members of earlier stages.
	stageStart int
	// ties is keyed by member.entryHash. It is nil until the stage has rescored minTieCount members.
	ties map[uint32]tie

	coder *ivf.MemberCoder
	// hasCoderQuery is set once the coder has the query's vector, and canEstimate if it has accepted that.
	hasCoderQuery, canEstimate bool
	codeEstimates              []float32
	indexes                    []uint32
	batch                      []match
	prefetchSink               byte
}

func (m *memberSearch) reset() {
	clear(m.rescored)
	clear(m.batch[:cap(m.batch)])
	m.groups, m.rescored, m.hasCoderQuery = m.groups[:0], m.rescored[:0], false
	m.reopenGroups()
}

// reopenGroups follows a rise of the bound, beyond which an open group has dropped its members.
func (m *memberSearch) reopenGroups() {
	m.openedCount, m.estimates, m.pending, m.ties, m.stageStart = 0, m.estimates[:0], m.pending[:0], nil, len(m.rescored)
}

// addGroups takes rescored matches.
func (m *memberSearch) addGroups(matches []match, scanner *listScanner) {
	for index := range matches {
		if row := &matches[index]; row.table != nil && !row.isGroupAdded {
			estimate := scanner.query.EstimateNearestMember(scanner.rankedLists[row.rank], scanner.lists.groups.getGroup(row.id).getRadius(), len(row.table.getMembers()), row.distance)
			row.isGroupAdded, m.groups = true, append(m.groups, foundGroup{estimate, row.groupMatch})
		}
	}
	slices.SortStableFunc(m.groups[m.openedCount:], func(left, right foundGroup) int { return cmp.Compare(left.estimate, right.estimate) })
}

// rescoreMembers rescores every member whose estimate is at most the distance of the last of the best neededCount hits.
func (s *Searcher) rescoreMembers(ctx context.Context, neededCount int) error {
	m := &s.members
	for {
		bound := s.getHitBound(neededCount)
		if extent := s.finder.query.Extent; extent != nil {
			bound = min(bound, extent.MaxEstimate)
		}
		stepSize := max(memberStepSize, neededCount-len(s.hits))
		m.indexes = ivf.AppendIndexesAtMost(m.indexes[:0], m.estimates, bound)
		if len(m.indexes) == 0 && m.openedCount == len(m.groups) {
			return nil
		}
		addedCount := len(m.indexes)
		for ; addedCount < stepSize && m.openedCount < len(m.groups) && m.groups[m.openedCount].estimate <= bound; m.openedCount++ {
			addedCount += s.openGroup(&m.groups[m.openedCount], bound)
		}
		if addedCount == 0 {
			return nil
		}
		if addedCount > len(m.indexes) || addedCount > stepSize {
			m.indexes = ivf.AppendIndexesAtMost(m.indexes[:0], m.estimates, ivf.FindThreshold(m.estimates, max(stepSize, addedCount/8), bound))
		}
		for indexes := range slices.Chunk(m.indexes, filterGroupSize) {
			if err := s.rescorePendingMembers(ctx, indexes); err != nil {
				return err
			}
		}
	}
}

// openGroup adds the members that may be among the TopK hits to the pending ones, and returns how many of those have an estimate of at most bound.
func (s *Searcher) openGroup(found *foundGroup, bound float32) (count int) {
	m, finder, members := &s.members, &s.finder, found.table.getMembers()
	finder.yieldCore()
	codeEstimates, limit := s.estimateMembers(found, len(members)), s.getHitBound(finder.query.TopK)
	m.estimates = m.estimates[:len(m.pending)]
	m.indexes = ivf.AppendIndexesAtMost(m.indexes[:0], codeEstimates, limit)
	for index := len(codeEstimates); index < len(members); index++ {
		m.indexes = append(m.indexes, uint32(index))
	}
	m.indexes = slices.DeleteFunc(m.indexes, func(index uint32) bool {
		return index <= uint32(found.memberIndex) || m.isTied(&members[index], finder.query.TopK)
	})
	for _, index := range selectRows(finder, m.indexes, func(index *uint32) reference { return members[*index].row }) {
		estimate := found.estimate
		if int(index) < len(codeEstimates) {
			estimate = codeEstimates[index]
		}
		if m.estimates, m.pending = append(m.estimates, estimate), append(m.pending, &members[index]); estimate <= bound {
			count++
		}
	}
	m.estimates, m.indexes = padEstimates(m.estimates), m.indexes[:0]
	return count
}

// estimateMembers returns the estimates of those of the group's first memberCount members that have a code.
func (s *Searcher) estimateMembers(found *foundGroup, memberCount int) []float32 {
	m, lists, codes := &s.members, s.finder.refiner.scanner.lists, found.table.codes.Load()
	if found.table.needsCodes() {
		lists.requestCodes(found.id)
	}
	count := min(codes.getCount(), memberCount)
	if count == 0 {
		return nil
	}
	if m.coder == nil {
		m.coder = lists.codebook.NewMemberCoder()
	}
	if !m.hasCoderQuery {
		m.hasCoderQuery, m.canEstimate = true, m.coder.SetQuery(s.finder.query.Vector)
	}
	if !m.canEstimate {
		return nil
	}
	center, blocks := codes.getCenter(m.coder), codes.getBlocks(m.coder, 0, count)
	m.prefetchSink += vector.PrefetchSlices([][]byte{center, blocks[:len(blocks)/2], blocks[len(blocks)/2:], cast.Slice[byte](found.table.getMembers()[:1])})
	m.coder.SetCenter(center)
	m.codeEstimates = slices.Grow(m.codeEstimates[:0], count+ivf.BlockRowCount)
	m.coder.EstimateMembers(blocks, s.finder.query.getErrorMargin(), m.codeEstimates[:(count+ivf.BlockRowCount-1)/ivf.BlockRowCount*ivf.BlockRowCount])
	return m.codeEstimates[:count]
}

func (m *memberSearch) isTied(candidate *member, topK int) bool {
	return m.ties != nil && m.ties[candidate.entryHash].count >= max(minTieCount, topK)
}

// rescorePendingMembers takes up to filterGroupSize indexes of pending.
func (s *Searcher) rescorePendingMembers(ctx context.Context, indexes []uint32) (err error) {
	m := &s.members
	m.batch = m.batch[:0]
	for _, index := range indexes {
		if m.estimates[index] = noEstimate; !m.isTied(m.pending[index], s.finder.query.TopK) {
			m.batch = append(m.batch, match{refinedRow: refinedRow{reference: m.pending[index].row}, entryHash: m.pending[index].entryHash})
		}
	}
	if m.batch, err = s.finder.appendMatches(ctx, m.batch[:0], m.batch); err != nil {
		return err
	}
	s.rescoreRows(m.batch)
	if m.rescored = append(m.rescored, m.batch...); m.ties != nil {
		m.countTies(m.batch)
	} else if len(m.rescored)-m.stageStart >= minTieCount {
		m.countTies(m.rescored[m.stageStart:])
	}
	if s.rescoredRowCount > s.finder.query.MaxCandidateCount {
		return ErrTooManyCandidates
	}
	return nil
}

// countTies bounds the vectors that a search reads among identical ones, any of which serve as hits.
func (m *memberSearch) countTies(rescored []match) {
	if m.ties == nil {
		m.ties = map[uint32]tie{}
	}
	for index := range rescored {
		row := &rescored[index]
		if counted := m.ties[row.entryHash]; counted.count == 0 || counted.count > 0 && counted.distance == row.distance {
			m.ties[row.entryHash] = tie{row.distance, counted.count + 1}
		} else {
			m.ties[row.entryHash] = tie{count: -1}
		}
	}
}

// rescoreFewMembers follows the rescoring of every match of all lists. If fewer than minMatchCount rows pass the filter, it rescores the
// members that their estimates have excluded, and reports that the hits are exact.
func (s *Searcher) rescoreFewMembers(ctx context.Context) (isExact bool, err error) {
	if len(s.members.groups) == 0 {
		return true, nil
	}
	var rows []match
	isFound := map[reference]bool{}
	for index := range s.members.groups {
		found := &s.members.groups[index]
		for members := range slices.Chunk(found.table.getMembers()[found.memberIndex+1:], filterGroupSize) {
			start := len(rows)
			selected := s.finder.testRows(len(members), func(index int) reference { return members[index].row })
			for index, candidate := range members {
				if selected>>index&1 != 0 && !isFound[candidate.row] {
					isFound[candidate.row], rows = true, append(rows, match{refinedRow: refinedRow{reference: candidate.row}})
				}
			}
			if rows, err = s.finder.appendMatches(ctx, rows[:start], rows[start:]); err != nil || len(rows) >= minMatchCount {
				return false, err
			}
		}
	}
	s.rescoreRows(rows)
	return true, nil
}
