// Package record encodes the unit of a shard log: a columnar batch of writes to one shard.
// A gateway encodes a record once, and every later hop passes it on as bytes.
// docs/formats/record.md specifies the layout.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
)

const (
	headerSize      = 12
	writeHeaderSize = 48
	// rowHeaderSize covers a row's key length, attribute length and operation.
	rowHeaderSize = 5

	operationInsert = 0
	operationDelete = 1
	// versionFlag is set in the operation of a row that has a version.
	versionFlag = 0x80
	versionSize = 8

	// MaxFieldSize is the largest key or encoded attribute object that the format can hold.
	MaxFieldSize = math.MaxUint16
)

// ErrMalformed is wrapped by every error of Decode.
var ErrMalformed = errors.New("malformed record")

// ProducerID identifies a client for retry deduplication.
type ProducerID [16]byte

// WriteHeader identifies the part of one client request that belongs to one shard.
type WriteHeader struct {
	Producer ProducerID
	// Sequence is 0 for a one-request producer (a plain request_id), and positive otherwise.
	Sequence              uint64
	LowestPendingSequence uint64
	// PayloadHash covers all rows of the request, including those of other shards.
	PayloadHash uint64
	// RenewedPosition is set only for a Renewal. It is 0 if the renewed write has no rows.
	RenewedPosition uint64
	// RetryAgeMillis is the time between the request's first attempt and the encoding of this record.
	RetryAgeMillis uint32
	Kind           Kind
}

// Row is one insert or delete. It occupies one log position.
type Row struct {
	Key     []byte
	Deleted bool
	// Attributes is opaque to the log, and empty for a delete.
	Attributes []byte
	// Vector holds components of the collection's vectortype.Type. It is empty for a delete.
	Vector []byte
	// Version is the key's version from this row on, or 0 if it has none. The row with the highest position decides,
	// so no consumer compares versions.
	Version uint64
}

// Write is a header with its rows. A write without rows takes no position.
type Write struct {
	WriteHeader
	Rows []Row
	// Condition is nil unless the rows were computed from stored rows, or the write renews one that has skipped rows.
	Condition *Condition
	// Parent, if set, is the call of which the write is one step. The leader rejects the write if it would reject the parent.
	Parent *WriteID
}

// Record is a validated view of encoded bytes. Rows alias those bytes.
type Record struct {
	data                                                              []byte
	keysStart, attributesStart, versionsStart, vectorStart, vectorEnd int
	insertCount                                                       int
	hasEmptyWrites                                                    bool
	// extensions is indexed by write, or nil if no write has a condition or a parent.
	extensions []extension
}

// Decode validates data without copying it.
func Decode(data []byte) (Record, error) {
	if len(data) < headerSize {
		return Record{}, fmt.Errorf("%w: %d bytes is shorter than the header", ErrMalformed, len(data))
	}
	r := Record{data: data}
	if format := r.Format(); !format.VectorType.IsValid() || format.encodeVersion() != [2]byte(data) {
		return Record{}, fmt.Errorf("%w: unsupported format version %d with vector encoding %d", ErrMalformed, data[0], data[1])
	}
	r.keysStart = r.rowHeadersStart() + r.RowCount()*rowHeaderSize
	if r.WriteCount() == 0 || r.keysStart > len(data) {
		return Record{}, fmt.Errorf("%w: %d writes and %d rows in %d bytes", ErrMalformed, r.WriteCount(), r.RowCount(), len(data))
	}
	writtenRowCount, hasExtensions := 0, false
	for index := range r.WriteCount() {
		rowCount := r.getWriteRowCount(index)
		r.hasEmptyWrites = r.hasEmptyWrites || rowCount == 0
		hasExtensions = hasExtensions || r.getRowCountField(index)&extensionFlag != 0
		writtenRowCount += rowCount
	}
	if writtenRowCount != r.RowCount() {
		return Record{}, fmt.Errorf("%w: writes hold %d rows, expected %d", ErrMalformed, writtenRowCount, r.RowCount())
	}
	var keyBytes, attributeBytes, versionBytes int
	for headers := data[r.rowHeadersStart():r.keysStart]; len(headers) > 0; headers = headers[rowHeaderSize:] {
		keyBytes += int(binary.LittleEndian.Uint16(headers))
		attributeBytes += int(binary.LittleEndian.Uint16(headers[2:]))
		if headers[4]&versionFlag != 0 {
			versionBytes += versionSize
		}
		switch operation := headers[4]; operation &^ versionFlag {
		case operationInsert:
			r.insertCount++
		case operationDelete:
		default:
			return Record{}, fmt.Errorf("%w: unknown operation %d", ErrMalformed, operation)
		}
	}
	r.attributesStart = r.keysStart + keyBytes
	r.versionsStart = r.attributesStart + attributeBytes
	r.vectorStart = r.versionsStart + versionBytes
	if err := r.findVectorEnd(); err != nil {
		return Record{}, err
	}
	if size := r.vectorEnd; hasExtensions {
		if err := r.decodeExtensions(size); err != nil {
			return Record{}, err
		}
	} else if size != len(data) {
		return Record{}, fmt.Errorf("%w: size is %d bytes, expected %d", ErrMalformed, len(data), size)
	}
	return r, nil
}

// Bytes returns the encoded record.
func (r Record) Bytes() []byte { return r.data }

// HasEmptyWrites reports whether some write has no rows.
func (r Record) HasEmptyWrites() bool { return r.hasEmptyWrites }

// HasVersions reports whether some row has a version.
func (r Record) HasVersions() bool { return r.vectorStart > r.versionsStart }

// WriteCount returns the number of writes.
func (r Record) WriteCount() int { return int(binary.LittleEndian.Uint32(r.data[4:])) }

// RowCount returns the number of rows of all writes, which is the number of positions that the record occupies.
func (r Record) RowCount() int { return int(binary.LittleEndian.Uint32(r.data[8:])) }

func (r Record) rowHeadersStart() int { return headerSize + r.WriteCount()*writeHeaderSize }

func (r Record) getRowCountField(index int) uint32 {
	return binary.LittleEndian.Uint32(r.data[headerSize+index*writeHeaderSize+44:])
}

func (r Record) getWriteRowCount(index int) int {
	return int(r.getRowCountField(index) &^ extensionFlag)
}

// GetWrite returns the header and row count of the write at index. Its rows follow those of the earlier writes.
func (r Record) GetWrite(index int) (header WriteHeader, rowCount int) {
	data := r.data[headerSize+index*writeHeaderSize:][:writeHeaderSize]
	header = WriteHeader{
		Producer:              ProducerID(data),
		Sequence:              binary.LittleEndian.Uint64(data[16:]),
		LowestPendingSequence: binary.LittleEndian.Uint64(data[24:]),
		PayloadHash:           binary.LittleEndian.Uint64(data[32:]),
		RetryAgeMillis:        binary.LittleEndian.Uint32(data[40:]),
	}
	if rowCount = r.getWriteRowCount(index); rowCount == 0 {
		header.decodeKind(r.getRowCountField(index)&extensionFlag != 0)
	}
	return header, rowCount
}

// Rows iterates over the rows and their indexes in log order. It allocates the vectors of a packed record.
func (r Record) Rows() iter.Seq2[int, Row] {
	// This wrapper is inlined, so that neither it nor the caller's loop body is allocated.
	return func(yield func(int, Row) bool) { r.yieldRows(true, yield) }
}

// RowsWithoutVectors is Rows with empty vectors.
func (r Record) RowsWithoutVectors() iter.Seq2[int, Row] {
	return func(yield func(int, Row) bool) { r.yieldRows(false, yield) }
}

func (r Record) yieldRows(includesVectors bool, yield func(int, Row) bool) {
	var vectors []byte
	var vectorSize int
	if includesVectors {
		if vectors, vectorSize = r.data[r.vectorStart:], r.Format().getVectorSize(); r.Format().IsPacked {
			vectors = r.appendUnpackedVectors(nil)
		}
	}
	headers, keys, attributes := r.data[r.rowHeadersStart():r.keysStart], r.data[r.keysStart:], r.data[r.attributesStart:]
	versions := r.data[r.versionsStart:]
	for index := 0; len(headers) > 0; index, headers = index+1, headers[rowHeaderSize:] {
		row := Row{Deleted: headers[4]&^versionFlag == operationDelete}
		if headers[4]&versionFlag != 0 {
			row.Version, versions = binary.LittleEndian.Uint64(versions), versions[versionSize:]
		}
		row.Key, keys = splitAt(keys, int(binary.LittleEndian.Uint16(headers)))
		row.Attributes, attributes = splitAt(attributes, int(binary.LittleEndian.Uint16(headers[2:])))
		if !row.Deleted {
			row.Vector, vectors = splitAt(vectors, vectorSize)
		}
		if !yield(index, row) {
			return
		}
	}
}

func splitAt(data []byte, size int) (prefix, suffix []byte) {
	return data[:size:size], data[size:]
}
