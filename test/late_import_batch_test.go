package test

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

// outageImportTimeout exceeds the time for which a gateway waits for the meta nodes before it answers from its catalog.
const outageImportTimeout = "12s"

func TestImportFencesInterruptedImportsButNotRunningOnes(t *testing.T) {
	t.Parallel()
	require.Equal(t, []client.Row{newerRow}, repeatImportBeforeLateBatch(t, false, false))
}

func TestImportWithANewCacheFencesAnInterruptedImport(t *testing.T) {
	t.Parallel()
	require.Equal(t, []client.Row{newerRow}, repeatImportBeforeLateBatch(t, true, false))
}

func TestImportWithANewCacheFencesAnInterruptedImportWithoutMetaNodes(t *testing.T) {
	t.Parallel()
	require.Equal(t, []client.Row{newerRow}, repeatImportBeforeLateBatch(t, true, true))
}

func TestStartingImportNeedsNoMetaNodes(t *testing.T) {
	t.Parallel()
	cluster, path := startSmallCluster(t), filepath.Join(t.TempDir(), "rows.jsonl")
	createSmallCollection(t, cluster.Client, "photos", 1)
	require.NoError(t, os.WriteFile(path, []byte(`{"key": "a", "vector": [1]}`), 0o600))
	cluster.KillNodes("meta")
	require.Empty(t, getRows(t, cluster.Client, "photos", "a"))
	_, err := cluster.RunCommand("import", "photos", path, "--timeout", outageImportTimeout)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "meta nodes")
	require.Empty(t, getRows(t, cluster.Client, "photos", "a"))

	cluster.StartNodes("meta")
	_, err = cluster.RunCommand("import", "photos", path, "--timeout", harness.Timeout.String())
	require.NoError(t, err)
	require.Len(t, getRows(t, cluster.Client, "photos", "a"), 1)
}

func TestRunningImportNeedsNoMetaNodes(t *testing.T) {
	t.Parallel()
	cluster, directory := startSmallCluster(t), filepath.Join(t.TempDir(), "month=1")
	createSmallCollection(t, cluster.Client, "photos", 1)
	require.NoError(t, os.Mkdir(directory, 0o700))
	content := strings.Repeat(`{"key": "a", "vector": [1]}`+"\n", client.MaxRowCount) + `{"key": "a", "vector": [2]}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a.jsonl"), []byte(content), 0o600))
	holder := startAttemptHolder(t, cluster)
	holder.holdCount.Store(math.MaxInt64)
	command := buildImportCommand(t, t.TempDir(), "photos", directory, holder.address)
	require.NoError(t, command.Start())
	holder.takeAttempt(t)
	cluster.KillNodes("meta")
	holder.holdCount.Store(0)
	require.NoError(t, command.Wait())
	require.Equal(t, []float32{2}, getRows(t, cluster.Client, "photos", "a")[0].Vector)
}

func buildImportCommand(t *testing.T, cacheDirectory, collection, input, address string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), harness.GetBinary(t), "import", collection, input, "--address", address, "--timeout", harness.Timeout.String())
	command.Env, command.Stderr = append(os.Environ(), "XDG_CACHE_HOME="+cacheDirectory, "HOME="+cacheDirectory), t.Output()
	return command
}

func TestLateRenewalOfAnImportRecordChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	createSmallCollection(t, cluster.Client, "photos", 1)
	sendRecord := func(record *veclogv1.ImportRecord) *veclogv1.RecordImportResponse {
		record.ProducerId = make([]byte, 16)
		response, err := cluster.Client.RecordImport(t.Context(), &veclogv1.RecordImportRequest{Collection: "photos", Record: record, ListsRecords: true})
		require.NoError(t, err)
		return response
	}
	revision, types := sendRecord(&veclogv1.ImportRecord{}).Revision, map[string]string{"month": "number"}
	require.True(t, sendRecord(&veclogv1.ImportRecord{SeenRevision: revision, AttributeTypes: types}).IsStored)
	late := sendRecord(&veclogv1.ImportRecord{SeenRevision: revision})
	require.False(t, late.IsStored)
	require.Equal(t, types, late.Records[0].AttributeTypes)
}

func TestListOfImportRecordsIsSmall(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	createSmallCollection(t, cluster.Client, "photos", 1)
	record := &veclogv1.ImportRecord{ProducerId: make([]byte, 16), AttributeTypes: map[string]string{strings.Repeat("x", 1<<10): "string"}}
	_, err := cluster.Client.RecordImport(t.Context(), &veclogv1.RecordImportRequest{Collection: "photos", Record: record})
	require.ErrorIs(t, err, client.ErrInvalidArgument)
}

// repeatImportBeforeLateBatch returns the stored rows after a batch of a killed import has followed its repetition.
func repeatImportBeforeLateBatch(t *testing.T, removesCache, killsMetaNodes bool) []client.Row {
	cluster := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, LogNodeCount: 1})
	collection := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 4})
	holder, directory := startAttemptHolder(t, cluster), t.TempDir()
	// The first batch holds the older row, and the second the newer one.
	path := filepath.Join(directory, "rows.jsonl")
	content := strings.Repeat(`{"key": "photo", "vector": [1]}`+"\n", client.MaxRowCount) + `{"key": "photo", "vector": [2]}`
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	buildCommand := func(address string) *exec.Cmd {
		return buildImportCommand(t, directory, collection.Name, path, address)
	}
	startHeldImport := func() (*exec.Cmd, heldAttempt) {
		holder.holdCount.Store(math.MaxInt64)
		command := buildCommand(holder.address)
		command.Args = append(command.Args, "--skip-rows", "0")
		require.NoError(t, command.Start())
		return command, holder.takeAttempt(t)
	}

	removeCache := func() {
		if removesCache {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, "veclog")))
		}
	}

	running, _ := startHeldImport()
	removeCache()
	// With the running import's cache directory, that import's lock on its checkpoint would refuse this one.
	concurrent := buildImportCommand(t, t.TempDir(), collection.Name, path, cluster.GetGRPCAddresses()[0])
	concurrent.Args = append(concurrent.Args, "--skip-rows", "0")
	require.NoError(t, concurrent.Run())
	holder.holdCount.Store(0)
	require.NoError(t, running.Wait())

	holder = startAttemptHolder(t, cluster)
	interrupted, firstBatch := startHeldImport()
	require.NoError(t, interrupted.Process.Kill())
	require.Error(t, interrupted.Wait())
	removeCache()
	if killsMetaNodes {
		// Otherwise the row of the earlier imports would hide a write of the refused one.
		_, err := cluster.Client.Delete(t.Context(), collection.Name, []string{"photo"})
		require.NoError(t, err)
		cluster.KillNodes("meta")
		_, err = cluster.RunCommand("import", collection.Name, path, "--timeout", outageImportTimeout)
		require.ErrorContains(t, err, "majority of meta nodes")
		cluster.StartNodes("meta")
		result, err := cluster.Client.Get(t.Context(), collection.Name, []string{"photo"}, client.WithStrongConsistency())
		require.NoError(t, err)
		require.Empty(t, result.Rows)
	}
	repeat := buildCommand(cluster.GetGRPCAddresses()[0])
	if removesCache {
		// The import history stops a repeat without its checkpoint.
		repeat.Args = append(repeat.Args, "--skip-rows", "0")
	}
	require.NoError(t, repeat.Run())
	releaseAttempt(t, firstBatch)
	result, err := cluster.Client.Get(t.Context(), collection.Name, []string{"photo"}, client.WithStrongConsistency())
	require.NoError(t, err)
	return result.Rows
}
