package checker

import (
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Matches holds the keys that pass one filter while no row is written. Its checks take a time proportional to the
// result, unlike those of Read.
type Matches struct {
	Filter Filter
	// Keys is ascending.
	Keys    []uint64
	checker *Checker
}

// ListMatches evaluates all filters in one parallel pass over the keys. SettleAllWrites must have followed the last
// write. It fails if a write has an unknown outcome.
func (c *Checker) ListMatches(filters []Filter) ([]Matches, error) {
	matches := make([]Matches, len(filters))
	var mutex sync.Mutex
	var group errgroup.Group
	for partitionIndex := range uint64(partitionCount) {
		group.Go(func() error {
			vector := make([]float32, c.dimension)
			for firstKey := partitionIndex * keyRunLength; firstKey < c.GetKeyCount(); firstKey += partitionCount * keyRunLength {
				for offset, state := range c.copyKeyRun(firstKey) {
					row := c.newRow(versionID{firstKey + uint64(offset), state.sequence}, vector)
					if state.hasUnsettled() {
						return fmt.Errorf("%s: the latest version is unknown", c.describeKey(row.key))
					}
					for index := range filters {
						if state.live && row.passesFilter(&filters[index]) {
							mutex.Lock()
							matches[index].Keys = append(matches[index].Keys, row.key)
							mutex.Unlock()
						}
					}
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, filter := range filters {
		matches[index].Filter, matches[index].checker = filter, c
		slices.Sort(matches[index].Keys)
	}
	return matches, nil
}

// CheckCount checks the row_count of a count, or the deleted_count of a delete.
func (m *Matches) CheckCount(rowCount uint64) {
	if rowCount != uint64(len(m.Keys)) {
		m.checker.ReportViolation(WrongCount, "the count of filter %q is %d, expected %d", m.Filter.FormatExpression(), rowCount, len(m.Keys))
	}
}

// CheckScan checks the keys of all pages of a scan.
func (m *Matches) CheckScan(rows []Row) {
	names, expected := make([]string, len(rows)), m.checker.FormatKeys(m.Keys)
	for index, row := range rows {
		names[index] = row.Key
	}
	slices.Sort(names)
	if slices.Sort(expected); !slices.Equal(names, expected) {
		m.checker.ReportViolation(WrongPage, "a scan with filter %q returned %d keys, which differ from the %d that pass it", m.Filter.FormatExpression(), len(names), len(expected))
	}
}
