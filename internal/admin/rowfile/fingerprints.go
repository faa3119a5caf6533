package rowfile

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// contentSampleSize bytes at each end of a large local file identify its content.
	contentSampleSize = 16 << 10
	// maxEmptyTextSize exceeds the size of a compressed JSON file without rows.
	maxEmptyTextSize = 512
	// conversionVersion must rise with each change of the values that a reader returns for an unchanged file.
	conversionVersion = 1
)

// Fingerprints let a later import recognize a part of a dataset. Each includes the key prefix. A pipe has none.
type Fingerprints struct {
	// Paths identify each input as it was given, and then each file, with symbolic links resolved.
	Paths []uint64
	// Contents identify files under any name.
	Contents []uint64
	// IsFileCopy reports, by file index, whether an earlier file of the dataset has the same content.
	IsFileCopy []bool
}

// ComputeFingerprints returns distinct fingerprints. It ignores a file that cannot be read, which ReadRows reports in its turn.
func (d *Dataset) ComputeFingerprints(ctx context.Context) (Fingerprints, error) {
	keysChecksum := uint64(0)
	if d.options.KeysFile != "" {
		keysChecksum, _ = d.keysFile.getChecksum() // OpenDataset has returned any error.
	}
	paths, contents := make([]uint64, len(d.files)), make([]uint64, len(d.files))
	var readers errgroup.Group
	readers.SetLimit(maxOpenFileCount)
	resolvedDirectories := map[string]string{}
	for index, file := range d.files {
		if file.isPipe() {
			continue
		}
		resolvedPath, err := file.resolvePath(resolvedDirectories)
		if err != nil {
			return Fingerprints{}, err
		}
		paths[index] = xxhash.Sum64(d.formatPathIdentity(file.files, resolvedPath))
		readers.Go(func() error {
			if sample := file.readSample(ctx, d.options); sample != nil {
				contents[index] = xxhash.Sum64(fmt.Appendf(sample, "%d %q %d", file.size, d.options.KeyPrefix, keysChecksum))
			}
			return nil
		})
	}
	err := readers.Wait()
	var inputPaths []uint64
	for _, input := range d.Inputs {
		inputPaths = append(inputPaths, input.Fingerprint)
	}
	isListed := map[uint64]bool{0: true}
	isRepeated := func(fingerprint uint64) bool {
		wasListed := isListed[fingerprint]
		isListed[fingerprint] = true
		return wasListed
	}
	result := Fingerprints{Paths: slices.DeleteFunc(slices.Concat(inputPaths, paths), isRepeated), IsFileCopy: make([]bool, len(d.files))}
	for index, fingerprint := range contents {
		if isRepeated(fingerprint) {
			result.IsFileCopy[index] = fingerprint != 0
		} else {
			result.Contents = append(result.Contents, fingerprint)
		}
	}
	return result, err
}

// resolvePath returns the absolute path of the file without symbolic links. It caches those of local directories in resolvedDirectories.
func (f dataFile) resolvePath(resolvedDirectories map[string]string) (string, error) {
	if _, isLocal := f.files.(localFileSystem); !isLocal {
		return f.files.getAbsolutePath(f.path)
	}
	directory, name := path.Split(f.path)
	if resolvedDirectories[directory] == "" {
		absoluteDirectory, err := f.files.getAbsolutePath(directory)
		if err != nil {
			return "", err
		}
		resolvedDirectories[directory] = resolveLinks(f.files, absoluteDirectory)
	}
	resolvedPath := path.Join(resolvedDirectories[directory], name)
	if info, err := os.Lstat(resolvedPath); err == nil && info.Mode()&os.ModeSymlink != 0 {
		return resolveLinks(f.files, resolvedPath), nil
	}
	return resolvedPath, nil
}

func (d *Dataset) formatPathIdentity(files fileSystem, absolutePath string) []byte {
	return fmt.Appendf(nil, "%q %q", files.formatPath(absolutePath), d.options.KeyPrefix)
}

// readSample returns bytes that identify the content of the file. It returns nil if the file may have no rows, because
// unrelated jobs write equal empty files.
func (f dataFile) readSample(ctx context.Context, options ReadOptions) []byte {
	isSmall := f.size <= 2*contentSampleSize
	switch _, isLocal := f.files.(localFileSystem); {
	case !isLocal && isSmall:
		return nil
	case !isLocal:
		return []byte(f.version)
	case !isSmall:
		sample := make([]byte, 2*contentSampleSize)
		if f.files.readRange(ctx, f.path, sample[:contentSampleSize], 0) != nil ||
			f.files.readRange(ctx, f.path, sample[contentSampleSize:], f.size-contentSampleSize) != nil {
			return nil
		}
		return sample
	}
	// Only a table has a schema, which can be large without any row.
	if !f.isSequential || f.size <= maxEmptyTextSize {
		if rowCount, err := f.countFileRows(ctx, options); err == nil && rowCount == 0 {
			return nil
		}
	}
	// Reading the rows needs this checksum too.
	checksum, err := f.getChecksum()
	if err != nil {
		return nil
	}
	return binary.LittleEndian.AppendUint64(nil, checksum)
}

// HashConversion returns a hash of the options and the partition types, which decide what row a line or record becomes.
// It follows BindPartitionTypes.
func (d *Dataset) HashConversion() uint64 {
	partitionTypes := map[string]bool{}
	for _, file := range d.files {
		for column, value := range file.partitionValues {
			if value.inferred != nil {
				partitionTypes[fmt.Sprintf("%q %s", column, GetScalarType(value.inferred))] = true
			}
		}
	}
	o := d.options
	return xxhash.Sum64(fmt.Appendf(nil, "%d %q %v %q %q", conversionVersion, []string{o.KeyColumn, o.VectorColumn, o.VersionColumn, o.VectorBytes},
		[]bool{o.HasNoKeyColumn, o.HasNoVersionColumn}, slices.Sorted(slices.Values(o.IgnoredColumns)), slices.Sorted(maps.Keys(partitionTypes))))
}
