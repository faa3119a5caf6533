package rowfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"

	"github.com/x448/float16"

	"github.com/gunnarsen-visual/veclog/internal/limits"
)

const (
	numPyMagic         = "\x93NUMPY"
	maxNumPyHeaderSize = 4096
	// A block of rows is read at once, so that a column-major file needs few reads.
	numPyBlockSize = 8 << 20
)

// numPyHeaderPattern matches the Python dictionary that numpy.save writes for a matrix.
var numPyHeaderPattern = regexp.MustCompile(`^\{'descr': ?'([<>|])(\w+)', ?'fortran_order': ?(True|False), ?'shape': ?\((\d{1,12}), ?(\d{1,12}),? ?\)`)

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
	"i1": {1, func(_ binary.ByteOrder, data []byte) float32 { return float32(int8(data[0])) }},
	"u1": {1, func(_ binary.ByteOrder, data []byte) float32 { return float32(data[0]) }},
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
	if match == nil || numPyTypes[match[2]].size == 0 {
		return nil, fmt.Errorf("the array is %.120q, expected floats with shape (rows, dimension)", bytes.TrimSpace(header))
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

func readNumPy(source inputFile, options ReadOptions, handleRow func(Row) error) error {
	matrix, err := openNumPyMatrix(source)
	if err != nil {
		return err
	}
	if options.KeysFile == "" {
		return matrix.readRows(func(row Row) error {
			row.Key = options.KeyPrefix + strconv.FormatInt(row.Location.Number, 10)
			return handleRow(row)
		})
	}
	keysFile, err := os.Open(options.KeysFile)
	if err != nil {
		return err
	}
	defer keysFile.Close()
	keys, err := newKeyScanner(keysFile, matrix.rowCount)
	if err != nil {
		return fmt.Errorf("%s: %w", options.KeysFile, err)
	}
	return matrix.readRows(func(row Row) error {
		if !keys.Scan() {
			return fmt.Errorf("%s: %w", options.KeysFile, cmp.Or(keys.Err(), io.ErrUnexpectedEOF))
		}
		row.Key = options.KeyPrefix + keys.Text()
		return handleRow(row)
	})
}

// readRows calls handleRow with rows that lack a key.
func (m *numPyMatrix) readRows(handleRow func(Row) error) error {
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

// newKeyScanner counts the keys first, because a header or a missing line would give every later vector the wrong key.
func newKeyScanner(file *os.File, expectedCount int64) (*bufio.Scanner, error) {
	scanner, keyCount := newLineScanner(file), int64(0)
	for lineNumber := int64(1); scanner.Scan(); lineNumber++ {
		trimmed := bytes.TrimSpace(scanner.Bytes())
		if len(trimmed) == 0 {
			continue
		}
		if keyCount++; keyCount != lineNumber {
			return nil, fmt.Errorf("line %d is blank, expected a key", keyCount)
		}
		// Keeping or trimming the space could both store the row under a key that its owner does not know.
		if len(trimmed) != len(scanner.Bytes()) {
			return nil, fmt.Errorf("line %d: key %.64q starts or ends with white space; remove it, or import a .jsonl file to keep it", lineNumber, scanner.Bytes())
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, err
	}
	if keyCount != expectedCount {
		return nil, fmt.Errorf("the file has %d keys, expected one line for each of %d rows", keyCount, expectedCount)
	}
	_, err := file.Seek(0, io.SeekStart)
	return newLineScanner(file), err
}
