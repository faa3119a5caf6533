// Package harness runs real veclog clusters, one process per node, for tests.
package harness

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/racetest"
	// The import makes `go test` discard cached results when any code of the binary changes.
	_ "github.com/gunnarsen-visual/veclog/internal/cli"
)

// binaryDirectory is set by RunTests.
var binaryDirectory string

// RunTests is the body of TestMain. It returns the exit status.
func RunTests(m *testing.M) int {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "veclog-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	defer os.RemoveAll(binaryDirectory)
	return m.Run()
}

var buildBinary = sync.OnceValues(func() (string, error) { return linkBinary(binaryDirectory, "") })

func linkBinary(directory, linkerFlags string) (path string, _ error) {
	path = filepath.Join(directory, "veclog")
	command := exec.Command("go", "build", "-buildvcs=false", fmt.Sprintf("-race=%t", racetest.IsEnabled()), "-ldflags", linkerFlags, "-o", path,
		"github.com/gunnarsen-visual/veclog/cmd/veclog")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return path, nil
}

// BuildBinaryWithRetryWindow returns the path of a veclog binary that differs only in limits.RetryWindow.
func BuildBinaryWithRetryWindow(t *testing.T, window time.Duration) string {
	t.Helper()
	GetBinary(t) // This compiles the packages once for all tests.
	path, err := linkBinary(t.TempDir(), "-w -X github.com/gunnarsen-visual/veclog/internal/base/limits.retryWindowText="+window.String())
	require.NoError(t, err)
	return path
}

// GetBinary returns the path of the veclog binary, which the first call builds.
func GetBinary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, binaryDirectory, "TestMain must call harness.RunTests")
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// RunCommand runs the veclog binary and returns its standard output. An error includes its standard error.
func RunCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var errorOutput bytes.Buffer
	command := exec.CommandContext(t.Context(), GetBinary(t), arguments...)
	// An import keeps its checkpoint in the cache directory.
	command.Env, command.Stderr = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir()), &errorOutput
	output, err := command.Output()
	require.Empty(t, findCrashReport(errorOutput.Bytes()))
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &errorOutput)
	}
	return string(output), err
}
