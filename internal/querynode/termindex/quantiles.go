package termindex

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// FindQuantiles returns at most count-1 ascending terms that divide the rows in the files of a single-valued column into ranges
// of about equal size. A term on several times that many rows gets a range of its own. The result is an estimate, as that of FindBound.
func (c *Collection) FindQuantiles(key termquery.Column, count int) (bounds []string) {
	const samplesPerRange = 4
	target := c.useColumn(key)
	if target == nil {
		return nil
	}
	state := target.acquireState()
	m := &Matches{columns: []*column{target}, layouts: []*layout{state.layout}}
	defer m.Release()
	var rowCount int64
	for s := range m.iterateSegments {
		rowCount += s.GetPostingCount()
	}
	var samples []string
	m.guardReads(func() {
		stride := max(rowCount/int64(samplesPerRange*count), 1)
		row := stride / 2
		for s := range m.iterateSegments {
			for ; row < s.GetPostingCount(); row += stride {
				samples = append(samples, string(s.NewCursorAtPosting(row).GetTerm()))
			}
			row -= s.GetPostingCount()
		}
	})
	slices.Sort(samples)
	for index := 1; index < count && len(samples) > 0; index++ {
		if bound := samples[index*len(samples)/count]; len(bounds) == 0 || bound > bounds[len(bounds)-1] {
			bounds = append(bounds, bound)
		} else if bound == bounds[len(bounds)-1] {
			bounds = append(bounds, bound+"\x00")
		}
	}
	return bounds
}
