package replica

import "github.com/gunnarsen-visual/veclog/internal/base/pagecache"

// maxRunRowCount rows with 500 bytes of attributes are read from a disk with one megabyte of concurrent requests.
const maxRunRowCount = 2048

// RowRun is consecutive stored rows of a view. It is the unit of work of a pass over the keys and attributes.
type RowRun struct {
	part             *part
	view             *View
	startRow, endRow int
	// The run omits the positions outside (start, end].
	start, end uint64
}

// AppendRuns appends runs that together have each live row with a position in (start, end]. It reads no mapped file.
func (v *View) AppendRuns(runs []RowRun, start, end uint64) []RowRun {
	parts := v.layout.parts
	for index := range parts {
		p := &parts[index]
		if p.firstPosition > end || index+1 < len(parts) && parts[index+1].firstPosition <= start+1 {
			continue
		}
		for row, endRow := p.startRow, p.getEndRow(v.applied); row < endRow; row += maxRunRowCount {
			runs = append(runs, RowRun{p, v, row, min(row+maxRunRowCount, endRow), start, end})
		}
	}
	return runs
}

// Prefetch requests the keys, attributes and checksums of the run that are not in the page cache from the disk. The caller must pass
// the result to pagecache.Evict once it has read the rows.
func (r RowRun) Prefetch(missingPages [][]byte) [][]byte {
	if r.part.checksums != nil {
		var buffer [8][]byte
		records := r.part.checksums.records[r.startRow*checksumRecordSize : r.endRow*checksumRecordSize]
		for _, data := range r.part.fields.AppendFieldRanges(append(buffer[:0], records), r.startRow, r.endRow) {
			missingPages = pagecache.Prefetch(missingPages, data)
		}
	}
	return missingPages
}

// AppendLiveRows appends the live rows of the run. It verifies the fields of all its rows, whose positions decide which are live.
func (r RowRun) AppendLiveRows(rows []StoredRow) ([]StoredRow, error) {
	for row := r.startRow; row < r.endRow; row++ {
		if err := r.part.verifyFields(row, r.view.reportCorruption); err != nil {
			return rows, err
		}
		if position := r.part.getPosition(row); r.start < position && position <= r.end && !r.view.superseded.contains(position) {
			rows = append(rows, StoredRow{r.part, r.view, row})
		}
	}
	return rows, nil
}
