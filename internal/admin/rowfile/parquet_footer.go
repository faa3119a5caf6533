package rowfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/extensions"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/apache/arrow-go/v18/parquet/schema"
	"github.com/apache/thrift/lib/go/thrift"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

const (
	parquetMagic          = "PAR1"
	encryptedParquetMagic = "PARE"
	// exportCreatorPrefix begins the created_by of the library that writes exports.
	exportCreatorPrefix = "parquet-go "
)

// convertedType makes the library return a column in a storage type that it can read, and decodes its values.
type convertedType struct {
	*extensions.OpaqueType
	decode func(storage arrow.Array, index int) (any, error)
}

func newConvertedType(name string, storage arrow.DataType, decode func(arrow.Array, int) (any, error)) *convertedType {
	return &convertedType{extensions.NewOpaqueType(storage, name, "parquet"), decode}
}

// ExtensionEquals implements arrow.ExtensionType.
func (t *convertedType) ExtensionEquals(other arrow.ExtensionType) bool { return other == t }

var (
	jsonType = newConvertedType("JSON", arrow.BinaryTypes.Binary, func(storage arrow.Array, index int) (any, error) {
		return parseValue(storage.(*array.Binary).ValueString(index))
	})
	// The library converts INT96 to nanoseconds, which end in the year 2262.
	int96Type = newConvertedType("INT96", &arrow.FixedSizeBinaryType{ByteWidth: parquet.Int96SizeBytes}, func(storage arrow.Array, index int) (any, error) {
		value := parquet.Int96(storage.(*array.FixedSizeBinary).Value(index))
		// PyArrow writes a negative time of day before 1970, which ToTime would take as unsigned.
		timeOfDay := time.Duration(binary.LittleEndian.Uint64(value[:]))
		value.SetNanoSeconds(0)
		instant := value.ToTime().Add(timeOfDay)
		if instant.Equal(time.Unix(0, notATime)) {
			return nil, nil
		}
		return attributes.FormatTime(instant)
	})
	// The format makes the milliseconds of an interval unsigned, but arrow-rs stores the signed ones of Arrow's day-time interval.
	intervalType, signedIntervalType = newIntervalType[uint32](), newIntervalType[int32]()
)

func newIntervalType[Milliseconds int32 | uint32]() *convertedType {
	return newConvertedType("INTERVAL", &arrow.FixedSizeBinaryType{ByteWidth: 12}, func(storage arrow.Array, index int) (any, error) {
		var interval struct {
			Months, Days int32
			Milliseconds Milliseconds
		}
		if _, err := binary.Decode(storage.(*array.FixedSizeBinary).Value(index), binary.LittleEndian, &interval); err != nil {
			return nil, err
		}
		return convertInterval(interval.Months, interval.Days, time.Duration(interval.Milliseconds)*time.Millisecond)
	})
}

// parquetFooter is a file's metadata, with the column types that the library misreads or refuses replaced by their storage.
type parquetFooter struct {
	*metadata.FileMetaData
	convertedTypesByLeaf map[int]*convertedType
}

func readParquetFooter(source inputFile) (footer parquetFooter, err error) {
	encoded, err := readEncodedFooter(io.NewSectionReader(source, 0, source.size))
	if err == nil {
		footer, err = decodeFooter(encoded)
	}
	if err == nil {
		footerStart := source.size - int64(len(encoded)+footerLengthSize+len(parquetMagic))
		err = rejectConcatenation(source, parquetMagic, footerStart-getParquetDataEnd(footer.FileMetaData))
	}
	if err != nil {
		return footer, fmt.Errorf("invalid Parquet file: %w", err)
	}
	footer.SetSourceFileSize(source.size)
	return footer, nil
}

func readEncodedFooter(source *io.SectionReader) ([]byte, error) {
	var trailer [8]byte
	if source.Size() < int64(len(trailer)) {
		return nil, fmt.Errorf("it has only %d bytes", source.Size())
	}
	end := source.Size() - int64(len(trailer))
	if _, err := source.ReadAt(trailer[:], end); err != nil {
		return nil, err
	}
	size, magic := int64(binary.LittleEndian.Uint32(trailer[:])), string(trailer[4:])
	if magic == encryptedParquetMagic {
		return nil, errors.New("it is encrypted; write a decrypted copy")
	}
	if magic != parquetMagic || size > end {
		return nil, errors.New("it does not end with a footer, so it is truncated or in another format")
	}
	encoded := make([]byte, size)
	_, err := source.ReadAt(encoded, end-size)
	return encoded, err
}

// decodeFooter changes the Thrift message before the library builds a schema from it.
func decodeFooter(encoded []byte) (footer parquetFooter, err error) {
	var edited metadata.FileMetaData
	message := allocateValue(&edited.FileMetaData)
	if err := message.Read(context.Background(), newThriftProtocol(&thrift.TMemoryBuffer{Buffer: bytes.NewBuffer(encoded)})); err != nil {
		return footer, err
	}
	// The library takes a nested list in the legacy two-level layout for a struct. A required group within it changes no level.
	isList := func(index int) bool {
		element := message.Schema[index]
		return element.GetNumChildren() == 1 && hasValue(element.ConvertedType, schema.ConvertedTypes.List)
	}
	for index := len(message.Schema) - 1; index > 0; index-- {
		// DuckDB 1.2 and earlier name the repeated group of an ARRAY "array", which in the legacy layout denotes a struct.
		if isList(index-1) && message.Schema[index].Name == "array" && strings.HasPrefix(message.GetCreatedBy(), "DuckDB") {
			message.Schema[index].Name = "list"
		}
		if element := message.Schema[index]; isList(index-1) && isList(index) && hasValue(element.RepetitionType, parquet.Repetitions.Repeated) {
			repeated := *element
			repeated.Name, repeated.ConvertedType, repeated.LogicalType = "list", nil, nil
			setValue(&element.RepetitionType, parquet.Repetitions.Required)
			message.Schema = slices.Insert(message.Schema, index, &repeated)
		}
	}
	footer.convertedTypesByLeaf = map[int]*convertedType{}
	leafIndex := 0
	for _, element := range message.Schema {
		// The format requires readers to ignore an annotation from a later version.
		if element.IsSetLogicalType() && element.LogicalType.CountSetFieldsLogicalType() == 0 {
			element.LogicalType = nil
		}
		if element.GetNumChildren() > 0 || !element.IsSetType() {
			continue
		}
		isJSON := hasValue(element.ConvertedType, schema.ConvertedTypes.JSON) || element.IsSetLogicalType() && element.LogicalType.IsSetJSON()
		switch {
		case isJSON || hasValue(element.ConvertedType, schema.ConvertedTypes.Enum) || element.IsSetLogicalType() && element.LogicalType.IsSetENUM():
			element.LogicalType = nil
			setValue(&element.ConvertedType, schema.ConvertedTypes.UTF8)
			if isJSON {
				footer.convertedTypesByLeaf[leafIndex] = jsonType
			}
		case hasValue(element.Type, parquet.Types.Int96):
			setValue(&element.Type, parquet.Types.FixedLenByteArray)
			setValue(&element.TypeLength, parquet.Int96SizeBytes)
			footer.convertedTypesByLeaf[leafIndex] = int96Type
		case hasValue(element.ConvertedType, schema.ConvertedTypes.Interval):
			footer.convertedTypesByLeaf[leafIndex] = intervalType
		}
		leafIndex++
	}
	if encoded, err = edited.Serialize(context.Background()); err != nil {
		return footer, err
	}
	footer.FileMetaData, err = metadata.NewFileMetaData(encoded, nil)
	return footer, err
}

func (f parquetFooter) listColumns() (columns []tableColumn) {
	for index := range f.Schema.Root().NumFields() {
		field := f.Schema.Root().Field(index)
		columns = append(columns, tableColumn{field.Name(), field.RepetitionType() == parquet.Repetitions.Required})
	}
	return columns
}

// applyConvertedTypes changes the types that the library reads the leaf columns as.
func (f parquetFooter) applyConvertedTypes(manifest *pqarrow.SchemaManifest) error {
	pandas, err := parsePandasMetadata(f.getSchemaMetadata())
	if err != nil {
		return err
	}
	for index, column := range manifest.Fields {
		pandas.restoreDurationType(column.Field)
		if manifest.OriginSchema != nil {
			restoreLeafTypes(column, manifest.OriginSchema.Field(index).Type)
		}
	}
	if err := f.restoreSparkIntervals(manifest); err != nil {
		return err
	}
	for leafIndex, leaf := range manifest.ColIndexToField {
		if converted, exists := f.convertedTypesByLeaf[leafIndex]; exists && leaf.Field.Type != signedIntervalType {
			leaf.Field.Type = converted
		} else if duration, isDuration := leaf.Field.Type.(*arrow.DurationType); isDuration {
			leaf.Field.Type = newConvertedType("duration", arrow.PrimitiveTypes.Int64, func(storage arrow.Array, index int) (any, error) {
				return convertDuration(storage.(*array.Int64).Value(index), duration.Unit), nil
			})
		}
		f.rejectJulianDates(leaf.Field, f.Schema.Column(leafIndex).LogicalType())
	}
	for _, column := range manifest.Fields {
		replaceFixedSizeLists(column)
	}
	return nil
}

func (f parquetFooter) getSchemaMetadata() arrow.Metadata {
	return arrow.NewMetadata(f.KeyValueMetadata().Keys(), f.KeyValueMetadata().Values())
}

func restoreLeafTypes(field pqarrow.SchemaField, origin arrow.DataType) {
	if field.IsLeaf() {
		field.Field.Type = restoreOriginType(field.Field.Type, origin)
	} else if nested, isNested := origin.(arrow.NestedType); isNested && nested.NumFields() == len(field.Children) {
		for index, child := range field.Children {
			restoreLeafTypes(child, nested.Fields()[index].Type)
		}
	}
}

// replaceFixedSizeLists reads the fixed-size lists above a converted type as plain lists. The library would fill a null
// one with values of the original type, and then fail to concatenate them.
func replaceFixedSizeLists(field pqarrow.SchemaField) (hasConvertedType bool) {
	_, hasConvertedType = field.Field.Type.(*convertedType)
	for _, child := range field.Children {
		hasConvertedType = replaceFixedSizeLists(child) || hasConvertedType
	}
	if hasConvertedType && field.Field.Type.ID() == arrow.FIXED_SIZE_LIST {
		field.Field.Type = arrow.ListOfField(*field.Children[0].Field)
	}
	return hasConvertedType
}

// restoreOriginType applies the types of the stored Arrow schema that the library ignores. A column with a Parquet annotation of
// its own keeps that: PyArrow stores a timestamp in seconds as milliseconds, whereas arrow-rs stores it as a plain integer.
func restoreOriginType(current, origin arrow.DataType) arrow.DataType {
	isInt32, isInt64 := current.ID() == arrow.INT32, current.ID() == arrow.INT64
	switch origin := origin.(type) {
	case *arrow.DictionaryType:
		return restoreOriginType(current, origin.ValueType)
	case *extensions.UUIDType:
		if current.ID() == arrow.FIXED_SIZE_BINARY {
			return origin
		}
	case *extensions.Bool8Type:
		if current.ID() == arrow.INT8 {
			return newIntegerType("bool8", arrow.PrimitiveTypes.Int32, func(value int32) (any, error) { return value != 0, nil })
		}
	case *arrow.DurationType:
		if isInt64 {
			return origin
		}
	case *arrow.TimestampType:
		if isInt64 {
			return newIntegerType("timestamp", current, func(count int64) (any, error) { return formatTimestamp(count, origin.Unit) })
		}
	case *arrow.Date64Type:
		if isInt64 {
			return newIntegerType("date64", current, func(count int64) (any, error) { return formatDate(time.UnixMilli(count)) })
		}
	case *arrow.Time32Type:
		if isInt32 {
			return newIntegerType("time32", current, func(count int32) (any, error) { return formatTimeOfDay(int64(count), origin.Unit) })
		}
	case *arrow.DayTimeIntervalType:
		if arrow.TypeEqual(current, signedIntervalType.StorageType()) {
			return signedIntervalType
		}
	}
	return current
}

// newIntegerType converts the values of a column whose type is storage, which must hold an Integer.
func newIntegerType[Integer int32 | int64](name string, storage arrow.DataType, convert func(Integer) (any, error)) *convertedType {
	return newConvertedType(name, storage, func(column arrow.Array, index int) (any, error) {
		return convert(column.(interface{ Value(int) Integer }).Value(index))
	})
}

// The library exports the fields of its Thrift messages, but not their types. These functions infer them.

type enumeration interface{ ~int | ~int32 | ~int64 }

func allocateValue[T any](field **T) *T {
	*field = new(T)
	return *field
}

func setValue[T, V enumeration](field **T, value V) { *allocateValue(field) = T(value) }

func hasValue[T, V enumeration](field *T, value V) bool { return field != nil && *field == T(value) }
