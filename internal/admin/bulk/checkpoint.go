package bulk

import (
	"encoding/json"
	"os"
	"path/filepath"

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
// changed file, and of all later ones, are written again. So is everything if the checkpoint is unreadable.
func (f checkpointFile) load() (start rowfile.Position, writtenRowCount int64) {
	var stored checkpoint
	content, err := os.ReadFile(f.path)
	if err != nil || json.Unmarshal(content, &stored) != nil || stored.Version != checkpointVersion {
		return rowfile.Position{}, 0
	}
	isUnchanged := func(fileCount int, fingerprint string) bool {
		return fingerprint != "" && fingerprint == f.dataset.GetFingerprint(fileCount)
	}
	switch {
	case isUnchanged(stored.FileStart.FileIndex+1, stored.Fingerprint):
		return stored.FileStart, stored.RowCount
	case isUnchanged(stored.FileStart.FileIndex, stored.EarlierFingerprint):
		return stored.FileStart, stored.FileStart.RowCount
	default:
		return rowfile.Position{}, 0
	}
}

func (f checkpointFile) save(fileStart rowfile.Position, writtenRowCount int64) error {
	if f.path == "" || f.dataset.GetFingerprint(1) == "" {
		return nil
	}
	content, err := json.Marshal(checkpoint{
		checkpointVersion, fileStart, writtenRowCount,
		f.dataset.GetFingerprint(fileStart.FileIndex), f.dataset.GetFingerprint(fileStart.FileIndex + 1),
	})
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
	if _, err := os.Stat(f.path); err != nil {
		return nil
	}
	return os.Remove(f.path)
}
