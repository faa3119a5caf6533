package bulk

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
)

// A repeated import compares its whole input with the rows of the earlier runs before it writes. Without that:
//
//  1. An import writes the row of key k, and stops at a later invalid row.
//  2. A takedown deletes k.
//  3. The invalid row is corrected, and the repeated import writes k again.
//
// An input row is known if an earlier run has sent a row with its key and checksum, and otherwise new. The import skips the known
// rows and writes the new ones. A key for which that may differ from one uninterrupted import of the input is ambiguous, and
// stops the import until ImportOptions.AmbiguousRows decides.

// The values of ImportOptions.UnacknowledgedRows and ImportOptions.AmbiguousRows.
const (
	SkipRows  = "skip"
	WriteRows = "write"
)

// ambiguity is the reason why a key is ambiguous, or zero.
type ambiguity uint8

const (
	hasUnprovenRun ambiguity = iota + 1
	hasOtherCondition
	hasOtherOrder
	hasOtherConversion
	hasUnknownConversion
	hasFileCopy
	hasRecurringRow
)

var ambiguityDescriptions = map[ambiguity]string{
	hasUnprovenRun: "an earlier import has sent its row from another path, or to another collection or state of this one, " +
		"as before an undrop, a restore, a recovery or a switch",
	hasOtherCondition:  "an earlier import with another --condition may have left its row unwritten",
	hasOtherOrder:      "the input has its rows in another order than earlier imports wrote them, or ends with one that they have replaced",
	hasOtherConversion: "an earlier import has written a row of it with other column flags or partition types",
	hasUnknownConversion: "release 7578b9bf has written another row of it, so either the input has changed, or that release " +
		"had other column flags or misread a Parquet column",
	hasFileCopy:     "the input has a copy of a file whose row an earlier import has written, and then replaced",
	hasRecurringRow: "the input repeats its last written row, and release 7578b9bf has not recorded all rows that it has imported for it",
}

// keyState is what the comparison has learned about a key of the earlier runs.
type keyState struct {
	// rowCount is the number of the key's sent rows. previousOffset is 1 plus the offset among them of the input's last known row, or 0.
	rowCount, previousOffset uint32
	ambiguity                ambiguity
	// These describe the key's input rows so far. A pending row is new, or is known but was not acknowledged.
	hasNewRow, hasNewUnversionedRow, hasPendingRow, hasPendingUnversionedRow, endsWithVersion, endsWithNewRow bool
	// hasLatestRow means that the input has the key's latest sent row.
	hasLatestRow bool
	// hasSeveralRows means that the input has more than one row of the key.
	hasSeveralRows bool
}

// comparison is the result of comparing the input with the earlier runs. Its zero value makes every row new.
type comparison struct {
	sentRows
	// keyStates has the state of each key at the index of its first row in rows.
	keyStates []keyState
	// isRowKnown is indexed by the input's rows. readErr is the reason why it ends early.
	isRowKnown []bool
	readErr    error
	// replacedRowCounts has, by key hash, the number of input rows among which SkipRows also skips the new rows of an ambiguous key.
	replacedRowCounts  map[uint64]int64
	unacknowledgedRows map[unacknowledgedKey]*unacknowledgedRow
	// replaceableRows has the new rows, and replacingVersions the highest matched version, of each key for which omitsReplacedRows holds.
	replaceableRows   map[uint64][]newRow
	replacingVersions map[uint64]uint64
	// start is the file of the first row that may need a write or a record.
	start           rowfile.Position
	areAllRowsKnown bool
}

// findKey returns the state and the sent rows of a key, or nil.
func (c *comparison) findKey(keyHash uint64) (*keyState, []sentRow) {
	index, isFound := slices.BinarySearchFunc(c.rows, keyHash, func(row sentRow, keyHash uint64) int { return cmp.Compare(row.keyHash, keyHash) })
	if !isFound {
		return nil, nil
	}
	state := &c.keyStates[index]
	for state.rowCount == 0 || index+int(state.rowCount) < len(c.rows) && c.rows[index+int(state.rowCount)].keyHash == keyHash {
		state.rowCount++
	}
	return state, c.rows[index : index+int(state.rowCount)]
}

// matchRow returns the offset of the sent row that an input row repeats, or -1. A row with a version repeats any equal row.
// Without one, an input can set a key to an earlier value again, so a sent row matches only one series of equal rows.
// The exception is a latest row for which omitsReplacedRows holds: an omitted row with its checksum can have matched it before.
func (c *comparison) matchRow(state *keyState, sent []sentRow, row rowfile.Row) int {
	previous := int(state.previousOffset) - 1
	if previous >= 0 && sent[previous].checksum == row.Checksum && (!state.endsWithNewRow || c.omitsReplacedRows(sent[previous])) {
		return previous
	}
	offset := sort.Search(len(sent), func(offset int) bool {
		return sent[offset].checksum > row.Checksum || sent[offset].checksum == row.Checksum && (row.Version != 0 || !sent[offset].isMatched)
	})
	if offset == len(sent) || sent[offset].checksum != row.Checksum {
		return slices.IndexFunc(sent, func(other sentRow) bool {
			return other.isLatestWithChecksum(row.Checksum) && c.omitsReplacedRows(other)
		})
	}
	return offset
}

// addRow compares the next row of the input.
func (c *comparison) addRow(row rowfile.Row, isInFileCopy bool) {
	rowIndex, keyHash, hasVersion := int64(len(c.isRowKnown)), xxhash.Sum64String(row.Key), row.Version != 0
	c.isRowKnown = append(c.isRowKnown, false)
	state, sentRows := c.findKey(keyHash)
	if state == nil {
		return
	}
	state.hasSeveralRows = state.previousOffset > 0 || state.hasNewRow
	offset := c.matchRow(state, sentRows, row)
	if offset < 0 && hasVersion && row.Version <= c.replacingVersions[keyHash] {
		c.isRowKnown[rowIndex] = true
		return
	}
	if state.endsWithNewRow = offset < 0; offset < 0 {
		if slices.ContainsFunc(sentRows, c.omitsReplacedRows) {
			c.replaceableRows[keyHash] = append(c.replaceableRows[keyHash], newRow{rowIndex, row.Version})
		}
		state.hasNewRow, state.hasNewUnversionedRow = true, state.hasNewUnversionedRow || !hasVersion
		if isInFileCopy && slices.ContainsFunc(sentRows, func(sent sentRow) bool { return sent.checksum == row.Checksum }) {
			state.ambiguity, c.replacedRowCounts[keyHash] = hasFileCopy, rowIndex+1
		} else if c.mayRepeatLatestRow(sentRows, row) {
			state.ambiguity, c.replacedRowCounts[keyHash] = hasRecurringRow, rowIndex+1
		}
		return
	}
	sent := &sentRows[offset]
	sent.isMatched, state.previousOffset, state.endsWithVersion = true, uint32(offset+1), hasVersion
	if c.omitsReplacedRows(*sent) {
		c.skipReplacedRows(keyHash, state, row)
	}
	if sent.needsLookup && sent.isLatest {
		c.addUnacknowledgedRow(row, rowIndex, *sent)
	}
	// Writing an earlier row now would replace this one, unless the cluster orders the two by their versions.
	if state.hasNewUnversionedRow || state.hasNewRow && !hasVersion {
		state.ambiguity, c.replacedRowCounts[keyHash] = hasOtherOrder, rowIndex
	}
	if sent.outcome == rowUnknown {
		state.hasPendingRow, state.hasPendingUnversionedRow = true, state.hasPendingUnversionedRow || !hasVersion
		c.addUnacknowledgedRow(row, rowIndex, *sent)
	} else if c.isRowKnown[rowIndex] = true; state.hasPendingUnversionedRow || state.hasPendingRow && !hasVersion {
		state.ambiguity, c.replacedRowCounts[keyHash] = hasOtherOrder, rowIndex
	}
	if sent.isUnproven && c.batches[sent.batchIndex].run.isProven {
		state.ambiguity = hasOtherCondition
	} else if sent.isUnproven {
		state.ambiguity = hasUnprovenRun
	}
}

// completeKeys follows the last row of the input, and returns the number of ambiguous keys.
func (c *comparison) completeKeys(conversion uint64) (ambiguousKeyCount int) {
	for index := range c.keyStates {
		state := &c.keyStates[index]
		// Only the keys of the input have a rowCount.
		sent := c.rows[index : index+int(state.rowCount)]
		if len(sent) == 0 {
			continue
		}
		latest := sent[slices.IndexFunc(sent, func(row sentRow) bool { return row.isLatest })]
		state.hasLatestRow = latest.isMatched ||
			state.previousOffset > 0 && sent[state.previousOffset-1].checksum == latest.checksum && latest.outcome != rowUnknown
		switch run := c.batches[latest.batchIndex].run; {
		case c.readErr != nil && !state.hasLatestRow:
			// The unread part may have that row. getAction writes no row of the key.
		case !state.hasNewRow && !state.endsWithVersion && (!state.hasLatestRow || sent[state.previousOffset-1].checksum != latest.checksum):
			state.ambiguity = cmp.Or(state.ambiguity, hasOtherOrder)
		case state.hasNewRow && !state.hasLatestRow && run.hasEarlierFormat():
			state.ambiguity, c.replacedRowCounts[latest.keyHash] = hasUnknownConversion, math.MaxInt64
		case state.hasNewRow && !state.hasLatestRow && run.Conversion != conversion:
			state.ambiguity, c.replacedRowCounts[latest.keyHash] = hasOtherConversion, math.MaxInt64
		}
		if state.ambiguity != 0 {
			ambiguousKeyCount++
		}
	}
	return ambiguousKeyCount
}

// compareInput sets i.comparison. It fails if a key is ambiguous, or a row unacknowledged, and no flag decides.
func (i *importer) compareInput(ctx context.Context, runs []*earlierRun) error {
	sent, err := readSentRows(runs, i.collection.ShardCount)
	if err != nil {
		return fmt.Errorf("read the checkpoint: %w", err)
	}
	if i.hasLostWrites(ctx, sent.batches) {
		i.header.Parents, i.header.UnprovenParents = nil, slices.Concat(i.header.Parents, i.header.UnprovenParents)
		for _, run := range runs {
			run.isProven = false
		}
	}
	if sent.sortRows(i.options.Condition); len(sent.rows) == 0 {
		return nil
	}
	i.options.ReportNotice(fmt.Sprintf("Comparing the input with the %d rows that earlier imports of it have sent.", len(sent.rows)))
	i.comparison = comparison{
		sentRows: *sent, keyStates: make([]keyState, len(sent.rows)),
		replacedRowCounts: map[uint64]int64{}, unacknowledgedRows: map[unacknowledgedKey]*unacknowledgedRow{},
		replaceableRows: map[uint64][]newRow{}, replacingVersions: map[uint64]uint64{},
	}
	c, fileStarts := &i.comparison, []rowfile.Position{{}}
	c.readErr = i.dataset.ReadRows(ctx, rowfile.Position{}, i.validateRow, func(row rowfile.Row) error {
		if row.FileStart != fileStarts[len(fileStarts)-1] {
			fileStarts = append(fileStarts, row.FileStart)
		}
		err := checkRow(row)
		if err == nil {
			c.addRow(row, i.fingerprints.IsFileCopy[row.FileStart.FileIndex])
		}
		return err
	})
	if err := ctx.Err(); err != nil {
		return err
	}
	ambiguousKeyCount := c.completeKeys(i.header.Conversion)
	if ambiguousKeyCount > 0 && i.options.AmbiguousRows == "" {
		return i.describeAmbiguity(ctx, ambiguousKeyCount)
	}
	if err := i.resolveUnacknowledgedRows(ctx); err != nil {
		return err
	}
	firstNewIndex := slices.Index(c.isRowKnown, false)
	c.areAllRowsKnown = ambiguousKeyCount == 0 && firstNewIndex < 0 && c.readErr == nil
	for _, start := range fileStarts {
		if ambiguousKeyCount == 0 && (firstNewIndex < 0 || start.RowCount <= int64(firstNewIndex)) {
			c.start = start
		}
	}
	return nil
}

// hasLostWrites reports whether the collection lacks positions that batches have taken, as after a rollback of its disks to the
// middle of a run. It is false without a count, because an import needs no query node.
func (i *importer) hasLostWrites(ctx context.Context, batches []sentBatch) bool {
	count := i.countRowsIfPossible(ctx)
	current := newBaseline(count, i.collection.ShardCount)
	return count.Position != "" && slices.ContainsFunc(batches, func(batch sentBatch) bool { return batch.run.isProven && batch.baseline.isAheadOf(current) })
}

// describeAmbiguity reads the input up to its first ambiguous key, of which the comparison has only the hash.
func (i *importer) describeAmbiguity(ctx context.Context, keyCount int) error {
	err := i.dataset.ReadRows(ctx, rowfile.Position{}, nil, func(row rowfile.Row) error {
		if state, _ := i.comparison.findKey(xxhash.Sum64String(row.Key)); state != nil && state.ambiguity != 0 {
			return fmt.Errorf("the first is %.64q, at %s: %s", row.Key, row.Location, ambiguityDescriptions[state.ambiguity])
		}
		return nil
	})
	return fmt.Errorf("the import cannot tell whether the rows of %d keys need a write; %w; pass --ambiguous-rows %s to count them as written, "+
		"or pass --ambiguous-rows %s and then repeat any deletes and updates of them", keyCount, err, SkipRows, WriteRows)
}

// rowAction is what an import does with a row of its input.
type rowAction uint8

const (
	writeRow rowAction = iota
	skipRow
	// recordRow skips a row that the user has declared as written, and records it for later imports.
	recordRow
	// stopAtRow ends the import with comparison.readErr, because the row may precede a written one that could not be read.
	stopAtRow
)

// getAction decides the input's row at rowIndex.
func (i *importer) getAction(key string, rowIndex int64) rowAction {
	c := &i.comparison
	switch {
	case rowIndex < i.skipRowCount:
		return recordRow
	case len(c.rows) == 0:
		return writeRow
	case rowIndex >= int64(len(c.isRowKnown)):
		return stopAtRow
	}
	keyHash := xxhash.Sum64String(key)
	state, _ := c.findKey(keyHash)
	switch {
	case state == nil:
		return writeRow
	case state.ambiguity == 0 && c.isRowKnown[rowIndex]:
		return skipRow
	case c.readErr != nil && !state.hasLatestRow:
		return stopAtRow
	case state.ambiguity != 0 && i.options.AmbiguousRows == SkipRows && (c.isRowKnown[rowIndex] || rowIndex < c.replacedRowCounts[keyHash]):
		return recordRow
	default:
		return writeRow
	}
}
