package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnacknowledgedRowsWithVersionsAreResentWithoutADecision(t *testing.T) {
	r := newRepeatedImport(t)
	r.collection.TombstoneRetention, r.options.VersionColumn = time.Hour, "revision"
	r.writePart(0, `{"key": "a", "vector": [5], "revision": 5}`+"\n", `{"key": "a", "vector": [3], "revision": 3}`+"\n")
	r.runKilledImport(func(uint32) bool { return true })
	r.deleteRows("a")
	require.NoError(t, r.runImport())
	// Unlike a collection, the fake stores every row that it receives.
	require.Equal(t, map[string]float32{"a": 5}, r.components)
}

func TestUnacknowledgedRowsWithAConditionNeedADecision(t *testing.T) {
	r := newRepeatedImport(t)
	r.options.Condition = "true"
	r.writePart(0, formatLine("a", 1))
	// The positions prove nothing, because a committed batch takes none for a row that it skips.
	r.runKilledImport(func(uint32) bool { return false })
	require.ErrorContains(t, r.runImport(), decisionError)
}
