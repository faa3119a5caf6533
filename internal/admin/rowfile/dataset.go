package rowfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

// Dataset is a sequence of files.
type Dataset struct {
	// Name is the input as the user knows it, or empty if there are several.
	Name string
	// MetadataFiles are the files and hidden directories among the inputs that are skipped.
	MetadataFiles []string
	// Inputs omits the pipes.
	Inputs   []Input
	files    []dataFile
	keysFile dataFile
	options  ReadOptions
	// checkedDirectories belong to no table or incomplete job.
	checkedDirectories map[string]bool
	// committedNamesByLog is nil for the log of a Spark stream that is absent or may not be read.
	committedNamesByLog map[string]map[string]bool
}

// Input identifies the absolute path of an input and the key prefix, whatever the content and the other options.
type Input struct {
	// ID is the part of a checkpoint's name with which release 7578b9bf identified the input.
	ID          string
	Fingerprint uint64
}

// Position is the start of a file in a Dataset. Its zero value is the start of the first.
type Position struct {
	FileIndex int
	// RowCount rows precede the file. HasKeys reports whether they had keys of their own.
	RowCount int64
	HasKeys  bool
}

// OpenDataset lists the files of inputs. Each is a file, a directory or a glob, local or below an s3:// URL, or StandardInput.
func OpenDataset(ctx context.Context, inputs []string, options ReadOptions) (*Dataset, error) {
	d := &Dataset{options: options, checkedDirectories: map[string]bool{}}
	d.committedNamesByLog = map[string]map[string]bool{}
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
	d.committedNamesByLog = nil
	if err := rejectCacheFiles(ctx, d.files); err != nil {
		return nil, err
	}
	slices.Sort(d.MetadataFiles)
	d.MetadataFiles = slices.Compact(d.MetadataFiles)
	if err := verifyPartCopies(ctx, d.files); err != nil {
		return nil, err
	}
	if err := removeOuterPartitionsOfExports(ctx, d.files); err != nil {
		return nil, err
	}
	return d, d.findKeysFile(ctx)
}

func (d *Dataset) addInput(ctx context.Context, files fileSystem, inputPath string) error {
	entries, directory, err := findFiles(ctx, files, inputPath)
	if err != nil {
		return err
	}
	hiddenEntries := slices.DeleteFunc(slices.Clone(entries), func(entry fileEntry) bool { return !entry.isHidden })
	entries = slices.DeleteFunc(entries, func(entry fileEntry) bool { return entry.isHidden })
	if err := checkOutsideTables(ctx, files, directory, entries, d.checkedDirectories); err != nil {
		return err
	}
	entries, metadataFiles, err := separateMetadataFiles(ctx, files, entries, d.options)
	if err != nil {
		return err
	}
	if err := d.rejectHiddenData(ctx, files, hiddenEntries, entries[0].path, inputPath); err != nil {
		return err
	}
	if entries[0].path != inputPath {
		if err := d.rejectUncommittedFiles(ctx, files, entries); err != nil {
			return err
		}
	}
	for _, entry := range slices.Concat(metadataFiles, hiddenEntries) {
		d.MetadataFiles = append(d.MetadataFiles, files.formatPath(entry.path))
	}
	absolutePath, err := files.getAbsolutePath(inputPath)
	if err != nil {
		return err
	}
	if !(dataFile{fileEntry: entries[0]}).isPipe() {
		identity := d.formatPathIdentity(files, absolutePath)
		inputHash := sha256.Sum256(identity)
		d.Inputs = append(d.Inputs, Input{fmt.Sprintf("%x", inputHash[:16]), xxhash.Sum64(identity)})
	}
	partitions, err := newPartitionReader(files, directory, d.options)
	if err != nil {
		return err
	}
	getRelativePath := func(entry fileEntry) string {
		return strings.TrimPrefix(entry.path, strings.TrimSuffix(path.Clean(directory), "/")+"/")
	}
	firstExtension, _ := splitExtensions(entries[0].path)
	var inputFiles []dataFile
	for _, entry := range entries {
		if extension, _ := splitExtensions(entry.path); extension != firstExtension {
			return fmt.Errorf("the directory holds %q and %q, expected files with one extension", getRelativePath(entries[0]), getRelativePath(entry))
		}
		file := newDataFile(ctx, files, entry)
		if d.Name == "" {
			file.name = files.formatPath(entry.path)
		} else if entry.path != inputPath {
			file.name = getRelativePath(entry)
		}
		if file.fileType, err = findInputType(d.getTypeName(entry.path, inputPath)); err != nil {
			return err
		}
		// No tool partitions a matrix by column values.
		if file.extension != numPyExtension {
			if file.partitionValues, err = partitions.readValues(ctx, entry.path); err != nil {
				return err
			}
		}
		inputFiles = append(inputFiles, file)
	}
	inputFiles, cachePaths, err := separateCacheFiles(ctx, inputFiles)
	d.files, d.MetadataFiles = append(d.files, inputFiles...), append(d.MetadataFiles, cachePaths...)
	return err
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

func (d *Dataset) findKeysFile(ctx context.Context) error {
	if d.options.KeysFile == "" {
		return nil
	}
	entry, err := localFileSystem{}.getEntry(ctx, d.options.KeysFile)
	if err != nil {
		return err
	}
	if d.keysFile = newDataFile(ctx, localFileSystem{}, entry); d.keysFile.isPipe() {
		return fmt.Errorf("--keys-file %s is read twice, so it must be a regular file", d.options.KeysFile)
	}
	// The checksum precedes the first key, so that ReadRows detects any later change.
	_, err = d.keysFile.getChecksum()
	return err
}

// HasPipe reports whether an input can be read only once.
func (d *Dataset) HasPipe() bool { return slices.ContainsFunc(d.files, dataFile.isPipe) }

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
	var keysFile inputFile
	if d.options.KeysFile != "" {
		rowCount, err := d.CountRows(ctx)
		if err != nil {
			return err
		}
		if keysFile, err = d.keysFile.openUnchanged(ctx); err != nil {
			return fmt.Errorf("%s: %w", d.options.KeysFile, err)
		}
		defer keysFile.Close()
		if err := assigner.useKeysFile(keysFile.File, rowCount); err != nil {
			return fmt.Errorf("%s: %w", d.options.KeysFile, err)
		}
	}
	totalSize, completedSize := sumFileSizes(d.files), sumFileSizes(d.files[:start.FileIndex])
	var readers []*fileReader
	for fileIndex := start.FileIndex; fileIndex < len(d.files); fileIndex++ {
		for len(readers) < min(maxOpenFileCount, len(d.files)-fileIndex) {
			nextIndex, options := fileIndex+len(readers), d.options
			options.isLaterFile = nextIndex > 0
			readers = append(readers, startFileReader(ctx, d.files[nextIndex], options, validateRow))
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
	if d.options.KeysFile != "" {
		if err := d.keysFile.verifyChecksum(ctx, keysFile); err != nil {
			return fmt.Errorf("%s: %w", d.options.KeysFile, err)
		}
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
