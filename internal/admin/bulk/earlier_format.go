package bulk

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
)

// A checkpoint of release 7578b9bf lacks three facts:
//
//   - Its conversion is unknown, so a changed row is ambiguous. adoptEarlierRows ends that for the rows that a repeat has found.
//   - It lists declined rows as written, under an unknown condition. findOutcomes decides those by the stored rows.
//   - It omits the rows that another row of their batch has replaced. skipReplacedRows finds those in the input.
//     An omitted row can match an equal row of a later batch, so an unmatched row that equals the key's latest one is never written
//     without a flag: see matchRow and mayRepeatLatestRow.

// hasEarlierFormat reports whether release 7578b9bf wrote the checkpoint, which then has no header.
func (r *earlierRun) hasEarlierFormat() bool { return !strings.HasSuffix(r.path, checkpointSuffix) }

// newRow is an input row that no checkpoint has.
type newRow struct {
	index   int64
	version uint64
}

// omitsReplacedRows reports whether the batch of sent can have had other rows of its key that the checkpoint lacks.
// A batch with a condition had none, but the checkpoint does not record the condition.
func (c *comparison) omitsReplacedRows(sent sentRow) bool {
	return c.batches[sent.batchIndex].run.hasEarlierFormat()
}

// mayRepeatLatestRow reports whether row, which has no match, equals the latest of keyRows, and release 7578b9bf has sent any of those.
func (c *comparison) mayRepeatLatestRow(keyRows []sentRow, row rowfile.Row) bool {
	return slices.ContainsFunc(keyRows, func(sent sentRow) bool { return sent.isLatestWithChecksum(row.Checksum) }) &&
		slices.ContainsFunc(keyRows, func(sent sentRow) bool { return c.omitsReplacedRows(sent) || c.batches[sent.batchIndex].isAdoption })
}

// skipReplacedRows makes the key's new rows so far known if row, for which omitsReplacedRows holds, replaces all of them.
func (c *comparison) skipReplacedRows(keyHash uint64, state *keyState, row rowfile.Row) {
	if row.Version > c.replacingVersions[keyHash] {
		c.replacingVersions[keyHash] = row.Version
	}
	newRows := c.replaceableRows[keyHash]
	if slices.ContainsFunc(newRows, func(other newRow) bool { return other.version > row.Version || other.version == 0 && row.Version != 0 }) {
		return
	}
	for _, other := range newRows {
		c.isRowKnown[other.index] = true
	}
	delete(c.replaceableRows, keyHash)
	state.hasNewRow, state.hasNewUnversionedRow = false, false
}

// adoptEarlierRows records that this run's conversion yields each row of the earlier format that is the input's only row of its key.
// It needs no sync, because a lost line only leaves the conversion unknown.
func (i *importer) adoptEarlierRows() error {
	c := &i.comparison
	var entries []byte
	for index, state := range c.keyStates {
		if c.readErr != nil || state.previousOffset == 0 || state.hasSeveralRows {
			continue
		}
		if sent := c.rows[index+int(state.previousOffset)-1]; c.isAdoptable(sent) {
			entries = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(entries, sent.keyHash), sent.checksum)
		}
	}
	for chunk := range slices.Chunk(entries, maxBatchSize) {
		i.hasUnrecordedInput = true
		if err := appendLine(i.checkpoint.file, checkpointRecord{AdoptedRows: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// isAdoptable reports whether row has the earlier format, and no longer needs its batch for an outcome.
func (s *sentRows) isAdoptable(row sentRow) bool {
	return row.outcome != rowUnknown && !row.needsLookup && !row.isUnproven && s.batches[row.batchIndex].run.hasEarlierFormat()
}

// applyAdoption moves those of keyRows that equal adopted to its batch. They keep their order, because they were not sent again.
func (s *sentRows) applyAdoption(keyRows []sentRow, adopted sentRow) {
	for index, row := range keyRows {
		if row.checksum == adopted.checksum && s.isAdoptable(row) {
			keyRows[index].batchIndex = adopted.batchIndex
		}
	}
}
