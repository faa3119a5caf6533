package bulk

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

// rowRecorder has one page without rows before its first row.
type rowRecorder struct {
	unrecordedTarget
	rows []client.Row
}

func (r *rowRecorder) Insert(_ context.Context, _ string, rows []client.Row, _ ...client.WriteOption) (client.WriteResult, error) {
	r.rows = append(r.rows, rows...)
	return client.WriteResult{}, nil
}

func (r *rowRecorder) Scan(_ context.Context, _ string, query client.ScanQuery, _ ...client.ReadOption) (client.ScanResult, error) {
	if query.Cursor == "" {
		return client.ScanResult{NextCursor: "next"}, nil
	}
	return client.ScanResult{Rows: r.rows}, nil
}

func TestPartitionColumnHasOneType(t *testing.T) {
	type number = json.Number
	for name, test := range map[string]struct {
		declaredType string
		// imports holds the partition values of each import's inputs, which have no common parent.
		imports       [][]string
		expected      []any
		expectedError string
	}{
		"stored number":      {imports: [][]string{{"12"}, {"01", "00", "1.50", "10"}}, expected: []any{number("12"), number("1"), number("0"), number("1.5"), number("10")}},
		"stored text":        {imports: [][]string{{"01"}, {"12"}}, expected: []any{"01", "12"}},
		"one import":         {imports: [][]string{{"12", "01"}}, expected: []any{"12", "01"}},
		"not a number":       {imports: [][]string{{"12"}, {"11", "May"}}, expected: []any{number("12")}, expectedError: `value is "May", expected type number`},
		"declared integer":   {declaredType: "integer", imports: [][]string{{"01"}}, expected: []any{number("1")}},
		"declared string":    {declaredType: "string", imports: [][]string{{"12"}}, expected: []any{"12"}},
		"declared timestamp": {declaredType: "timestamp", imports: [][]string{{"20270201"}}, expected: []any{"20270201"}},
		"declared boolean":   {declaredType: "boolean", imports: [][]string{{"True"}, {"1"}}, expected: []any{true}, expectedError: "expected type boolean"},
	} {
		target, collection := &rowRecorder{}, testCollection
		if test.declaredType != "" {
			collection.AttributeTypes = map[string]string{"month": test.declaredType}
		}
		var err error
		for _, values := range test.imports {
			var inputs []string
			for _, value := range values {
				directory := filepath.Join(t.TempDir(), "month="+value)
				require.NoError(t, os.Mkdir(directory, 0o700))
				require.NoError(t, os.WriteFile(filepath.Join(directory, "a.jsonl"), []byte(formatLine(value, 0)), 0o600))
				inputs = append(inputs, directory)
			}
			_, err = Import(t.Context(), target, collection, inputs, ImportOptions{ReportProgress: func(Progress) {}})
		}
		if test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
		var actual []any
		for _, row := range target.rows {
			actual = append(actual, row.Attributes["month"])
		}
		require.Equal(t, test.expected, actual, name)
	}
}

func TestOuterPartitionAppliesUnlessUndeclared(t *testing.T) {
	path, target, collection := t.TempDir()+"/run=7/licence=editorial/shoot/a.jsonl", &rowRecorder{}, testCollection
	writeFile(t, path, formatLine("a", 1))
	collection.AttributeTypes = map[string]string{"licence": "string"}
	var notice string
	_, err := Import(t.Context(), target, collection, []string{path}, ImportOptions{ReportProgress: func(Progress) {}, ReportNotice: func(text string) { notice = text }})
	require.NoError(t, err)
	require.Equal(t, map[string]any{"licence": "editorial"}, target.rows[0].Attributes)
	require.Contains(t, notice, `["licence"]`)
}
