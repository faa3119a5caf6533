package bulk

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

func newVectorRow(key string, component float32, version uint64) client.Row {
	return client.Row{Key: key, Vector: []float32{component}, Version: version}
}

func (r *repeatedImport) getEarlierCheckpointPath(input string) string {
	dataset, err := rowfile.OpenDataset(r.t.Context(), []string{input}, rowfile.ReadOptions{})
	require.NoError(r.t, err)
	r.collection.ID = "0000000000000001"
	return fmt.Sprintf("%s/%s-%s.jsonl", r.options.CheckpointDirectory, r.collection.ID, dataset.Inputs[0].ID)
}

// importWithEarlierFormat stores rows, and appends them as one batch to a checkpoint of release 7578b9bf, whose path it returns.
func (r *repeatedImport) importWithEarlierFormat(input string, listsWrittenKeys bool, rows ...client.Row) string {
	path := r.getEarlierCheckpointPath(input)
	content, _ := os.ReadFile(path) // The first batch finds no file.
	batchID := xxhash.Sum64String(path + string(content))
	sent, outcome := checkpointRecord{BatchID: batchID}, checkpointRecord{BatchID: batchID}
	encoded, err := attributes.EncodeMap(nil)
	require.NoError(r.t, err)
	for _, row := range rows {
		r.setRow(row.Key, row.Vector[0])
		digest := xxhash.NewWithSeed(xxhash.Sum64(encoded) + row.Version)
		require.NoError(r.t, binary.Write(digest, binary.LittleEndian, row.Vector))
		if sent.Rows = appendEntry(sent.Rows, row.Key, digest.Sum64()); listsWrittenKeys {
			outcome.WrittenKeys = binary.LittleEndian.AppendUint64(outcome.WrittenKeys, xxhash.Sum64String(row.Key))
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(r.t, err)
	defer file.Close()
	require.NoError(r.t, appendLine(file, sent))
	require.NoError(r.t, appendLine(file, outcome))
	return path
}

func TestChangedRowOfAnEarlierFormatNeedsOneDecision(t *testing.T) {
	for action, expected := range map[string]map[string]float32{SkipRows: {"b": 2}, WriteRows: {"a": 2, "b": 2}} {
		r := newRepeatedImport(t)
		r.writePart(0, formatLine("a", 2), formatLine("b", 1))
		r.importWithEarlierFormat(r.directory, false, newVectorRow("a", 1, 0), newVectorRow("b", 1, 0))
		r.deleteRows("a")
		require.ErrorContains(t, r.runImport(), "misread a Parquet column")
		require.Zero(t, r.writeCount)
		r.options.AmbiguousRows = action
		require.NoError(t, r.runImport())

		r.options.AmbiguousRows = ""
		r.writePart(0, formatLine("a", 2), formatLine("b", 2))
		require.NoError(t, r.runImport())
		require.Equal(t, expected, r.components)
	}
}

func TestRowsThatAnEarlierFormatOmitsAreSkipped(t *testing.T) {
	formatVersion := func(version int) string {
		return fmt.Sprintf(`{"key": "a", "vector": [%d], "attributes": {}, "version": %[1]d}`+"\n", version)
	}
	a1, a2 := formatLine("a", 1), formatLine("a", 2)
	for content, version := range map[string]uint64{a1 + a2: 0, a2 + a1 + a2: 0, formatVersion(1) + formatVersion(2): 2, formatVersion(2) + formatVersion(1): 2} {
		r := newRepeatedImport(t)
		r.collection.TombstoneRetention = time.Hour
		r.writePart(0, content)
		r.importWithEarlierFormat(r.directory, false, newVectorRow("a", 2, version))
		r.deleteRows("a")
		for range 2 {
			require.NoError(t, r.runImport(), content)
			require.Zero(t, r.writeCount, content)
		}
		r.writePart(1, formatVersion(3))
		require.NoError(t, r.runImport(), content)
		require.Equal(t, 1, r.writeCount, content)
	}
}

func TestWrittenKeysOfAnEarlierFormatNeedADecisionOnlyIfAnotherRowIsStored(t *testing.T) {
	for action, expected := range map[string]map[string]float32{"": {"b": 1, "c": 1}, SkipRows: {"b": 1, "c": 7}, WriteRows: {"b": 1, "c": 1}} {
		r := newRepeatedImport(t)
		r.writePart(0, formatLine("a", 1), formatLine("b", 1), formatLine("c", 1))
		r.importWithEarlierFormat(r.directory, true, newVectorRow("a", 1, 0), newVectorRow("b", 1, 0), newVectorRow("c", 1, 0))
		r.deleteRows("a")
		if action != "" {
			// A condition has declined the row.
			r.components["c"] = 7
			require.ErrorContains(t, r.runImport(), "whether a --condition declined 1 rows")
		}
		for _, r.options.UnacknowledgedRows = range []string{action, ""} {
			require.NoError(t, r.runImport())
			require.Equal(t, expected, r.components)
		}
		r.setRow("b", 7)
		require.NoError(t, r.runImport(), "the lookup is recorded")
		require.Zero(t, r.writeCount)
	}
}

func TestCheckpointsOfAnEarlierFormatAreOrderedByModificationTime(t *testing.T) {
	r := newRepeatedImport(t)
	for index := range 10 {
		input := r.writePart(index, formatLine("a", index), formatLine(fmt.Sprint(index), 1))
		// The lookup of the first one's rows appends to its checkpoint.
		path := r.importWithEarlierFormat(input, index == 0, newVectorRow("a", float32(index), 0), newVectorRow(fmt.Sprint(index), 1, 0))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(int64(1000+index), 0)))
	}
	var inputs []string
	for index := range 10 {
		inputs = append(inputs, fmt.Sprintf("%s/%d.jsonl", r.directory, index))
	}
	for range 2 {
		require.NoError(t, r.runImport(inputs...))
		require.Zero(t, r.writeCount)
	}
}

func TestLinksToACheckpointOfAnEarlierFormatAreOneRun(t *testing.T) {
	r := newRepeatedImport(t)
	a, b := r.writePart(0, formatLine("a", 1)), r.writePart(1, formatLine("b", 1))
	path := r.importWithEarlierFormat(a, false, newVectorRow("a", 1, 0), newVectorRow("b", 1, 0))
	require.NoError(t, os.Link(path, r.getEarlierCheckpointPath(b)))
	require.NoError(t, r.runImport(a, b))
	require.Equal(t, ImportResult{SkippedRowCount: 2}, r.result)
	require.Len(t, r.runs, 1)
	run := earlierRun{path: r.options.CheckpointDirectory + "/" + formatCheckpointName(r.runs[0].Id)}
	require.NoError(t, run.readHeader())
	require.Len(t, run.Parents, 1)
}

func TestAdoptedRowDoesNotCountAsSentAgain(t *testing.T) {
	r := newRepeatedImport(t)
	a1, a2 := r.writePart(0, formatLine("a", 1)), r.writePart(1, formatLine("a", 2))
	require.NoError(t, os.Chtimes(r.importWithEarlierFormat(a1, false, newVectorRow("a", 1, 0)), time.Time{}, time.Unix(1000, 0)))
	r.importWithEarlierFormat(a2, false, newVectorRow("a", 2, 0))
	require.NoError(t, r.runImport(a1))
	require.NoError(t, r.runImport(a1, a2, r.writePart(2, formatLine("b", 1), formatLine("a", 1))))
	require.Equal(t, map[string]float32{"a": 1, "b": 1}, r.components)
}

// listComponentSequences returns the sequences of up to maxLength components that start with prefix, except renumberings of each other.
func listComponentSequences(prefix []int, maxLength int) [][]int {
	sequences := [][]int{prefix}
	for component := 1; len(prefix) < maxLength && component <= slices.Max(prefix)+1; component++ {
		sequences = append(sequences, listComponentSequences(append(slices.Clone(prefix), component), maxLength)...)
	}
	return sequences
}

func TestRepeatOverAnEarlierFormatUndoesNoDeleteForAnyBatchBoundaries(t *testing.T) {
	for _, components := range listComponentSequences([]int{1}, 4) {
		var lines []string
		for _, component := range components {
			lines = append(lines, formatLine("a", component))
		}
		// Release 7578b9bf has ended a batch at each row whose bit is set in batchEnds. Later rows are appended after the upgrade.
		for batchEnds := 1; batchEnds < 1<<len(components); batchEnds++ {
			description := fmt.Sprintf("components %v, batchEnds %b", components, batchEnds)
			r := newRepeatedImport(t)
			r.writePart(0, lines...)
			for index, component := range components {
				if batchEnds>>index&1 != 0 {
					r.importWithEarlierFormat(r.directory, false, newVectorRow("a", float32(component), 0))
				}
			}
			hasAppendedRows := batchEnds>>(len(components)-1) == 0
			runRepeat := func() {
				if err := r.runImport(); err != nil {
					require.True(t, hasAppendedRows, "%s: %v", description, err)
					require.ErrorContains(t, err, "--ambiguous-rows", description)
				}
			}
			if hasAppendedRows {
				runRepeat()
			}
			r.deleteRows("a")
			for _, r.options.Condition = range []string{"false", ""} {
				runRepeat()
				require.Empty(t, r.components, description)
			}
		}
	}
}

func TestRecurringRowAfterAnEarlierFormatNeedsOneDecision(t *testing.T) {
	for action, expected := range map[string]map[string]float32{SkipRows: {}, WriteRows: {"a": 1}} {
		r := newRepeatedImport(t)
		r.writePart(0, formatLine("a", 1), formatLine("a", 2), formatLine("a", 1))
		r.importWithEarlierFormat(r.directory, false, newVectorRow("a", 2, 0))
		require.NoError(t, r.runImport())
		require.Equal(t, map[string]float32{"a": 1}, r.components)
		r.deleteRows("a")
		require.ErrorContains(t, r.runImport(), "repeats its last written row")
		r.options.AmbiguousRows = action
		require.NoError(t, r.runImport())
		require.Equal(t, expected, r.components)

		r.options.AmbiguousRows = ""
		r.deleteRows("a")
		require.NoError(t, r.runImport())
		require.Empty(t, r.components)
	}
}

func TestUnchangedInputOfAnEarlierFormatNeedsNoFlagAfterARepeatOfOnePart(t *testing.T) {
	for _, content := range []string{formatLine("a", 1), formatLine("a", 2) + formatLine("a", 1)} {
		r := newRepeatedImport(t)
		r.writePart(1, formatLine("a", 2))
		r.importWithEarlierFormat(r.directory, false, newVectorRow("a", 2, 0))
		r.deleteRows("a")
		require.NoError(t, r.runImport())
		// The batch also had the rows of this part, which the first repeat lacked.
		r.writePart(0, content)
		err := r.runImport()
		require.Empty(t, r.components)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	}
}

func TestAppendedRowsThatEndWithARowOfAnEarlierFormatAreNotSkipped(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLine("a", 1))
	r.importWithEarlierFormat(r.directory, false, newVectorRow("a", 1, 0))
	r.deleteRows("a")
	r.writePart(1, formatLine("a", 2), formatLine("a", 1))
	err := r.runImport()
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, err != nil || r.components["a"] == 1, "exit status 0 without a write")
	})
}
