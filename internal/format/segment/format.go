package segment

import (
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// format is the stored format version.
type format uint16

const (
	// formatFixedList stores vectors in a fixed-size list column, with zeros for a tombstone.
	formatFixedList format = 1
	// formatVariableList stores vectors in a list column, with an empty list for a tombstone.
	formatVariableList format = 2
	// formatVersioned is formatVariableList with a version column.
	formatVersioned format = 3
)

// selectFormat needs no version for a type other than float32, whose collection was created at feature version 2 or later.
func selectFormat(version feature.Version, vectorType vectortype.Type) format {
	if version >= feature.Version2 || vectorType != vectortype.Float32 {
		return formatVariableList
	}
	return formatFixedList
}

func (f format) storesVector(isDeleted bool) bool { return !isDeleted || f == formatFixedList }

// getFixedRowSize returns the bytes of a row without its key and attributes: a position, offsets, any version and the vector.
func (f format) getFixedRowSize(vectorSize int, isDeleted bool) int {
	size := 16
	if f != formatFixedList {
		size += 4
	}
	if f == formatVersioned {
		size += 8
	}
	if f.storesVector(isDeleted) {
		size += vectorSize
	}
	return size
}

// GetRowSize returns the bytes that row adds to a segment that is written at a feature version.
func GetRowSize(version feature.Version, recordFormat record.Format, row record.Row) int {
	f := selectFormat(version, recordFormat.VectorType)
	if row.Version != 0 {
		f = formatVersioned
	}
	return f.getFixedRowSize(recordFormat.VectorType.GetSize(recordFormat.Dimension), row.Deleted) + len(row.Key) + len(row.Attributes)
}
