package replica

import (
	"iter"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// StoredRow locates one insert of a view. It is valid until the view is released, and the view must not move.
type StoredRow struct {
	part *part
	view *View
	row  int
}

// FindLiveRow returns the row at position if it is the latest version of a live key. Any position may be passed:
// compaction removes the positions that it drops from the superseded set, so a row must also be stored.
// A corrupt position can make it return another row, so the caller must verify the result, or else use a LivenessTester.
func (v *View) FindLiveRow(position uint64) (_ StoredRow, isLive bool) {
	if position > v.applied || v.superseded.contains(position) {
		return StoredRow{}, false
	}
	return v.FindStoredRow(position)
}

// FindStoredRow is FindLiveRow for an applied position, but also returns a superseded row that no compaction has dropped.
func (v *View) FindStoredRow(position uint64) (_ StoredRow, isStored bool) {
	p, row, isStored := v.layout.locateRow(position)
	if !isStored && p != nil {
		// The position is absent exactly if the row found is also the first after it.
		p.verifyLowerBound(row, position, v.reportCorruption)
		p.verifyLowerBound(row, position+1, v.reportCorruption)
	}
	return StoredRow{p, v, row}, isStored
}

// IterateLiveRows yields the live rows with positions in (start, end], in ascending order. It verifies the
// positions by which it omits rows, and the caller verifies the yielded rows.
func (v *View) IterateLiveRows(start, end uint64) iter.Seq[StoredRow] {
	return func(yield func(StoredRow) bool) {
		for index := range v.layout.parts {
			p := &v.layout.parts[index]
			firstPosition := max(start+1, p.firstPosition)
			row, _ := p.fields.findRow(firstPosition)
			p.verifyLowerBound(row, firstPosition, v.reportCorruption)
			for endRow := p.getEndRow(v.applied); row < endRow; row++ {
				position := p.getPosition(row)
				if position <= end && !v.superseded.contains(position) {
					if !yield(StoredRow{p, v, row}) {
						return
					}
				} else if p.verifyKey(row, v.reportCorruption) != nil || position > end {
					return
				}
			}
		}
	}
}

// GetStoredRow locates a row of the source.
func (s *SourceRows) GetStoredRow(row int) StoredRow { return StoredRow{s.part, s.view, row} }

// GetPosition returns the row's log position.
func (r StoredRow) GetPosition() uint64 { return r.part.getPosition(r.row) }

// GetKey returns the row's key, without verifying it.
func (r StoredRow) GetKey() []byte { return r.part.fields.GetKey(r.row) }

// GetAttributes returns the row's encoded attributes, without verifying them.
func (r StoredRow) GetAttributes() []byte { return r.part.fields.GetAttributes(r.row) }

// GetVersion returns the row's version, or 0 if it has none, without verifying it.
func (r StoredRow) GetVersion() uint64 { return r.part.fields.GetVersion(r.row) }

// GetView returns the view in which the row was found.
func (r StoredRow) GetView() *View { return r.view }

// GetStoredVector returns the row's vector in the collection's vector type, without verifying it.
func (r StoredRow) GetStoredVector() []byte { return r.part.block.GetStoredVector(r.row) }

// GetVectorType returns the type of GetStoredVector.
func (r StoredRow) GetVectorType() vectortype.Type { return r.part.block.GetVectorType() }

// GetVector is GetStoredVector as float32. For another type it allocates.
func (r StoredRow) GetVector() []float32 {
	return r.GetVectorType().Decode(r.GetStoredVector(), new([]float32))
}

// PrefetchFields starts to load the row's key, attributes and checksums. The result has no meaning, but keeps the loads.
func (r StoredRow) PrefetchFields() byte {
	sum := r.part.fields.PrefetchRow(r.row)
	if r.part.checksums != nil {
		sum += r.part.checksums.records[r.row*checksumRecordSize+keyChecksumOffset]
	}
	return sum
}

// PrefetchFollowingVectors starts to read up to rowCount vectors from the row's on, if they are in a file.
func (r StoredRow) PrefetchFollowingVectors(rowCount int) {
	if r.part.checksums != nil {
		r.part.block.PrefetchMappedVectors(r.row, min(r.row+rowCount, r.part.getEndRow(r.view.applied)))
	}
}

// Hit is a row with its distance from a query.
type Hit struct {
	StoredRow
	Distance float32
}

// LocateHits converts the hits of a scan of the list.
func (l *SourceList) LocateHits(hits []vector.Hit) []Hit {
	located := make([]Hit, len(hits))
	for index, hit := range hits {
		located[index] = Hit{l.Rows[hit.Source].GetStoredRow(hit.Row), hit.Distance}
	}
	return located
}

// ChooseRow returns the stored row that a random number selects, all with equal probability, if that row is live.
func (v *View) ChooseRow(random uint64) (_ StoredRow, isLive bool) {
	rowCount := 0
	for index := range v.layout.parts {
		rowCount += v.layout.parts[index].getEndRow(v.applied) - v.layout.parts[index].startRow
	}
	offset := int(random % uint64(max(rowCount, 1)))
	for index := range v.layout.parts {
		p := &v.layout.parts[index]
		if row := p.startRow + offset; row < p.getEndRow(v.applied) {
			return StoredRow{p, v, row}, !v.superseded.contains(p.getPosition(row))
		}
		offset -= p.getEndRow(v.applied) - p.startRow
	}
	return StoredRow{}, false
}
