package rowfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	"github.com/apache/arrow-go/v18/parquet/schema"
)

// Spark records in these keys of a Parquet footer what the schema does not show.
const (
	sparkSchemaKey      = "org.apache.spark.sql.parquet.row.metadata"
	sparkVersionKey     = "org.apache.spark.version"
	sparkLegacyDateKey  = "org.apache.spark.legacyDateTime"
	sparkLegacyInt96Key = "org.apache.spark.legacyINT96"
	sparkTimeZoneKey    = "org.apache.spark.timeZone"
)

const sparkCreatorPrefix = "parquet-mr"

// Spark's legacy mode shifts dates before firstGregorianDate, and outside UTC also times before firstStandardTimeDate.
const (
	firstGregorianDate    = "1582-10-15"
	firstStandardTimeDate = "1900-01-01"
)

var sparkMonthsType = newConvertedType("months", arrow.PrimitiveTypes.Int32, func(storage arrow.Array, index int) (any, error) {
	return convertInterval(storage.(*array.Int32).Value(index), 0, 0)
})

// sparkType is a type in Spark's JSON schema: a name, or an object with the types below it.
type sparkType struct {
	name   string
	nested struct {
		Fields []struct {
			Name string
			Type sparkType
		}
		ElementType, KeyType, ValueType, SQLType *sparkType
	}
}

// UnmarshalJSON implements json.Unmarshaler.
func (t *sparkType) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, &t.name)
	}
	return json.Unmarshal(text, &t.nested)
}

func (t *sparkType) listLeafNames() (names []string) {
	if t == nil {
		return nil
	} else if t.name != "" {
		return []string{t.name}
	}
	for _, field := range t.nested.Fields {
		names = append(names, field.Type.listLeafNames()...)
	}
	for _, child := range []*sparkType{t.nested.ElementType, t.nested.KeyType, t.nested.ValueType, t.nested.SQLType} {
		names = append(names, child.listLeafNames()...)
	}
	return names
}

func listLeafFields(field pqarrow.SchemaField) (leaves []*arrow.Field) {
	if field.IsLeaf() {
		return []*arrow.Field{field.Field}
	}
	for _, child := range field.Children {
		leaves = append(leaves, listLeafFields(child)...)
	}
	return leaves
}

// restoreSparkIntervals finds the intervals that Spark stores as plain microseconds or months. Other writers keep that
// metadata when they change a column, so their integers are refused.
func (f parquetFooter) restoreSparkIntervals(manifest *pqarrow.SchemaManifest) error {
	text := f.KeyValueMetadata().FindValue(sparkSchemaKey)
	if text == nil || !strings.Contains(*text, `"interval `) {
		return nil
	}
	var rowType sparkType
	if err := json.Unmarshal([]byte(*text), &rowType); err != nil {
		return fmt.Errorf("invalid Spark metadata: %w", err)
	}
	leafNamesByColumn := map[string][]string{}
	for _, field := range rowType.nested.Fields {
		leafNamesByColumn[field.Name] = field.Type.listLeafNames()
	}
	for _, column := range manifest.Fields {
		names, leaves := leafNamesByColumn[column.Field.Name], listLeafFields(column)
		for index, leaf := range leaves {
			switch {
			case len(names) != len(leaves) || !strings.HasPrefix(names[index], "interval "):
			case arrow.IsInteger(leaf.Type.ID()) && !strings.HasPrefix(f.GetCreatedBy(), sparkCreatorPrefix):
				leaf.Type = newConvertedType("rewritten interval", leaf.Type, func(arrow.Array, int) (any, error) {
					return nil, errors.New("it was a Spark interval before another tool rewrote the file, so its unit is unknown; " +
						"cast it to a duration or to floating-point seconds, or skip it with --ignore-columns")
				})
			case leaf.Type.ID() == arrow.INT64:
				leaf.Type = arrow.FixedWidthTypes.Duration_us
			case leaf.Type.ID() == arrow.INT32:
				leaf.Type = sparkMonthsType
			}
		}
	}
	return nil
}

// rejectJulianDates makes the decoding of leaf fail for a date that Spark has counted in the Julian calendar.
func (f parquetFooter) rejectJulianDates(leaf *arrow.Field, logicalType schema.LogicalType) {
	// Spark shifts no timestamp_ntz, but other writers give that type to its INT96 too.
	if timestamp, isTimestamp := logicalType.(schema.TimestampLogicalType); isTimestamp && !timestamp.IsAdjustedToUTC() && strings.HasPrefix(f.GetCreatedBy(), sparkCreatorPrefix) {
		return
	}
	keyValues := f.KeyValueMetadata()
	// Early releases of Spark record no version. Its legacy mode was the only one before 3.0, and for INT96 before 3.1.
	version, legacyKey, firstGregorianVersion := "", sparkLegacyDateKey, "3.0"
	if value := keyValues.FindValue(sparkVersionKey); value != nil {
		version = *value
	} else if keyValues.FindValue(sparkSchemaKey) == nil {
		return
	}
	var original *convertedType
	switch timestamp, isTimestamp := leaf.Type.(*arrow.TimestampType); {
	case isTimestamp:
		original = newConvertedType("timestamp", arrow.PrimitiveTypes.Int64, func(storage arrow.Array, index int) (any, error) {
			return formatTimestamp(storage.(*array.Int64).Value(index), timestamp.Unit)
		})
	case leaf.Type.ID() == arrow.DATE32:
		original = newConvertedType("date", arrow.PrimitiveTypes.Int32, func(storage arrow.Array, index int) (any, error) {
			return formatDate(arrow.Date32(storage.(*array.Int32).Value(index)).ToTime())
		})
	case leaf.Type == int96Type:
		original, legacyKey, firstGregorianVersion = int96Type, sparkLegacyInt96Key, "3.1"
	default:
		return
	}
	if keyValues.FindValue(legacyKey) == nil && version >= firstGregorianVersion {
		return
	}
	firstDate, zone := firstStandardTimeDate, keyValues.FindValue(sparkTimeZoneKey)
	if leaf.Type.ID() == arrow.DATE32 || zone != nil && slices.Contains([]string{"UTC", "Etc/UTC", "GMT", "Etc/GMT", "Z", "+00:00"}, *zone) {
		firstDate = firstGregorianDate
	}
	leaf.Type = newConvertedType("legacy time", original.StorageType(), func(storage arrow.Array, index int) (any, error) {
		value, err := original.decode(storage, index)
		if text, isPresent := value.(string); err == nil && isPresent && text < firstDate {
			return nil, fmt.Errorf("the time is before %s, and Spark has stored it in its hybrid Julian calendar; write the file with the rebase mode CORRECTED", firstDate)
		}
		return value, err
	})
}
