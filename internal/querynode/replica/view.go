package replica

import (
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// View is an immutable snapshot of a shard that equals its log replayed through Applied.
// It is safe for concurrent use. Everything read from it is valid until Release.
type View struct {
	layout           *layout
	superseded       positionSet
	applied          uint64
	liveRowCount     int64
	space            *vector.Space
	reportCorruption func(error)
	corruption       *atomic.Pointer[error]
}

// Row is the content of one insert.
type Row struct {
	Key, Attributes []byte
	// Vector has the type that View.GetVectorType returns.
	Vector []byte
}

// Retain allows one more Release. The view must still be valid.
func (v View) Retain() { v.layout.Retain() }

// Release ends the use of the view. Call it exactly once.
func (v View) Release() { v.layout.Release() }

// Applied returns the position of the last write that the view includes.
func (v View) Applied() uint64 { return v.applied }

// GetCorruption returns ErrCorrupt once corruption has been reported for the view's replica, by any reader.
func (v View) GetCorruption() error {
	if corruption := v.corruption.Load(); corruption != nil {
		return *corruption
	}
	return nil
}

// GetVectorType returns the type of the stored vectors.
func (v View) GetVectorType() vectortype.Type { return v.space.Type }

// LiveRowCount returns the number of keys whose latest write is an insert.
func (v View) LiveRowCount() int64 { return v.liveRowCount }

// Manifest returns the manifest whose segments hold the positions up to its checkpoint.
func (v View) Manifest() manifest.Manifest { return v.layout.manifest }

// GetRow returns the row at position, which must be live in the view.
func (v View) GetRow(position uint64) Row {
	p, row := v.layout.findRow(position)
	return p.getRow(row)
}

func (p *part) getRow(row int) Row {
	return Row{Key: p.fields.GetKey(row), Attributes: p.fields.GetAttributes(row), Vector: p.block.GetStoredVector(row)}
}

// SourceRows gives access to the rows of one vector.Source, as of its view.
type SourceRows struct {
	part              *part
	view              *View
	viewIndex, endRow int
}

// GetViewIndex returns the index of the source's view in the argument of SourceList.Reset.
func (s *SourceRows) GetViewIndex() int { return s.viewIndex }

// IsVisible reports whether the row is an insert that no later write of the view supersedes.
func (s *SourceRows) IsVisible(row int) bool {
	return !s.view.superseded.contains(s.part.getPosition(row))
}

// GetPosition returns the log position of the row.
func (s *SourceRows) GetPosition(row int) uint64 { return s.part.getPosition(row) }

// GetRow returns the content of the row.
func (s *SourceRows) GetRow(row int) Row { return s.part.getRow(row) }

// GetKey returns the key of the row.
func (s *SourceRows) GetKey(row int) []byte { return s.part.fields.GetKey(row) }

// GetAttributes returns the encoded attributes of the row.
func (s *SourceRows) GetAttributes(row int) []byte { return s.part.fields.GetAttributes(row) }

// SourceList is the input of one scan over several views. The zero value is empty, and reuse avoids allocation.
type SourceList struct {
	// Rows[i] belongs to Sources[i].
	Sources []vector.Source
	Rows    []SourceRows
}

// Reset replaces the content with the rows of views, which must not change while the list is in use.
func (l *SourceList) Reset(views []View) {
	clear(l.Sources)
	clear(l.Rows)
	l.Sources, l.Rows = l.Sources[:0], l.Rows[:0]
	for viewIndex := range views {
		view := &views[viewIndex]
		for partIndex := range view.layout.parts {
			p := &view.layout.parts[partIndex]
			endRow := p.getEndRow(view.applied)
			l.Sources = append(l.Sources, vector.Source{Block: p.block, Start: p.startRow, End: endRow})
			l.Rows = append(l.Rows, SourceRows{part: p, view: view, viewIndex: viewIndex, endRow: endRow})
		}
	}
	// Rows no longer moves, so pointers into it stay valid.
	for index := range l.Sources {
		rows := &l.Rows[index]
		if l.Sources[index].Rows = rows; rows.part.checksums != nil {
			l.Sources[index].Verifier = rows
		}
	}
}
