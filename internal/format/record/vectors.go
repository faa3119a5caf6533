package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

const (
	// A record of unpacked float32 vectors has version 1, so that every build reads it.
	formatVersion1, formatVersion2 = 1, 2
	// The second byte of a record is packedEncoding or a vectortype.Type.
	packedEncoding = 0x80
)

// Format describes the vectors of a record.
type Format struct {
	Dimension  int
	VectorType vectortype.Type
	// IsPacked selects vectortype.AppendPacked for float32 vectors. Append ignores it
	// unless it makes the record smaller (journal/record-packing.md).
	IsPacked bool
}

func (f Format) getVectorSize() int { return f.VectorType.GetSize(f.Dimension) }

// encodeVersion returns the format version and the vector encoding.
func (f Format) encodeVersion() [2]byte {
	switch {
	case f.VectorType != vectortype.Float32:
		return [2]byte{formatVersion2, byte(f.VectorType)}
	case f.IsPacked:
		return [2]byte{formatVersion2, packedEncoding}
	default:
		return [2]byte{formatVersion1, 0}
	}
}

// appendVectors appends the vector section to the record that starts at recordStart, and sets its version.
func (f Format) appendVectors(buffer []byte, recordStart int, writes []Write) []byte {
	start, unpackedSize := len(buffer), 0
	if f.IsPacked && f.VectorType == vectortype.Float32 {
		visitRows(writes, func(row *Row) {
			if !row.Deleted {
				buffer, unpackedSize = vectortype.AppendPacked(buffer, row.Vector), unpackedSize+len(row.Vector)
			}
		})
	}
	if f.IsPacked = len(buffer)-start < unpackedSize; !f.IsPacked {
		buffer = buffer[:start]
		visitRows(writes, func(row *Row) { buffer = append(buffer, row.Vector...) })
	}
	*(*[2]byte)(buffer[recordStart:]) = f.encodeVersion()
	return buffer
}

// Format returns the format of the record's vectors.
func (r Record) Format() Format {
	format := Format{Dimension: int(binary.LittleEndian.Uint16(r.data[2:])), IsPacked: r.data[1] == packedEncoding}
	if !format.IsPacked {
		format.VectorType = vectortype.Type(r.data[1])
	}
	return format
}

// CheckVectors returns an error unless the record's vectors have the given dimension and type.
func (r Record) CheckVectors(dimension int, vectorType vectortype.Type) error {
	if format := r.Format(); format.Dimension != dimension || format.VectorType != vectorType {
		return fmt.Errorf("dimension %d and vector type %v, expected %d and %v", format.Dimension, format.VectorType, dimension, vectorType)
	}
	return nil
}

// GetVectorSize returns the unpacked size of the vectors of all inserts.
func (r Record) GetVectorSize() int { return r.insertCount * r.Format().getVectorSize() }

// GetComponentCount returns the number of components in the vectors of all inserts.
func (r Record) GetComponentCount() int { return r.insertCount * r.Format().Dimension }

// findVectorEnd validates packed vectors. The end of other vectors may be outside the record.
func (r *Record) findVectorEnd() error {
	format := r.Format()
	if !format.IsPacked {
		r.vectorEnd = r.vectorStart + r.GetVectorSize()
		return nil
	}
	r.vectorEnd = r.vectorStart
	for index := range r.insertCount {
		size, err := vectortype.GetPackedSize(r.data[min(r.vectorEnd, len(r.data)):], format.Dimension)
		if err != nil {
			return fmt.Errorf("%w: insert %d: %w", ErrMalformed, index, err)
		}
		r.vectorEnd += size
	}
	return nil
}

// Unpack returns r if it is not packed, and otherwise the unpacked record, for which it overwrites *buffer.
func (r Record) Unpack(buffer *[]byte) Record {
	format := r.Format()
	if !format.IsPacked {
		return r
	}
	data := r.appendUnpackedVectors(append((*buffer)[:0], r.data[:r.vectorStart]...))
	r.data, r.vectorEnd = append(data, r.data[r.vectorEnd:]...), len(data)
	format.IsPacked = false
	*buffer, *(*[2]byte)(r.data) = r.data, format.encodeVersion()
	return r
}

func (r Record) appendUnpackedVectors(buffer []byte) []byte {
	start, vectorSize, packed := len(buffer), r.Format().getVectorSize(), r.data[r.vectorStart:]
	buffer = slices.Grow(buffer, r.GetVectorSize())[:start+r.GetVectorSize()]
	for index := range r.insertCount {
		packed = vectortype.Unpack(buffer[start+index*vectorSize:][:vectorSize], packed)
	}
	return buffer
}
