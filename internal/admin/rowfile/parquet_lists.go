package rowfile

import (
	"fmt"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
)

// repairListColumns corrects, in place, the list offsets of a batch that the library has read from a Parquet file.
// DuckDB writes a null array of size n as n levels instead of one. The library counts the extra levels as elements although they have
// no values, so each later list of the batch would get the elements of another.
func repairListColumns(batch arrow.RecordBatch) error {
	for index, column := range batch.Columns() {
		if err := repairLists(column); err != nil {
			return fmt.Errorf("column %.64q: %w", batch.ColumnName(index), err)
		}
	}
	return nil
}

func repairLists(column arrow.Array) error {
	var elementCount int64
	switch typed := column.(type) {
	case array.ExtensionArray:
		return repairLists(typed.Storage())
	case *array.Struct:
		for index := range typed.NumField() {
			if err := repairLists(typed.Field(index)); err != nil {
				return err
			}
		}
		return nil
	case *array.FixedSizeList:
		return repairLists(typed.ListValues())
	case *array.List:
		elementCount = removeNullElements(typed, typed.Offsets())
	case *array.Map:
		elementCount = removeNullElements(typed, typed.Offsets())
	case *array.LargeList:
		elementCount = removeNullElements(typed, typed.Offsets())
	default:
		return nil
	}
	values := column.(array.ListLike).ListValues()
	if elementCount > int64(values.Len()) {
		return fmt.Errorf("the file is corrupt: its lists have %d elements, but only %d values", elementCount, values.Len())
	}
	return repairLists(values)
}

// removeNullElements makes each null list empty, and returns the end offset of the last list.
func removeNullElements[Offset int32 | int64](list arrow.Array, offsets []Offset) int64 {
	if list.Len() == 0 {
		return 0
	}
	offsets = offsets[list.Data().Offset():]
	var removedCount Offset
	for index := range list.Len() {
		if list.IsNull(index) {
			removedCount = offsets[index+1] - offsets[index]
		}
		offsets[index+1] -= removedCount
	}
	return int64(offsets[list.Len()])
}
