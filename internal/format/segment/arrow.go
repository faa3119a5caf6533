package segment

import (
	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

// elementTypes has the bits of a bfloat16 as an integer, because Arrow lacks that type. The list of an int8 vector
// starts with the four bytes of its scale, so that a stored vector is contiguous in a mapped file.
var elementTypes = [...]arrow.DataType{
	vectortype.Float32: arrow.PrimitiveTypes.Float32, vectortype.Float16: arrow.FixedWidthTypes.Float16, vectortype.BFloat16: arrow.PrimitiveTypes.Uint16,
	vectortype.Int8: arrow.PrimitiveTypes.Int8,
}

const vectorFieldIndex = 3

func buildArrowSchema(f format, header Header) *arrow.Schema {
	var vectorType arrow.DataType = arrow.ListOfNonNullable(elementTypes[header.VectorType])
	if f == formatFixedList {
		vectorType = arrow.FixedSizeListOfNonNullable(int32(header.Dimension), elementTypes[header.VectorType])
	}
	var vectorMetadata arrow.Metadata
	if header.VectorType != vectortype.Float32 {
		vectorMetadata = arrow.NewMetadata([]string{"vector_type"}, []string{header.VectorType.String()})
	}
	fields := []arrow.Field{
		{Name: "key", Type: arrow.BinaryTypes.String},
		{Name: "position", Type: arrow.PrimitiveTypes.Uint64},
		{Name: "deleted", Type: arrow.FixedWidthTypes.Boolean},
		vectorFieldIndex: {Name: "vector", Type: vectorType, Metadata: vectorMetadata},
		{Name: "attributes", Type: arrow.BinaryTypes.Binary},
	}
	if f == formatVersioned {
		fields = append(fields, arrow.Field{Name: "version", Type: arrow.PrimitiveTypes.Uint64})
	}
	return arrow.NewSchema(fields, nil)
}

// buildArrowBatch wraps the buffers of batch without copying them.
func buildArrowBatch(schema *arrow.Schema, batch *Batch) arrow.RecordBatch {
	elements := buildArrayData(schema.Field(vectorFieldIndex).Type.(arrow.ListLikeType).Elem(), batch.getElementCount(), nil, batch.Vectors)
	columns := make([]arrow.Array, 0, schema.NumFields())
	addColumn := func(children []arrow.ArrayData, buffers ...[]byte) {
		data := buildArrayData(schema.Field(len(columns)).Type, batch.RowCount(), children, buffers...)
		columns = append(columns, array.MakeFromData(data))
	}
	addColumn(nil, arrow.GetBytes(batch.keys.offsets), batch.keys.data)
	addColumn(nil, arrow.GetBytes(batch.Positions))
	addColumn(nil, batch.deleted)
	if batch.format == formatFixedList {
		addColumn([]arrow.ArrayData{elements})
	} else {
		addColumn([]arrow.ArrayData{elements}, arrow.GetBytes(batch.vectorOffsets))
	}
	addColumn(nil, arrow.GetBytes(batch.attributes.offsets), batch.attributes.data)
	if batch.format == formatVersioned {
		addColumn(nil, arrow.GetBytes(batch.versions))
	}
	return array.NewRecordBatch(schema, columns, int64(batch.RowCount()))
}

// buildArrayData returns an array without nulls, and so without a validity bitmap.
func buildArrayData(dataType arrow.DataType, length int, children []arrow.ArrayData, buffers ...[]byte) arrow.ArrayData {
	wrapped := make([]*memory.Buffer, 1, 1+len(buffers))
	for _, buffer := range buffers {
		wrapped = append(wrapped, memory.NewBufferBytes(buffer))
	}
	return array.NewData(dataType, length, wrapped, children, 0, 0)
}
