package bulk

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
)

var testCollection = client.Collection{Name: "photos", Dimension: 1, Metric: client.L2, ShardCount: 2}

// unrecordedTarget is a cluster without other imports.
type unrecordedTarget struct{ ImportTarget }

func (unrecordedTarget) GetProducerID() (id [16]byte) { return id }

func (unrecordedTarget) RecordImport(context.Context, *veclogv1.RecordImportRequest) (*veclogv1.RecordImportResponse, error) {
	return &veclogv1.RecordImportResponse{IsStored: true}, nil
}

// GetImportHistory answers as a cluster below feature version 6 does.
func (unrecordedTarget) GetImportHistory(context.Context, *veclogv1.GetImportHistoryRequest) (*veclogv1.ImportHistory, error) {
	return nil, &client.Error{Code: codes.Unimplemented}
}

// fakeInserter stores the first component of each row that intercept does not list in an error.
type fakeInserter struct {
	unrecordedTarget
	intercept  func([]client.Row) *client.Error
	mutex      sync.Mutex
	components map[string]float32
	writeCount int
	// importedRowCount also counts the rows that a later row of their batch has replaced.
	importedRowCount int64
	// loggedKeys has the key of each position.
	loggedKeys []string
}

func (f *fakeInserter) Insert(_ context.Context, _ string, rows []client.Row, _ ...client.WriteOption) (client.WriteResult, error) {
	failure := f.intercept(rows)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, row := range rows {
		if failure == nil || !slices.Contains(failure.RefusedRows, index) && !slices.Contains(failure.UnknownRows, index) {
			f.components[row.Key], f.loggedKeys = row.Vector[0], append(f.loggedKeys, row.Key)
			f.writeCount++
		}
	}
	if failure != nil {
		return client.WriteResult{}, failure
	}
	return client.WriteResult{}, nil
}

func (*fakeInserter) Count(context.Context, string, ...client.ReadOption) (client.CountResult, error) {
	return client.CountResult{}, nil
}

func (*fakeInserter) Scan(context.Context, string, client.ScanQuery, ...client.ReadOption) (client.ScanResult, error) {
	return client.ScanResult{}, nil
}

// formatLines returns rowCount rows over keyCount keys. The vector of a row is its index.
func formatLines(rowCount, keyCount int) string {
	var content strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&content, "{\"key\": %d, \"vector\": [%d]}\n", index%keyCount, index)
	}
	return content.String()
}

func importLines(t *testing.T, content string, skipRowCount int64, intercept func([]client.Row) *client.Error) (inserter *fakeInserter, err error) {
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	inserter = &fakeInserter{intercept: intercept, components: map[string]float32{}}
	synctest.Test(t, func(t *testing.T) {
		_, err = Import(t.Context(), inserter, testCollection, []string{path}, ImportOptions{SkipRowCount: &skipRowCount, ReportProgress: func(Progress) {}, ReportRetry: func(error) {}})
	})
	return inserter, err
}

func acceptAllRows([]client.Row) *client.Error { return nil }

func TestLastOccurrenceWinsWhenEarlierBatchesAreSlower(t *testing.T) {
	const keyCount, rowCount = 25_000, 50_000
	inserter, err := importLines(t, formatLines(rowCount, keyCount), 0, func(rows []client.Row) *client.Error {
		time.Sleep(time.Duration(rowCount-rows[0].Vector[0]) * time.Millisecond)
		return nil
	})
	require.NoError(t, err)
	for index := range keyCount {
		require.EqualValues(t, keyCount+index, inserter.components[fmt.Sprint(index)])
	}
}

func TestInvalidRowStopsImportAfterEarlierRows(t *testing.T) {
	content := formatLines(15_000, 15_000) + "\n" + `{"key": "invalid", "vector": [1, 2]}` + "\n" + `{"key": "later", "vector": [1]}`
	inserter, err := importLines(t, content, 0, acceptAllRows)
	require.ErrorContains(t, err, "line 15002: vector:")
	require.ErrorContains(t, err, "Rows written: 15000, through line 15000. To continue, repeat the command with --skip-rows 15000.")
	require.Len(t, inserter.components, 15_000)

	inserter, err = importLines(t, content, 15_001, acceptAllRows)
	require.NoError(t, err)
	require.Equal(t, map[string]float32{"later": 1}, inserter.components)
}

func TestImportResendsOnlyRefusedRows(t *testing.T) {
	var attemptTimes []time.Time
	inserter, err := importLines(t, formatLines(3, 3), 0, func(rows []client.Row) *client.Error {
		if attemptTimes = append(attemptTimes, time.Now()); len(attemptTimes) > 20 {
			return nil
		}
		return &client.Error{Code: codes.ResourceExhausted, RetryDelay: time.Minute, RefusedRows: []int{len(rows) - 1}}
	})
	require.NoError(t, err)
	require.Len(t, inserter.components, 3)
	require.Equal(t, 3, inserter.writeCount)
	require.Equal(t, time.Minute, attemptTimes[1].Sub(attemptTimes[0]))
}

func TestUnknownOutcomeStopsImport(t *testing.T) {
	inserter, err := importLines(t, formatLines(100_000, 100_000), 0, func(rows []client.Row) *client.Error {
		if rows[0].Key != "10000" {
			return nil
		}
		return &client.Error{Code: codes.ResourceExhausted, UnknownRows: []int{0}}
	})
	require.ErrorContains(t, err, "write line 10001 to line 20000")
	require.ErrorContains(t, err, "Rows written: 10000, through line 10000. Later rows may have been written too.")
	require.Less(t, inserter.writeCount, (1+maxPendingBatchCount)*client.MaxRowCount)
}

// fakeExporter sends one row that names the shard and the call, and then fails the calls in failingCalls.
// Only the calls for shard 1 are counted.
type fakeExporter struct {
	ShardExporter
	callCount    int
	failingCalls []int
}

func (*fakeExporter) CountByFilter(context.Context, string, string, ...client.ReadOption) (client.CountResult, error) {
	return client.CountResult{}, nil
}

func (f *fakeExporter) ExportShard(_ context.Context, _ string, shardIndex int, handleRows rowsHandler, _ ...client.ReadOption) error {
	if shardIndex == 0 {
		return handleRows([]client.Row{{Key: "0", Vector: []float32{1}}})
	}
	f.callCount++
	err := handleRows([]client.Row{{Key: fmt.Sprint(shardIndex), Vector: []float32{float32(f.callCount)}}})
	if slices.Contains(f.failingCalls, f.callCount) {
		return &client.Error{Code: codes.Unavailable, Retryable: true}
	}
	return err
}

func TestExportDiscardsRowsOfInterruptedView(t *testing.T) {
	directory := t.TempDir()
	path, options := filepath.Join(directory, "rows.jsonl"), ExportOptions{ReportProgress: func(Progress) {}, ReportRetry: func(error) {}}
	rowCount, err := Export(t.Context(), &fakeExporter{failingCalls: []int{1, 2}}, testCollection, path, options)
	require.NoError(t, err)
	require.EqualValues(t, 2, rowCount)

	// A failed export leaves the earlier file and nothing else.
	_, err = Export(t.Context(), &fakeExporter{failingCalls: []int{1, 2, 3, 4, 5}}, testCollection, path, options)
	require.ErrorIs(t, err, client.ErrUnavailable)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "{ \"key\":\"0\",\"vector\":[1]}\n{ \"key\":\"1\",\"vector\":[3]}\n", string(content))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestSpoolReplaysBatchesFromMemoryAndFile(t *testing.T) {
	s := spool{directory: t.TempDir()}
	for _, batchCount := range []int{3 * maxMemoryBatchCount, maxMemoryBatchCount + 1, 1} {
		var expected, actual []client.Row
		for index := range batchCount {
			row := client.Row{Key: fmt.Sprint(index), Vector: []float32{float32(index), -0.1, 3}, Attributes: map[string]any{"tags": []string{}, "camera": map[string]any{"serials": []any{int64(1<<53 + 1), 1.5}}}}
			expected = append(expected, row)
			require.NoError(t, s.appendRows([]client.Row{row}))
		}
		require.NoError(t, s.replayRows(func(rows []client.Row) error {
			actual = append(actual, rows...)
			return nil
		}))
		require.Equal(t, expected, actual)
		s.discardRows()
	}
}
