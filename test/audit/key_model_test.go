package audit

import (
	"fmt"
	"math"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

// keyState is a row, a tombstone, or the zero value for a key that was never written.
type keyState struct {
	// insertID and updateID identify the writes that made a row. insertID is 0 unless the key is live.
	insertID, updateID int
	version            uint64
}

func (s keyState) isLive() bool { return s.insertID != 0 }

func buildAuditedRow(key string, insertID int, version uint64) client.Row {
	attributes := map[string]any{"insert_id": insertID, "is_even": insertID%2 == 0}
	return client.Row{Key: key, Vector: []float32{float32(insertID), 1}, Attributes: attributes, Version: version}
}

// parseKeyState gives a row whose vector and attributes come from different inserts an ID that no insert has.
func parseKeyState(row client.Row) keyState {
	insertID, _ := row.Attributes["insert_id"].(float64)
	updateID, _ := row.Attributes["update_id"].(float64)
	if len(row.Vector) > 0 && float64(row.Vector[0]) != insertID || len(row.Vector) == 0 && len(row.Attributes) > 0 {
		insertID = -1
	}
	return keyState{int(insertID), int(updateID), row.Version}
}

type keyOperation int

const (
	insertKey keyOperation = iota
	updateKey
	deleteKey
	// deleteInsertedRow is a delete by the filter insert_id == id.
	deleteInsertedRow
	// getKey cannot see the version of a tombstone, and readKeyChange can.
	getKey
	readKeyChange
)

// keyCall is the part of a request and of its response that concerns one key.
type keyCall struct {
	operation keyOperation
	id        int
	version   uint64
	// hasCondition selects the condition attributes.is_even.
	hasCondition bool
	// isSkipped is valid if hasOutcome.
	hasOutcome, isSkipped bool
	observed              keyState
}

// applyWrite follows docs/changes.md and the manual's rules for conditions.
func (c keyCall) applyWrite(state keyState) (next keyState, isSkipped bool) {
	next = keyState{version: max(state.version, c.version)}
	switch {
	case c.version != 0 && c.version <= state.version, c.hasCondition && state.isLive() && state.insertID%2 != 0:
		return state, true
	case c.operation == insertKey:
		next.insertID = c.id
	case c.operation == updateKey && state.isLive():
		next.insertID, next.updateID = state.insertID, c.id
	case c.operation == updateKey, c.operation == deleteInsertedRow && state.insertID != c.id, c.hasCondition && c.version == 0 && !state.isLive():
		return state, true
	}
	return next, false
}

var keyModel = porcupine.Model{
	Init: func() any { return keyState{} },
	Step: func(current, input, _ any) (bool, any) {
		state, call := current.(keyState), input.(keyCall)
		if call.operation >= getKey {
			return call.observed == state || call.operation == getKey && !call.observed.isLive() && !state.isLive(), state
		}
		next, isSkipped := call.applyWrite(state)
		return !call.hasOutcome || call.isSkipped == isSkipped, next
	},
}

// unknownEndTime ends a write that may commit at any later time, or never.
const unknownEndTime = math.MaxInt64

// feedReplica is the result of applying a change feed.
type feedReplica struct {
	states    map[string]keyState
	positions map[string]uint64
	// replacedRows holds the rows that a later change has replaced.
	replacedRows map[keyState]bool
}

func newFeedReplica() *feedReplica {
	return &feedReplica{map[string]keyState{}, map[string]uint64{}, map[keyState]bool{}}
}

// applyChange returns an error if change is out of order, or undoes an earlier one.
func (r *feedReplica) applyChange(change client.Change) error {
	previous, next := r.states[change.Key], parseKeyState(change.Row)
	if change.Position <= r.positions[change.Key] || next.version < previous.version || r.replacedRows[next] || change.Deleted == next.isLive() {
		return fmt.Errorf("change %+v follows state %+v at position %d", change, previous, r.positions[change.Key])
	}
	if previous.isLive() && previous != next {
		r.replacedRows[previous] = true
	}
	r.states[change.Key], r.positions[change.Key] = next, change.Position
	return nil
}

func TestKeyModelDetectsPlantedViolations(t *testing.T) {
	acknowledge := func(operation keyOperation, id int, version uint64, isSkipped bool) keyCall {
		return keyCall{operation: operation, id: id, version: version, hasOutcome: true, isSkipped: isSkipped}
	}
	valid := []keyCall{
		acknowledge(deleteKey, 1, 5, false), acknowledge(insertKey, 2, 5, true), acknowledge(updateKey, 3, 6, true), acknowledge(insertKey, 4, 0, false),
		{operation: getKey, observed: keyState{4, 0, 5}}, acknowledge(updateKey, 5, 7, false), {operation: deleteInsertedRow, id: 4},
		{operation: readKeyChange, observed: keyState{version: 7}},
	}
	isLinearizable := func(changedIndex int, changed keyCall) bool {
		var operations []porcupine.Operation
		for index, call := range valid {
			if index == changedIndex {
				call = changed
			}
			operations = append(operations, porcupine.Operation{Input: call, Call: int64(2 * index), Return: int64(2*index + 1)})
		}
		return porcupine.CheckOperations(keyModel, operations)
	}
	require.True(t, isLinearizable(-1, keyCall{}))
	require.False(t, isLinearizable(1, acknowledge(insertKey, 2, 5, false)), "an insert with the tombstone's version applies")
	require.False(t, isLinearizable(3, acknowledge(insertKey, 4, 0, true)), "a write without a version is skipped")
	require.False(t, isLinearizable(4, keyCall{operation: getKey}), "an insert is lost")
	require.False(t, isLinearizable(4, keyCall{operation: getKey, observed: keyState{insertID: 4}}), "a write erases the version")
	require.False(t, isLinearizable(7, keyCall{operation: readKeyChange, observed: keyState{4, 5, 7}}), "a deleted row returns")
	require.False(t, isLinearizable(7, keyCall{operation: readKeyChange}), "a tombstone lacks its version")

	replica := newFeedReplica()
	applyRow := func(insertID, position, version uint64) error {
		row := client.Row{Key: "k", Vector: []float32{float32(insertID)}, Attributes: map[string]any{"insert_id": float64(insertID)}, Version: version}
		return replica.applyChange(client.Change{Row: row, Position: position})
	}
	require.NoError(t, applyRow(1, 1, 2))
	require.NoError(t, applyRow(2, 2, 2))
	require.Error(t, applyRow(3, 2, 2), "a position repeats")
	require.Error(t, applyRow(3, 3, 1), "a version decreases")
	require.Error(t, applyRow(1, 3, 2), "a replaced row returns")
}
