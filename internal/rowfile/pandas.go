package rowfile

import (
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow"
)

// pandas stores an unnamed index in columns with unnamedIndexPrefix.
const (
	unnamedIndexPrefix = "__index_level_"
	unnamedIndexColumn = unnamedIndexPrefix + "0__"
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

// parsePandasIndex returns the zero value for a table from another writer.
func parsePandasIndex(metadata arrow.Metadata) (index pandasIndex, err error) {
	text, exists := metadata.GetValue("pandas")
	if !exists {
		return index, nil
	}
	var description struct {
		IndexColumns []json.RawMessage `json:"index_columns"`
	}
	if err := json.Unmarshal(replaceNaN([]byte(text)), &description); err != nil {
		return index, fmt.Errorf("invalid pandas metadata: %w", err)
	}
	for _, level := range description.IndexColumns {
		var column string
		if json.Unmarshal(level, &column) == nil {
			index.columns = append(index.columns, column)
			continue
		}
		var bounds pandasRange
		if json.Unmarshal(level, &bounds) != nil || bounds.Step == 0 {
			return index, fmt.Errorf("invalid pandas metadata: index is %.128s, expected a column name or a range", level)
		}
		if bounds.Name != nil || bounds.Start != 0 || bounds.Step != 1 {
			index.columns, index.valueRange = append(index.columns, bounds.getColumn()), &bounds
		}
	}
	return index, nil
}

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
