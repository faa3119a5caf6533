package rowfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Dataset is a sequence of files.
type Dataset struct {
	// Name is the input as the user knows it, or empty if there are several.
	Name string
	// MetadataFiles are the files among the inputs that hold no rows, and are skipped.
	MetadataFiles []string
	files         []dataFile
	options       ReadOptions
	// id identifies the inputs and options, whatever their content.
	id [sha256.Size]byte
	// fingerprints[i] identifies the content of the first i files. It ends at the first pipe.
	fingerprints [][sha256.Size]byte
}

// Position is the start of a file in a Dataset. Its zero value is the start of the first.
type Position struct {
	FileIndex int `json:"file_index"`
	// RowCount rows precede the file. HasKeys reports whether they had keys of their own.
	RowCount int64 `json:"row_count"`
	HasKeys  bool  `json:"has_keys"`
}

// OpenDataset lists the files of inputs. Each is a file, a directory or a glob, local or below an s3:// URL, or StandardInput.
func OpenDataset(ctx context.Context, inputs []string, options ReadOptions) (*Dataset, error) {
	d := &Dataset{options: options, id: extendHash([sha256.Size]byte{}, options)}
	for _, input := range inputs {
		files, inputPath, err := openFileSystem(input)
		if err != nil {
			return nil, err
		}
		if len(inputs) == 1 {
			d.Name = files.formatPath(inputPath)
		}
		if err := d.addInput(ctx, files, inputPath); err != nil {
			return nil, fmt.Errorf("%s: %w", files.formatPath(inputPath), err)
		}
	}
	return d, d.computeFingerprints(ctx)
}

func (d *Dataset) addInput(ctx context.Context, files fileSystem, inputPath string) error {
	entries, directory, err := findFiles(ctx, files, inputPath)
	if err != nil {
		return err
	}
	if err := checkOutsideTables(ctx, files, directory, entries); err != nil {
		return err
	}
	entries, metadataFiles, err := separateMetadataFiles(ctx, files, entries, d.options)
	if err != nil {
		return err
	}
	for _, entry := range metadataFiles {
		d.MetadataFiles = append(d.MetadataFiles, files.formatPath(entry.path))
	}
	absolutePath, err := files.getAbsolutePath(inputPath)
	if err != nil {
		return err
	}
	d.id = extendHash(d.id, files.formatPath(absolutePath))
	partitions, err := newPartitionReader(files, directory)
	if err != nil {
		return err
	}
	getRelativePath := func(entry fileEntry) string {
		return strings.TrimPrefix(entry.path, strings.TrimSuffix(path.Clean(directory), "/")+"/")
	}
	firstExtension, _ := splitExtensions(entries[0].path)
	for _, entry := range entries {
		if extension, _ := splitExtensions(entry.path); extension != firstExtension {
			return fmt.Errorf("the directory holds %q and %q, expected files with one extension", getRelativePath(entries[0]), getRelativePath(entry))
		}
		file := dataFile{fileEntry: entry, files: files}
		if d.Name == "" {
			file.name = files.formatPath(entry.path)
		} else if entry.path != inputPath {
			file.name = getRelativePath(entry)
		}
		if file.fileType, err = findFileType(d.getTypeName(entry.path, inputPath)); err != nil {
			return err
		}
		// No tool partitions a matrix by column values.
		if file.extension != numPyExtension {
			if file.partitionValues, err = partitions.readValues(ctx, entry.path); err != nil {
				return err
			}
		}
		d.files = append(d.files, file)
	}
	return nil
}

// getTypeName returns the name whose extensions select the type of a file.
func (d *Dataset) getTypeName(filePath, inputPath string) string {
	switch {
	case d.options.Format != "":
		return "." + d.options.Format
	case inputPath == StandardInput:
		return ".jsonl"
	case path.Ext(filePath) == "":
		// Hive names its files without an extension.
		return path.Clean(inputPath)
	default:
		return filePath
	}
}

func (d *Dataset) computeFingerprints(ctx context.Context) error {
	var keysFile fileEntry
	if d.options.KeysFile != "" {
		var err error
		if keysFile, err = (localFileSystem{}).getEntry(ctx, d.options.KeysFile); err != nil {
			return err
		}
	}
	fingerprint := extendHash(d.id, keysFile)
	d.fingerprints = append(d.fingerprints, fingerprint)
	for _, file := range d.files {
		if file.isPipe() {
			break
		}
		fingerprint = extendHash(fingerprint, []any{file.fileEntry, file.partitionValues})
		d.fingerprints = append(d.fingerprints, fingerprint)
	}
	return nil
}

func extendHash(hash [sha256.Size]byte, value any) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(hash[:], "%#v", value))
}

// GetID returns the same text for the same inputs and options, whatever their content.
func (d *Dataset) GetID() string { return fmt.Sprintf("%x", d.id[:16]) }

// GetFingerprint returns a text that changes with the first fileCount files, or "" if they are fewer or include a pipe.
func (d *Dataset) GetFingerprint(fileCount int) string {
	if fileCount < 0 || fileCount >= len(d.fingerprints) {
		return ""
	}
	return fmt.Sprintf("%x", d.fingerprints[fileCount])
}

// CountRows returns the number of rows that ReadRows yields if all are valid. It fails for a pipe, which it would drain.
func (d *Dataset) CountRows(ctx context.Context) (int64, error) {
	counters, ctx := errgroup.WithContext(ctx)
	counters.SetLimit(maxOpenFileCount)
	var totalCount atomic.Int64
	for _, file := range d.files {
		counters.Go(func() error {
			rowCount, err := file.countFileRows(ctx, d.options)
			totalCount.Add(rowCount)
			return err
		})
	}
	err := counters.Wait()
	return totalCount.Load(), err
}

// ReadRows calls handleRow with each row from start, in order, until that fails or a row cannot be decoded.
// handleRow may keep the row. Later files are decoded meanwhile. validateRow can be nil.
func (d *Dataset) ReadRows(ctx context.Context, start Position, validateRow RowValidator, handleRow func(Row) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	assigner := keyAssigner{prefix: d.options.KeyPrefix, rowCount: start.RowCount, hasKeys: start.HasKeys}
	if d.options.KeysFile != "" {
		rowCount, err := d.CountRows(ctx)
		if err != nil {
			return err
		}
		keysFile, err := os.Open(d.options.KeysFile)
		if err != nil {
			return err
		}
		defer keysFile.Close()
		if err := assigner.useKeysFile(keysFile, rowCount); err != nil {
			return fmt.Errorf("%s: %w", d.options.KeysFile, err)
		}
	}
	totalSize, completedSize := sumFileSizes(d.files), sumFileSizes(d.files[:start.FileIndex])
	var readers []*fileReader
	for fileIndex := start.FileIndex; fileIndex < len(d.files); fileIndex++ {
		for len(readers) < min(maxOpenFileCount, len(d.files)-fileIndex) {
			readers = append(readers, startFileReader(ctx, d.files[fileIndex+len(readers)], d.options, validateRow))
		}
		fileStart, fileSize := Position{fileIndex, assigner.rowCount, assigner.hasKeys}, float64(d.files[fileIndex].size)
		if err := readers[0].forEachRow(ctx, func(row Row) error {
			if err := assigner.assignKey(&row); err != nil {
				return fmt.Errorf("%s: %w", row.Location, err)
			}
			row.FileStart, row.Progress = fileStart, (completedSize+row.Progress*fileSize)/cmp.Or(totalSize, 1)
			return handleRow(row)
		}); err != nil {
			return err
		}
		readers, completedSize = slices.Delete(readers, 0, 1), completedSize+fileSize
	}
	return nil
}

func sumFileSizes(files []dataFile) (size float64) {
	for _, file := range files {
		size += float64(file.size)
	}
	return size
}

// ReadFile calls handleRow with each row of one input, as Dataset.ReadRows does.
func ReadFile(input string, options ReadOptions, handleRow func(Row) error) error {
	dataset, err := OpenDataset(context.Background(), []string{input}, options)
	if err != nil {
		return err
	}
	return dataset.ReadRows(context.Background(), Position{}, nil, handleRow)
}
