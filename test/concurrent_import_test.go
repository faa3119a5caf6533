package test

import (
	"context"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/bulk"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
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
	require.Len(t, storedTypes, 1)
}

// insertObserver calls beforeInsert in each insert.
type insertObserver struct {
	*client.Client
	beforeInsert func()
}

func (o insertObserver) Insert(ctx context.Context, collection string, rows []client.Row, options ...client.WriteOption) (client.WriteResult, error) {
	o.beforeInsert()
	return o.Client.Insert(ctx, collection, rows, options...)
}

func TestPartitionTypeOfARunningImportAppliesBeforeItsFirstRow(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	collection := createSmallCollection(t, cluster.Client, "photos", 1)
	importMonth := func(month string, beforeInsert func()) error {
		directory := filepath.Join(t.TempDir(), "month="+month)
		require.NoError(t, os.Mkdir(directory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "a.jsonl"), []byte(`{"key": "`+month+`", "vector": [1]}`), 0o600))
		options := bulk.ImportOptions{ReportNotice: func(string) {}, ReportProgress: func(bulk.Progress) {}, ReportRetry: func(error) {}}
		_, err := bulk.Import(harness.NewContext(t), insertObserver{newClientWithEvent(t, cluster, func(string) {}), beforeInsert}, collection, []string{directory}, options)
		return err
	}
	var concurrentErr error
	require.NoError(t, importMonth("12", func() { concurrentErr = importMonth("01", func() {}) }))
	require.ErrorContains(t, concurrentErr, `partition column "month" another type`)
	require.Empty(t, getRows(t, cluster.Client, "photos", "01"))
	require.NoError(t, importMonth("01", func() {}))
	require.EqualValues(t, 1, getRows(t, cluster.Client, "photos", "01")[0].Attributes["month"])

	remaining, err := cluster.Client.RecordImport(t.Context(), &veclogv1.RecordImportRequest{Collection: "photos", ListsRecords: true})
	require.NoError(t, err)
	require.Empty(t, remaining.Records)
}
