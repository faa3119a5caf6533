package harness

import (
	"flag"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var isLongRun = flag.Bool("long", false, "run the checks of make test-long")

// IsLongRun reports whether the checks that take minutes are enabled.
func IsLongRun() bool { return *isLongRun }

// BuildRelease builds the veclog binary of a commit in the repository's history, and returns its path.
func BuildRelease(t *testing.T, commit string) string {
	t.Helper()
	const script = `git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1" && go -C "$1" build -trimpath -buildvcs=false -o veclog ./cmd/veclog`
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, commit, directory).CombinedOutput()
	require.NoError(t, err, "build commit %s: %s", commit, output)
	return filepath.Join(directory, "veclog")
}
