package rowfile

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// unreadableDirectoryCauses describes the entries that show that a directory's files are not its rows.
var unreadableDirectoryCauses = map[string]string{
	"_delta_log": "a Delta Lake table, whose files include deleted rows; export its current version to plain Parquet",
	".hoodie":    "a Hudi table, whose files include deleted rows; export its current version to plain Parquet",
	"_temporary": "the output of an unfinished job; complete the job, or remove that entry",
}

var digitsPattern = regexp.MustCompile(`\d+`)

// dataFile is the file that is read, or one file of a directory.
type dataFile struct {
	path string
	// relativePath is empty unless the file was found in a directory.
	relativePath string
	info         os.FileInfo
}

// listDataFiles returns path, or the files below it in natural order, and their common format.
func listDataFiles(path string) ([]dataFile, format, error) {
	files, err := appendDataFiles(nil, path, "")
	if err != nil {
		return nil, format{}, err
	}
	if len(files) == 0 {
		return nil, format{}, fmt.Errorf("the directory has no data file, expected files with one of the extensions %s", listExtensions())
	}
	for _, other := range files {
		if !strings.EqualFold(filepath.Ext(other.path), filepath.Ext(files[0].path)) {
			return nil, format{}, fmt.Errorf("the directory holds %q and %q, expected files with one extension", files[0].relativePath, other.relativePath)
		}
	}
	// Hive names its files without an extension.
	if filepath.Ext(files[0].path) != "" {
		path = files[0].path
	}
	fileFormat, err := findFormat(filepath.Clean(path))
	return files, fileFormat, err
}

// appendDataFiles follows symbolic links, which filepath.WalkDir would skip.
func appendDataFiles(files []dataFile, path, relativePath string) ([]dataFile, error) {
	info, err := os.Stat(path)
	if err != nil || !info.IsDir() {
		return append(files, dataFile{path, relativePath, info}), err
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	names, sortKeys := make([]string, len(entries)), map[string]string{}
	for index, entry := range entries {
		names[index] = entry.Name()
		sortKeys[entry.Name()] = digitsPattern.ReplaceAllStringFunc(entry.Name(), func(digits string) string { return fmt.Sprintf("%020s", digits) })
	}
	slices.SortStableFunc(names, func(a, b string) int { return strings.Compare(sortKeys[a], sortKeys[b]) })
	for _, name := range names {
		if cause, exists := unreadableDirectoryCauses[name]; exists {
			return nil, fmt.Errorf("the directory holds %q, so it is %s", filepath.Join(relativePath, name), cause)
		}
		// Writers put markers, checksums and summaries in names such as _SUCCESS and .part-0.crc.
		if strings.HasPrefix(name, ".") || strings.HasPrefix(name, "_") && !strings.Contains(name, "=") {
			continue
		}
		if files, err = appendDataFiles(files, filepath.Join(path, name), filepath.Join(relativePath, name)); err != nil {
			return nil, err
		}
	}
	return files, nil
}
