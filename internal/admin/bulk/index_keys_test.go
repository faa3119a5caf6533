package bulk

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

// memoryTarget is a collection in memory.
type memoryTarget struct {
	unrecordedTarget
	mutex      sync.Mutex
	rows       map[string]client.Row
	writeCount int
}

func (m *memoryTarget) Count(context.Context, string, ...client.ReadOption) (client.CountResult, error) {
	return client.CountResult{RowCount: uint64(len(m.rows))}, nil
}

func (m *memoryTarget) Get(_ context.Context, _ string, keys []string, _ ...client.ReadOption) (result client.GetResult, _ error) {
	for _, key := range keys {
		if row, exists := m.rows[key]; exists {
			result.Rows = append(result.Rows, row)
		}
	}
	return result, nil
}

func (m *memoryTarget) Insert(_ context.Context, _ string, rows []client.Row, _ ...client.WriteOption) (client.WriteResult, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeCount += len(rows)
	return client.WriteResult{}, nil
}

func TestFileWithoutKeysChangesNoStoredRow(t *testing.T) {
	const rowCount = 12_000
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(strings.Repeat(`{"vector": [1], "width": 9}`+"\n", rowCount)), 0o600))
	equal, different := map[string]any{"width": 9.0}, map[string]any{"width": 8.0}
	for _, test := range []struct {
		stored       client.Row
		prefix       string
		skipRowCount int64
		replacesRows bool
		isRefused    bool
	}{
		{stored: client.Row{Key: "1", Vector: []float32{2}, Attributes: equal}, isRefused: true},
		{stored: client.Row{Key: fmt.Sprint(rowCount - 1), Vector: []float32{1}, Attributes: different}, isRefused: true},
		{stored: client.Row{Key: "part10", Vector: []float32{2}}, prefix: "part1", isRefused: true},
		{stored: client.Row{Key: "5", Vector: []float32{2}}, skipRowCount: 5, isRefused: true},
		{stored: client.Row{Key: "5", Vector: []float32{2}}, skipRowCount: 6},
		{stored: client.Row{Key: "5", Vector: []float32{2}}, replacesRows: true},
		{stored: client.Row{Key: "5", Vector: []float32{1}, Attributes: equal}},
		{stored: client.Row{Key: fmt.Sprint(rowCount), Vector: []float32{2}}},
	} {
		target := &memoryTarget{rows: map[string]client.Row{test.stored.Key: test.stored}}
		options := ImportOptions{SkipRowCount: &test.skipRowCount, ReplacesRows: test.replacesRows, ReportNotice: func(string) {}, ReportProgress: func(Progress) {}}
		options.KeyPrefix = test.prefix
		_, err := Import(t.Context(), target, testCollection, []string{path}, options)
		if test.isRefused {
			require.ErrorContains(t, err, fmt.Sprintf("row index %q", test.stored.Key))
			require.Zero(t, target.writeCount)
		} else {
			require.NoError(t, err)
			require.EqualValues(t, rowCount-test.skipRowCount, target.writeCount)
		}
	}
}

func TestRepeatedImportWithoutKeysRecognizesDottedColumns(t *testing.T) {
	path, collection := filepath.Join(t.TempDir(), "rows.jsonl"), testCollection
	collection.AttributeTypes = map[string]string{"camera.make": "string"}
	writeFile(t, path, `{"vector": [1], "camera.make": "Nikon"}`)
	for storedMake, isRefused := range map[string]bool{"Nikon": false, "Canon": true} {
		stored := client.Row{Key: "0", Vector: []float32{1}, Attributes: map[string]any{"camera": map[string]any{"make": storedMake}}}
		target := &memoryTarget{rows: map[string]client.Row{"0": stored}}
		_, err := Import(t.Context(), target, collection, []string{path}, ImportOptions{ReportNotice: func(string) {}, ReportProgress: func(Progress) {}})
		require.Equal(t, isRefused, err != nil, "error: %v", err)
	}
}

func TestRepeatedImportWithoutKeysWritesTheRowsBeforeAnError(t *testing.T) {
	for name, content := range map[string]string{"1.jsonl": `{"vector": [NaN]}`, "1.jsonl.gz": "corrupt"} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			writeFile(t, directory+"/0.jsonl", strings.Repeat(`{"vector": [1]}`+"\n", 3))
			writeFile(t, directory+"/"+name, content)
			target := &memoryTarget{rows: map[string]client.Row{"0": {Key: "0", Vector: []float32{1}}}}
			_, err := Import(t.Context(), target, testCollection, []string{directory}, ImportOptions{ReportNotice: func(string) {}, ReportProgress: func(Progress) {}})
			require.ErrorContains(t, err, name)
			require.Equal(t, 3, target.writeCount)
		})
	}
}
