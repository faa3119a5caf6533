package bulk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

var errCheckpointLocked = errors.New("another import of this input is running on this machine; repeat the command after it has ended")

// checkpoint is an append-only file of the batches that imports of the same inputs have sent to one collection.
// docs/formats/import-checkpoint.md describes it. A nil checkpoint stores nothing.
//
// It is locked while it is open, because an import reads it only once, and would send the rows of a concurrent one again.
type checkpoint struct{ file *os.File }

// openCheckpoint opens one checkpoint that holds the records of all inputIDs. It links the file to the name of each
// input, so that a shell's pattern finds it after files have been added or removed.
func openCheckpoint(directory, collectionID string, inputIDs []string, startsEmpty bool) (*checkpoint, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	var paths []string
	var existingFiles []fs.FileInfo
	for _, inputID := range inputIDs {
		path := filepath.Join(directory, collectionID+"-"+inputID+".jsonl")
		paths = append(paths, path)
		switch info, err := os.Stat(path); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return nil, err
		case startsEmpty:
			if err := os.Remove(path); err != nil {
				return nil, err
			}
		case !slices.ContainsFunc(existingFiles, func(other fs.FileInfo) bool { return os.SameFile(info, other) }):
			existingFiles = append(existingFiles, info)
		}
	}
	// The last entry of a key counts, so the latest file comes last.
	slices.SortStableFunc(existingFiles, func(a, b fs.FileInfo) int { return a.ModTime().Compare(b.ModTime()) })
	path := paths[0]
	if len(existingFiles) > 0 {
		path, existingFiles = filepath.Join(directory, existingFiles[0].Name()), existingFiles[1:]
	}
	c, err := lockCheckpoint(path)
	if err != nil {
		return nil, err
	}
	for _, other := range existingFiles {
		if err := c.appendCheckpoint(filepath.Join(directory, other.Name())); err != nil {
			c.close()
			return nil, err
		}
	}
	for _, otherPath := range paths {
		// The file system may lack hard links. A repeat with the same inputs needs none.
		if err := os.Link(path, otherPath); errors.Is(err, fs.ErrExist) && len(existingFiles) > 0 {
			replaceWithLink(otherPath, path)
		}
	}
	return c, nil
}

// findOtherCollectionID returns the ID of a collection with a checkpoint for one of inputIDs, unless collectionID has one for that input too.
func findOtherCollectionID(directory, collectionID string, inputIDs []string) string {
	entries, _ := os.ReadDir(directory) // openCheckpoint reports a directory that is unusable.
	collectionIDsByInput := map[string][]string{}
	for _, entry := range entries {
		id, inputID, _ := strings.Cut(strings.TrimSuffix(entry.Name(), ".jsonl"), "-")
		collectionIDsByInput[inputID] = append(collectionIDsByInput[inputID], id)
	}
	for _, inputID := range inputIDs {
		if ids := collectionIDsByInput[inputID]; len(ids) > 0 && !slices.Contains(ids, collectionID) {
			return ids[0]
		}
	}
	return ""
}

// replaceWithLink ignores failures, after which the next import of both inputs only merges their checkpoints again.
func replaceWithLink(path, targetPath string) {
	temporaryPath := path + ".link"
	if os.Link(targetPath, temporaryPath) == nil {
		_ = os.Rename(temporaryPath, path)
	}
	// A rename between two links of one file leaves both.
	_ = os.Remove(temporaryPath)
}

func lockCheckpoint(path string) (*checkpoint, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// Any other error means that the file system has no locks.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, errors.Join(errCheckpointLocked, file.Close())
	}
	return &checkpoint{file}, nil
}

// appendCheckpoint durably appends the records of the checkpoint at path.
func (c *checkpoint) appendCheckpoint(path string) error {
	other, err := lockCheckpoint(path)
	if err != nil {
		return err
	}
	defer other.close()
	if _, err := io.Copy(c.file, other.file); err != nil {
		return fmt.Errorf("merge %s: %w", path, err)
	}
	return c.file.Sync()
}

func (c *checkpoint) close() {
	if c != nil {
		_ = c.file.Close() // A lost acknowledgement only costs the next import a lookup.
	}
}
