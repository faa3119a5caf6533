package rowfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"github.com/cespare/xxhash/v2"
)

// dataFile is one file of a dataset.
type dataFile struct {
	fileEntry
	fileType
	files fileSystem
	// name identifies the file in messages. It is empty if the file is the only input.
	name            string
	partitionValues map[string]partitionValue
	// mayBeEarlierExport is set only if the file has an outer partition.
	mayBeEarlierExport bool
	// getChecksum hashes the content at its first call. It is nil for a pipe, and for an object, whose version is its ETag.
	getChecksum func() (uint64, error)
}

// inputFile is an open dataFile.
type inputFile struct {
	*os.File
	size        int64
	compression *compression
	// copyDigest covers the bytes that were written to a temporary copy. It is nil for any other file.
	copyDigest *xxhash.Digest
}

func (f inputFile) verifyCopy(ctx context.Context) error {
	if f.copyDigest == nil {
		return nil
	}
	actual, err := f.computeChecksum(ctx)
	if expected := f.copyDigest.Sum64(); err == nil && actual != expected {
		return fmt.Errorf("the temporary copy in %q is corrupt: its checksum is %x, expected %x; repeat the import", os.TempDir(), actual, expected)
	}
	return err
}

// openContent returns the decompressed bytes from the file's offset.
func (f inputFile) openContent() (io.ReadCloser, error) {
	if f.compression == nil {
		return io.NopCloser(f), nil
	}
	return f.compression.newReader(f)
}

// verifyCompressedContent reads to the checksum at the end, so that no row of a corrupt file is written.
func (f inputFile) verifyCompressedContent() error {
	content, err := f.compression.newReader(io.NewSectionReader(f, 0, f.size))
	if err == nil {
		defer content.Close()
		_, err = io.Copy(io.Discard, content)
	}
	if f.size == 0 {
		// The zstd library accepts input without a frame.
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("the file is truncated, corrupt or not compressed as its extension says: %w", err)
	}
	return nil
}

func (f dataFile) isPipe() bool { return f.version == "" }

func (f dataFile) open(ctx context.Context) (source inputFile, err error) {
	content, err := f.files.openFile(ctx, f.path)
	if err != nil {
		return inputFile{}, err
	}
	if file, isLocal := content.(*os.File); isLocal && (f.isSequential || !f.isPipe()) {
		return inputFile{File: file, size: f.size, compression: f.compression}, nil
	}
	defer content.Close()
	source, err = copyToTemporaryFile(content)
	source.compression = f.compression
	return source, err
}

// visitContent converts panics, which the Arrow library raises for invalid offsets and a mapped file raises if it shrinks.
func (f dataFile) visitContent(ctx context.Context, visit func(inputFile) error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the file is corrupt: %v", cause)
		}
		if err != nil && f.name != "" {
			err = fmt.Errorf("%s: %w", f.name, err)
		}
	}()
	source, err := f.openUnchanged(ctx)
	if err != nil {
		return err
	}
	defer source.Close()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	if err := source.verifyCopy(ctx); err != nil {
		return err
	}
	if err := visit(source); err != nil {
		return err
	}
	// The first verification may have read only the page cache.
	return source.verifyCopy(ctx)
}

func (f dataFile) countFileRows(ctx context.Context, options ReadOptions) (rowCount int64, err error) {
	if f.isPipe() {
		return 0, errors.New("input without keys is read twice, so it must be a regular file")
	}
	err = f.visitContent(ctx, func(source inputFile) (err error) {
		rowCount, err = f.countRows(source, options)
		return err
	})
	return rowCount, err
}

func (f dataFile) readFileRows(ctx context.Context, options ReadOptions, handleRow func(Row) error) error {
	options.partitionValues = f.partitionValues
	return f.visitUnchangedContent(ctx, func(source inputFile) error {
		if f.compression != nil && !f.isPipe() {
			if err := source.verifyCompressedContent(); err != nil {
				return err
			}
		}
		return f.readRows(source, options, func(row Row) (err error) {
			if options.VectorBytes != "" {
				if row.Vector, err = decodeVectorBytes(row.Vector, options.VectorBytes); err != nil {
					return fmt.Errorf("%s: %w", row.Location, err)
				}
			}
			if options.VersionColumn != "" && row.Version == 0 {
				return fmt.Errorf("%s: the row has no version in the column %q of --version-column", row.Location, options.VersionColumn)
			}
			row.Location.File = f.name
			return handleRow(row)
		})
	})
}
