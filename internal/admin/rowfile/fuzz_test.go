package rowfile

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

// FuzzReadTable fails on what visitContent cannot recover from: a panic in another goroutine, exhausted memory or stack, or a hang.
func FuzzReadTable(f *testing.F) {
	names := map[bool]string{true: "rows.parquet", false: "rows.arrow"}
	rows := []client.Row{{Key: "a", Vector: []float32{1, 2}, Attributes: map[string]any{"tags": []string{"x"}}}, {Key: "b", Vector: []float32{3, 4}}}
	f.Add(true, encodeRows(f, names[true], 2, rows))
	f.Add(false, encodeRows(f, names[false], 2, rows))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, isParquet bool, content string) {
		_, _ = readContent(t, filepath.Join(directory, names[isParquet]), content, ReadOptions{})
	})
}

func FuzzPandasIndex(f *testing.F) {
	f.Add(`{"index_columns": ["id", {"name": null, "start": 10, "stop": 0, "step": -5}], "columns": [{"field_name": NaN, "pandas_type": "unicode"}]}`, uint8(2))
	f.Fuzz(func(t *testing.T, text string, rowCount uint8) {
		metadata, err := parsePandasMetadata(arrow.NewMetadata([]string{"pandas"}, []string{text}))
		if err != nil {
			return
		}
		index, err := metadata.parseIndex()
		if err != nil || index.valueRange == nil || index.valueRange.checkRowCount(int64(rowCount)) != nil {
			return
		}
		keys := map[json.Number]bool{}
		for rowIndex := range int64(rowCount) {
			keys[index.valueRange.getValue(rowIndex)] = true
		}
		require.Len(t, keys, int(rowCount), "rows with equal keys replace each other")
	})
}

func FuzzPartitionValue(f *testing.F) {
	for _, directoryName := range []string{"month=12", "zip=01234", "id=9007199254740993", "price=-1.50", "safe=True", "a%20b=1%3A2"} {
		f.Add(directoryName)
	}
	f.Fuzz(func(t *testing.T, directoryName string) {
		_, text, isPartition := parsePartition(directoryName)
		if !isPartition || text == nullPartitionValue {
			return
		}
		if number, isNumber := (partitionLevelType{isNumber: true}).addText(text).convertText(text).inferred.(json.Number); isNumber {
			require.True(t, json.Valid([]byte(number)))
			_, err := attributes.FromMap(map[string]any{"value": number})
			require.NoError(t, err)
		}
	})
}
