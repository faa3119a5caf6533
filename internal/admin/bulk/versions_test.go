package bulk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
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

func TestUnacknowledgedRowsWithVersionsNeedADecisionOnceTombstonesMayHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRepeatedImport(t)
		r.collection.TombstoneRetention, r.options.VersionColumn = time.Hour, "revision"
		r.writePart(0, `{"key": "a", "vector": [5], "revision": 5}`)
		r.runKilledImport(func(uint32) bool { return true })
		r.deleteRows("a")
		time.Sleep(time.Hour)
		require.ErrorContains(t, r.runImport(), decisionError)
		require.Empty(t, r.components)
	})
}

func TestUnacknowledgedRowsWithAConditionNeedADecisionAfterAnyChange(t *testing.T) {
	r := newRepeatedImport(t)
	r.options.Condition, r.collection.ShardCount = "true", 1
	r.writePart(0, formatLine("a", 1), formatLine("b", 1), formatLine("c", 1))
	r.runKilledImport(func(uint32) bool { return false })
	// A committed batch takes no position for a row that it skips, so these can be its write of a, and a takedown.
	r.setRow("a", 1)
	r.deleteRows("a")
	require.ErrorContains(t, r.runImport(), decisionError)
}

func TestRepeatWritesAHigherVersionWhereverItIs(t *testing.T) {
	r := newRepeatedImport(t)
	r.collection.TombstoneRetention, r.options.VersionColumn = time.Hour, "revision"
	r.writePart(1, `{"key": "a", "vector": [5], "revision": 5}`+"\n", `{"key": "a", "vector": [3], "revision": 3}`)
	require.NoError(t, r.runImport())
	r.deleteRows("a")
	require.NoError(t, r.runImport())
	require.Empty(t, r.components, "the lower version is no new row")
	r.writePart(0, `{"key": "a", "vector": [6], "revision": 6}`)
	require.NoError(t, r.runImport())
	require.Equal(t, map[string]float32{"a": 6}, r.components)
}

// decliningTarget skips the first row of each insert.
type decliningTarget struct{ *repeatedImport }

func (d decliningTarget) Insert(ctx context.Context, collection string, rows []client.Row, _ ...client.WriteOption) (client.WriteResult, error) {
	_, err := d.repeatedImport.Insert(ctx, collection, rows[1:])
	return client.WriteResult{SkippedKeys: []string{rows[0].Key}}, err
}

func TestRowThatAnotherConditionHasDeclinedNeedsADecision(t *testing.T) {
	r := newRepeatedImport(t)
	r.options.Condition = "misspelled"
	r.writePart(0, formatLine("declined", 1), formatLine("written", 1))
	_, err := Import(t.Context(), decliningTarget{r}, r.collection, []string{r.directory}, r.options)
	require.NoError(t, err)
	r.deleteRows("written")
	require.NoError(t, r.runImport())
	r.options.Condition = "corrected"
	require.ErrorContains(t, r.runImport(), "another --condition")
	require.Empty(t, r.components)
	r.options.AmbiguousRows = WriteRows
	require.NoError(t, r.runImport())
	require.Equal(t, map[string]float32{"declined": 1}, r.components)
}

func TestConditionalImportResendsOnlyRefusedRows(t *testing.T) {
	r := newRepeatedImport(t)
	r.options.Condition = "true"
	r.writePart(0, formatLine("written", 1), formatLine("refused", 1))
	r.intercept = func([]client.Row) *client.Error {
		r.intercept = acceptAllRows
		return &client.Error{Code: codes.ResourceExhausted, RefusedRows: []int{1}}
	}
	require.NoError(t, r.runImport())
	require.Equal(t, []string{"written", "refused"}, r.loggedKeys)
}
