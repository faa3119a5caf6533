package harness

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsMutations = flag.Bool("mutations", false, "run TestMutationsAreDetected, which compiles the simulation once per mutation")

// Mutation is a bug that is compiled into the real code through an overlay, leaving the source unchanged.
type Mutation struct {
	name, file, original, replacement string
}

// Mutate returns the bug that replaces the only occurrence of original in file, whose path is relative to internal/.
func Mutate(name, file, original, replacement string) Mutation {
	return Mutation{name, file, original, replacement}
}

func (m Mutation) mutateSource(t *testing.T) (sourcePath, mutated string) {
	_, thisPath, _, _ := runtime.Caller(0)
	sourcePath = filepath.Join(filepath.Dir(thisPath), "../../../internal", m.file)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.original), "%s must contain %q once; update the mutation", m.file, m.original)
	return sourcePath, strings.Replace(string(source), m.original, m.replacement, 1)
}

func (m Mutation) writeOverlay(t *testing.T) (overlayPath string) {
	sourcePath, mutated := m.mutateSource(t)
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(mutatedPath, []byte(mutated), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// CheckMutationsMatch requires that every mutation applies to the current source.
func CheckMutationsMatch(t *testing.T, mutations []Mutation) {
	for _, m := range mutations {
		m.mutateSource(t)
	}
}

// CheckMutationsAreDetected requires that the calling package's TestSimulation, with the given flags, reports a
// violation under each mutation.
func CheckMutationsAreDetected(t *testing.T, mutations []Mutation, flags ...string) {
	if !*runsMutations {
		t.Skip("requires -mutations")
	}
	violationPattern := regexp.MustCompile(`seed \d+ at .{1,140}`)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			arguments := append([]string{"test", "-vet=off", "-overlay", m.writeOverlay(t), "-run", "^TestSimulation$", "."}, flags...)
			output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
			require.Error(t, err, "the simulation passed")
			require.Regexp(t, violationPattern, string(output))
			t.Logf("%s", violationPattern.Find(output))
		})
	}
}
