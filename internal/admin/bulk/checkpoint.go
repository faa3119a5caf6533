package bulk

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	checkpointSuffix = ".run.jsonl"
	keyHashSize      = 8
	// checkpointEntrySize is the size of a key hash and a row checksum in checkpointRecord.Rows.
	checkpointEntrySize = keyHashSize + 8
)

// runHeader describes one run of the command.
type runHeader struct {
	CollectionID string `json:"collection_id"`
	// StartTime orders runs. It follows that of each parent, even if the clock does not.
	StartTime time.Time `json:"start_time"`
	// Parents are the checkpoint files of the earlier runs that this one continues. See earlierRun.isProven.
	Parents         []string `json:"parents,omitempty"`
	UnprovenParents []string `json:"unproven_parents,omitempty"`
	// IsInHistory is false if the cluster kept no import history.
	IsInHistory bool   `json:"is_in_history"`
	Condition   string `json:"condition,omitempty"`
	Conversion  uint64 `json:"conversion,string"`
	// FingerprintsHash covers all fingerprints of the run.
	FingerprintsHash   uint64        `json:"fingerprints_hash,string"`
	TombstoneRetention time.Duration `json:"tombstone_retention_ns,omitempty"`
}

// checkpointRecord is one line of a checkpoint: the start of its run, a batch before its insert, or that batch's outcome.
type checkpointRecord struct {
	Run     *runHeader          `json:"run,omitempty"`
	Start   *client.CountResult `json:"start,omitempty"`
	BatchID uint64              `json:"batch_id,omitempty,string"`
	// Rows has the entry of each inserted row. UnsentRows has those that share their outcome without being inserted.
	Rows       []byte `json:"rows,omitempty"`
	UnsentRows []byte `json:"unsent_rows,omitempty"`
	// AdoptedRows, which has its own line, holds the entries of adoptEarlierRows.
	AdoptedRows []byte `json:"adopted_rows,omitempty"`
	// These hold key hashes. An outcome with none of them means that the batch has written every row.
	WrittenKeys   []byte `json:"written_keys,omitempty"`
	DeclinedKeys  []byte `json:"declined_keys,omitempty"`
	UnwrittenKeys []byte `json:"unwritten_keys,omitempty"`
	// IsExact is false in the outcomes of release 7578b9bf, whose WrittenKeys include the declined ones.
	IsExact bool `json:"is_exact,omitempty"`
}

func appendEntry(entries []byte, key string, checksum uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(entries, xxhash.Sum64String(key)), checksum)
}

// checkpoint is the append-only file of the batches of one run. docs/formats/import-checkpoint.md describes it.
// A nil checkpoint stores nothing.
type checkpoint struct{ file *os.File }

func formatCheckpointName(runID uint64) string {
	return fmt.Sprintf("%016x%s", runID, checkpointSuffix)
}

// createCheckpoint locks the new file until it is closed, by which other imports see that its run has not ended.
func createCheckpoint(directory string, runID uint64) (*checkpoint, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, formatCheckpointName(runID)), os.O_WRONLY|os.O_APPEND|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_EX) // It fails only if the file system has no locks.
	return &checkpoint{file}, nil
}

// isCheckpointLocked reports whether the run of the checkpoint at path is still running.
func isCheckpointLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB), syscall.EWOULDBLOCK)
}

// recordBatch durably records the rows of b as sent, calls write, and records its outcome. Concurrent calls must not share a key.
func (c *checkpoint) recordBatch(b *batch, write func() (batchOutcome, error)) error {
	if c == nil {
		_, err := write()
		return err
	}
	record := checkpointRecord{BatchID: rand.Uint64(), UnsentRows: b.replacedEntries}
	for key, checksum := range b.checksumsByKey {
		record.Rows = appendEntry(record.Rows, key, checksum)
	}
	if err := appendLine(c.file, record); err != nil {
		return err
	}
	if err := c.file.Sync(); err != nil {
		return err
	}
	outcome, err := write()
	if err == nil && outcome == nil {
		return appendLine(c.file, checkpointRecord{BatchID: record.BatchID})
	}
	return cmp.Or(err, recordOutcome(c.file, record.BatchID, outcome))
}

// recordSkippedRows durably records rows that the user has declared as written.
func (c *checkpoint) recordSkippedRows(entries []byte) error {
	if c == nil || len(entries) == 0 {
		return nil
	}
	batchID := rand.Uint64()
	if err := appendLine(c.file, checkpointRecord{BatchID: batchID, UnsentRows: entries}); err != nil {
		return err
	}
	if err := appendLine(c.file, checkpointRecord{BatchID: batchID}); err != nil {
		return err
	}
	return c.file.Sync()
}

// recordOutcome appends the keys of a batch whose outcome is known to the checkpoint that has the batch.
func recordOutcome(file *os.File, batchID uint64, outcome batchOutcome) error {
	keyHashes := map[rowOutcome][]byte{}
	for key, keyOutcome := range outcome {
		if keyOutcome != rowUnknown {
			keyHashes[keyOutcome] = binary.LittleEndian.AppendUint64(keyHashes[keyOutcome], xxhash.Sum64String(key))
		}
	}
	if len(keyHashes) == 0 {
		return nil
	}
	return appendLine(file, checkpointRecord{
		BatchID: batchID, IsExact: true,
		WrittenKeys: keyHashes[rowWritten], DeclinedKeys: keyHashes[rowDeclined], UnwrittenKeys: keyHashes[rowUnwritten],
	})
}

// appendLine starts with the line end, which separates the JSON of value from a truncated line.
func appendLine(file *os.File, value any) error {
	line, err := json.Marshal(value)
	if err == nil {
		_, err = file.Write(append([]byte("\n"), line...))
	}
	return err
}
