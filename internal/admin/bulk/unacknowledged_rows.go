package bulk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

// unacknowledgedKey selects the rows of one key in one batch, which have one outcome.
type unacknowledgedKey struct {
	key        string
	batchIndex uint32
}

// unacknowledgedRow describes the input's rows with one unacknowledgedKey.
type unacknowledgedRow struct {
	rowIndexes []int64
	// inserted is the one that the batch has sent, or nil if the input no longer has that.
	inserted *client.Row
	outcome  rowOutcome
	// isCommitted is sentRow.needsLookup.
	isCommitted bool
}

func (c *comparison) addUnacknowledgedRow(row rowfile.Row, rowIndex int64, sent sentRow) {
	key := unacknowledgedKey{row.Key, sent.batchIndex}
	pending := cmp.Or(c.unacknowledgedRows[key], &unacknowledgedRow{outcome: rowUnknown, isCommitted: sent.needsLookup})
	if c.unacknowledgedRows[key], pending.rowIndexes = pending, append(pending.rowIndexes, rowIndex); !sent.isUnsent {
		pending.inserted = &row.Row
	}
}

// resolveUnacknowledgedRows decides which of the rows without an acknowledgement are known, and records what it has learned.
func (i *importer) resolveUnacknowledgedRows(ctx context.Context) error {
	c := &i.comparison
	if len(c.unacknowledgedRows) == 0 {
		return nil
	}
	if err := i.findOutcomes(ctx); err != nil {
		return fmt.Errorf("look up the unacknowledged rows of an interrupted import: %w", err)
	}
	var undecidedKeys []string
	cause := "an interrupted import got no acknowledgement for"
	resentCount, outcomesByBatch := 0, map[uint32]batchOutcome{}
	for key, row := range c.unacknowledgedRows {
		switch state, _ := c.findKey(xxhash.Sum64String(key.key)); {
		case row.outcome != rowUnknown:
		case state.ambiguity != 0 && i.options.AmbiguousRows == WriteRows:
			row.outcome = rowUnwritten
		case i.options.UnacknowledgedRows == SkipRows:
			row.outcome = rowWritten
		case i.options.UnacknowledgedRows == WriteRows:
			row.outcome = rowUnwritten
		default:
			if undecidedKeys = append(undecidedKeys, key.key); row.isCommitted {
				cause = "an import of release 7578b9bf has not recorded whether a --condition declined"
			}
		}
		for _, rowIndex := range row.rowIndexes {
			c.isRowKnown[rowIndex] = row.outcome == rowWritten
		}
		if row.outcome == rowUnwritten {
			resentCount++
		}
		if outcomesByBatch[key.batchIndex] == nil {
			outcomesByBatch[key.batchIndex] = batchOutcome{}
		}
		outcomesByBatch[key.batchIndex][key.key] = row.outcome
	}
	for batchIndex, outcome := range outcomesByBatch {
		if err := c.batches[batchIndex].recordOutcome(outcome); err != nil {
			return err
		}
	}
	if slices.Sort(undecidedKeys); len(undecidedKeys) > 0 {
		return fmt.Errorf("%s %d rows that are not stored as it sent them, such as %.64q; "+
			"either it did not write them, or they were deleted or updated since; pass --unacknowledged-rows %s to leave them as they are, "+
			"or pass --unacknowledged-rows %s and then repeat any deletes and updates of them",
			cause, len(undecidedKeys), undecidedKeys[:min(len(undecidedKeys), 5)], SkipRows, WriteRows)
	}
	if resentCount > 0 {
		i.options.ReportNotice(fmt.Sprintf("Rows sent again: %d, for which an interrupted import got no acknowledgement, and which are not stored as it sent them.", resentCount))
	}
	return nil
}

// recordOutcome leaves the checkpoint of an unproven run as it is, because outcome may not hold for that run's collection.
func (b sentBatch) recordOutcome(outcome batchOutcome) error {
	if !b.run.isProven {
		return nil
	}
	file, err := os.OpenFile(b.run.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	err = cmp.Or(recordOutcome(file, b.id, outcome), file.Sync())
	if err == nil && b.run.hasEarlierFormat() {
		// The modification time orders such runs.
		return os.Chtimes(b.run.path, time.Time{}, b.run.StartTime)
	}
	return err
}

func (i *importer) countRows(ctx context.Context) (client.CountResult, error) {
	return i.target.Count(ctx, i.collection.Name, client.WithStrongConsistency(), client.WithExpectedID(i.collection.ID))
}

// findOutcomes sets the outcomes that it can prove. A row counts as written if it is stored as it was sent, or if its key has at least
// its version. It counts as unwritten if sending it again can undo no other write.
func (i *importer) findOutcomes(ctx context.Context) error {
	c := &i.comparison
	for chunk := range slices.Chunk(slices.Collect(maps.Keys(c.unacknowledgedRows)), getLookupRowCount(i.collection)) {
		storedRows := map[string]*client.Row{}
		for _, key := range chunk {
			storedRows[key.key] = nil
		}
		result, err := i.target.Get(ctx, i.collection.Name, slices.Collect(maps.Keys(storedRows)), client.WithStrongConsistency(), client.WithExpectedID(i.collection.ID))
		if err != nil {
			return err
		}
		for _, stored := range result.Rows {
			storedRows[stored.Key] = &stored
		}
		for _, key := range chunk {
			row, stored := c.unacknowledgedRows[key], storedRows[key.key]
			if sent := row.inserted; sent != nil && stored != nil && stored.Version >= sent.Version &&
				(sent.Version != 0 || areRowsEqual(*stored, *sent, i.schema, i.space.Type)) {
				row.outcome = rowWritten
			} else if stored == nil && row.isCommitted {
				// No condition declines an absent key, so a delete has followed the write or has a higher version.
				row.outcome = rowWritten
			}
		}
	}
	// The count follows the lookups, so it includes every write that they saw.
	count, err := i.countRows(ctx)
	if err != nil {
		return err
	}
	// The rows of one batch and shard commit together.
	type commitUnit struct{ batchIndex, shardIndex uint32 }
	differentRows := map[commitUnit][]*unacknowledgedRow{}
	for key, row := range c.unacknowledgedRows {
		if row.outcome == rowUnknown && row.inserted != nil && !row.isCommitted && c.batches[key.batchIndex].run.isProven {
			unit := commitUnit{key.batchIndex, shard.RouteKey(key.key, uint32(i.collection.ShardCount))}
			differentRows[unit] = append(differentRows[unit], row)
		}
	}
	current := newBaseline(count, i.collection.ShardCount)
	for unit, rows := range differentRows {
		batch, changedRowCount := c.batches[unit.batchIndex], int64(len(rows))
		// A committed batch can have declined all but one of these rows.
		if cmp.Or(batch.run.Condition, i.options.Condition) != "" || slices.ContainsFunc(rows, func(row *unacknowledgedRow) bool { return row.inserted.Version != 0 }) {
			changedRowCount = 1
		}
		isUnwritten := batch.baseline.provesUnwritten(current, unit.shardIndex, changedRowCount)
		// The collection declines a version that it has had, until the key's tombstone expires. Half the retention allows for a wrong clock.
		age := time.Since(batch.run.StartTime)
		hasTombstones := age >= 0 && age < min(batch.run.TombstoneRetention, i.collection.TombstoneRetention)/2
		for _, row := range rows {
			if isUnwritten || hasTombstones && row.inserted.Version != 0 {
				row.outcome = rowUnwritten
			}
		}
	}
	return nil
}
