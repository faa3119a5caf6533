package rowfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"

	"github.com/x448/float16"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
)

const (
	numPyMagic         = "\x93NUMPY"
	maxNumPyHeaderSize = 4096
	// A block of rows is read at once, so that a column-major file needs few reads.
	numPyBlockSize = 8 << 20
)

// numPyHeaderPattern matches the Python dictionary that numpy.save writes for a matrix. Python 2 ends integers with L.
var numPyHeaderPattern = regexp.MustCompile(`^\{'descr': ?'([<>|])(\w+)', ?'fortran_order': ?(True|False), ?'shape': ?\((\d{1,12})L?, ?(\d{1,12})L?,? ?\)`)

type numPyType struct {
	size   int64
	decode func(binary.ByteOrder, []byte) float32
}

var numPyTypes = map[string]numPyType{
	"f2": {2, func(order binary.ByteOrder, data []byte) float32 {
		return float16.Frombits(order.Uint16(data)).Float32()
	}},
	"f4": {4, func(order binary.ByteOrder, data []byte) float32 { return math.Float32frombits(order.Uint32(data)) }},
	"f8": {8, func(order binary.ByteOrder, data []byte) float32 {
		return float32(math.Float64frombits(order.Uint64(data)))
	}},
	// NumPy has no name for the bfloat16 of ml_dtypes. It writes "<V2", and "|V2" for two arbitrary bytes.
	"V2": {2, func(order binary.ByteOrder, data []byte) float32 {
		return math.Float32frombits(uint32(order.Uint16(data)) << 16)
	}},
	"b1": {1, func(_ binary.ByteOrder, data []byte) float32 { return float32(data[0]) }},
	"i1": {1, func(_ binary.ByteOrder, data []byte) float32 { return float32(int8(data[0])) }},
	"u1": {1, func(_ binary.ByteOrder, data []byte) float32 { return float32(data[0]) }},
	"i2": {2, func(order binary.ByteOrder, data []byte) float32 { return float32(int16(order.Uint16(data))) }},
	"u2": {2, func(order binary.ByteOrder, data []byte) float32 { return float32(order.Uint16(data)) }},
	"u4": {4, func(order binary.ByteOrder, data []byte) float32 { return float32(order.Uint32(data)) }},
	"u8": {8, func(order binary.ByteOrder, data []byte) float32 { return float32(order.Uint64(data)) }},
	"i4": {4, func(order binary.ByteOrder, data []byte) float32 { return float32(int32(order.Uint32(data))) }},
	"i8": {8, func(order binary.ByteOrder, data []byte) float32 { return float32(int64(order.Uint64(data))) }},
}

// numPyMatrix is a two-dimensional array in a .npy file.
type numPyMatrix struct {
	data                io.ReaderAt
	rowCount, dimension int64
	elementType         numPyType
	byteOrder           binary.ByteOrder
	isColumnMajor       bool
}

func openNumPyMatrix(source inputFile) (*numPyMatrix, error) {
	prefix := make([]byte, maxNumPyHeaderSize)
	if _, err := source.ReadAt(prefix, 0); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if !bytes.HasPrefix(prefix, []byte(numPyMagic)) {
		return nil, errors.New("invalid NumPy file: it lacks the signature that numpy.save writes")
	}
	header, dataOffset := prefix[10:], 10+int64(binary.LittleEndian.Uint16(prefix[8:]))
	if majorVersion := prefix[len(numPyMagic)]; majorVersion > 1 {
		header, dataOffset = prefix[12:], 12+int64(binary.LittleEndian.Uint32(prefix[8:]))
	}
	header, _, _ = bytes.Cut(header, []byte("\n"))
	match := numPyHeaderPattern.FindStringSubmatch(string(header))
	if match == nil || numPyTypes[match[2]].size == 0 || match[1] == "|" && numPyTypes[match[2]].size > 1 {
		return nil, fmt.Errorf("the array is %.120q, expected numbers with shape (rows, dimension); convert it with astype('float32') and reshape", bytes.TrimSpace(header))
	}
	m := &numPyMatrix{elementType: numPyTypes[match[2]], byteOrder: binary.LittleEndian, isColumnMajor: match[3] == "True"}
	if match[1] == ">" {
		m.byteOrder = binary.BigEndian
	}
	// The pattern admits only valid integers.
	m.rowCount, _ = strconv.ParseInt(match[4], 10, 64)
	m.dimension, _ = strconv.ParseInt(match[5], 10, 64)
	if m.dimension < 1 || m.dimension > limits.MaxDimension {
		return nil, fmt.Errorf("the array has shape (%d, %d), expected 1 to %d columns", m.rowCount, m.dimension, limits.MaxDimension)
	}
	dataSize := m.rowCount * m.dimension * m.elementType.size
	if source.size != dataOffset+dataSize {
		return nil, fmt.Errorf("the file has %d bytes, expected %d for one array of shape (%d, %d)", source.size, dataOffset+dataSize, m.rowCount, m.dimension)
	}
	m.data = io.NewSectionReader(source, dataOffset, dataSize)
	return m, nil
}

// readBlock returns rowCount rows from firstRow, in row-major order.
func (m *numPyMatrix) readBlock(firstRow, rowCount int64) ([]float32, error) {
	// A run is a sequence of elements that are adjacent in the file: the whole block, or one column of it.
	runCount, runLength, firstElement := int64(1), rowCount*m.dimension, firstRow*m.dimension
	if m.isColumnMajor {
		runCount, runLength, firstElement = m.dimension, rowCount, firstRow
	}
	components, run := make([]float32, rowCount*m.dimension), make([]byte, runLength*m.elementType.size)
	for runIndex := range runCount {
		if _, err := m.data.ReadAt(run, (firstElement+runIndex*m.rowCount)*m.elementType.size); err != nil {
			return nil, err
		}
		for index := range runLength {
			components[runIndex+index*runCount] = m.elementType.decode(m.byteOrder, run[index*m.elementType.size:])
		}
	}
	return components, nil
}

func countNumPyRows(source inputFile, _ ReadOptions) (int64, error) {
	matrix, err := openNumPyMatrix(source)
	if err != nil {
		return 0, err
	}
	return matrix.rowCount, nil
}

func readNumPy(source inputFile, _ ReadOptions, handleRow func(Row) error) error {
	m, err := openNumPyMatrix(source)
	if err != nil {
		return err
	}
	var row Row
	for row.Location.Number < m.rowCount {
		block, err := m.readBlock(row.Location.Number, min(numPyBlockSize/(4*m.dimension), m.rowCount-row.Location.Number))
		if err != nil {
			return err
		}
		for row.Vector = range slices.Chunk(block, int(m.dimension)) {
			row.Progress = float64(row.Location.Number+1) / float64(m.rowCount)
			if err := handleRow(row); err != nil {
				return err
			}
			row.Location.Number++
		}
	}
	return nil
}
