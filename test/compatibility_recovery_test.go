package test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

var recoveryArchiveOutput = flag.String("recovery-archive-output", "", "file to which TestNewRecoveryArchiveOpens writes its archive")

// The committed archives hold this state, so it may not change: the indexed collection with an alias, a snapshot and a backup, which
// precede the deletion of archivedDeletedRowCount rows, and a retained drop with the same rows.
const archivedDeletedRowCount = 30

func TestNewRecoveryArchiveOpens(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, ExtraFlags: map[string][]string{
		"log": smallWALFlags["log"], "query": {fmt.Sprint("--index-training-rows=", archivedIndexedRowCount)}, "gateway": {"--drop-retention=800000h"},
	}})
	name := archivedIndexedSchema.Name
	writeIndexedCollection(t, cluster)
	requireCommand(t, cluster, "alias", "set", "current", name)
	requireCommand(t, cluster, "snapshot", "create", name, "first")
	requireCommand(t, cluster, "backup", "--to", "file://"+filepath.Join(cluster.DataDirectory, "backup"))
	requireCommand(t, cluster, "restore", "--collection", name, "--snapshot", "first", "--as", "dropped")
	requireCommand(t, cluster, "collection", "drop", "dropped")
	_, catalog := cluster.OpenMetadata()
	harness.WaitUntil(t, "the dropped collection is sealed", func() bool { return len(catalog.GetState().SoftDeleted) == 0 })
	_, keys := buildArchivedIndexedRows()
	_, err := cluster.Client.Delete(t.Context(), name, keys[:archivedDeletedRowCount])
	require.NoError(t, err)
	requireCommand(t, cluster, "flush", name)
	archive := cluster.ArchiveDataDirectory()
	if *recoveryArchiveOutput != "" {
		require.NoError(t, os.WriteFile(*recoveryArchiveOutput, archive, 0o666))
	}
	verifyRecoveryArchive(t, archive, true)
}

func TestStoredRecoveryArchivesOpen(t *testing.T) {
	t.Parallel()
	for _, path := range listMatches(t, "testdata/recovery", "*.tar.zst") {
		archive, err := os.ReadFile(path)
		require.NoError(t, err)
		t.Run(filepath.Base(path), func(t *testing.T) { verifyRecoveryArchive(t, archive, filepath.Base(path) != "format-2.tar.zst") })
	}
	require.FileExists(t, "testdata/recovery/format-2.tar.zst")
}

func verifyRecoveryArchive(t *testing.T, archive []byte, hasStoredAliases bool) {
	directory, name := harness.ExtractArchive(t, archive), archivedIndexedSchema.Name
	archivedStoreURL := copyStore(t, filepath.Join(directory, "objects"))
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1, DataDirectory: directory})
	requireCommand(t, cluster, "restore", "--collection", name, "--snapshot", "first", "--as", "snapshot")
	requireCommand(t, cluster, "collection", "undrop", "dropped")
	backupURL := "file://" + filepath.Join(directory, "backup")
	for targetName, sourceURL := range map[string]string{"backup": backupURL, "store": archivedStoreURL} {
		output, err := exec.CommandContext(t.Context(), harness.GetBinary(t), "restore", "--address", cluster.SelectNodes("gateway")[0].GRPCAddress,
			"--from", sourceURL, "--collection", name, "--as", targetName).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, hasStoredAliases, bytes.Contains(output, []byte(`Alias "current" of "`+name)), "%s", output)
	}
	rows, keys := buildArchivedIndexedRows()
	for name, deletedCount := range map[string]int{"current": archivedDeletedRowCount, "store": archivedDeletedRowCount, "snapshot": 0, "dropped": 0, "backup": 0} {
		require.Equal(t, rows[deletedCount:], getRows(t, cluster.Client, name, keys...), name)
		// The collection is too small for a training at the default --index-training-rows.
		harness.WaitUntil(t, "the stored index of "+name+" answers a search", func() bool {
			result, err := cluster.Client.Search(t.Context(), name, client.Query{Key: keys[len(keys)-1]})
			return err == nil && !result.Exact
		})
	}

	// The target takes further backups, and the upgraded store gains the aliases.
	require.Equal(t, map[string]string{"current": name}, runBackup(t, cluster, backupURL).Aliases)
	harness.WaitUntil(t, "the store records the alias", func() bool { return isTextStored(t, cluster, `"current": "`+name) })
}
