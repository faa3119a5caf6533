package harness

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	runsMutations = flag.Bool("mutations", false, "run TestMutationsAreDetected, which compiles the simulation once per mutation")
	updatesSeeds  = flag.Bool("update-seeds", false, "with -mutations, replace each pinned seed that no longer reveals its mutation")
)

// Mutation is a bug that is compiled into the real code through an overlay, leaving the source unchanged.
type Mutation struct {
	name, file, original, replacement string
}

// Mutate returns the bug that replaces the only occurrence of original in file, whose path is relative to internal/.
func Mutate(name, file, original, replacement string) Mutation {
	return Mutation{name, file, original, replacement}
}

// The paths of runtime.Caller name no file under -trimpath.
var findModuleFile = sync.OnceValues(exec.Command("go", "env", "GOMOD").Output)

func (m Mutation) mutateSource(t *testing.T) (sourcePath, mutated string) {
	moduleFile, err := findModuleFile()
	require.NoError(t, err)
	sourcePath = filepath.Join(filepath.Dir(strings.TrimSpace(string(moduleFile))), "internal", m.file)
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

// CheckMutationsAreDetected requires that the calling package's TestReplay reports a violation for the pinned seed of
// each mutation. With -update-seeds, it runs TestSimulation with searchFlags to replace a seed that has none.
func CheckMutationsAreDetected(t *testing.T, mutations []Mutation, searchFlags ...string) {
	if !*runsMutations {
		t.Skip("requires -mutations")
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			binary := filepath.Join(t.TempDir(), "mutated.test")
			output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-ldflags=-s", "-overlay", m.writeOverlay(t), "-o", binary).CombinedOutput()
			require.NoError(t, err, "%s", output)
			pinned := readPinnedSeeds(t)[m.name]
			if pinned != 0 && findViolation(t, binary, "-test.run=^TestReplay$", "-seed="+strconv.FormatUint(pinned, 10)) == pinned {
				return
			}
			require.True(t, *updatesSeeds, "the pinned seed %d does not reveal the mutation; run `make update-seeds`", pinned)
			seed := findViolation(t, binary, append([]string{"-test.run=^TestSimulation$", "-seed=1"}, searchFlags...)...)
			require.NotZero(t, seed, "no seed reveals the mutation")
			writePinnedSeed(t, m.name, seed)
		})
	}
}

var violationPattern = regexp.MustCompile(`seed (\d+) at .{1,140}`)

// findViolation runs a test binary, and returns the seed of the violation that it reports, or 0.
func findViolation(t *testing.T, binary string, flags ...string) (seed uint64) {
	output, err := exec.CommandContext(t.Context(), binary, flags...).CombinedOutput()
	match := violationPattern.FindSubmatch(output)
	if err == nil || match == nil {
		return 0
	}
	t.Logf("%s", match[0])
	seed, err = strconv.ParseUint(string(match[1]), 10, 64)
	require.NoError(t, err)
	return seed
}
