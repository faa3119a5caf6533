package rowfile

import (
	"context"
	"errors"
	"io"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// checksumStepSize bytes are hashed between two checks of the context.
const checksumStepSize = 64 << 20

var errFileChanged = errors.New("the file changed during the import")

// newDataFile gives a regular local file a checksum, because a write through a mapping, or a copy that preserves times,
// changes neither its size nor its modification time.
func newDataFile(ctx context.Context, files fileSystem, entry fileEntry) dataFile {
	file := dataFile{fileEntry: entry, files: files}
	if _, isLocal := files.(localFileSystem); isLocal && !file.isPipe() {
		file.getChecksum = sync.OnceValues(func() (uint64, error) { return file.readChecksum(ctx) })
	}
	return file
}

func (f dataFile) readChecksum(ctx context.Context) (uint64, error) {
	source, err := f.openUnchanged(ctx)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	return source.computeChecksum(ctx)
}

func (f inputFile) computeChecksum(ctx context.Context) (uint64, error) {
	digest := xxhash.New()
	for offset := int64(0); ctx.Err() == nil; offset += checksumStepSize {
		if size, err := io.Copy(digest, io.NewSectionReader(f, offset, checksumStepSize)); err != nil || size < checksumStepSize {
			return digest.Sum64(), err
		}
	}
	return 0, ctx.Err()
}

// openUnchanged is open, but fails unless the file is the version that was listed.
func (f dataFile) openUnchanged(ctx context.Context) (inputFile, error) {
	source, err := f.open(ctx)
	if err != nil || f.isPipe() {
		return source, err
	}
	current, err := f.files.getEntry(ctx, f.path)
	if err == nil && (current.version != f.version || current.size != f.size) {
		err = errFileChanged
	}
	if err != nil {
		source.Close()
		return inputFile{}, err
	}
	return source, nil
}

// visitUnchangedContent is visitContent, but then fails if the content differs from that of the file's first read.
func (f dataFile) visitUnchangedContent(ctx context.Context, visit func(inputFile) error) error {
	if f.getChecksum == nil {
		return f.visitContent(ctx, visit)
	}
	return f.visitContent(ctx, func(source inputFile) error {
		// The checksum precedes the first row, so that it reveals a change during any read of the file.
		if _, err := f.getChecksum(); err != nil {
			return err
		}
		if err := visit(source); err != nil {
			return err
		}
		return f.verifyChecksum(ctx, source)
	})
}

func (f dataFile) verifyChecksum(ctx context.Context, source inputFile) error {
	expected, err := f.getChecksum()
	if err != nil {
		return err
	}
	actual, err := source.computeChecksum(ctx)
	if err == nil && actual != expected {
		return errFileChanged
	}
	return err
}
