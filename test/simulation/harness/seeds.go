package harness

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pinnedSeedsPath is relative to a simulation's package. The file maps each bug or mutation to a seed that revealed it.
const pinnedSeedsPath = "testdata/seeds.json"

// DrawFirstSeed returns the start of a range of seeds that earlier runs are unlikely to have covered.
func DrawFirstSeed() uint64 { return 1 + rand.Uint64N(1e12) }

// CheckPinnedSeeds requires that no pinned seed has a violation.
func CheckPinnedSeeds[Result any](t *testing.T, simulate Simulation[Result]) {
	seeds := readPinnedSeeds(t)
	require.NotEmpty(t, seeds)
	for _, seed := range slices.Compact(slices.Sorted(maps.Values(seeds))) {
		_, err := simulate(seed, nil)
		assert.NoError(t, err, "%s names the bugs that this seed revealed", pinnedSeedsPath)
	}
}

func readPinnedSeeds(t *testing.T) (seeds map[string]uint64) {
	content, err := os.ReadFile(pinnedSeedsPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &seeds))
	return seeds
}

func writePinnedSeed(t *testing.T, name string, seed uint64) {
	seeds := readPinnedSeeds(t)
	seeds[name] = seed
	content, err := json.MarshalIndent(seeds, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(pinnedSeedsPath, append(content, '\n'), 0o600))
}
