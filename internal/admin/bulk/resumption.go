package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

// Resumption decides which rows a repeated import skips. Without it, a repeat undoes other writers' changes:
//
//  1. An import writes the row of key k, and stops at a later invalid row.
//  2. A takedown deletes k.
//  3. The invalid row is corrected, and the repeated import writes k again.
//
// Invariant: if the input still has the last row that the checkpoint records as written for a key, neither that row nor
// an earlier one of the key is written. Rows are compared by checksum, so it holds in whichever way the files have changed.
// The comparison reads the whole input first, because a key's last written row can follow other rows of that key.

// The values of ImportOptions.UnacknowledgedRows.
const (
	SkipUnacknowledgedRows  = "skip"
	WriteUnacknowledgedRows = "write"
)

// baselineTimeout bounds the wait for the baseline of an import.
const baselineTimeout = 10 * time.Second

// resumption is the result of comparing the input with the checkpoint.
type resumption struct {
	sentRows    sentRows
	sentBatches []sentBatch
	// start is the file of the first row that may need a write.
	start rowfile.Position
	// readErr has ended the comparison after comparedRowCount rows.
	readErr          error
	comparedRowCount int64
}

// isWritten reports whether an earlier import has written the input's row at rowIndex, or a later row of its key.
func (r resumption) isWritten(key string, rowIndex int64) bool {
	sent := r.sentRows.findRow(key)
	return sent != nil && rowIndex < sent.skipRowCount
}

// checkCompared fails if an earlier import may have written a row of key that the comparison could not read.
func (r resumption) checkCompared(key string, rowIndex int64) error {
	if r.readErr == nil {
		return nil
	}
	if sent := r.sentRows.findRow(key); rowIndex >= r.comparedRowCount || sent != nil && !sent.isInInput {
		return r.readErr
	}
	return nil
}

// startCheckpoint must follow the fence of interrupted imports, after which their batches can no longer commit.
func (i *importer) startCheckpoint(ctx context.Context) (err error) {
	if i.options.CheckpointDirectory == "" && i.options.CheckpointErr == nil || i.dataset.HasPipe() {
		return nil
	}
	skipsRows := i.options.SkipRowCount != nil
	// Only a collection with a write state can have been the target of a mirror.
	if !skipsRows && i.collection.WriteState.Epoch != 0 {
		if otherID := findOtherCollectionID(i.options.CheckpointDirectory, i.collection.ID, i.dataset.InputIDs); otherID != "" {
			return fmt.Errorf("this input was imported into the collection with ID %s; if a mirror has copied that into %q, writing its rows again "+
				"would undo later deletes and updates, so pass --skip-rows with the number of rows that were written, or 0 to write every row", otherID, i.collection.Name)
		}
	}
	if err = i.options.CheckpointErr; err == nil {
		i.checkpoint, err = openCheckpoint(i.options.CheckpointDirectory, i.collection.ID, i.dataset.InputIDs, skipsRows && i.skipRowCount == 0)
	}
	switch {
	case errors.Is(err, errCheckpointLocked):
		return err
	case err != nil && skipsRows:
		i.options.ReportNotice(fmt.Sprintf("This import keeps no checkpoint: %v", err))
		return nil
	case err != nil:
		return fmt.Errorf("open the checkpoint: %w; without it a repeated import would undo later deletes and updates, "+
			"so set XDG_CACHE_HOME (HOME on macOS) to a writable directory, or pass --skip-rows 0 to write every row", err)
	case !skipsRows:
		if err := i.resumeFromCheckpoint(ctx); err != nil {
			return err
		}
	}
	// An import needs no query node. Without a count, its baseline is that of a new collection.
	countCtx, cancel := context.WithTimeout(ctx, baselineTimeout)
	defer cancel()
	count, _ := i.countRows(countCtx)
	return i.checkpoint.appendRecord(checkpointRecord{Start: &count})
}

func (i *importer) countRows(ctx context.Context) (client.CountResult, error) {
	return i.target.Count(ctx, i.collection.Name, client.WithStrongConsistency(), client.WithExpectedID(i.collection.ID))
}

func (i *importer) resumeFromCheckpoint(ctx context.Context) (err error) {
	if i.resumption.sentRows, i.resumption.sentBatches, err = i.checkpoint.readSentRows(i.collection.ShardCount); err != nil {
		return fmt.Errorf("read the checkpoint: %w", err)
	}
	if len(i.resumption.sentRows) == 0 {
		return nil
	}
	i.options.ReportNotice(fmt.Sprintf("Comparing the input with the %d rows that earlier imports of it have sent.", len(i.resumption.sentRows)))
	return i.resolveUnacknowledgedRows(ctx, i.resumption.compareInput(ctx, i.dataset, i.validateRow))
}

// compareInput marks the input's rows that were sent before, and returns those without an acknowledgement by key.
func (r *resumption) compareInput(ctx context.Context, dataset *rowfile.Dataset, validateRow rowfile.RowValidator) map[string]rowfile.Row {
	unacknowledgedRows := map[string]rowfile.Row{}
	areAllWritten := true
	r.readErr = dataset.ReadRows(ctx, rowfile.Position{}, validateRow, func(row rowfile.Row) error {
		if r.comparedRowCount++; areAllWritten {
			r.start = row.FileStart
		}
		sent := r.sentRows.findRow(row.Key)
		isSent := sent != nil && row.ValidationErr == nil && sent.checksum == row.Checksum
		if areAllWritten = areAllWritten && isSent && sent.outcome == rowWritten; isSent {
			if sent.isInInput, sent.skipRowCount = true, r.comparedRowCount; sent.outcome != rowWritten {
				unacknowledgedRows[row.Key] = row
			}
		}
		return nil
	})
	return unacknowledgedRows
}

// resolveUnacknowledgedRows decides which of rowsByKey are written now, and records what it has learned.
func (i *importer) resolveUnacknowledgedRows(ctx context.Context, rowsByKey map[string]rowfile.Row) error {
	if len(rowsByKey) == 0 {
		return nil
	}
	outcomes, err := i.findOutcomes(ctx, rowsByKey)
	if err != nil {
		return fmt.Errorf("look up the unacknowledged rows of an interrupted import: %w", err)
	}
	var ambiguousKeys []string
	resentCount, outcomesByBatchID := 0, map[uint64]batchOutcome{}
	for key, outcome := range outcomes {
		if outcome == rowUnknown {
			if ambiguousKeys = append(ambiguousKeys, key); i.options.UnacknowledgedRows == SkipUnacknowledgedRows {
				outcome = rowWritten
			}
		}
		sent := i.resumption.sentRows.findRow(key)
		if outcome != rowWritten {
			// The row itself is written, but none of its key's earlier rows.
			sent.skipRowCount--
			resentCount++
		}
		batchID := i.resumption.sentBatches[sent.batchIndex].id
		if outcomesByBatchID[batchID] == nil {
			outcomesByBatchID[batchID] = batchOutcome{}
		}
		outcomesByBatchID[batchID][key] = outcome
	}
	for batchID, outcome := range outcomesByBatchID {
		if err := i.checkpoint.recordOutcome(batchID, outcome); err != nil {
			return err
		}
	}
	if slices.Sort(ambiguousKeys); len(ambiguousKeys) > 0 && i.options.UnacknowledgedRows == "" {
		return fmt.Errorf("an interrupted import got no acknowledgement for %d rows that are not stored as it sent them, such as %.64q; "+
			"either it did not write them, or they were deleted or updated since; pass --unacknowledged-rows %s to leave them as they are, "+
			"or pass --unacknowledged-rows %s and then repeat any deletes and updates of them",
			len(ambiguousKeys), ambiguousKeys[:min(len(ambiguousKeys), 5)], SkipUnacknowledgedRows, WriteUnacknowledgedRows)
	}
	if resentCount > 0 {
		i.options.ReportNotice(fmt.Sprintf("Rows sent again: %d, for which an interrupted import got no acknowledgement, and which are not stored as it sent them.", resentCount))
	}
	return nil
}

// findOutcomes returns the outcome of each of rowsByKey. A row that is stored as it was sent counts as written. Any other
// is unknown, unless its baseline proves that the rows of its batch and shard, which commit together, were not written.
func (i *importer) findOutcomes(ctx context.Context, rowsByKey map[string]rowfile.Row) (map[string]rowOutcome, error) {
	outcomes := map[string]rowOutcome{}
	for chunk := range slices.Chunk(slices.Collect(maps.Keys(rowsByKey)), getLookupRowCount(i.collection)) {
		stored, err := i.target.Get(ctx, i.collection.Name, chunk, client.WithStrongConsistency(), client.WithExpectedID(i.collection.ID))
		if err != nil {
			return nil, err
		}
		for _, row := range stored.Rows {
			if sent := rowsByKey[row.Key].Row; row.Version >= sent.Version && areRowsEqual(row, sent, i.schema, i.space.Type) {
				outcomes[row.Key] = rowWritten
			}
		}
	}
	// The count follows the lookups, so it includes every write that they saw.
	count, err := i.countRows(ctx)
	if err != nil {
		return nil, err
	}
	type commitUnit struct{ batchIndex, shardIndex uint32 }
	differentKeys := map[commitUnit][]string{}
	for key := range rowsByKey {
		if outcomes[key] != rowWritten {
			unit := commitUnit{i.resumption.sentRows.findRow(key).batchIndex, shard.RouteKey(key, uint32(i.collection.ShardCount))}
			differentKeys[unit] = append(differentKeys[unit], key)
		}
	}
	current := newBaseline(count, i.collection.ShardCount)
	for unit, keys := range differentKeys {
		outcome := rowUnknown
		// The proof assumes that a batch writes all its rows or none.
		maySkipRows := i.options.Condition != "" || slices.ContainsFunc(keys, func(key string) bool { return rowsByKey[key].Version != 0 })
		if !maySkipRows && i.resumption.sentBatches[unit.batchIndex].baseline.provesUnwritten(current, unit.shardIndex, int64(len(keys))) {
			outcome = rowUnwritten
		}
		for _, key := range keys {
			if outcomes[key] = outcome; rowsByKey[key].Version != 0 && i.options.Condition == "" {
				// The collection itself skips the row if it was written before.
				outcomes[key] = rowUnwritten
			}
		}
	}
	return outcomes, nil
}
