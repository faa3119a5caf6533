package bench

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func TestCrashDuringDiskErrorIsNotTolerated(t *testing.T) {
	for script, isTolerated := range map[string]bool{"exit 1": true, "kill -KILL $$": true, "exit 2": false, "kill -USR1 $$": false} {
		command := exec.CommandContext(t.Context(), "sh", "-c", script)
		require.Error(t, command.Run())
		require.Equal(t, isTolerated, checkDiskErrorExit(command.ProcessState) == nil, script)
	}
}

func TestCorruptionDeletesAndCorruptsObjectsOnlyUnderPrefix(t *testing.T) {
	store, counts := objectstore.NewMemory(), map[string]int{}
	for index := range 200 {
		require.NoError(t, objectstore.CreateFromBytes(t.Context(), store, fmt.Sprintf("%d/nested/%d", index%2, index), []byte("data")))
	}
	require.NoError(t, corruptObjects(t.Context(), store, "0/", rand.New(rand.NewPCG(1, 1))))
	for index := range 200 {
		if data, err := objectstore.ReadAll(t.Context(), store, fmt.Sprintf("%d/nested/%d", index%2, index)); string(data) != "data" {
			counts[fmt.Sprintf("prefix %d, deleted %t", index%2, err != nil)]++
		}
	}
	require.ElementsMatch(t, []string{"prefix 0, deleted true", "prefix 0, deleted false"}, slices.Collect(maps.Keys(counts)))
}
