package vectortype

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/cast"
)

// A packed vector is a lossless form of a float32 vector (docs/formats/record.md). Its first byte is either
// Float32, Float16 or BFloat16, in which all components follow, or narrowEncoding, although that equals Int8.
//
// A narrow component has 28 bits: the sign, and the magnitude less a base, so 4 bits of exponent remain. The value 0
// means zero. The few components that are too small for that are exceptions, which follow with their indexes.
const (
	narrowEncoding   = 3
	narrowHeaderSize = 4
	exceptionSize    = 6

	narrowSignBit       = 1 << 27
	narrowMagnitudeMask = narrowSignBit - 1
	exponentShift       = 23
	maxNarrowExponent   = narrowMagnitudeMask >> exponentShift

	laneCount = 8
	groupSize = len(wideGroup{}) * laneCount
)

// A wideGroup is 64 components. In a narrowGroup, the upper 4 bits of each line hold a nibble of the eighth.
type (
	wideGroup   [8][laneCount]uint32
	narrowGroup [7][laneCount]uint32
)

func getNarrowSize(dimension int) int { return 4 * (dimension - dimension/groupSize*laneCount) }

// AppendPacked appends the smallest encoding of a float32 vector, which is at most one byte larger than the vector.
func AppendPacked(data, vector []byte) []byte {
	values := cast.Slice[float32](vector)
	for _, vectorType := range [...]Type{BFloat16, Float16} {
		if packed, isExact := vectorType.appendIfExact(append(data, byte(vectorType)), values); isExact {
			return packed
		}
	}
	if packed := appendNarrow(data, values); len(packed)-len(data) <= len(vector) {
		return packed
	}
	return append(append(data, byte(Float32)), vector...)
}

func (t Type) appendIfExact(data []byte, values []float32) (_ []byte, isExact bool) {
	// One value rejects nearly all vectors that are not of this type.
	if len(values) > 0 && math.Float32bits(values[0])&(1<<13-1) != 0 {
		return nil, false
	}
	var decoded [256]float32
	for chunk := range slices.Chunk(values, len(decoded)) {
		start := len(data)
		data = t.AppendEncoded(data, chunk)
		if !bytes.Equal(cast.Slice[byte](t.AppendDecoded(decoded[:0], data[start:])), cast.Slice[byte](chunk)) {
			return nil, false
		}
	}
	return data, true
}

func appendNarrow(data []byte, values []float32) []byte {
	groups := cast.Slice[wideGroup](values)
	groupedCount := len(groups) * groupSize
	maxExponent := math.Float32bits(FindMaxMagnitude(values[:groupedCount])) >> exponentShift
	baseExponent := max(maxExponent, maxNarrowExponent) - maxNarrowExponent
	start, size := len(data), narrowHeaderSize+getNarrowSize(len(values))
	data = slices.Grow(data, size)[:start+size]
	tail := cast.Slice[byte](values[groupedCount:])
	copy(data[len(data)-len(tail):], tail)
	base, exceptionCount := baseExponent<<exponentShift, 0
	for index := range groups {
		output := &cast.Slice[narrowGroup](data[start+narrowHeaderSize:])[index]
		if !narrowComponents(output, &groups[index], base) {
			continue
		}
		for offset, bits := range cast.Slice[uint32](groups[index : index+1]) {
			if isException(bits, base) {
				data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint16(data, uint16(index*groupSize+offset)), bits)
				exceptionCount++
			}
		}
	}
	data[start], data[start+1] = narrowEncoding, byte(baseExponent)
	binary.LittleEndian.PutUint16(data[start+2:], uint16(exceptionCount))
	return data
}

// isException reports whether the magnitude is in (0, base].
func isException(bits, base uint32) bool { return bits&magnitudeMask-1 < base }

// GetPackedSize validates the packed vector at the start of data, and returns its size.
func GetPackedSize(data []byte, dimension int) (int, error) {
	size, exceptionsStart := narrowHeaderSize, narrowHeaderSize+getNarrowSize(dimension)
	switch {
	case len(data) > 0 && data[0] < narrowEncoding:
		size = 1 + Type(data[0]).GetSize(dimension)
	case len(data) > 0 && data[0] != narrowEncoding:
		return 0, fmt.Errorf("packed vector has unknown encoding %d", data[0])
	case len(data) >= narrowHeaderSize:
		size = exceptionsStart + exceptionSize*int(binary.LittleEndian.Uint16(data[2:]))
	}
	if size > len(data) {
		return 0, fmt.Errorf("packed vector has %d bytes, expected %d", len(data), size)
	}
	for offset := exceptionsStart; data[0] == narrowEncoding && offset < size; offset += exceptionSize {
		if index := int(binary.LittleEndian.Uint16(data[offset:])); index >= dimension {
			return 0, fmt.Errorf("packed vector has an exception for component %d, expected an index below %d", index, dimension)
		}
	}
	return size, nil
}

// Unpack fills vector with the packed vector at the start of data, which must pass GetPackedSize. It returns the rest of data.
func Unpack(vector, data []byte) (rest []byte) {
	values := cast.Slice[float32](vector)
	if vectorType := Type(data[0]); data[0] < narrowEncoding {
		end := 1 + vectorType.GetSize(len(values))
		vectorType.AppendDecoded(values[:0], data[1:end])
		return data[end:]
	}
	groups, body := cast.Slice[wideGroup](values), data[narrowHeaderSize:][:getNarrowSize(len(values))]
	widenComponents(groups, cast.Slice[narrowGroup](body), uint32(data[1])<<exponentShift)
	tail := vector[4*groupSize*len(groups):]
	copy(tail, body[len(body)-len(tail):])
	rest = data[narrowHeaderSize+len(body):]
	for range binary.LittleEndian.Uint16(data[2:]) {
		copy(vector[4*int(binary.LittleEndian.Uint16(rest)):], rest[2:exceptionSize])
		rest = rest[exceptionSize:]
	}
	return rest
}

func narrowComponentsPortable(output *narrowGroup, input *wideGroup, base uint32) (hasExceptions bool) {
	narrow := func(bits uint32) uint32 {
		hasExceptions = hasExceptions || isException(bits, base)
		return max(bits&magnitudeMask, base) - base | bits>>4&narrowSignBit
	}
	for lane := range laneCount {
		last := narrow(input[len(output)][lane])
		for line := range output {
			output[line][lane], last = narrow(input[line][lane])|last<<28, last>>4
		}
	}
	return hasExceptions
}

func widenComponentsPortable(outputs []wideGroup, inputs []narrowGroup, base uint32) {
	widen := func(word uint32) uint32 {
		magnitude := word & narrowMagnitudeMask
		if magnitude != 0 {
			magnitude += base
		}
		return magnitude | word&narrowSignBit<<4
	}
	for index := range outputs {
		output, input := &outputs[index], &inputs[index]
		for lane := range laneCount {
			var last uint32
			for line := range input {
				output[line][lane], last = widen(input[line][lane]), last>>4|input[line][lane]>>28<<24
			}
			output[len(input)][lane] = widen(last)
		}
	}
}
