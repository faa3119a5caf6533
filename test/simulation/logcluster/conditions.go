package logcluster

import (
	"bytes"
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// A conditional write has the same rows in every attempt, and omits one more. Its read position and the index of the
// omitted row vary, as if the gateway had computed each attempt from a later view.

// drawCondition returns the condition of the next attempt of w.
func (g *gateway) drawCondition(w *write) *record.Condition {
	w.readPosition = max(w.readPosition, g.readers[w.shard.index].replica.Applied())
	condition := &record.Condition{ReadPosition: w.readPosition, ReserveKeys: w.wasStale, SkippedKeyHashes: []uint64{record.HashKey(w.skippedKey)}}
	condition.SkippedRows.Add(g.Random.IntN(len(w.Rows) + 1))
	return condition
}

func (g *gateway) handleConditionResult(w *write, result *logpb.ConditionResult) {
	if !result.IsStale {
		w.observeSkippedRows(result.SkippedRows)
		g.handleAcknowledgement(w, result.Position)
		return
	}
	g.RecordBranchIf(result.StaleKeyHash != 0, branchConflict)
	g.RecordBranchIf(result.StaleKeyHash == 0, branchReadBeforeTracker)
	w.shard.committedHead = max(w.shard.committedHead, result.Position)
	w.readPosition, w.wasStale = max(w.readPosition, result.Position), true
	w.unresolvedCount--
	g.scheduleRetry(w)
}

// observeSkippedRows checks that every answer describes the attempt that is in the log.
func (w *write) observeSkippedRows(rows record.RowSet) {
	harness.CheckCondition(w.skippedRows == nil || bytes.Equal(w.skippedRows, rows), "write %d to shard %d has skipped rows %b and %b", w.id, w.shard.index, w.skippedRows, rows)
	w.skippedRows = rows
}

// checkCondition requires that no key of a committed write was written between its read and itself.
func (w *write) checkCondition(condition *record.Condition) {
	w.observeSkippedRows(condition.SkippedRows)
	for position := condition.ReadPosition + 1; position <= w.position-uint64(len(w.Rows)); position++ {
		key := w.shard.getRow(position).Key
		isRewritten := bytes.Equal(key, w.skippedKey) || slices.ContainsFunc(w.Rows, func(row record.Row) bool { return bytes.Equal(row.Key, key) })
		harness.CheckCondition(!isRewritten, "write %d to shard %d read position %d, but position %d wrote key %q", w.id, w.shard.index, condition.ReadPosition, position, key)
	}
}
