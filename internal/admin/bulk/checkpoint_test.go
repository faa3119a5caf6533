package bulk

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestResumptionRewritesRowsThatAreNoLongerStored(t *testing.T) {
	for name, test := range map[string]struct {
		secondFile       string
		changeCollection func(inserter *fakeInserter, runImport func(ignoredColumns ...string) error)
		// The repeated import writes 1 row if it continues, and 2 if it starts again.
		expectedWriteCount int
	}{
		"corrected row":      {secondFile: formatLine("b", 7) + "invalid", expectedWriteCount: 1},
		"replaced file":      {secondFile: formatLine("a", 7) + "invalid", expectedWriteCount: 2},
		"emptied collection": {formatLine("b", 7) + "invalid", func(inserter *fakeInserter, _ func(...string) error) { clear(inserter.components) }, 2},
		"other options": {formatLine("b", 7) + `{"key": "b", "vector": [7], "attributes": 1}`, func(_ *fakeInserter, runImport func(...string) error) {
			require.NoError(t, runImport("attributes"))
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			inserter, directory, runImport := prepareResumableImport(t)
			writeFile(t, directory+"/0.jsonl", formatLine("a", 1))
			writeFile(t, directory+"/1.jsonl", test.secondFile)
			require.ErrorContains(t, runImport(), "Rows written: 2")
			if test.changeCollection != nil {
				test.changeCollection(inserter, runImport)
			}
			writeFile(t, directory+"/1.jsonl", formatLine("b", 2))
			inserter.writeCount = 0
			require.NoError(t, runImport())
			require.Equal(t, map[string]float32{"a": 1, "b": 2}, inserter.components)
			require.Equal(t, test.expectedWriteCount, inserter.writeCount)
		})
	}
}

func TestResumptionUndoesUnacknowledgedRowsOfAReplacedFile(t *testing.T) {
	inserter, directory, runImport := prepareResumableImport(t)
	writeFile(t, directory+"/0.jsonl", formatLines(client.MaxRowCount, client.MaxRowCount))
	writeFile(t, directory+"/1.jsonl", formatLine("1", 7))
	// The second batch is stored, but not acknowledged.
	inserter.intercept = func(rows []client.Row) *client.Error {
		if len(rows) == 1 {
			return &client.Error{Code: codes.Unavailable}
		}
		return nil
	}
	require.ErrorContains(t, runImport(), "Later rows may have been written too")
	writeFile(t, directory+"/1.jsonl", formatLine("b", 2))
	inserter.intercept = acceptAllRows
	require.NoError(t, runImport())
	require.EqualValues(t, 1, inserter.components["1"])
}

func prepareResumableImport(t *testing.T) (inserter *fakeInserter, directory string, runImport func(ignoredColumns ...string) error) {
	inserter, directory = &fakeInserter{intercept: acceptAllRows, components: map[string]float32{}}, t.TempDir()
	options := ImportOptions{CheckpointDirectory: t.TempDir(), ReportNotice: func(string) {}, ReportProgress: func(Progress) {}}
	return inserter, directory, func(ignoredColumns ...string) error {
		options.IgnoredColumns = ignoredColumns
		_, err := Import(t.Context(), countingInserter{inserter}, testCollection, []string{directory}, options)
		return err
	}
}

type countingInserter struct{ *fakeInserter }

func (c countingInserter) Count(context.Context, string, ...client.ReadOption) (client.CountResult, error) {
	return client.CountResult{RowCount: uint64(len(c.components))}, nil
}
