package bulk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// fakeHistory is the import history of one collection.
type fakeHistory struct {
	runs []*veclogv1.ImportRun
	// isUnsupported makes it that of a cluster below feature version 6.
	isUnsupported bool
	// hasConcurrentRun simulates a run of the same input that starts between each read and update.
	hasConcurrentRun bool
}

func (h *fakeHistory) GetImportHistory(context.Context, *veclogv1.GetImportHistoryRequest) (*veclogv1.ImportHistory, error) {
	if h.isUnsupported {
		return nil, &client.Error{Code: codes.Unimplemented}
	}
	return (&veclogv1.ImportHistory{Runs: h.runs}).CloneVT(), nil
}

func (h *fakeHistory) UpdateImportHistory(_ context.Context, request *veclogv1.UpdateImportHistoryRequest) error {
	added := request.GetAddedRun().CloneVT()
	nextSequence := uint64(len(h.runs) + 1)
	if h.hasConcurrentRun && added.Sequence <= nextSequence {
		return &client.Error{Code: codes.AlreadyExists}
	}
	added.Sequence = nextSequence
	for _, run := range h.runs {
		run.Fingerprints = slices.DeleteFunc(run.Fingerprints, func(fingerprint uint64) bool { return slices.Contains(added.Fingerprints, fingerprint) })
	}
	h.runs = append(h.runs, added)
	return nil
}

// repeatedImport imports one directory into one collection several times.
type repeatedImport struct {
	*fakeInserter
	*fakeHistory
	t          *testing.T
	directory  string
	collection client.Collection
	options    ImportOptions
	// notices and result are those of the last import.
	notices string
	result  ImportResult
}

func newRepeatedImport(t *testing.T) *repeatedImport {
	r := &repeatedImport{fakeInserter: &fakeInserter{intercept: acceptAllRows, components: map[string]float32{}}, t: t, directory: t.TempDir(), collection: testCollection}
	r.fakeHistory = &fakeHistory{}
	r.options = ImportOptions{CheckpointDirectory: t.TempDir(), ReportNotice: func(text string) { r.notices += text + "\n" }, ReportProgress: func(Progress) {}}
	return r
}

func (r *repeatedImport) Count(context.Context, string, ...client.ReadOption) (client.CountResult, error) {
	heads := make([]uint64, r.collection.ShardCount)
	for _, key := range r.loggedKeys {
		heads[shard.RouteKey(key, uint32(len(heads)))]++
	}
	return client.CountResult{RowCount: uint64(len(r.components)), Position: token.FromPositions(1, heads).Encode()}, nil
}

// deleteRows and setRow are the writes of another client.
func (r *repeatedImport) deleteRows(keys ...string) {
	for _, key := range keys {
		delete(r.components, key)
	}
	r.loggedKeys = append(r.loggedKeys, keys...)
}

func (r *repeatedImport) setRow(key string, component float32) {
	r.components[key], r.loggedKeys = component, append(r.loggedKeys, key)
}

func (r *repeatedImport) Get(_ context.Context, _ string, keys []string, _ ...client.ReadOption) (result client.GetResult, _ error) {
	for _, key := range keys {
		if component, exists := r.components[key]; exists {
			result.Rows = append(result.Rows, client.Row{Key: key, Vector: []float32{component}})
		}
	}
	return result, nil
}

func (r *repeatedImport) writePart(index int, lines ...string) string {
	path := fmt.Sprintf("%s/%d.jsonl", r.directory, index)
	writeFile(r.t, path, strings.Join(lines, ""))
	return path
}

// runImport imports the directory if inputs is empty.
func (r *repeatedImport) runImport(inputs ...string) (err error) {
	if len(inputs) == 0 {
		inputs = []string{r.directory}
	}
	r.notices, r.writeCount = "", 0
	r.result, err = Import(r.t.Context(), r, r.collection, inputs, r.options)
	return err
}

// importWithoutAcknowledgement runs an import whose only batch fails, and commits except for the rows at lostIndexes.
func (r *repeatedImport) importWithoutAcknowledgement(lostIndexes ...int) {
	r.intercept = func([]client.Row) *client.Error {
		return &client.Error{Code: codes.Unavailable, UnknownRows: lostIndexes}
	}
	require.ErrorContains(r.t, r.runImport(), "Later rows may have been written too")
	r.intercept = acceptAllRows
}

func TestRepeatedImportKeepsLaterDeletesAndUpdates(t *testing.T) {
	a, b, c := formatLine("a", 1), formatLine("b", 2), formatLine("c", 3)
	for name, test := range map[string]struct{ firstParts, secondParts []string }{
		"corrected later file":   {[]string{a + b, "invalid"}, []string{a + b, c}},
		"corrected line":         {[]string{a + b + "invalid"}, []string{a + b + c}},
		"added file":             {[]string{a + b}, []string{a + b, c}},
		"inserted and reordered": {[]string{a + b}, []string{c + b, a}},
		"changed row":            {[]string{a + formatLine("c", 7) + b}, []string{a + c + b}},
		"changed attribute":      {[]string{a + b + `{"key": "c", "vector": [3], "year": 1}`}, []string{a + b + `{"key": "c", "vector": [3], "year": 2}`}},
		"repeated key":           {[]string{formatLine("a", 7) + b, a}, []string{formatLine("a", 7) + b, a + c}},
		"value that returns":     {[]string{a + b + c, formatLine("c", 7)}, []string{a + b + c, formatLine("c", 7) + c}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRepeatedImport(t)
			for index, content := range test.firstParts {
				r.writePart(index, content)
			}
			require.Equal(t, strings.HasPrefix(name, "corrected"), r.runImport() != nil)
			delete(r.components, "a")
			r.components["b"] = 9
			for index, content := range test.secondParts {
				r.writePart(index, content)
			}
			for _, expectedWriteCount := range []int{1, 0} {
				require.NoError(t, r.runImport())
				require.Equal(t, map[string]float32{"b": 9, "c": 3}, r.components)
				require.Equal(t, expectedWriteCount, r.writeCount)
				inputRowCount := strings.Count(strings.Join(test.secondParts, ""), "key")
				require.Contains(t, r.notices, fmt.Sprintf("Rows skipped: %d, ", inputRowCount-expectedWriteCount))
				require.Contains(t, r.notices, "pass --skip-rows 0")
			}
		})
	}
}

func TestRowsAreWrittenAgainOnRequestOrToAnotherCollection(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport())
	r.collection.ID, r.runs = "recreated", nil
	require.NoError(t, r.runImport())
	require.Equal(t, ImportResult{WrittenRowCount: 1}, r.result)
	r.options.SkipRowCount = new(int64)
	require.NoError(t, r.runImport())
	require.Equal(t, ImportResult{WrittenRowCount: 1}, r.result)
}

func TestInterruptedRewriteContinuesAsARewrite(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1), formatLine("b", 2))
	require.NoError(t, r.runImport())
	clear(r.components)
	r.writePart(0, formatLine("a", 1), "invalid")
	r.options.SkipRowCount = new(int64)
	require.ErrorContains(t, r.runImport(), "repeat the command without --skip-rows")
	r.writePart(0, formatLine("a", 1), formatLine("b", 2))
	r.options.SkipRowCount = nil
	require.NoError(t, r.runImport())
	require.Equal(t, ImportResult{WrittenRowCount: 1, SkippedRowCount: 1}, r.result)
	require.Equal(t, map[string]float32{"a": 1, "b": 2}, r.components)
}

func TestRewriteOfOneFileDoesNotReplaceTheRunOfAnother(t *testing.T) {
	r := newRepeatedImport(t)
	a := r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport(a, r.writePart(1, formatLine("b", 1))))
	r.deleteRows("b")
	r.options.SkipRowCount = new(int64)
	require.NoError(t, r.runImport(a))
	r.options.SkipRowCount = nil
	require.ErrorContains(t, r.runImport(a, r.writePart(2, formatLine("b", 1))), ambiguityError)
}

func TestOnlyAnImportWithoutSkipRowsConflictsWithARunThatStartedMeanwhile(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	r.hasConcurrentRun = true
	require.ErrorContains(t, r.runImport(), "add the import to the import history")
	r.options.SkipRowCount = new(int64)
	require.NoError(t, r.runImport())
	require.Equal(t, 1, r.writeCount)
}

func TestCheckpointFollowsTheFilesOfAShellPattern(t *testing.T) {
	r := newRepeatedImport(t)
	a, b, c := r.writePart(0, formatLine("a", 1)), r.writePart(1, formatLine("b", 1)), r.writePart(2, formatLine("c", 1))
	require.NoError(t, r.runImport(b, c))
	require.NoError(t, r.runImport(a, c))
	require.Equal(t, ImportResult{WrittenRowCount: 1, SkippedRowCount: 1}, r.result)
	require.NoError(t, r.runImport(a, b))
	require.Equal(t, ImportResult{SkippedRowCount: 2}, r.result)
}

func TestRepeatedImportWithoutKeysAcceptsItsUpdatedRows(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, `{"vector": [1]} `+"\n", "invalid")
	require.ErrorContains(t, r.runImport(), "Rows written: 1")
	r.components["0"], r.components["1"] = 9, 2
	r.writePart(0, `{"vector": [1]}`+"\n", `{"vector": [2]}`+"\n", `{"vector": [3]}`)
	require.NoError(t, r.runImport())
	require.Equal(t, map[string]float32{"0": 9, "1": 2, "2": 3}, r.components)
}

func TestBatchAcknowledgedAfterAFailedOneIsNotWrittenAgain(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLines(client.MaxRowCount, client.MaxRowCount), formatLine("last", 1))
	r.intercept = func(rows []client.Row) *client.Error {
		if len(rows) == 1 {
			return nil
		}
		return &client.Error{Code: codes.Unavailable}
	}
	require.ErrorContains(t, r.runImport(), "Rows written: 0")
	require.Contains(t, r.components, "last")
	clear(r.components)
	r.intercept = acceptAllRows
	require.NoError(t, r.runImport())
	require.Len(t, r.components, client.MaxRowCount)
	require.NotContains(t, r.components, "last")
}

func TestUnacknowledgedRowsAreWrittenOnlyToShardsThatLackThem(t *testing.T) {
	const rowCount = 20
	r := newRepeatedImport(t)
	r.writePart(0, formatLines(rowCount, rowCount))
	var lostIndexes []int
	for index := range rowCount {
		if shard.RouteKey(fmt.Sprint(index), uint32(r.collection.ShardCount)) == 0 {
			lostIndexes = append(lostIndexes, index)
		}
	}
	r.importWithoutAcknowledgement(lostIndexes...)
	require.NoError(t, r.runImport())
	require.Len(t, r.components, rowCount)
	require.Equal(t, len(lostIndexes), r.writeCount)
	require.Contains(t, r.notices, fmt.Sprintf("Rows sent again: %d,", len(lostIndexes)))

	// The rows that the lookup found now count as acknowledged.
	clear(r.components)
	require.NoError(t, r.runImport())
	require.Empty(t, r.components)
}

func TestPartlyStoredUnacknowledgedBatchNeedsADecision(t *testing.T) {
	for action, expected := range map[string]map[string]float32{
		SkipRows:  {"b": 9, "c": 3},
		WriteRows: {"a": 1, "b": 2, "c": 3},
	} {
		r := newRepeatedImport(t)
		r.collection.ShardCount = 1
		r.writePart(0, formatLine("a", 1), formatLine("b", 2), formatLine("c", 3))
		r.importWithoutAcknowledgement()
		r.deleteRows("a")
		r.setRow("b", 9)
		require.ErrorContains(t, r.runImport(), `2 rows that are not stored as it sent them, such as ["a" "b"]`)
		require.Zero(t, r.writeCount)
		for _, r.options.UnacknowledgedRows = range []string{action, ""} {
			require.NoError(t, r.runImport())
			require.Equal(t, expected, r.components)
		}
	}
}

func TestResumptionUndoesUnacknowledgedRowsOfAReplacedFile(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport())
	r.writePart(1, formatLine("a", 7))
	r.importWithoutAcknowledgement()

	// A second interruption must not discard the unacknowledged row.
	r.writePart(1, "invalid")
	require.ErrorContains(t, r.runImport(), "invalid JSON")
	r.writePart(1, formatLine("b", 2))
	require.ErrorContains(t, r.runImport(), ambiguityError)
	r.options.AmbiguousRows = WriteRows
	require.NoError(t, r.runImport())
	require.Equal(t, map[string]float32{"a": 1, "b": 2}, r.components)
}

func TestUnreadableFileDoesNotRestoreAnEarlierRowOfItsKeys(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	r.writePart(1, formatLine("a", 2))
	require.NoError(t, r.runImport())
	clear(r.components)
	r.writePart(1, "invalid")
	require.ErrorContains(t, r.runImport(), "invalid JSON")
	require.Empty(t, r.components)
}

func TestCheckpointContinuesAfterATruncatedRecord(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport())
	paths, err := filepath.Glob(r.options.CheckpointDirectory + "/*" + checkpointSuffix)
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	writeFile(t, paths[0], string(content)+string(content[:40]))
	r.writePart(1, formatLine("b", 2))
	require.NoError(t, r.runImport())
	clear(r.components)
	require.NoError(t, r.runImport())
	require.Equal(t, ImportResult{SkippedRowCount: 2}, r.result)
}

func TestImportWithoutACheckpointNeedsSkipRows(t *testing.T) {
	for _, checkpointErr := range []error{nil, errors.New("no cache directory")} {
		r := newRepeatedImport(t)
		r.options.CheckpointDirectory, r.options.CheckpointErr = r.writePart(0, formatLine("a", 1))+"/imports", checkpointErr
		require.ErrorContains(t, r.runImport(), "pass --skip-rows 0")
		require.Zero(t, r.writeCount)
		r.options.SkipRowCount = new(int64)
		require.NoError(t, r.runImport())
		require.Equal(t, 1, r.writeCount)
		require.Contains(t, r.notices, "keeps no checkpoint")
	}
}

func TestImportOfSeveralInputsUsesTheCheckpointOfEach(t *testing.T) {
	r := newRepeatedImport(t)
	a, b, c := r.writePart(0, formatLine("a", 1)), r.writePart(1, formatLine("b", 1)), r.writePart(2, formatLine("c", 1))
	require.NoError(t, r.runImport(a))
	require.NoError(t, r.runImport(b, c))
	r.writePart(1, formatLine("b", 2))
	r.deleteRows("a", "c")
	require.NoError(t, r.runImport(a, b))
	require.Equal(t, map[string]float32{"b": 2}, r.components)
	r.deleteRows("b")
	for _, inputs := range [][]string{{b}, {c}, {a, b, c}, {c, b, a}} {
		require.NoError(t, r.runImport(inputs...))
		require.Empty(t, r.components)
	}
}

func TestConcurrentImportOfTheSameInputIsRefused(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	concurrent := &repeatedImport{
		fakeInserter: &fakeInserter{intercept: acceptAllRows, components: map[string]float32{}},
		fakeHistory:  r.fakeHistory, t: t, directory: r.directory, collection: r.collection, options: r.options,
	}
	var concurrentErr, rewriteErr error
	r.intercept = func([]client.Row) *client.Error {
		concurrentErr = concurrent.runImport()
		concurrent.options.SkipRowCount = new(int64)
		rewriteErr = concurrent.runImport()
		concurrent.options.SkipRowCount = nil
		return nil
	}
	require.NoError(t, r.runImport())
	require.ErrorContains(t, concurrentErr, "another import of this input is running")
	require.ErrorContains(t, rewriteErr, "another import of this input is running")
	concurrent.loggedKeys = r.loggedKeys
	require.NoError(t, concurrent.runImport())
	require.Empty(t, concurrent.components)
}

func TestResumptionDoesNotDrainAPipe(t *testing.T) {
	r := newRepeatedImport(t)
	path := r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport(path))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = writer.WriteString(formatLine("piped", 1))
	pipePath := r.directory + "/pipe.jsonl"
	require.NoError(t, errors.Join(err, writer.Close(), os.Symlink(fmt.Sprint("/dev/fd/", reader.Fd()), pipePath)))
	require.ErrorContains(t, r.runImport(path, pipePath), "import the pipe by itself")
	require.NoError(t, r.runImport(pipePath))
	require.Contains(t, r.components, "piped")
}

func TestRepeatedImportIntoTheTargetOfAMirrorUndoesNoDelete(t *testing.T) {
	r := newRepeatedImport(t)
	r.collection.ID, r.isUnsupported = "source", true
	r.writePart(0, formatLine("a", 1))
	require.NoError(t, r.runImport())
	r.deleteRows("a")
	r.collection.ID, r.collection.WriteState.Epoch = "successor", 7
	for range 2 {
		require.ErrorContains(t, r.runImport(), ambiguityError)
	}
	require.Empty(t, r.components)
	require.NoError(t, r.runImport(r.writePart(1, formatLine("b", 2))), "another input is new to both collections")

	r.options.SkipRowCount = new(int64)
	require.NoError(t, r.runImport())
	r.options.SkipRowCount = nil
	require.NoError(t, r.runImport())
	require.Zero(t, r.writeCount)
}
