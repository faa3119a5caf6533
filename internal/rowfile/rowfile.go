// Package rowfile reads and writes rows in the formats of users' files: JSON Lines, Parquet, Arrow IPC and NumPy.
package rowfile

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/client"
)

// The columns that a Writer writes. The first two are also the defaults of ReadOptions.
const (
	KeyColumn        = "key"
	VectorColumn     = "vector"
	attributesColumn = "attributes"
)

// Row is a row with its origin.
type Row struct {
	client.Row
	Location Location
	// Progress is the approximate fraction of the file that has been read.
	Progress float64
}

// Location is a line number, which starts at 1, or a row index, which starts at 0.
type Location struct {
	Number int64
	IsLine bool
}

func (l Location) String() string {
	if l.IsLine {
		return fmt.Sprintf("line %d", l.Number)
	}
	return fmt.Sprintf("row index %d", l.Number)
}

// Writer encodes rows. Close completes the file and leaves the underlying writer open.
type Writer interface {
	WriteRows([]client.Row) error
	Close() error
}

type readFunc func(source inputFile, options ReadOptions, handleRow func(Row) error) error

type format struct {
	readRows readFunc
	// newWriter is nil if the format cannot hold keys.
	newWriter func(output io.Writer, dimension int) (Writer, error)
}

type inputFile struct {
	*os.File
	size int64
}

var formatsByExtension = map[string]format{
	".jsonl":   {readJSONLines, newJSONLinesWriter},
	".ndjson":  {readJSONLines, newJSONLinesWriter},
	".parquet": {convertPanics(readParquet), newParquetWriter},
	".arrow":   {convertPanics(readArrow), newArrowWriter},
	".feather": {convertPanics(readArrow), newArrowWriter},
	".ipc":     {convertPanics(readArrow), newArrowWriter},
	".npy":     {readNumPy, nil},
}

func findFormat(path string) (format, error) {
	extension := strings.ToLower(filepath.Ext(path))
	result, exists := formatsByExtension[extension]
	if !exists {
		return format{}, fmt.Errorf("file extension is %q, expected one of %s", extension, strings.Join(slices.Sorted(maps.Keys(formatsByExtension)), ", "))
	}
	return result, nil
}

// ReadFile calls handleRow with each row of the file, in order, until that fails or a row cannot be
// decoded. The extension of path selects the format. handleRow may keep the row.
func ReadFile(path string, options ReadOptions, handleRow func(Row) error) error {
	fileFormat, err := findFormat(path)
	if err != nil {
		return err
	}
	if options.KeysFile != "" && fileFormat.newWriter != nil {
		return errors.New("--keys-file applies only to .npy files; use --key-column")
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return fileFormat.readRows(inputFile{file, info.Size()}, options.applyDefaults(), handleRow)
}

// NewWriter returns a Writer to output in the format that the extension of path selects.
func NewWriter(output io.Writer, path string, dimension int) (Writer, error) {
	fileFormat, err := findFormat(path)
	if err != nil {
		return nil, err
	}
	if fileFormat.newWriter == nil {
		return nil, fmt.Errorf("a %s file cannot hold keys and attributes; use .parquet, .arrow or .jsonl", filepath.Ext(path))
	}
	// The wrapper hides any Close method, which the Parquet library would call.
	return fileFormat.newWriter(struct{ io.Writer }{output}, dimension)
}

// HasIndexKeys reports whether ReadFile would use each row's index as its key.
func HasIndexKeys(path string, options ReadOptions) bool {
	fileFormat, err := findFormat(path)
	return err == nil && fileFormat.newWriter == nil && options.KeysFile == ""
}
