package client

import (
	"slices"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// rowOutcome is ordered so that the outcome of several attempts is the maximum of theirs: a refusal
// does not undo an attempt that may still commit, and nothing undoes an acknowledgement.
type rowOutcome uint8

const (
	rowRefused rowOutcome = iota
	rowUnknown
	rowAcknowledged
)

// writeOutcome accumulates the failed attempts of one write.
type writeOutcome struct {
	rowCount int
	// rows is nil until an attempt may have written a row.
	rows     []rowOutcome
	position token.Token
}

// addFailure records the error of an attempt that reached a connection.
func (o *writeOutcome) addFailure(failure *Error) {
	unlistedOutcome := rowUnknown
	if len(failure.RefusedRows)+len(failure.UnknownRows) == 0 && !failure.isFenceMissing {
		if isRejection(failure.Code) {
			return
		}
	} else if position, err := token.Decode(failure.Position); err == nil {
		o.addPosition(position)
		unlistedOutcome = rowAcknowledged
	}
	rows := slices.Repeat([]rowOutcome{unlistedOutcome}, o.rowCount)
	setOutcomes(rows, failure.RefusedRows, rowRefused)
	setOutcomes(rows, failure.UnknownRows, rowUnknown)
	for index, previous := range o.rows {
		rows[index] = max(rows[index], previous)
	}
	o.rows = rows
}

func (o *writeOutcome) addPosition(position token.Token) {
	if merged, err := token.Merge(o.position, position); err == nil {
		o.position = merged
		return
	}
	// Any earlier acknowledgement was for a collection that has since been dropped and created again.
	for index, outcome := range o.rows {
		o.rows[index] = min(outcome, rowUnknown)
	}
	o.position = position
}

// isRejection reports whether an error with this code that lists no rows implies that none was written.
func isRejection(code codes.Code) bool {
	switch code {
	case codes.InvalidArgument, codes.NotFound, codes.ResourceExhausted, codes.Unauthenticated, codes.PermissionDenied, codes.Unimplemented:
		return true
	default:
		return false
	}
}

func setOutcomes(rows []rowOutcome, indexes []int, outcome rowOutcome) {
	for _, index := range indexes {
		if index < len(rows) {
			rows[index] = outcome
		}
	}
}

// mayHaveWritten reports whether some attempt wrote a row or may still write one.
func (o *writeOutcome) mayHaveWritten() bool {
	return len(o.rows) > 0 && slices.Max(o.rows) != rowRefused
}

// isComplete reports whether every row was acknowledged by some attempt.
func (o *writeOutcome) isComplete() bool {
	return len(o.rows) > 0 && slices.Min(o.rows) == rowAcknowledged
}

func (o *writeOutcome) getResult() WriteResult {
	return WriteResult{Position: o.position.Encode(), ShardPositions: convertSlice(o.position.Entries, func(entry token.Entry) *veclogv1.ShardPosition {
		return &veclogv1.ShardPosition{Shard: entry.Shard, Position: entry.Position}
	})}
}

// annotateError replaces the row lists and position of the last attempt's error with those of all attempts.
func (o *writeOutcome) annotateError(failure *Error) *Error {
	failure.RefusedRows, failure.UnknownRows, failure.Position = nil, nil, ""
	if o.rows == nil {
		failure.RefusedRows = slices.Grow(failure.RefusedRows, o.rowCount)
	}
	for index := range o.rowCount {
		switch {
		case o.rows == nil || o.rows[index] == rowRefused:
			failure.RefusedRows = append(failure.RefusedRows, index)
		case o.rows[index] == rowUnknown:
			failure.UnknownRows = append(failure.UnknownRows, index)
		}
	}
	if slices.Contains(o.rows, rowAcknowledged) {
		failure.Position = o.position.Encode()
	}
	return failure
}
