package bulk

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

const decisionError = "pass --unacknowledged-rows"

// killedImport commits some shards of a batch, and reports every row as unknown.
type killedImport struct {
	*repeatedImport
	isCommitted func(shardIndex uint32) bool
}

func (k killedImport) Insert(_ context.Context, _ string, rows []client.Row, _ ...client.WriteOption) (client.WriteResult, error) {
	failure := &client.Error{Code: codes.Unavailable}
	for rowIndex, row := range rows {
		if failure.UnknownRows = append(failure.UnknownRows, rowIndex); k.isCommitted(shard.RouteKey(row.Key, uint32(k.collection.ShardCount))) {
			k.setRow(row.Key, row.Vector[0])
		}
	}
	return client.WriteResult{}, failure
}

func (r *repeatedImport) runKilledImport(isCommitted func(shardIndex uint32) bool) {
	_, err := Import(r.t.Context(), killedImport{r, isCommitted}, r.collection, []string{r.directory}, r.options)
	require.ErrorContains(r.t, err, "Later rows may have been written too")
}

func TestTakedownOfAWholeUnacknowledgedBatchNeedsADecision(t *testing.T) {
	for action, expected := range map[string]map[string]float32{SkipRows: {}, WriteRows: {"a": 1}} {
		r := newRepeatedImport(t)
		r.writePart(0, formatLine("a", 1))
		r.runKilledImport(func(uint32) bool { return true })
		r.deleteRows("a")
		for range 2 {
			require.ErrorContains(t, r.runImport(), decisionError)
			require.Empty(t, r.components)
		}
		for _, r.options.UnacknowledgedRows = range []string{action, ""} {
			require.NoError(t, r.runImport())
			require.Equal(t, expected, r.components)
		}
	}
}

func TestUnacknowledgedRowsAreWrittenIfOtherClientsOnlyAddedKeys(t *testing.T) {
	const rowCount = 20
	r := newRepeatedImport(t)
	r.setRow("earlier", 1)
	r.deleteRows("earlier")
	r.writePart(0, formatLines(rowCount, rowCount))
	r.runKilledImport(func(shardIndex uint32) bool { return shardIndex == 0 })
	for index := range 5 * rowCount {
		r.setRow(fmt.Sprint("upload ", index), 1)
	}
	require.NoError(t, r.runImport())
	require.Len(t, r.components, 6*rowCount)
}

func TestUnacknowledgedRowsAreWrittenIfOnlyAcknowledgedBatchesMovedTheHead(t *testing.T) {
	r := newRepeatedImport(t)
	for index := range client.MaxRowCount {
		r.setRow(fmt.Sprint(index), -1)
	}
	r.writePart(0, formatLines(client.MaxRowCount, client.MaxRowCount), formatLine("last", 1))
	r.intercept = func(rows []client.Row) *client.Error {
		if len(rows) == 1 {
			return &client.Error{Code: codes.Unavailable, UnknownRows: []int{0}}
		}
		return nil
	}
	require.Error(t, r.runImport())
	r.intercept = acceptAllRows
	require.NoError(t, r.runImport())
	require.Equal(t, ImportResult{WrittenRowCount: 1, SkippedRowCount: client.MaxRowCount}, r.result)
}

func TestRepeatAfterAKillNeitherUndoesAChangeNorOmitsARow(t *testing.T) {
	const rowCount = 8
	resumedCount := 0
	for seed := range uint64(300) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRepeatedImport(t)
		r.collection.ShardCount = 1 + random.IntN(8)
		expected := map[string]float32{}
		for index := range rowCount {
			// The stored row is absent, equal to the input's, or different.
			if expected[fmt.Sprint(index)] = float32(index); random.IntN(3) == 0 {
				r.setRow(fmt.Sprint(index), float32(index+random.IntN(2)))
			}
		}
		r.writePart(0, formatLines(rowCount, rowCount))
		committedMask, previousWriteCount := random.Uint32(), len(r.loggedKeys)
		r.runKilledImport(func(shardIndex uint32) bool { return committedMask>>shardIndex&1 == 1 })
		for _, key := range slices.Clone(r.loggedKeys[previousWriteCount:]) {
			switch random.IntN(12) {
			case 0:
				r.deleteRows(key)
				delete(expected, key)
			case 1:
				r.setRow(key, -1)
				expected[key] = -1
			case 2:
				r.setRow("new "+key, -1)
				expected["new "+key] = -1
			}
		}
		stored := maps.Clone(r.components)
		if err := r.runImport(); err != nil {
			require.ErrorContains(t, err, decisionError)
			expected = stored
		} else {
			resumedCount++
		}
		require.Equal(t, expected, r.components, "seed %d", seed)
	}
	require.Greater(t, resumedCount, 100)
}

func TestKnownRowsOfAFailedBatchNeedNoDecision(t *testing.T) {
	r := newRepeatedImport(t)
	r.collection.ShardCount = 1
	r.writePart(0, formatLine("refused", 1), formatLine("written", 2))
	r.intercept = func([]client.Row) *client.Error { return &client.Error{Code: codes.Unavailable, RefusedRows: []int{0}} }
	require.Error(t, r.runImport())
	r.deleteRows("written", "other", "another")
	r.intercept = acceptAllRows
	require.NoError(t, r.runImport())
	require.Equal(t, map[string]float32{"refused": 1}, r.components)
}

func TestRowWithAnUnknownOutcomeStaysUnknownAfterARefusal(t *testing.T) {
	rows, outcome := []client.Row{{Key: "a"}, {Key: "b"}, {Key: "c"}}, batchOutcome{}
	outcome.addFailure(rows, &client.Error{UnknownRows: []int{0}, RefusedRows: []int{1}}, true)
	outcome.addFailure(rows, &client.Error{RefusedRows: []int{0, 1, 2}}, true)
	require.Equal(t, batchOutcome{"a": rowUnknown, "b": rowUnwritten, "c": rowDeclined}, outcome)
}

// interruptedImport ends the import's context during its first insert, which takes a second unless its own context ends.
type interruptedImport struct {
	*repeatedImport
	interrupt func()
}

func (i interruptedImport) Insert(ctx context.Context, collection string, rows []client.Row, _ ...client.WriteOption) (client.WriteResult, error) {
	result, err := i.repeatedImport.Insert(ctx, collection, rows)
	i.interrupt()
	if time.Sleep(time.Second); ctx.Err() != nil {
		return client.WriteResult{}, &client.Error{Code: codes.Canceled}
	}
	return result, err
}

func TestInterruptedImportRecordsTheOutcomeOfItsBatchesInFlight(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRepeatedImport(t)
			r.options.ReportRetry = func(error) {}
			// The second batch shares a key with the first, so it is never sent.
			r.writePart(0, formatLines(client.MaxRowCount+1, client.MaxRowCount))
			r.intercept = func(rows []client.Row) (failure *client.Error) {
				if isRefused {
					failure = &client.Error{Code: codes.ResourceExhausted, RefusedRows: []int{2}}
				}
				return failure
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			_, err := Import(ctx, interruptedImport{r, cancel}, r.collection, []string{r.directory}, r.options)
			require.Error(t, err)
			require.Contains(t, r.notices, "Waiting for the batches in flight")

			r.deleteRows(slices.Collect(maps.Keys(r.components))...)
			r.intercept = acceptAllRows
			require.NoError(t, r.runImport())
			expected := map[string]float32{"0": client.MaxRowCount}
			if isRefused {
				expected["2"] = 2
			}
			require.Equal(t, expected, r.components)
		})
	}
}

func TestRepeatedKeysOfAnAcknowledgedBatchNeedNoDecision(t *testing.T) {
	r := newRepeatedImport(t)
	r.writePart(0, formatLines(client.MaxRowCount+1, 100))
	r.intercept = func(rows []client.Row) *client.Error {
		if len(rows) == 1 {
			return &client.Error{Code: codes.Unavailable, UnknownRows: []int{0}}
		}
		return nil
	}
	require.Error(t, r.runImport())
	require.EqualValues(t, client.MaxRowCount-1, r.components["99"])
	r.intercept = acceptAllRows
	require.NoError(t, r.runImport())
	require.EqualValues(t, client.MaxRowCount, r.components["0"])
}
