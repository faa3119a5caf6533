package bulk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"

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

// resumption is the result of comparing the input with the checkpoint.
type resumption struct {
	sentRows sentRows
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
	if i.options.CheckpointDirectory == "" || i.dataset.HasPipe() {
		return nil
	}
	skipsRows := i.options.SkipRowCount != nil
	i.checkpoint, err = openCheckpoint(i.options.CheckpointDirectory, i.collection.ID, i.dataset.InputIDs, skipsRows && i.skipRowCount == 0)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ENOTDIR) {
		i.options.ReportNotice(fmt.Sprintf("A repeat of this import will write every row again, because it cannot keep a checkpoint: %v", err))
		return nil
	}
	if err == nil && !skipsRows {
		i.resumption.sentRows, err = i.checkpoint.readSentRows()
	}
	if err != nil {
		return fmt.Errorf("open the checkpoint: %w", err)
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
		if areAllWritten = areAllWritten && isSent && sent.isAcknowledged; isSent {
			if sent.isInInput, sent.skipRowCount = true, r.comparedRowCount; !sent.isAcknowledged {
				unacknowledgedRows[row.Key] = row
			}
		}
		return nil
	})
	return unacknowledgedRows
}

// resolveUnacknowledgedRows finds out which of rowsByKey have committed. The rows of one batch and shard commit together,
// so they have if all are stored as sent, and are written now if none is. If only some are, then either the others were
// changed after the commit, or the equal ones are older than a batch that never committed. Only the user knows which.
func (i *importer) resolveUnacknowledgedRows(ctx context.Context, rowsByKey map[string]rowfile.Row) error {
	type commitUnit struct{ batchIndex, shardIndex uint32 }
	getCommitUnit := func(key string) commitUnit {
		return commitUnit{i.resumption.sentRows.findRow(key).batchIndex, shard.RouteKey(key, uint32(i.collection.ShardCount))}
	}
	keys := slices.Sorted(maps.Keys(rowsByKey))
	writtenChecksums, hasEqualRow := map[string]uint64{}, map[commitUnit]bool{}
	for chunk := range slices.Chunk(keys, getLookupRowCount(i.collection)) {
		stored, err := i.target.Get(ctx, i.collection.Name, chunk, client.WithStrongConsistency(), client.WithExpectedID(i.collection.ID))
		if err != nil {
			return fmt.Errorf("look up the unacknowledged rows of an interrupted import: %w", err)
		}
		for _, row := range stored.Rows {
			if sent := rowsByKey[row.Key]; areRowsEqual(row, sent.Row, i.schema, i.space.Type) {
				writtenChecksums[row.Key], hasEqualRow[getCommitUnit(row.Key)] = sent.Checksum, true
			}
		}
	}
	var ambiguousKeys []string
	for _, key := range keys {
		if _, isWritten := writtenChecksums[key]; isWritten {
			continue
		}
		isAmbiguous := hasEqualRow[getCommitUnit(key)]
		if isAmbiguous {
			ambiguousKeys = append(ambiguousKeys, key)
		}
		if isAmbiguous && i.options.UnacknowledgedRows == SkipUnacknowledgedRows {
			writtenChecksums[key] = rowsByKey[key].Checksum
		} else {
			// The row itself is written, but none of its key's earlier rows.
			i.resumption.sentRows.findRow(key).skipRowCount--
		}
	}
	if len(ambiguousKeys) > 0 && i.options.UnacknowledgedRows == "" {
		return fmt.Errorf("an interrupted import got no acknowledgement for a batch that is stored except for %d rows, such as %.64q; "+
			"if those were deleted or updated since, pass --unacknowledged-rows %s to leave them so, and otherwise pass --unacknowledged-rows %s",
			len(ambiguousKeys), ambiguousKeys[:min(len(ambiguousKeys), 5)], SkipUnacknowledgedRows, WriteUnacknowledgedRows)
	}
	if resentCount := len(keys) - len(writtenChecksums); resentCount > 0 {
		i.options.ReportNotice(fmt.Sprintf("Rows sent again: %d, for which an interrupted import got no acknowledgement, and which are not stored as it sent them.", resentCount))
	}
	if len(writtenChecksums) == 0 {
		return nil
	}
	return i.checkpoint.recordBatch(writtenChecksums, func() error { return nil })
}
