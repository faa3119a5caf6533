package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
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
		"refilled collection": {formatLine("b", 7) + "invalid", func(inserter *fakeInserter, _ func(...string) error) {
			inserter.components = map[string]float32{"b": 9}
		}, 2},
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

func (c countingInserter) GetWithoutVectors(_ context.Context, _ string, keys []string, _ ...client.ReadOption) (result client.GetResult, _ error) {
	for _, key := range keys {
		if _, exists := c.components[key]; exists {
			result.Rows = append(result.Rows, client.Row{Key: key})
		}
	}
	return result, nil
}

func TestResumptionRemembersTheFilesThatItsPredecessorSent(t *testing.T) {
	inserter, directory := &fakeInserter{components: map[string]float32{}}, t.TempDir()
	options := ImportOptions{CheckpointDirectory: t.TempDir(), ReportProgress: func(Progress) {}}
	runImport := func(ctx context.Context) error {
		_, err := Import(ctx, countingInserter{inserter}, testCollection, []string{directory}, options)
		return err
	}
	writeFile(t, directory+"/0.jsonl", strings.Repeat(formatLine("a", 1), client.MaxRowCount))
	writeFile(t, directory+"/1.jsonl", strings.Repeat(formatLine("b", 1), client.MaxRowCount))
	writeFile(t, directory+"/2.jsonl", formatLine("a", 7))
	// All batches are stored, but only the first is acknowledged.
	lastBatchSent := make(chan struct{})
	inserter.intercept = func(rows []client.Row) *client.Error {
		if len(rows) == 1 {
			close(lastBatchSent)
		} else if rows[0].Key == "b" {
			<-lastBatchSent
			return &client.Error{Code: codes.Unavailable}
		}
		return nil
	}
	require.ErrorContains(t, runImport(t.Context()), "Later rows may have been written too")

	// The last file is replaced after the second import has loaded the checkpoint, so that import ends before it.
	inserter.intercept, options.ReportNotice = acceptAllRows, func(string) { writeFile(t, directory+"/2.jsonl", formatLine("c", 11)) }
	require.ErrorContains(t, runImport(t.Context()), "changed during the import")
	options.ReportNotice = func(string) {}
	require.NoError(t, runImport(t.Context()))
	require.Equal(t, map[string]float32{"a": 1, "b": 1, "c": 11}, inserter.components)
}

func TestResumptionDoesNotDrainAPipe(t *testing.T) {
	directory, options := t.TempDir(), ImportOptions{CheckpointDirectory: t.TempDir()}
	path, pipePath := directory+"/0.jsonl", directory+"/pipe.jsonl"
	writeFile(t, path, formatLines(client.MaxRowCount, 1)+"invalid")
	require.NoError(t, os.Symlink(os.DevNull, pipePath))
	dataset, err := rowfile.OpenDataset(t.Context(), []string{path, pipePath}, options.ReadOptions)
	require.NoError(t, err)
	interrupted := checkpoint{FileStart: rowfile.Position{HasKeys: true}, RowCount: client.MaxRowCount}
	require.NoError(t, newCheckpointFile(options.CheckpointDirectory, testCollection.ID, dataset).save(interrupted))

	writeFile(t, path, formatLines(client.MaxRowCount, 1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = writer.WriteString(formatLine("piped", 1))
	require.NoError(t, errors.Join(err, writer.Close(), os.Remove(pipePath), os.Symlink(fmt.Sprint("/dev/fd/", reader.Fd()), pipePath)))
	inserter, err := importInputs(t, options, path, pipePath)
	require.NoError(t, err)
	require.Contains(t, inserter.components, "piped")
}

func TestResumptionRewritesRowsIfOnlyOneSampleKeyIsStored(t *testing.T) {
	inserter, directory, runImport := prepareResumableImport(t)
	writeFile(t, directory+"/0.jsonl", formatLines(1000, 1000))
	writeFile(t, directory+"/1.jsonl", formatLine("b", 7)+"invalid")
	require.ErrorContains(t, runImport(), "Rows written: 1001")
	inserter.components = map[string]float32{"0": 0}
	writeFile(t, directory+"/1.jsonl", formatLine("b", 2))
	require.NoError(t, runImport())
	require.Len(t, inserter.components, 1001)
}

func TestResumptionContinuesAtTheFirstDeletedKey(t *testing.T) {
	const keyCount, deletedIndex = 6_000, 5_000
	inserter, directory, runImport := prepareResumableImport(t)
	writeFile(t, directory+"/0.jsonl", formatLines(2*keyCount, keyCount))
	writeFile(t, directory+"/1.jsonl", formatLine("b", 7)+"invalid")
	require.ErrorContains(t, runImport(), "Rows written: 12001")
	expected := maps.Clone(inserter.components)
	delete(inserter.components, fmt.Sprint(deletedIndex))
	writeFile(t, directory+"/1.jsonl", formatLine("b", 7))
	inserter.writeCount = 0
	require.NoError(t, runImport())
	require.Equal(t, expected, inserter.components)
	require.Equal(t, 2*keyCount+1-deletedIndex, inserter.writeCount)
}

func TestInterruptedRepetitionReplacesTheEarlierCheckpoint(t *testing.T) {
	for _, skipRowCount := range []int64{0, 1} {
		inserter, path := &fakeInserter{intercept: acceptAllRows, components: map[string]float32{}}, t.TempDir()+"/rows.jsonl"
		options := ImportOptions{CheckpointDirectory: t.TempDir(), ReportNotice: func(string) {}, ReportProgress: func(Progress) {}}
		requireError := func(expectedText string) {
			_, err := Import(t.Context(), countingInserter{inserter}, testCollection, []string{path}, options)
			require.ErrorContains(t, err, expectedText)
		}
		writeFile(t, path, formatLines(2*client.MaxRowCount, 1)+"invalid")
		requireError("Rows written: 20000")
		// The first batch is stored, but not acknowledged.
		options.SkipRowCount, inserter.intercept = &skipRowCount, func([]client.Row) *client.Error { return &client.Error{Code: codes.Unavailable} }
		requireError("Rows written: 0")
		options.SkipRowCount, inserter.intercept = nil, acceptAllRows
		requireError("invalid JSON")
		require.EqualValues(t, 2*client.MaxRowCount-1, inserter.components["0"])
	}
}
