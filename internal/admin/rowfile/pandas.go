package rowfile

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
)

// pandas stores an unnamed index in columns with unnamedIndexPrefix.
const (
	unnamedIndexPrefix     = "__index_level_"
	unnamedIndexColumn     = unnamedIndexPrefix + "0__"
	unnamedDaskIndexColumn = "__null_dask_index__"
)

// pandasIndex describes the index of the DataFrame that a table was written from.
type pandasIndex struct {
	// columns omits the default index, which equals the row index.
	columns []string
	// valueRange is nil unless pandas replaced the only column with its bounds, as it does for evenly spaced integers.
	valueRange *pandasRange
}

type pandasRange struct {
	Name              any
	Start, Stop, Step int64
}

// pandasMetadata describes the whole DataFrame, including the columns that partitioning has removed from a file.
type pandasMetadata struct {
	IndexColumns []json.RawMessage `json:"index_columns"`
	Columns      []pandasColumn
	// fastparquet lists the removed columns separately.
	PartitionColumns []pandasColumn `json:"partition_columns"`
}

type pandasColumn struct {
	FieldName  any    `json:"field_name"`
	PandasType string `json:"pandas_type"`
	NumPyType  string `json:"numpy_type"`
}

// parsePandasMetadata returns the zero value for a table from another writer.
func parsePandasMetadata(metadata arrow.Metadata) (parsed pandasMetadata, err error) {
	if text, exists := metadata.GetValue("pandas"); exists {
		if err := json.Unmarshal(replaceNaN([]byte(text)), &parsed); err != nil {
			return parsed, fmt.Errorf("invalid pandas metadata: %w", err)
		}
	}
	return parsed, nil
}

// restoreDurationType finds the durations that fastparquet stores as times of day.
func (m pandasMetadata) restoreDurationType(field *arrow.Field) {
	if timeOfDay, isTime := field.Type.(*arrow.Time64Type); isTime && slices.ContainsFunc(m.Columns, func(column pandasColumn) bool {
		return fmt.Sprint(column.FieldName) == field.Name && pandasDurationPattern.MatchString(column.NumPyType)
	}) {
		field.Type = &arrow.DurationType{Unit: timeOfDay.Unit}
	}
}

func (m pandasMetadata) parseIndex() (index pandasIndex, err error) {
	for _, level := range m.IndexColumns {
		var column string
		if json.Unmarshal(level, &column) == nil {
			index.columns = append(index.columns, column)
			continue
		}
		var bounds pandasRange
		if json.Unmarshal(level, &bounds) != nil || bounds.Step == 0 {
			return index, fmt.Errorf("invalid pandas metadata: index is %.128s, expected a column name or a range", level)
		}
		if index.valueRange = &bounds; !bounds.isDefault() {
			index.columns = append(index.columns, bounds.getColumn())
		}
	}
	return index, nil
}

func (r pandasRange) isDefault() bool { return r.Name == nil && r.Start == 0 && r.Step == 1 }

func (r pandasRange) getColumn() string {
	if r.Name == nil {
		return unnamedIndexColumn
	}
	return fmt.Sprint(r.Name)
}

func (r pandasRange) getValue(rowIndex int64) json.Number {
	return json.Number(strconv.FormatInt(r.Start+rowIndex*r.Step, 10))
}

// checkRowCount fails for a part of the DataFrame, which keeps the bounds of the whole and so has lost its values.
func (r pandasRange) checkRowCount(rowCount int64) error {
	expectedCount := (r.Stop - r.Start) / r.Step
	if (r.Stop-r.Start)%r.Step != 0 {
		expectedCount++
	}
	if rowCount > 0 && rowCount != expectedCount {
		return fmt.Errorf("the pandas index %q is stored as a range of %d values, but the file has %d rows; write the file again with index=True, or skip it with --ignore-columns",
			r.getColumn(), expectedCount, rowCount)
	}
	return nil
}

// rejectPeriods fails for a column with pandas periods, which the library would read as their number since 1970.
func rejectPeriods(schema *arrow.Schema, options ReadOptions) error {
	for _, field := range schema.Fields() {
		if !options.isIgnored(field.Name) && hasPeriods(field) {
			return fmt.Errorf("column %.64q holds pandas periods; convert it with to_timestamp(), or skip it with --ignore-columns", field.Name)
		}
	}
	return nil
}

func hasPeriods(field arrow.Field) bool {
	name, _ := field.Metadata.GetValue(ipc.ExtensionTypeKeyName)
	nested, isNested := field.Type.(arrow.NestedType)
	return name == "pandas.period" || isNested && slices.ContainsFunc(nested.Fields(), hasPeriods)
}
