package bench

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCrashDuringDiskErrorIsNotTolerated(t *testing.T) {
	for script, isTolerated := range map[string]bool{"exit 1": true, "kill -KILL $$": true, "exit 2": false, "kill -USR1 $$": false} {
		command := exec.CommandContext(t.Context(), "sh", "-c", script)
		require.Error(t, command.Run())
		require.Equal(t, isTolerated, checkDiskErrorExit(command.ProcessState) == nil, script)
	}
}
