package audit

import (
	"maps"
	"math"
	"slices"
)

type rowID struct {
	key     string
	version int
}

// logEntry is an acknowledged row.
type logEntry struct {
	key   string
	write *call
}

// isFailedRow reports whether the call has not told the outcome of the row. An error has no skipped_keys.
func (c *call) isFailedRow(index int) bool {
	failure := c.Response.Failure
	return failure != nil && (c.Request.canSkipRows() || c.isRefusedRow(index) || slices.Contains(failure.UnknownRows, index))
}

// isRefusedRow includes every row of an error that is not retryable and lists none.
func (c *call) isRefusedRow(index int) bool {
	failure := c.Response.Failure
	return failure != nil && (slices.Contains(failure.RefusedRows, index) || !failure.IsRetryable && len(failure.RefusedRows)+len(failure.UnknownRows) == 0)
}

func (c *call) isSkippedRow(index int) bool {
	return slices.Contains(c.Response.SkippedKeys, c.Request.Keys[index])
}

// getRowPositions returns the position of each row that the call wrote, and 0 for its other rows.
// The rows of one shard commit together, in request order, and the token holds the position of the last.
func (c *call) getRowPositions() []uint64 {
	rowPositions, next := make([]uint64, len(c.Request.Keys)), c.positions
	for index, key := range slices.Backward(c.Request.Keys) {
		if shard := getShard(key); next[shard] > 0 && !c.isFailedRow(index) && !c.isSkippedRow(index) {
			rowPositions[index] = next[shard]
			next[shard]--
		}
	}
	return rowPositions
}

// logBuilder holds the state of rebuildLog.
type logBuilder struct {
	*checker
	entries [shardCount]map[uint64]logEntry
	// positionsByRow holds 0 for a skipped row.
	positionsByRow map[rowID]uint64
	// unknownRows holds the first call of each row whose outcome no client learned.
	unknownRows   map[rowID]*call
	filterDeletes []*call
	// gaps holds the ascending positions that no acknowledged row accounts for.
	gaps [shardCount][]uint64
}

func (c *checker) rebuildLog() {
	c.log = replayedLog{transitions: map[string][]transition{}}
	b := logBuilder{checker: c, positionsByRow: map[rowID]uint64{}, unknownRows: map[rowID]*call{}}
	for shard := range shardCount {
		b.entries[shard] = map[uint64]logEntry{}
	}
	for _, current := range c.calls {
		if current.Request.Operation.isWrite() {
			b.addWrite(current)
		} else if current.Request.Operation == DeleteMatches {
			b.addFilterDelete(current)
		}
	}
	var unknownCounts [shardCount]int
	unknownWrites := map[string][]*call{}
	for row, write := range b.unknownRows {
		if _, isKnown := b.positionsByRow[row]; !isKnown {
			unknownWrites[row.key] = append(unknownWrites[row.key], write)
			unknownCounts[getShard(row.key)]++
		}
	}
	for shard, unknownCount := range unknownCounts {
		b.findGaps(shard, unknownCount)
		b.replayShard(shard, unknownWrites)
	}
	b.checkDeletedCounts(unknownCounts)
}

func (b *logBuilder) addWrite(write *call) {
	failure := write.Response.Failure
	for index, position := range write.getRowPositions() {
		row := rowID{write.Request.Keys[index], write.Request.Version}
		b.log.addKey(row.key)
		switch {
		case position != 0 || failure == nil && write.isSkippedRow(index):
			b.addOutcome(write, row, position)
		case write.isRefusedRow(index):
		case write.isFailedRow(index):
			if b.unknownRows[row] == nil {
				b.unknownRows[row] = write
			}
		case failure == nil || write.Response.Token != "":
			b.report(RuleProtocol, write, "the token has no position for acknowledged row %v", row)
		}
	}
}

// addFilterDelete omits the resend of a successful call, which must account for no position.
func (b *logBuilder) addFilterDelete(deletion *call) {
	if !slices.ContainsFunc(b.filterDeletes, func(earlier *call) bool {
		return earlier.Request.RequestID == deletion.Request.RequestID && earlier.Response.Failure == nil && earlier.End < deletion.Start
	}) {
		b.filterDeletes = append(b.filterDeletes, deletion)
	} else if count := deletion.Response.RowCount; count != 0 {
		b.report(RuleDeduplication, deletion, "the resend of a successful delete by filter has deleted %d rows", count)
	}
}

func (b *logBuilder) addOutcome(write *call, row rowID, position uint64) {
	if previous, isResend := b.positionsByRow[row]; isResend {
		if previous != position {
			b.report(RuleDeduplication, write, "row %v has positions %d and %d, where 0 is a skip", row, previous, position)
		}
		return
	}
	if b.positionsByRow[row] = position; position == 0 {
		return
	}
	shard := getShard(row.key)
	if other, isTaken := b.entries[shard][position]; isTaken {
		b.report(RuleDurability, write, "shard %d acknowledged rows %v and %v at position %d", shard, rowID{other.key, other.write.Request.Version}, row, position)
	}
	b.entries[shard][position] = logEntry{row.key, write}
}

// canDeleteAt reports whether a delete by filter can have written a position. One that failed can commit later.
func (c *call) canDeleteAt(shard int, position uint64) bool {
	return position > c.earlierPositions[shard] && (c.Response.Failure != nil || position <= c.positions[shard])
}

// findGaps relies on dense positions: outside of deletes by filter, more gaps than unknown rows mean that a refused or
// skipped row was written, or that a retry was written twice.
func (b *logBuilder) findGaps(shard, unknownCount int) {
	var position uint64
	for _, current := range b.calls {
		for position < current.positions[shard] {
			position++
			if _, isTaken := b.entries[shard][position]; isTaken {
				continue
			}
			if !slices.ContainsFunc(b.filterDeletes, func(deletion *call) bool { return deletion.canDeleteAt(shard, position) }) {
				if unknownCount--; unknownCount < 0 {
					b.report(RuleRefusal, current, "no write accounts for position %d of shard %d", position, shard)
					return
				}
			}
			b.gaps[shard] = append(b.gaps[shard], position)
		}
	}
}

// checkDeletedCounts compares each deleted_count with the gaps of its call, less those that other calls can have written.
func (b *logBuilder) checkDeletedCounts(unknownCounts [shardCount]int) {
	for _, deletion := range b.filterDeletes {
		var minCount, maxCount int
		for shard, gaps := range b.gaps {
			exclusiveCount := -unknownCounts[shard]
			for _, position := range gaps {
				if deletion.canDeleteAt(shard, position) {
					maxCount++
					if !slices.ContainsFunc(b.filterDeletes, func(other *call) bool { return other != deletion && other.canDeleteAt(shard, position) }) {
						exclusiveCount++
					}
				}
			}
			minCount += max(exclusiveCount, 0)
		}
		if count := deletion.Response.RowCount; deletion.Response.Failure == nil && (count < minCount || count > maxCount) {
			b.report(RuleFilterDelete, deletion, "deleted_count is %d, expected %d to %d", count, minCount, maxCount)
		}
	}
}

func (b *logBuilder) replayShard(shard int, unknownWrites map[string][]*call) {
	endingDeletes := map[uint64][]*call{} // by the position of their token
	for _, deletion := range b.filterDeletes {
		if deletion.Response.Failure == nil {
			endingDeletes[deletion.positions[shard]] = append(endingDeletes[deletion.positions[shard]], deletion)
		}
	}
	changes := slices.Concat(slices.Collect(maps.Keys(b.entries[shard])), b.gaps[shard], slices.Collect(maps.Keys(endingDeletes)))
	slices.Sort(changes)
	for _, position := range slices.Compact(changes) {
		if entry, isAcknowledged := b.entries[shard][position]; isAcknowledged {
			b.replayEntry(entry, position)
		} else if _, isGap := slices.BinarySearch(b.gaps[shard], position); isGap {
			deletions := slices.DeleteFunc(slices.Clone(b.filterDeletes), func(deletion *call) bool { return !deletion.canDeleteAt(shard, position) })
			for _, key := range b.log.keys[shard] {
				b.log.addPossibleWrites(key, position, slices.Concat(deletions, unknownWrites[key]))
			}
		}
		for _, deletion := range endingDeletes[position] {
			b.completeFilterDelete(deletion, shard)
		}
	}
}

func (b *logBuilder) replayEntry(entry logEntry, position uint64) {
	request, stored := &entry.write.Request, b.log.getStatesAt(entry.key, math.MaxUint64)
	states := request.applyToStates(nil, stored)
	if len(states) == 0 {
		b.report(RuleCondition, entry.write, "key %q is written at position %d, expected a skip in the states %+v", entry.key, position, stored)
		written, _ := request.applyWrite(stored[0])
		states = []Attributes{written}
	}
	b.log.addTransition(entry.key, transition{position, states, request.Operation == Insert})
}

// completeFilterDelete requires the absence of each key that no write during the call can have inserted or made to stop matching.
func (b *logBuilder) completeFilterDelete(deletion *call, shard int) {
	start, end := deletion.earlierPositions[shard], deletion.positions[shard]
	isSpared := func(state Attributes) bool { return state != absent && !deletion.Request.Filter.matchesRow(state) }
	for _, key := range b.log.keys[shard] {
		if slices.ContainsFunc(b.log.getTransitions(key, start, end), func(t transition) bool {
			return t.canBeInsert && t.position > start || slices.ContainsFunc(t.states, isSpared)
		}) {
			continue
		}
		if states := b.log.getStatesAt(key, end); !slices.Contains(states, absent) {
			b.report(RuleFilterDelete, deletion, "key %q matches throughout the call, but is in the states %+v at position %d of its token", key, states, end)
		} else if len(states) > 1 {
			b.log.addTransition(key, transition{position: end, states: []Attributes{absent}})
		}
	}
}
