package rowfile

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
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
	// MetadataFiles are the files and hidden directories among the inputs that are skipped.
	MetadataFiles []string
	files         []dataFile
	keysFile      dataFile
	options       ReadOptions
	// checkedDirectories belong to no table or incomplete job.
	checkedDirectories map[string]bool
	// committedNamesByLog is nil for the log of a Spark stream that is absent or may not be read.
	committedNamesByLog map[string]map[string]bool
	// id identifies the inputs and the key prefix, whatever their content.
	id [sha256.Size]byte
	// fingerprints[i] identifies the content of the first i files. GetFingerprint extends it.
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
	d := &Dataset{options: options, checkedDirectories: map[string]bool{}, id: extendHash([sha256.Size]byte{}, options.KeyPrefix)}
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
	return d, d.computeFingerprints(ctx)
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
		if err := d.rejectUncommittedFiles(ctx, files, directory, hiddenEntries, entries); err != nil {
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
	d.id = extendHash(d.id, files.formatPath(absolutePath))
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
		if file.fileType, err = findFileType(d.getTypeName(entry.path, inputPath)); err != nil {
			return err
		}
		// No tool partitions a matrix by column values.
		if file.extension != numPyExtension {
			if file.partitionValues, err = partitions.readValues(ctx, entry.path); err != nil {
				return err
			}
		}
		file.inferredPartitionValues = maps.Clone(file.partitionValues)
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

// computeFingerprints computes the first one, which covers the options and the keys file.
func (d *Dataset) computeFingerprints(ctx context.Context) error {
	if d.options.KeysFile != "" {
		entry, err := localFileSystem{}.getEntry(ctx, d.options.KeysFile)
		if err != nil {
			return err
		}
		if d.keysFile = newDataFile(ctx, localFileSystem{}, entry); d.keysFile.isPipe() {
			return fmt.Errorf("--keys-file %s is read twice, so it must be a regular file", d.options.KeysFile)
		}
	}
	fingerprint, err := d.keysFile.extendFingerprint(extendHash(d.id, d.options))
	d.fingerprints = append(d.fingerprints, fingerprint)
	return err
}

func (f dataFile) extendFingerprint(fingerprint [sha256.Size]byte) (_ [sha256.Size]byte, err error) {
	var checksum uint64
	if f.getChecksum != nil {
		checksum, err = f.getChecksum()
	}
	return extendHash(fingerprint, []any{f.fileEntry, checksum, f.inferredPartitionValues}), err
}

func extendHash(hash [sha256.Size]byte, value any) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(hash[:], "%#v", value))
}

// GetID returns the same text for the same inputs and key prefix, whatever their content and the other options.
func (d *Dataset) GetID() string { return fmt.Sprintf("%x", d.id[:16]) }

// GetFingerprint returns a text that changes with the first fileCount files, or "" if they are fewer or include a pipe or
// an unreadable file. It reads the local ones that ReadRows has not reached. Calls must not overlap.
func (d *Dataset) GetFingerprint(fileCount int) string {
	if fileCount < 0 || fileCount > len(d.files) {
		return ""
	}
	for index := len(d.fingerprints) - 1; index < fileCount; index++ {
		fingerprint, err := d.files[index].extendFingerprint(d.fingerprints[index])
		if err != nil || d.files[index].isPipe() {
			return ""
		}
		d.fingerprints = append(d.fingerprints, fingerprint)
	}
	return fmt.Sprintf("%x", d.fingerprints[fileCount])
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

// ReadKeys is ReadRows from the first file, for valid rows of which handleRow needs neither the vector nor the attributes.
func (d *Dataset) ReadKeys(ctx context.Context, handleRow func(Row) error) error {
	keys := *d
	keys.options.readsOnlyKeys = true
	return keys.ReadRows(ctx, Position{}, nil, handleRow)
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
