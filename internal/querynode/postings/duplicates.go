package postings

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	// minDuplicateLimit is the least number of equal entries that a search considers.
	minDuplicateLimit = 1024
	// listsPerDuplicate keeps the limit above the length of ordinary lists, which grows with their number.
	listsPerDuplicate = 8
	// maxEntryCopyCount allows for an entry of unsettled lists that each step of a change of the extensions has added again.
	maxEntryCopyCount = 4
	// duplicateBucketBits sizes the histogram that finds the frequent estimates of a list.
	duplicateBucketBits = 12
)

// getDuplicateLimit returns how many matches of one list with the same first estimate a search considers. Such rows are
// usually identical, and then any of them serve as hits.
func (l *Lists) getDuplicateLimit(topK int) int {
	limit := max(minDuplicateLimit, l.codebook.ListCount()/listsPerDuplicate, 2*topK)
	if l.settledLayerCount.Load() > 0 {
		return limit * maxEntryCopyCount
	}
	return limit
}

// duplicate is a scanned row at index.
type duplicate struct {
	// order is its shard and position.
	order     uint64
	index     int
	isChecked bool
}

// duplicateGroup collects the first matches among equal entries. Later rows than maxOrder cannot be among them.
type duplicateGroup struct {
	rows     []duplicate
	maxOrder uint64
	// hasDistinctVectors is set if the rows differ by less than the codebook resolves. None of them is hidden then.
	hasDistinctVectors bool
}

// hideDuplicates removes the estimates of the rows beyond duplicateLimit from the list in the blocks [start, end),
// so that identical vectors cost a scan, and little memory.
func (f *matchFinder) hideDuplicates(ctx context.Context, start, end int) error {
	scanner, offset := &f.refiner.scanner, start*ivf.BlockRowCount
	estimates := scanner.estimates[offset : end*ivf.BlockRowCount]
	getBucket := func(estimate float32) uint32 {
		return math.Float32bits(estimate) * 0x9e3779b1 >> (32 - duplicateBucketBits)
	}
	var counts [1 << duplicateBucketBits]int32
	isFrequent := false
	for _, estimate := range estimates {
		if count := &counts[getBucket(estimate)]; estimate < infinity {
			*count++
			isFrequent = isFrequent || int(*count) >= f.duplicateLimit
		}
	}
	if !isFrequent {
		return nil
	}
	groups, group, groupEstimate := map[float32]*duplicateGroup{}, (*duplicateGroup)(nil), noEstimate
	for index, estimate := range estimates {
		if !(estimate < infinity) || int(counts[getBucket(estimate)]) < f.duplicateLimit {
			continue
		}
		if estimate != groupEstimate {
			if group, groupEstimate = groups[estimate], estimate; group == nil {
				group = &duplicateGroup{maxOrder: math.MaxUint64}
				groups[estimate] = group
			}
		}
		if group.hasDistinctVectors {
			continue
		}
		row := scanner.getReference(offset + index)
		if !f.views.includes(row) || f.getOrder(row) > group.maxOrder {
			estimates[index] = noEstimate
		} else if group.rows = append(group.rows, duplicate{order: f.getOrder(row), index: offset + index}); len(group.rows) == 4*f.duplicateLimit {
			if err := f.truncateGroup(ctx, group); err != nil {
				return err
			}
		}
	}
	for _, group := range groups {
		if len(group.rows) >= f.duplicateLimit && !group.hasDistinctVectors {
			if err := f.truncateGroup(ctx, group); err != nil {
				return err
			}
		}
	}
	return nil
}

// getVector takes a row that is live.
func (f *matchFinder) getVector(row duplicate) []byte {
	stored, _ := f.views.findLiveRow(f.refiner.scanner.getReference(row.index))
	return stored.GetStoredVector()
}

// truncateGroup keeps the first duplicateLimit matches of group, and removes the estimates of its other rows.
func (f *matchFinder) truncateGroup(ctx context.Context, group *duplicateGroup) error {
	scanner, kept := &f.refiner.scanner, group.rows[:0]
	slices.SortFunc(group.rows, func(left, right duplicate) int { return cmp.Compare(left.order, right.order) })
	for _, row := range group.rows {
		isKept := len(kept) < f.duplicateLimit
		if isKept && !row.isChecked {
			rows := [1]match{{refinedRow: refinedRow{reference: scanner.getReference(row.index)}}}
			matches, err := f.appendMatches(ctx, rows[:0], rows[:])
			if err != nil {
				return err
			}
			isKept, row.isChecked = len(matches) > 0, true
		}
		if !isKept {
			scanner.estimates[row.index] = noEstimate
		} else if kept = append(kept, row); len(kept) == f.duplicateLimit && !bytes.Equal(f.getVector(kept[0]), f.getVector(row)) {
			group.hasDistinctVectors = true
			return nil
		}
	}
	if group.rows = kept; len(kept) == f.duplicateLimit {
		group.maxOrder, f.hasHiddenDuplicates = kept[len(kept)-1].order, true
	}
	return nil
}
