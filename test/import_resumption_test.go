package test

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestRepeatedImportKeepsATakedownUntilItIsAskedToRewrite(t *testing.T) {
	t.Parallel()
	cluster, directory := startSmallCluster(t), t.TempDir()
	createSmallCollection(t, cluster.Client, "photos", 1)
	path := filepath.Join(directory, "rows.jsonl")
	runImport := func(lastLine string, flags ...string) (string, error) {
		require.NoError(t, os.WriteFile(path, []byte(`{"key": "a", "vector": [1]}`+"\n"+lastLine), 0o600))
		command := buildImportCommand(t, directory, "photos", path, cluster.GetGRPCAddresses()[0])
		command.Args = append(append(command.Args, "--json"), flags...)
		output, err := command.Output()
		return string(output), err
	}
	_, err := runImport("invalid")
	require.Error(t, err)
	_, err = cluster.Client.Delete(t.Context(), "photos", []string{"a"})
	require.NoError(t, err)

	const correctedLine = `{"key": "b", "vector": [2]}`
	output, err := runImport(correctedLine)
	require.NoError(t, err)
	require.JSONEq(t, `{"row_count": 1, "skipped_row_count": 1}`, output)
	require.Equal(t, []client.Row{{Key: "b", Vector: []float32{2}}}, getRows(t, cluster.Client, "photos", "a", "b"))

	output, err = runImport(correctedLine, "--skip-rows", "0")
	require.NoError(t, err)
	require.JSONEq(t, `{"row_count": 2}`, output)
	require.Len(t, getRows(t, cluster.Client, "photos", "a", "b"), 2)
}

func TestRepeatOfAnInterruptedImportUndoesNoTakedown(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t)
	for name, test := range map[string]struct {
		signal      syscall.Signal
		isCommitted bool
		// expectedOutput is empty if the repeat must stop.
		expectedOutput string
	}{
		"killed-after-commit":  {syscall.SIGKILL, true, ""},
		"killed-before-commit": {syscall.SIGKILL, false, `{"row_count": 1}`},
		"terminated":           {syscall.SIGTERM, true, `{"row_count": 0, "skipped_row_count": 1}`},
	} {
		t.Run(name, func(t *testing.T) {
			createSmallCollection(t, cluster.Client, name, 1)
			// The rows of another client move the heads before the import.
			insertRows(t, cluster.Client, name, client.Row{Key: "a", Vector: []float32{2}}, client.Row{Key: "a", Vector: []float32{3}})
			holder, directory := startAttemptHolder(t, cluster), t.TempDir()
			path := filepath.Join(directory, "rows.jsonl")
			require.NoError(t, os.WriteFile(path, []byte(`{"key": "a", "vector": [1]}`), 0o600))
			holder.holdCount.Store(math.MaxInt64)
			interrupted := buildImportCommand(t, directory, name, path, holder.address)
			require.NoError(t, interrupted.Start())
			attempt := holder.takeAttempt(t)
			if test.isCommitted {
				releaseAttempt(t, attempt)
				_, err := cluster.Client.Delete(t.Context(), name, []string{"a"})
				require.NoError(t, err)
			}
			require.NoError(t, interrupted.Process.Signal(test.signal))
			if test.signal == syscall.SIGTERM {
				holder.holdCount.Store(0)
			}
			require.Equal(t, test.signal == syscall.SIGKILL, interrupted.Wait() != nil)

			repeat := buildImportCommand(t, directory, name, path, cluster.GetGRPCAddresses()[0])
			repeat.Args, repeat.Stderr = append(repeat.Args, "--json"), nil
			output, err := repeat.Output()
			if test.expectedOutput == "" {
				var exit *exec.ExitError
				require.ErrorAs(t, err, &exit)
				require.Contains(t, string(exit.Stderr), "pass --unacknowledged-rows")
			} else {
				require.NoError(t, err)
				require.JSONEq(t, test.expectedOutput, string(output))
			}
			require.Equal(t, test.isCommitted, len(listStoredKeys(t, cluster, name, "a")) == 0)
		})
	}
}
