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
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
)

// A batch of an interrupted import can still be in transit, so each import closes the producers of those before it writes a
// row. It finds them by their importRecord, and at once by a local file that names the producer and is no longer locked.
// docs/formats/import-checkpoint.md describes both.

// producerCloser is the part of ImportTarget that fences interrupted imports.
type producerCloser interface {
	GetProducerID() [16]byte
	CloseProducer(ctx context.Context, collection, collectionID string, producerID [16]byte) error
	RecordImport(ctx context.Context, request *veclogv1.RecordImportRequest) (*veclogv1.RecordImportResponse, error)
}

func (i *importer) getProducerFilePrefix() string { return i.collection.ID + "-producer-" }

// runFenced calls write once no batch of an interrupted import into the collection can commit any more.
func (i *importer) runFenced(ctx context.Context, write func(context.Context) error) error {
	isRunning, err := i.closeInterruptedProducers(ctx)
	if err != nil {
		return fmt.Errorf("stop the batches of an interrupted import: %w", err)
	}
	var lockErr error
	if i.options.CheckpointDirectory != "" {
		path := filepath.Join(i.options.CheckpointDirectory, fmt.Sprintf("%s%x", i.getProducerFilePrefix(), i.target.GetProducerID()))
		var lock *flock.Flock
		if lock, lockErr = createLockedFile(path); lockErr == nil {
			defer lock.Close()
			defer func() {
				// A file that remains only costs the next import one call.
				if !i.hasUnfencedWrites {
					_ = os.Remove(path)
				}
			}()
		}
	}
	others, endRecord, err := i.startRecord(ctx)
	if err != nil {
		return err
	}
	defer endRecord()
	if lockErr != nil && i.record == nil {
		i.options.ReportNotice(fmt.Sprintf("After an interruption, wait 5 minutes before the next import, because the producer of this one cannot be saved: %v", lockErr))
	}
	if err := i.closeSilentProducers(ctx, others, isRunning); err != nil {
		return fmt.Errorf("stop the batches of an interrupted import: %w", err)
	}
	err = write(ctx)
	if failure, _ := errors.AsType[*client.Error](err); failure != nil && failure.Code == codes.FailedPrecondition && i.record != nil {
		err = fmt.Errorf("%w\nAn import that starts stops any other that is paused, or cannot reach the meta nodes through its gateways, for %v.", err, missedRenewalLimit*recordInterval) //nolint:staticcheck // The error is a paragraph.
	}
	return err
}

// closeInterruptedProducers reports for each local file whether its import runs.
func (i *importer) closeInterruptedProducers(ctx context.Context) (isRunning map[[16]byte]bool, _ error) {
	isRunning = map[[16]byte]bool{}
	// No import has saved its producer in a missing or unusable directory.
	entries, _ := os.ReadDir(i.options.CheckpointDirectory)
	for _, entry := range entries {
		encodedID, hasPrefix := strings.CutPrefix(entry.Name(), i.getProducerFilePrefix())
		id, err := hex.DecodeString(encodedID)
		if ownID := i.target.GetProducerID(); !hasPrefix || err != nil || len(id) != len(ownID) || [16]byte(id) == ownID {
			continue
		}
		// Another import may remove the file at any time.
		if runs, err := i.closeUnlockedProducer(ctx, filepath.Join(i.options.CheckpointDirectory, entry.Name()), [16]byte(id)); err == nil {
			isRunning[[16]byte(id)] = runs
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return isRunning, nil
}

// closeUnlockedProducer does nothing if the import of the file at path still runs.
func (i *importer) closeUnlockedProducer(ctx context.Context, path string, producerID [16]byte) (isRunning bool, _ error) {
	// The lock is shared, so a concurrent import does not take this one for the file's owner.
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if isLocked, err := lock.TryRLock(); !isLocked {
		return true, err
	}
	if err := i.closeProducer(ctx, producerID); err != nil {
		return false, err
	}
	return false, os.Remove(path)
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
