package postings

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// ErrTooManyCandidates means that a search must read over Query.MaxCandidateCount rows, because their codes do not tell
// them apart or the filter rejects them. An exact scan is then cheaper.
var ErrTooManyCandidates = errors.New("the search of the index has too many candidates")

// filterGroupSize is the number of rows whose attributes are loaded together.
const filterGroupSize = 32

// match is a live row that passes the filter. It stands for all members of its group, if it has one.
type match struct {
	row replica.StoredRow
	refinedRow
	groupMatch
	estimate float32
	// distance is valid if isRescored.
	distance float32
	// entryHash is set for a member that memberSearch has taken.
	entryHash                uint32
	isRescored, isGroupAdded bool
}

// groupMatch is the group of a match. table is nil for a row outside any group.
type groupMatch struct {
	table *memberTable
	id    groupID
	// memberIndex is that of the match. The earlier members are dead, fail the filter, or are in other matches.
	memberIndex uint16
}

// matchFinder lists the matches of the scanned lists in the order of their estimates.
type matchFinder struct {
	refiner refiner
	views   Views
	query   *Query
	// matches ascend, and hold every match of the scanned lists whose estimate is at most completeThrough.
	matches                      []match
	completeThrough              float32
	newMatches, unresolvedGroups []match
	// candidateCount entries have been resolved to matches.
	candidateCount, rejectedCount int
	// resolvedRows holds the groups and rows that have been candidates. A row or a group can have two entries, and unsettled copies.
	resolvedRows referenceSet
	// settledLayerCount is that of the lists when the query started. encoders are used only if it is positive.
	settledLayerCount int
	encoders          [ivf.MaxLayerCount]*ivf.Encoder
	ownRowFinder      ownRowFinder
	ownRows           []reference
	testedRows        [maxTestedRowCount]termindex.RowID
	prefetchSink      byte
}

func (f *matchFinder) startQuery(views Views, query *Query) {
	f.refiner.startQuery(query)
	f.views, f.query, f.candidateCount, f.rejectedCount = views, query, 0, 0
	f.settledLayerCount = int(f.refiner.scanner.lists.settledLayerCount.Load())
}

// finishQuery drops the references to the caller's memory.
func (f *matchFinder) finishQuery() {
	f.resolvedRows.reset()
	clear(f.matches)
	clear(f.newMatches)
	f.views, f.query, f.matches, f.newMatches = nil, nil, f.matches[:0], f.newMatches[:0]
}

func (f *matchFinder) yieldCore() {
	if f.query.Yield != nil {
		f.query.Yield()
	}
}

func (f *matchFinder) scanLists(ctx context.Context, probeCount int) error {
	f.completeThrough = -infinity
	return f.refiner.scanner.scanLists(ctx, probeCount, f.yieldCore)
}

// findMatches returns the count matches with the lowest estimates, or all if the scanned lists have fewer.
func (f *matchFinder) findMatches(ctx context.Context, count int) ([]match, error) {
	return f.findMatchesThrough(ctx, count, infinity)
}

// findMatchesThrough is findMatches for the matches with an estimate of at most maxEstimate.
func (f *matchFinder) findMatchesThrough(ctx context.Context, count int, maxEstimate float32) ([]match, error) {
	for batchSize := max(count+count/4-f.countCompleteMatches(), filterGroupSize); ; batchSize *= 4 {
		limit := maxEstimate
		if len(f.matches) >= count {
			limit = min(limit, f.matches[count-1].estimate)
		}
		if f.completeThrough >= limit {
			return f.matches[:sort.Search(min(count, len(f.matches)), func(index int) bool { return f.matches[index].estimate > limit })], nil
		}
		if f.query.TestRows != nil && f.candidateCount > 0 {
			batchSize = f.estimateCandidateCount(count - f.countCompleteMatches())
		}
		if err := f.addMatches(ctx, batchSize, limit); err != nil {
			return nil, err
		}
	}
}

// estimateCandidateCount returns how many further candidates hold matchCount matches, at the rate of the earlier ones. Under a selective
// filter, a batch that is too large costs more than a further one, because each candidate takes a test for each of its members.
func (f *matchFinder) estimateCandidateCount(matchCount int) int {
	const spareMatchCount, maxGrowth, minGrowthDivisor = 2, 4, 8
	expectedCount := (matchCount + spareMatchCount) * f.candidateCount / (len(f.matches) + 1)
	// The lower limit keeps the passes over all estimates few, if the rate falls.
	return max(min(expectedCount, maxGrowth*f.candidateCount), f.candidateCount/minGrowthDivisor, matchCount, filterGroupSize)
}

// countMatches returns the number of matches in the scanned lists, or limit if they have more. Any matches prove
// that, so it seeks only as many as it lacks.
func (f *matchFinder) countMatches(ctx context.Context, limit int) (int, error) {
	for batchSize := max(limit-len(f.matches), filterGroupSize); len(f.matches) < limit && f.completeThrough < infinity; batchSize *= 2 {
		if err := f.addMatches(ctx, batchSize, infinity); err != nil {
			return 0, err
		}
	}
	return min(len(f.matches), limit), nil
}

// addMatches resolves about count further candidates whose estimates are at most limit, which exceeds completeThrough.
func (f *matchFinder) addMatches(ctx context.Context, count int, limit float32) error {
	if f.completeThrough >= f.refiner.scanner.retentionLimit {
		if err := f.restoreBlocks(ctx); err != nil {
			return err
		}
	}
	var taken []candidate
	taken, f.completeThrough = f.refiner.takeCandidates(count, min(limit, f.refiner.scanner.retentionLimit))
	f.candidateCount += len(taken)
	// A filter may reject most candidates, and mergeNewMatches then sorts the rest.
	if f.query.TestRows == nil || f.query.Selection != nil {
		slices.Sort(taken)
	}
	for group := range slices.Chunk(taken, filterGroupSize) {
		if err := f.resolveCandidates(ctx, group); err != nil {
			return err
		}
	}
	f.mergeNewMatches()
	return nil
}

// resolveCandidates takes up to filterGroupSize refined candidates, and appends the matches among them to newMatches.
func (f *matchFinder) resolveCandidates(ctx context.Context, candidates []candidate) (err error) {
	groups, pending := &f.refiner.scanner.lists.groups, f.unresolvedGroups[:0]
	start := len(f.newMatches)
	for _, row := range candidates {
		added := match{refinedRow: f.refiner.rows[row.getIndex()], estimate: row.getEstimate()}
		switch f.refiner.estimates[row.getIndex()] = noEstimate; {
		case added.reference.isGroup():
			added.id = added.reference.getGroupID()
			pending = append(pending, added)
		case !f.query.holdsOut(added.estimate):
			f.newMatches = append(f.newMatches, added)
		}
	}
	selected := selectRows(f, f.newMatches[start:], func(row *match) reference { return row.reference })
	f.newMatches = f.newMatches[:start+len(slices.DeleteFunc(selected, func(row match) bool { return !f.resolvedRows.addReference(row.reference) }))]
	// Each of these short loops lets the CPU overlap the cache misses of all the groups.
	for index := range pending {
		pending[index].table = groups.getGroup(pending[index].id).members.Load()
	}
	for index := range pending {
		f.prefetchSink += byte(len(pending[index].table.getMembers()))
	}
	// A stale second entry can have a free ID. That must stay unresolved, because a row of the views may yet form a group with it.
	pending = slices.DeleteFunc(pending, func(group match) bool {
		return group.table == nil || !f.resolvedRows.addReference(newGroupReference(group.id, false)) || f.query.holdsOut(group.estimate)
	})
	// Each round tries the next member of the groups whose previous one was dead or failed the filter.
	for f.unresolvedGroups = pending; ; start = len(f.newMatches) {
		pending = slices.DeleteFunc(pending, func(group match) bool { return !f.appendNextMember(group) })
		copy(pending, f.newMatches[len(f.newMatches)-len(pending):])
		if f.newMatches, err = f.appendMatches(ctx, f.newMatches[:start], f.newMatches[start:]); err != nil {
			return err
		}
		resolved, remaining := f.newMatches[start:], pending[:0]
		for len(resolved) > 0 && resolved[0].table == nil {
			resolved = resolved[1:]
		}
		for _, group := range pending {
			if len(resolved) > 0 && resolved[0].id == group.id {
				resolved = resolved[1:]
			} else {
				group.memberIndex++
				remaining = append(remaining, group)
			}
		}
		if pending = remaining; len(pending) == 0 {
			return nil
		}
	}
}

func (f *matchFinder) countCompleteMatches() int {
	return sort.Search(len(f.matches), func(index int) bool { return f.matches[index].estimate > f.completeThrough })
}

// mergeNewMatches moves newMatches into matches.
func (f *matchFinder) mergeNewMatches() {
	// Usually they ascend already, and this loop is cheaper than a sort that finds that out.
	for index := 1; index < len(f.newMatches); index++ {
		if f.newMatches[index-1].estimate >= f.newMatches[index].estimate {
			slices.SortFunc(f.newMatches, func(left, right match) int { return compareMatches(&left, &right) })
			break
		}
	}
	oldCount, newCount := len(f.matches), len(f.newMatches)
	for f.matches = append(f.matches, f.newMatches...); newCount > 0 && oldCount > 0; {
		if last := oldCount + newCount - 1; compareMatches(&f.matches[oldCount-1], &f.newMatches[newCount-1]) > 0 {
			f.matches[last], oldCount = f.matches[oldCount-1], oldCount-1
		} else {
			f.matches[last], newCount = f.newMatches[newCount-1], newCount-1
		}
	}
	copy(f.matches, f.newMatches[:newCount])
	clear(f.newMatches)
	f.newMatches = f.newMatches[:0]
}

func compareMatches(left, right *match) int {
	if left.estimate != right.estimate {
		return cmp.Compare(left.estimate, right.estimate)
	}
	return cmp.Compare(left.reference, right.reference)
}

// appendIdenticalCodeMatches appends the matches that have the entry of the query itself.
func (f *matchFinder) appendIdenticalCodeMatches(ctx context.Context, output []match) (_ []match, err error) {
	scanner := &f.refiner.scanner
	f.ownRows = f.ownRowFinder.appendOwnRows(f.ownRows[:0], scanner.lists, scanner.query.GetProbes(1)[0].List, scanner.query.GetOwnEntry())
	if f.settledLayerCount > 0 {
		f.ownRows = f.ownRowFinder.appendUnsettledOwnRows(f.ownRows, scanner.lists, f.query.Vector, f.settledLayerCount, &f.encoders)
	}
	f.ownRows = selectRows(f, f.ownRows, func(row *reference) reference { return *row })
	for group := range slices.Chunk(f.ownRows, filterGroupSize) {
		var rows [filterGroupSize]match
		for index, row := range group {
			rows[index].reference = row
		}
		if output, err = f.appendMatches(ctx, output, rows[:len(group)]); err != nil {
			return output, err
		} else if len(output) > f.query.MaxCandidateCount {
			return output, ErrTooManyCandidates
		}
	}
	return output, nil
}

// appendMatches appends those of rows that are live and pass the filter. rows may be the capacity of output.
func (f *matchFinder) appendMatches(ctx context.Context, output, rows []match) ([]match, error) {
	f.yieldCore()
	f.prefetchSink += f.views.prefetchRows(len(rows), func(index int) reference { return rows[index].reference })
	live := rows[:0]
	for _, row := range rows {
		var isLive bool
		if row.row, isLive = f.views.findLiveRow(row.reference); isLive {
			live = append(live, row)
		}
	}
	if f.query.Accept == nil {
		return append(output, live...), nil
	}
	for index := range live {
		f.prefetchSink += live[index].row.PrefetchFields()
	}
	for _, row := range live {
		// Corruption could hide a rejected row. An accepted one is verified if it becomes a hit.
		if f.query.Accept(row.row) {
			output = append(output, row)
		} else if err := new(replica.RowVerifier).VerifyFields(row.row); err != nil {
			return output, err
		} else if f.rejectedCount++; f.rejectedCount > f.query.MaxCandidateCount {
			return output, ErrTooManyCandidates
		}
	}
	return output, ctx.Err()
}
