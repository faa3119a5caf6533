package bulk

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"
	"github.com/google/renameio/v2"

	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
)

const checkpointVersion = 1

// checkpoint states that the first RowCount rows of a dataset are written. docs/formats/import-checkpoint.md describes it.
type checkpoint struct {
	Version   int              `json:"version"`
	FileStart rowfile.Position `json:"file_start"`
	RowCount  int64            `json:"row_count"`
	// EarlierFingerprint covers the files before FileStart. Fingerprint also covers the file at it.
	EarlierFingerprint string `json:"earlier_fingerprint"`
	Fingerprint        string `json:"fingerprint"`
	// KeyChecksum covers the keys of the written rows of the file at FileStart.
	KeyChecksum uint64 `json:"key_checksum,string"`
	// SentFileCount is zero unless unacknowledged rows with keys of their own may be written. They are from the files
	// before that index, which SentFingerprint covers.
	SentFileCount   int    `json:"sent_file_count"`
	SentFingerprint string `json:"sent_fingerprint"`
}

// checkpointFile lets an import continue after an interruption. With an empty path it stores nothing.
type checkpointFile struct {
	path    string
	dataset *rowfile.Dataset
}

func newCheckpointFile(directory, collectionID string, dataset *rowfile.Dataset) checkpointFile {
	if directory == "" {
		return checkpointFile{}
	}
	return checkpointFile{filepath.Join(directory, collectionID+"-"+dataset.GetID()+".json"), dataset}
}

// load returns the file at which to continue, and the number of the dataset's rows that need no write. Rows of a
// changed file, and of all later ones, are written again. So is everything if the checkpoint is unreadable, or if the
// file's former content may have replaced rows of earlier files that its new content does not.
func (f checkpointFile) load(ctx context.Context) checkpoint {
	var stored checkpoint
	content, err := os.ReadFile(f.path)
	if err != nil || json.Unmarshal(content, &stored) != nil || stored.Version != checkpointVersion {
		return checkpoint{}
	}
	isUnchanged := func(fileCount int, fingerprint string) bool {
		return fingerprint != "" && fingerprint == f.dataset.GetFingerprint(fileCount)
	}
	switch {
	// The written rows are read again, and ReadRows also opens later files, which would drain a pipe.
	case f.dataset.HasPipe() || !isUnchanged(stored.SentFileCount, stored.SentFingerprint):
		return checkpoint{}
	case isUnchanged(stored.FileStart.FileIndex+1, stored.Fingerprint):
	case isUnchanged(stored.FileStart.FileIndex, stored.EarlierFingerprint) && (!stored.FileStart.HasKeys || f.hasSameKeys(ctx, stored)):
		stored.RowCount = stored.FileStart.RowCount
	default:
		return checkpoint{}
	}
	return stored
}

// hasSameKeys reports whether the file at stored.FileStart still begins with the keys that were written from it.
func (f checkpointFile) hasSameKeys(ctx context.Context, stored checkpoint) bool {
	var keyChecksum uint64
	rowCount := stored.FileStart.RowCount
	_ = f.dataset.ReadRows(ctx, stored.FileStart, nil, func(row rowfile.Row) error {
		if rowCount, keyChecksum = rowCount+1, extendKeyChecksum(keyChecksum, row.Key); rowCount >= stored.RowCount {
			return io.EOF
		}
		return nil
	})
	return rowCount == stored.RowCount && keyChecksum == stored.KeyChecksum
}

func extendKeyChecksum(checksum uint64, key string) uint64 {
	digest := xxhash.NewWithSeed(checksum)
	_, _ = digest.WriteString(key) // Never fails.
	return digest.Sum64()
}

// save completes the version and the fingerprints of state.
func (f checkpointFile) save(state checkpoint) error {
	if f.path == "" || f.dataset.GetFingerprint(1) == "" {
		return nil
	}
	state.Version, state.SentFingerprint = checkpointVersion, f.dataset.GetFingerprint(state.SentFileCount)
	state.EarlierFingerprint, state.Fingerprint = f.dataset.GetFingerprint(state.FileStart.FileIndex), f.dataset.GetFingerprint(state.FileStart.FileIndex+1)
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(f.path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(f.path, content, 0o600)
}

// remove fails only if a checkpoint remains, which would make the next import skip rows.
func (f checkpointFile) remove() error {
	err := os.Remove(f.path)
	if _, statErr := os.Stat(f.path); statErr != nil {
		return nil
	}
	return err
}
