package bulk

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
)

// A batch of an interrupted import can still be in transit. Each import therefore holds a lock on a file that names its
// producer, and closes the producers of the unlocked files before it reads or writes a row.
// docs/formats/import-checkpoint.md describes the files.

// producerCloser is the part of ImportTarget that fences interrupted imports.
type producerCloser interface {
	GetProducerID() [16]byte
	CloseProducer(ctx context.Context, collection, collectionID string, producerID [16]byte) error
}

func (i *importer) getProducerFilePrefix() string { return i.collection.ID + "-producer-" }

// runFenced calls write once no batch of an interrupted import into the collection can commit any more.
func (i *importer) runFenced(ctx context.Context, write func(context.Context) error) error {
	if i.options.CheckpointDirectory == "" {
		return write(ctx)
	}
	if err := i.closeInterruptedProducers(ctx); err != nil {
		return fmt.Errorf("stop the batches of an interrupted import: %w", err)
	}
	path := filepath.Join(i.options.CheckpointDirectory, fmt.Sprintf("%s%x", i.getProducerFilePrefix(), i.target.GetProducerID()))
	lock, err := createLockedFile(path)
	if err != nil {
		i.options.ReportNotice(fmt.Sprintf("After an interruption, wait 5 minutes before the next import, because the producer of this one cannot be saved: %v", err))
		return write(ctx)
	}
	defer lock.Close()
	if err := write(ctx); err != nil {
		return err
	}
	// A file that remains only costs the next import one call.
	_ = os.Remove(path)
	return nil
}

func (i *importer) closeInterruptedProducers(ctx context.Context) error {
	// No import has saved its producer in a missing or unusable directory.
	entries, _ := os.ReadDir(i.options.CheckpointDirectory)
	for _, entry := range entries {
		encodedID, hasPrefix := strings.CutPrefix(entry.Name(), i.getProducerFilePrefix())
		id, err := hex.DecodeString(encodedID)
		if ownID := i.target.GetProducerID(); !hasPrefix || err != nil || len(id) != len(ownID) || [16]byte(id) == ownID {
			continue
		}
		// Another import may remove the file at any time.
		if err := i.closeUnlockedProducer(ctx, filepath.Join(i.options.CheckpointDirectory, entry.Name()), [16]byte(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// closeUnlockedProducer does nothing if the import of the file at path still runs.
func (i *importer) closeUnlockedProducer(ctx context.Context, path string, producerID [16]byte) error {
	// The lock is shared, so a concurrent import does not take this one for the file's owner.
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if isLocked, err := lock.TryRLock(); !isLocked {
		return err
	}
	if err := i.closeProducer(ctx, producerID); err != nil {
		return err
	}
	return os.Remove(path)
}

func (i *importer) closeProducer(ctx context.Context, producerID [16]byte) error {
	return i.target.CloseProducer(ctx, i.collection.Name, i.collection.ID, producerID)
}

// createLockedFile creates a durable, empty file that is never visible at path without its lock.
func createLockedFile(path string) (*flock.Flock, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	lock := flock.New(path + ".new")
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	if err := errors.Join(os.Rename(lock.Path(), path), directory.Sync()); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}
