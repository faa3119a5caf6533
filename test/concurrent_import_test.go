package test

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/bulk"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestConcurrentImportsDetectTheirConflicts(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	// An import without keys reports a notice between its checks and its first write.
	importRow := func(collection client.Collection, partition, keyPrefix, vector string, beforeWrite func(string)) error {
		directory := filepath.Join(t.TempDir(), partition)
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "a.jsonl"), []byte(`{"vector": `+vector+`}`), 0o600))
		options := bulk.ImportOptions{ReportNotice: beforeWrite, ReportProgress: func(bulk.Progress) {}, ReportRetry: func(error) {}}
		options.KeyPrefix = keyPrefix
		_, err := bulk.Import(harness.NewContext(t), c.Client, collection, []string{directory}, options)
		return err
	}
	ignoreNotice := func(string) {}

	keys := createSmallCollection(t, c.Client, "keys", 1)
	require.ErrorContains(t, importRow(keys, "data", "", "[1]", func(string) {
		require.NoError(t, importRow(keys, "data", "", "[2]", ignoreNotice))
	}), `row index "0"`)
	require.Equal(t, []float32{2}, getRows(t, c.Client, "keys", "0")[0].Vector)
	require.NoError(t, importRow(keys, "data", "", "[2]", ignoreNotice), "a repeat finds its own rows")

	types := createSmallCollection(t, c.Client, "types", 1)
	require.ErrorContains(t, importRow(types, "month=12", "a", "[1]", func(string) {
		require.NoError(t, importRow(types, "month=01", "b", "[1]", ignoreNotice))
	}), `partition column "month" another type`)
}

func TestConcurrentFirstImportsStoreOnePartitionType(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1})
	collection := createSmallCollection(t, c.Client, "photos", 1)
	importMonth := func(month string, beforeWrite func(string)) error {
		directory := filepath.Join(t.TempDir(), "month="+month)
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "a.jsonl"), []byte(`{"vector": [1]}`), 0o600))
		options := bulk.ImportOptions{ReportNotice: beforeWrite, ReportProgress: func(bulk.Progress) {}, ReportRetry: func(error) {}}
		options.KeyPrefix = month + "-"
		_, err := bulk.Import(harness.NewContext(t), c.Client, collection, []string{directory}, options)
		return err
	}
	_ = importMonth("12", func(string) { require.NoError(t, importMonth("01", func(string) {})) })
	storedTypes := map[reflect.Type]bool{}
	for _, row := range getRows(t, c.Client, "photos", "12-0", "01-0") {
		storedTypes[reflect.TypeOf(row.Attributes["month"])] = true
	}
	require.NotEmpty(t, storedTypes)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Len(t, storedTypes, 1) })
}
