package membership

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyACrashedStartIsCounted(t *testing.T) {
	const endVariable, directoryVariable = "TEST_START_END", "TEST_START_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		captureCrashReport(directory)
		if os.Getenv(endVariable) == "kill" {
			require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGKILL))
		} else {
			go panic("corrupt data")
		}
		<-t.Context().Done()
	}
	state := &stateFile{directory: t.TempDir()}
	for _, step := range []struct {
		end           string
		expectedCount int
	}{{"kill", 0}, {"panic", 1}, {"kill", 1}, {"panic", 2}} {
		process := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		process.Env = append(os.Environ(), endVariable+"="+step.end, directoryVariable+"="+state.directory)
		require.Error(t, process.Run())
		for range 2 {
			require.NoError(t, state.consumeCrashReport())
			require.Equal(t, step.expectedCount, state.getState().CrashedStartCount, step.end)
		}
	}
}
