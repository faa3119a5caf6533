package rowfile

import (
	"bytes"
	"fmt"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	flatbuffers "github.com/google/flatbuffers/go"
)

// The Arrow library allocates whatever lengths a file states, and running out of memory is not recoverable.
// This file turns an implausible length into a panic first, which visitContent reports.

const (
	minAllocationLimit  = 1 << 30
	maxCompressionRatio = 256
	// maxFieldDepth ends the recursion into a corrupt field that is its own descendant. A stack overflow is not recoverable either.
	maxFieldDepth = 256
)

// These are vtable offsets of the tables in Arrow's File.fbs, Message.fbs and Schema.fbs.
const (
	footerSchemaSlot   = 6
	messageHeaderSlot  = 8
	schemaFieldsSlot   = 6
	schemaMetadataSlot = 8
	fieldTypeCodeSlot  = 8
	fieldTypeSlot      = 10
	// widthSlot is the bitWidth of an Int, and the byteWidth of a FixedSizeBinary.
	widthSlot         = 4
	fieldChildrenSlot = 14
	fieldMetadataSlot = 16
)

// These are members of the union Type in Schema.fbs.
const (
	intTypeCode             = 2
	fixedSizeBinaryTypeCode = 15
)

// limitedAllocator limits the size of each decompressed buffer.
type limitedAllocator struct {
	memory.Allocator
	limit int64
}

func newLimitedAllocator(fileSize int64) memory.Allocator {
	return limitedAllocator{memory.DefaultAllocator, max(minAllocationLimit, maxCompressionRatio*fileSize)}
}

func (a limitedAllocator) Allocate(size int) []byte {
	a.checkSize(size)
	return a.Allocator.Allocate(size)
}

func (a limitedAllocator) Reallocate(size int, buffer []byte) []byte {
	a.checkSize(size)
	return a.Allocator.Reallocate(size, buffer)
}

func (a limitedAllocator) checkSize(size int) {
	if int64(size) > a.limit {
		panic(fmt.Errorf("a buffer has %d bytes, expected at most %d", size, a.limit))
	}
}

// prepareSchema checks each list in the schema of an IPC file or stream, and applies replaceInt128Type to content.
func prepareSchema(content []byte) {
	const lengthSize = 4
	message, schemaSlot := bytes.TrimPrefix(content, []byte(continuationMarker))[lengthSize:], flatbuffers.VOffsetT(messageHeaderSlot)
	if bytes.HasPrefix(content, ipc.Magic) {
		footerStart, footerEnd := getArrowFooterRange(content)
		message, schemaSlot = content[footerStart:footerEnd], footerSchemaSlot
	}
	table := flatbuffers.Table{Bytes: message, Pos: flatbuffers.GetUOffsetT(message)}
	table.Pos = table.Indirect(table.Pos + flatbuffers.UOffsetT(table.Offset(schemaSlot)))
	visitTables(table, schemaMetadataSlot, func(flatbuffers.Table) {})
	visitTables(table, schemaFieldsSlot, func(field flatbuffers.Table) { prepareField(field, 1) })
}

func prepareField(field flatbuffers.Table, depth int) {
	if depth > maxFieldDepth {
		panic(fmt.Errorf("its schema has over %d levels of fields", maxFieldDepth))
	}
	replaceInt128Type(field)
	visitTables(field, fieldMetadataSlot, func(flatbuffers.Table) {})
	visitTables(field, fieldChildrenSlot, func(child flatbuffers.Table) { prepareField(child, depth+1) })
}

// replaceInt128Type turns Polars' 128-bit integer into a binary type with the same layout. The library would refuse the
// whole file, so that --ignore-columns could not skip the column.
func replaceInt128Type(field flatbuffers.Table) {
	const bitCount = 128
	if field.GetByteSlot(fieldTypeCodeSlot, 0) != intTypeCode {
		return
	}
	var integer flatbuffers.Table
	if field.Union(&integer, flatbuffers.UOffsetT(field.Offset(fieldTypeSlot))); integer.GetInt32Slot(widthSlot, 0) == bitCount {
		field.MutateByteSlot(fieldTypeCodeSlot, fixedSizeBinaryTypeCode)
		integer.MutateInt32Slot(widthSlot, bitCount/8)
	}
}

// visitTables visits each element of a list. It panics at the first one that is outside the file.
func visitTables(parent flatbuffers.Table, slot flatbuffers.VOffsetT, visit func(flatbuffers.Table)) {
	offset := flatbuffers.UOffsetT(parent.Offset(slot))
	if offset == 0 {
		return
	}
	for index := range flatbuffers.UOffsetT(parent.VectorLen(offset)) {
		element := flatbuffers.Table{Bytes: parent.Bytes, Pos: parent.Indirect(parent.Vector(offset) + index*flatbuffers.SizeUOffsetT)}
		element.Offset(0) // Reads the element's vtable.
		visit(element)
	}
}
