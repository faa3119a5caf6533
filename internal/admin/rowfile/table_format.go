package rowfile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"syscall"
)

// tableFormat is a format whose metadata says which of its data files, and which of their rows, are current.
type tableFormat struct {
	name string
	// A table's directory has the subdirectory metadataDirectory, which holds a name that metadataPattern matches, if that is set.
	metadataDirectory string
	metadataPattern   *regexp.Regexp
}

var tableFormats = []tableFormat{
	{"a Delta Lake", "_delta_log", nil},
	{"a Hudi", ".hoodie", nil},
	{"an Iceberg", "metadata", regexp.MustCompile(`\.metadata\.json(\.gz)?$|^snap-.*\.avro$`)},
	{"a Paimon", "schema", regexp.MustCompile(`^schema-\d+$`)},
}

// dataPathPatterns match the paths of data files whose table has its metadata in a database.
var dataPathPatterns = map[string]*regexp.Regexp{
	"a DuckLake":           regexp.MustCompile(`/ducklake-[0-9a-f-]{36}(-delete)?\.parquet$`),
	"a transactional Hive": regexp.MustCompile(`/(base|(delete_)?delta_\d{7,})_\d{7,}(_v?\d+)*/(bucket_\d+|\d{6}_\d+)[^/]*$`),
}

func newTableError(tableName, evidence string) error {
	return fmt.Errorf("%q shows that the input belongs to %s table, whose files include deleted rows; "+
		"export its current version to plain Parquet outside the table's directory", evidence, tableName)
}

// checkMetadataDirectory returns an error if directory holds the metadata of a table. It need not exist or be readable.
func checkMetadataDirectory(ctx context.Context, files fileSystem, directory string) error {
	index := slices.IndexFunc(tableFormats, func(format tableFormat) bool { return format.metadataDirectory == path.Base(directory) })
	if index < 0 {
		return nil
	}
	var isFound bool
	var err error
	if pattern := tableFormats[index].metadataPattern; pattern == nil {
		_, err = files.getEntry(ctx, directory)
		isFound = err == nil
	} else {
		var entries []fileEntry
		entries, err = files.listDirectory(ctx, directory)
		isFound = slices.ContainsFunc(entries, func(entry fileEntry) bool { return pattern.MatchString(path.Base(entry.path)) })
	}
	switch {
	case isFound:
		return newTableError(tableFormats[index].name, files.formatPath(directory))
	case isAbsentOrDenied(err):
		return nil
	default:
		return err
	}
}

func isAbsentOrDenied(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR)
}

// checkOutsideTables returns an error if one of entries belongs to a table or an incomplete job at or above directory.
// listEntries finds those below it. isChecked holds the directories that earlier inputs have passed.
func checkOutsideTables(ctx context.Context, files fileSystem, directory string, entries []fileEntry, isChecked map[string]bool) error {
	if _, isPipe := files.(standardInput); isPipe {
		return nil
	}
	directory, err := files.getAbsolutePath(directory)
	if err != nil {
		return err
	}
	directories := []string{directory}
	for _, entry := range entries {
		filePath, err := files.getAbsolutePath(entry.path)
		if err != nil {
			return err
		}
		if _, isLocal := files.(localFileSystem); isLocal {
			filePath = resolveLinks(files, filePath)
			directories = append(directories, path.Dir(filePath))
		}
		for name, pattern := range dataPathPatterns {
			if pattern.MatchString(filePath) {
				return newTableError(name, files.formatPath(filePath))
			}
		}
	}
	for _, directory := range directories {
		if err := checkParentJobOutputs(ctx, files, directory, isChecked); err != nil {
			return err
		}
		for ; !isChecked[files.formatPath(directory)]; directory = path.Dir(directory) {
			isChecked[files.formatPath(directory)] = true
			for _, format := range tableFormats {
				if err := checkMetadataDirectory(ctx, files, path.Join(directory, format.metadataDirectory)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
