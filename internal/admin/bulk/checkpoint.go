package bulk

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// checkpointEntrySize is the size of a key hash and a row checksum in checkpointRecord.Rows.
const checkpointEntrySize = 16

// checkpoint is an append-only file of the batches that imports of the same inputs have sent to one collection.
// docs/formats/import-checkpoint.md describes it. A nil checkpoint stores nothing.
type checkpoint struct{ file *os.File }

// checkpointRecord is one line of a checkpoint. With Rows it precedes the batch's insert, and without them it follows
// the acknowledgement.
type checkpointRecord struct {
	BatchID uint64 `json:"batch_id,string"`
	Rows    []byte `json:"rows,omitempty"`
}

// sentRow is the last row that a checkpoint has for a key.
type sentRow struct {
	keyHash, checksum uint64
	// batchIndex counts the batches in the order of their records.
	batchIndex     uint32
	isAcknowledged bool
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

// openCheckpoint opens the checkpoint of the first of inputIDs that has one, or else creates one. It links the file to
// the names of the other inputs, so that a shell's pattern finds it after files have been added or removed.
func openCheckpoint(directory, collectionID string, inputIDs []string, startsEmpty bool) (*checkpoint, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	var paths []string
	for _, inputID := range inputIDs {
		path := filepath.Join(directory, collectionID+"-"+inputID+".jsonl")
		if paths = append(paths, path); startsEmpty {
			if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
	}
	path := paths[max(0, slices.IndexFunc(paths, func(path string) bool {
		_, err := os.Stat(path)
		return err == nil
	}))]
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for _, otherPath := range paths {
		// The name may exist, or the file system may lack hard links. A repeat with the same inputs needs none.
		_ = os.Link(path, otherPath)
	}
	return &checkpoint{file}, nil
}

func (c *checkpoint) close() {
	if c != nil {
		_ = c.file.Close() // A lost acknowledgement only costs the next import a lookup.
	}
}

// readSentRows ignores invalid lines, which an interrupted append leaves.
func (c *checkpoint) readSentRows() (sentRows, error) {
	if c == nil {
		return nil, nil
	}
	info, err := c.file.Stat()
	if err != nil {
		return nil, err
	}
	rows := make(sentRows, 0, info.Size()*3/4/checkpointEntrySize)
	pendingRows := map[uint64]sentRows{}
	lines := bufio.NewScanner(io.NewSectionReader(c.file, 0, info.Size()))
	lines.Buffer(nil, int(info.Size())+1)
	for batchIndex := uint32(0); lines.Scan(); batchIndex++ {
		var record checkpointRecord
		if json.Unmarshal(lines.Bytes(), &record) != nil || len(record.Rows)%checkpointEntrySize != 0 {
			continue
		}
		if len(record.Rows) == 0 {
			for index := range pendingRows[record.BatchID] {
				pendingRows[record.BatchID][index].isAcknowledged = true
			}
			delete(pendingRows, record.BatchID)
			continue
		}
		// rows has room for every entry of the file, so pendingRows keeps sharing its array.
		startIndex := len(rows)
		for entry := range slices.Chunk(record.Rows, checkpointEntrySize) {
			rows = append(rows, sentRow{keyHash: binary.LittleEndian.Uint64(entry), checksum: binary.LittleEndian.Uint64(entry[8:]), batchIndex: batchIndex})
		}
		pendingRows[record.BatchID] = rows[startIndex:]
	}
	slices.SortFunc(rows, func(a, b sentRow) int {
		return cmp.Or(cmp.Compare(a.keyHash, b.keyHash), cmp.Compare(b.batchIndex, a.batchIndex))
	})
	return slices.CompactFunc(rows, func(a, b sentRow) bool { return a.keyHash == b.keyHash }), lines.Err()
}

// recordBatch durably records the rows of checksumsByKey as sent, calls write, and records a success as their
// acknowledgement. Concurrent calls must not share a key.
func (c *checkpoint) recordBatch(checksumsByKey map[string]uint64, write func() error) error {
	if c == nil {
		return write()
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
	if err := write(); err != nil {
		return err
	}
	return c.appendRecord(checkpointRecord{BatchID: record.BatchID})
}

// appendRecord starts with the line end, which separates the record from a truncated one.
func (c *checkpoint) appendRecord(record checkpointRecord) error {
	line, err := json.Marshal(record)
	if err == nil {
		_, err = c.file.Write(append([]byte("\n"), line...))
	}
	return err
}
