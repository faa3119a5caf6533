package bulk

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	keyHashSize = 8
	// checkpointEntrySize is the size of a key hash and a row checksum in checkpointRecord.Rows.
	checkpointEntrySize = keyHashSize + 8
)

// checkpointRecord is one line of a checkpoint: the start of an import, a batch before its insert, or that batch's outcome.
type checkpointRecord struct {
	Start   *client.CountResult `json:"start,omitempty"`
	BatchID uint64              `json:"batch_id,omitempty,string"`
	Rows    []byte              `json:"rows,omitempty"`
	// WrittenKeys and UnwrittenKeys hold key hashes. An outcome with neither means that the batch has written every row.
	WrittenKeys   []byte `json:"written_keys,omitempty"`
	UnwrittenKeys []byte `json:"unwritten_keys,omitempty"`
}

// sentRow is the last row that a checkpoint has for a key.
type sentRow struct {
	keyHash, checksum uint64
	// batchIndex counts the batches in the order of their records.
	batchIndex uint32
	outcome    rowOutcome
	// Resumption sets isInInput and skipRowCount. The key's rows among the first skipRowCount of the input are not written.
	isInInput    bool
	skipRowCount int64
}

// sentRows is sorted by keyHash.
type sentRows []sentRow

func (rows sentRows) findRow(key string) *sentRow {
	index, isFound := slices.BinarySearchFunc(rows, xxhash.Sum64String(key), func(row sentRow, keyHash uint64) int { return cmp.Compare(row.keyHash, keyHash) })
	if !isFound {
		return nil
	}
	return &rows[index]
}

// sentBatch is a batch that a checkpoint has.
type sentBatch struct {
	id       uint64
	baseline *baseline
}

// readSentRows returns the last row of each key that was or may have been written, and the batches by batchIndex.
// It ignores invalid lines, which an interrupted append leaves, and the repeated batches of merged checkpoints.
func (c *checkpoint) readSentRows(shardCount int) (sentRows, []sentBatch, error) {
	info, err := c.file.Stat()
	if err != nil {
		return nil, nil, err
	}
	rows := make(sentRows, 0, info.Size()*3/4/checkpointEntrySize)
	var batches []sentBatch
	// rowsByBatchID has an empty value once the batch has written every row.
	rowsByBatchID := map[uint64]sentRows{}
	latestBaseline := newBaseline(client.CountResult{}, shardCount)
	lines := bufio.NewScanner(io.NewSectionReader(c.file, 0, info.Size()))
	lines.Buffer(nil, int(info.Size())+1)
	for lines.Scan() {
		var record checkpointRecord
		if json.Unmarshal(lines.Bytes(), &record) != nil ||
			len(record.Rows)%checkpointEntrySize+len(record.WrittenKeys)%keyHashSize+len(record.UnwrittenKeys)%keyHashSize != 0 {
			continue
		}
		switch batchRows, isKnown := rowsByBatchID[record.BatchID]; {
		case record.Start != nil:
			latestBaseline = newBaseline(*record.Start, shardCount)
		case len(record.Rows) > 0 && isKnown:
		case len(record.Rows) > 0:
			// rows has room for every entry of the file, so rowsByBatchID keeps sharing its array.
			startIndex := len(rows)
			for entry := range slices.Chunk(record.Rows, checkpointEntrySize) {
				rows = append(rows, sentRow{
					keyHash: binary.LittleEndian.Uint64(entry), checksum: binary.LittleEndian.Uint64(entry[keyHashSize:]),
					batchIndex: uint32(len(batches)), outcome: rowUnknown,
				})
			}
			rowsByBatchID[record.BatchID], batches = rows[startIndex:], append(batches, sentBatch{record.BatchID, latestBaseline})
		case len(record.WrittenKeys)+len(record.UnwrittenKeys) > 0:
			batchRows.setOutcome(record.WrittenKeys, rowWritten)
			batchRows.setOutcome(record.UnwrittenKeys, rowUnwritten)
		case isKnown:
			for index, row := range batchRows {
				batchRows[index].outcome = rowWritten
				batches[row.batchIndex].baseline.addAcknowledgedRow(row.keyHash)
			}
			rowsByBatchID[record.BatchID] = nil
		}
	}
	rows = slices.DeleteFunc(rows, func(row sentRow) bool { return row.outcome == rowUnwritten })
	slices.SortFunc(rows, func(a, b sentRow) int {
		return cmp.Or(cmp.Compare(a.keyHash, b.keyHash), cmp.Compare(b.batchIndex, a.batchIndex))
	})
	return slices.CompactFunc(rows, func(a, b sentRow) bool { return a.keyHash == b.keyHash }), batches, lines.Err()
}

func (rows sentRows) setOutcome(keyHashes []byte, outcome rowOutcome) {
	isListed := map[uint64]bool{}
	for keyHash := range slices.Chunk(keyHashes, keyHashSize) {
		isListed[binary.LittleEndian.Uint64(keyHash)] = true
	}
	for index, row := range rows {
		if isListed[row.keyHash] {
			rows[index].outcome = outcome
		}
	}
}

// recordBatch durably records the rows of checksumsByKey as sent, calls write, and records its outcome.
// Concurrent calls must not share a key.
func (c *checkpoint) recordBatch(checksumsByKey map[string]uint64, write func() (batchOutcome, error)) error {
	if c == nil {
		_, err := write()
		return err
	}
	record := checkpointRecord{BatchID: rand.Uint64()}
	for key, checksum := range checksumsByKey {
		record.Rows = binary.LittleEndian.AppendUint64(record.Rows, xxhash.Sum64String(key))
		record.Rows = binary.LittleEndian.AppendUint64(record.Rows, checksum)
	}
	if err := c.appendRecord(record); err != nil {
		return err
	}
	if err := c.file.Sync(); err != nil {
		return err
	}
	outcome, err := write()
	if err == nil && outcome == nil {
		return c.appendRecord(checkpointRecord{BatchID: record.BatchID})
	}
	recordErr := c.recordOutcome(record.BatchID, outcome)
	return cmp.Or(err, recordErr)
}

// recordOutcome records the keys of a batch whose outcome is known.
func (c *checkpoint) recordOutcome(batchID uint64, outcome batchOutcome) error {
	record := checkpointRecord{BatchID: batchID}
	for key, keyOutcome := range outcome {
		switch keyOutcome {
		case rowWritten:
			record.WrittenKeys = binary.LittleEndian.AppendUint64(record.WrittenKeys, xxhash.Sum64String(key))
		case rowUnwritten:
			record.UnwrittenKeys = binary.LittleEndian.AppendUint64(record.UnwrittenKeys, xxhash.Sum64String(key))
		case rowUnknown:
		}
	}
	if len(record.WrittenKeys)+len(record.UnwrittenKeys) == 0 {
		return nil
	}
	return c.appendRecord(record)
}

// appendRecord starts with the line end, which separates the record from a truncated one.
func (c *checkpoint) appendRecord(record checkpointRecord) error {
	line, err := json.Marshal(record)
	if err == nil {
		_, err = c.file.Write(append([]byte("\n"), line...))
	}
	return err
}
