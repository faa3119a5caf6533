package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
)

const ambiguityError = "pass --ambiguous-rows"

func TestAmbiguousRepeatStopsUntilAFlagDecides(t *testing.T) {
	a1, a2, b := formatLine("a", 1), formatLine("a", 2), formatLine("b", 1)
	for name, test := range map[string]struct {
		// change follows an import of a1 and a2, and returns the inputs of the repeat.
		change       func(r *repeatedImport) []string
		writtenValue float32
	}{
		"new row before a written one": {func(r *repeatedImport) []string {
			return []string{r.writePart(0, formatLine("a", 3)), r.writePart(2, a2)}
		}, 2},
		"removed last row":        {func(r *repeatedImport) []string { return []string{r.writePart(1, a1)} }, 1},
		"reordered files":         {func(r *repeatedImport) []string { return []string{r.writePart(2, a2), r.writePart(1, a1)} }, 1},
		"copy of an earlier file": {func(r *repeatedImport) []string { r.writePart(3, a1); return []string{r.directory} }, 1},
		"copy under another path": {func(r *repeatedImport) []string { r.directory = r.t.TempDir(); return []string{r.writePart(2, a2)} }, 2},
		"successor":               {func(r *repeatedImport) []string { r.collection.ID = "successor"; return []string{r.directory} }, 2},
		"cluster without the run": {func(r *repeatedImport) []string { r.runs = nil; return []string{r.directory} }, 2},
		"rolled-back logs":        {func(r *repeatedImport) []string { r.loggedKeys = nil; return []string{r.directory} }, 2},
		"other column flags": {func(r *repeatedImport) []string {
			r.options.IgnoredColumns = []string{"width"}
			return []string{r.writePart(2, formatLine("a", 3))}
		}, 3},
	} {
		for action, expected := range map[string]map[string]float32{SkipRows: {"b": 1}, WriteRows: {"a": test.writtenValue, "b": 1}} {
			t.Run(name+"/"+action, func(t *testing.T) {
				r := newRepeatedImport(t)
				r.writePart(1, a1)
				r.writePart(2, a2)
				require.NoError(t, r.runImport())
				r.deleteRows("a")
				inputs := test.change(r)
				otherPath := filepath.Join(t.TempDir(), "other.jsonl")
				writeFile(t, otherPath, b)
				inputs = append(inputs, otherPath)
				require.ErrorContains(t, r.runImport(inputs...), ambiguityError)
				require.Empty(t, r.components)

				r.options.AmbiguousRows = action
				require.NoError(t, r.runImport(inputs...))
				require.Equal(t, expected, r.components)
				r.options.AmbiguousRows = ""
				require.NoError(t, r.runImport(inputs...), "the decision is recorded")
				require.Zero(t, r.writeCount)
			})
		}
	}
}

func TestRepeatWithoutItsCheckpointStopsUntilSkipRowsDecides(t *testing.T) {
	r := newRepeatedImport(t)
	path, copyPath := r.writePart(0, formatLine("a", 1)), filepath.Join(t.TempDir(), "copy.jsonl")
	writeFile(t, copyPath, formatLine("a", 1))
	require.NoError(t, r.runImport())
	r.deleteRows("a")
	r.options.CheckpointDirectory = t.TempDir()
	newPath := r.writePart(1, formatLine("b", 1))
	for _, input := range []string{r.directory, path, copyPath} {
		require.ErrorContains(t, r.runImport(input), "pass --skip-rows")
	}
	require.Empty(t, r.components)
	require.NoError(t, r.runImport(newPath))

	r.options.SkipRowCount = new(int64(2))
	require.NoError(t, r.runImport())
	r.options.SkipRowCount = nil
	r.writePart(2, formatLine("c", 1))
	require.NoError(t, r.runImport())
	require.Equal(t, map[string]float32{"b": 1, "c": 1}, r.components)
	require.Equal(t, 1, r.writeCount)
}

func TestOutdatedCheckpointDirectoryStopsARepeat(t *testing.T) {
	r, outdatedDirectory := newRepeatedImport(t), t.TempDir()
	r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport())
	require.NoError(t, os.CopyFS(outdatedDirectory, os.DirFS(r.options.CheckpointDirectory)))
	r.writePart(0, formatLine("a", 1), formatLine("b", 1))
	require.NoError(t, r.runImport())
	r.options.CheckpointDirectory = outdatedDirectory
	require.ErrorContains(t, r.runImport(), "pass --skip-rows")
}

func TestFileIsRecognizedThroughItsDirectoryAndALink(t *testing.T) {
	for _, isUnsupported := range []bool{false, true} {
		r, linkPath := newRepeatedImport(t), filepath.Join(t.TempDir(), "latest.jsonl")
		r.isUnsupported = isUnsupported
		path := r.writePart(0, formatLine("a", 1))
		require.NoError(t, os.Symlink(path, linkPath))
		require.NoError(t, r.runImport())
		for _, input := range []string{path, linkPath, r.directory + "/*.jsonl"} {
			require.NoError(t, r.runImport(input))
			require.Equal(t, ImportResult{SkippedRowCount: 1}, r.result)
		}
	}
}

func TestEqualEmptyFilesDoNotRelateTwoInputs(t *testing.T) {
	r := newRepeatedImport(t)
	for _, key := range []string{"a", "b"} {
		r.directory, r.options.CheckpointDirectory = t.TempDir(), t.TempDir()
		r.writePart(0, "\n")
		r.writePart(1, formatLine(key, 1))
		require.NoError(t, r.runImport())
	}
}

func TestChangedPartitionTypeDoesNotMakeRowsNew(t *testing.T) {
	r := newRepeatedImport(t)
	writeFile(t, r.directory+"/year=2025/0.jsonl", formatLine("a", 1))
	require.NoError(t, r.runImport())
	r.deleteRows("a")
	writeFile(t, r.directory+"/year=unknown/0.jsonl", formatLine("b", 1))
	require.ErrorContains(t, r.runImport(), "partition types")
	require.Empty(t, r.components)
}

func TestCheckpointOfRelease7578b9bfIsContinued(t *testing.T) {
	r := newRepeatedImport(t)
	r.collection.ID = "0000000000000001"
	r.writePart(0, formatLine("a", 1))
	dataset, err := rowfile.OpenDataset(t.Context(), []string{r.directory}, rowfile.ReadOptions{})
	require.NoError(t, err)
	r.setRow("a", 1)
	r.deleteRows("a")
	// That release wrote these lines for the row.
	writeFile(t, fmt.Sprintf("%s/%s-%s.jsonl", r.options.CheckpointDirectory, r.collection.ID, dataset.Inputs[0].ID), `
{"start":{"row_count":0,"position":"ATbh-y5bIafjRCxLfg"}}
{"batch_id":"18145734694179793396","rows":"W26MqfHETtK8HmJ6AcFnaQ=="}
{"batch_id":"18145734694179793396"}`)
	r.writePart(1, formatLine("b", 1))
	for range 2 {
		require.NoError(t, r.runImport())
		require.Equal(t, map[string]float32{"b": 1}, r.components)
	}
}

func TestInterruptedImportOfValuesThatReturnNeedsNoFlag(t *testing.T) {
	for failingIndex := range 5 {
		r, batchIndex := newRepeatedImport(t), 0
		// A condition gives each row of a key its own batch.
		r.options.Condition = "true"
		r.writePart(0, formatLine("a", 1), formatLine("a", 1), formatLine("a", 2), formatLine("a", 1), formatLine("a", 3))
		r.intercept = func([]client.Row) (failure *client.Error) {
			if batchIndex++; batchIndex == failingIndex+1 {
				failure = &client.Error{UnknownRows: []int{0}}
			}
			return failure
		}
		require.Error(t, r.runImport())
		require.NoError(t, r.runImport())
		require.Equal(t, map[string]float32{"a": 3}, r.components)
		require.NoError(t, r.runImport())
		require.Zero(t, r.writeCount)
	}
}

func TestRepeatFindsLostRowsAfterOtherWritesHavePassedTheirPositions(t *testing.T) {
	r := newRepeatedImport(t)
	r.collection.ShardCount = 1
	r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport())
	// The cluster returns to a state in which it has the run, but not its row.
	r.components, r.loggedKeys = map[string]float32{}, nil
	r.setRow("other", 1)
	err := r.runImport()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.True(t, err != nil || r.writeCount == 1) })
}

func TestRepeatWithoutItsCheckpointStopsAfterTheHistoryHasLostItsRun(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport())
	r.deleteRows("a")
	// A full history removes its earliest runs.
	r.runs, r.options.CheckpointDirectory = nil, t.TempDir()
	err := r.runImport()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}

func TestRepeatWithoutWritesRecordsItsInput(t *testing.T) {
	for _, isUnsupported := range []bool{false, true} {
		r := newRepeatedImport(t)
		r.isUnsupported = isUnsupported
		require.NoError(t, r.runImport(r.writePart(0, formatLine("a", 1))))
		for range 3 {
			require.NoError(t, r.runImport())
		}
		checkpoints, err := filepath.Glob(r.options.CheckpointDirectory + "/*" + checkpointSuffix)
		require.NoError(t, err)
		require.Len(t, checkpoints, 2, "an equal repeat adds no run")
		r.deleteRows("a")
		require.NoError(t, os.RemoveAll(r.directory))
		r.writePart(1, formatLine("a", 1), formatLine("b", 1))
		require.NoError(t, r.runImport())
		require.Equal(t, map[string]float32{"b": 1}, r.components)
	}
}

func TestRepeatWithoutWritesAddsALocalRunToTheHistory(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	for _, r.isUnsupported = range []bool{true, false} {
		require.NoError(t, r.runImport())
	}
	r.options.CheckpointDirectory = t.TempDir()
	require.ErrorContains(t, r.runImport(), "pass --skip-rows")
}

func TestChangedRowNeedsNoFlagAfterTheCollectionGetsATombstoneRetention(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport())
	r.collection.TombstoneRetention = time.Hour
	r.writePart(0, formatLine("a", 2))
	require.NoError(t, r.runImport())
	require.Equal(t, map[string]float32{"a": 2}, r.components)
}

// repeatAfterSkipRows imports the keys a and b, deletes a, imports content from that path with --skip-rows 0, and repeats the first import.
func (r *repeatedImport) repeatAfterSkipRows(content string) error {
	firstContent := formatLine("a", 1) + formatLine("b", 1)
	require.NoError(r.t, r.runImport(r.writePart(0, firstContent)))
	r.deleteRows("a")
	r.options.SkipRowCount = new(int64)
	require.NoError(r.t, r.runImport(r.writePart(0, content)))
	r.options.SkipRowCount = nil
	return r.runImport(r.writePart(0, firstContent))
}

func TestRepeatUndoesNoDeleteAfterOtherRowsWereImportedWithSkipRows(t *testing.T) {
	r := newRepeatedImport(t)
	require.ErrorContains(t, r.repeatAfterSkipRows(formatLine("b", 1)+formatLine("c", 1)), ambiguityError)
	for _, r.options.AmbiguousRows = range []string{SkipRows, ""} {
		require.NoError(t, r.runImport(r.directory+"/0.jsonl"))
		require.Equal(t, map[string]float32{"b": 1, "c": 1}, r.components)
	}
}

func TestRepeatUndoesNoDeleteAfterASubsetWasImportedWithSkipRows(t *testing.T) {
	r := newRepeatedImport(t)
	// A refusal would also keep the promise.
	err := r.repeatAfterSkipRows(formatLine("b", 1))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, r.components, "a", "error: %v", err) })
}
