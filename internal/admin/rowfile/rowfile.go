// Package rowfile reads and writes rows in the formats of users' files: JSON Lines, Parquet, Arrow IPC and NumPy.
package rowfile

import (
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
	// HasIndexKey reports that the file has no keys, so that the key is FormatIndexKey of the row's index.
	HasIndexKey bool
	// Progress is the approximate fraction of the file that has been read.
	Progress float64
}

// Location is a line number, which starts at 1, or a row index, which starts at 0.
type Location struct {
	Number int64
	IsLine bool
	// File is empty unless a directory is read.
	File string
}

func (l Location) String() string {
	text := fmt.Sprintf("row index %d", l.Number)
	if l.IsLine {
		text = fmt.Sprintf("line %d", l.Number)
	}
	if l.File != "" {
		text += " of " + l.File
	}
	return text
}

// Writer encodes rows. Close completes the file and leaves the underlying writer open.
type Writer interface {
	WriteRows([]client.Row) error
	Close() error
}

type format struct {
	// readRows leaves the key of a row empty if the file has none, and applies no prefix.
	readRows  func(source inputFile, options ReadOptions, handleRow func(Row) error) error
	countRows func(source inputFile) (int64, error)
	// newWriter is nil if the format is only read.
	newWriter func(output io.Writer, dimension int) (Writer, error)
}

type inputFile struct {
	*os.File
	size int64
}

var (
	jsonLinesFormat = format{readJSONLines, countJSONLines, newJSONLinesWriter}
	arrowFormat     = format{readArrow, countArrowRows, newArrowWriter}
)

var formatsByExtension = map[string]format{
	".jsonl":  jsonLinesFormat,
	".ndjson": jsonLinesFormat,
	// Spark gives this extension to JSON Lines.
	".json":    {readJSONLines, countJSONLines, nil},
	".parquet": {readParquet, countParquetRows, newParquetWriter},
	".arrow":   arrowFormat,
	".arrows":  {readArrow, countArrowRows, nil},
	".feather": arrowFormat,
	".ipc":     arrowFormat,
	".npy":     {readNumPy, countNumPyRows, nil},
}

func listExtensions() string {
	return strings.Join(slices.Sorted(maps.Keys(formatsByExtension)), ", ")
}

func findFormat(path string) (format, error) {
	extension := strings.ToLower(filepath.Ext(path))
	result, exists := formatsByExtension[extension]
	if !exists {
		return format{}, fmt.Errorf("file extension is %q, expected one of %s", extension, listExtensions())
	}
	return result, nil
}

// ReadFile calls handleRow with each row of a file, or of the files below a directory, in order, until that fails or a
// row cannot be decoded. The extension selects the format. handleRow may keep the row.
func ReadFile(path string, options ReadOptions, handleRow func(Row) error) error {
	assigner := keyAssigner{prefix: options.KeyPrefix}
	if options.KeysFile != "" {
		rowCount, err := CountRows(path)
		if err != nil {
			return err
		}
		keysFile, err := os.Open(options.KeysFile)
		if err != nil {
			return err
		}
		defer keysFile.Close()
		if assigner.keys, err = newKeyScanner(keysFile, rowCount); err != nil {
			return fmt.Errorf("%s: %w", options.KeysFile, err)
		}
	}
	dataset, err := openDataset(path)
	if err != nil {
		return err
	}
	return dataset.readRows(options, func(row Row) error {
		if err := assigner.assignKey(&row); err != nil {
			return fmt.Errorf("%s: %w", row.Location, err)
		}
		return handleRow(row)
	})
}

// CountRows returns the number of rows that ReadFile yields if all are valid. It fails for a pipe, which it would drain.
func CountRows(path string) (int64, error) {
	dataset, err := openDataset(path)
	if err != nil {
		return 0, err
	}
	return dataset.countRows()
}

// NewWriter returns a Writer to output in the format that the extension of path selects.
func NewWriter(output io.Writer, path string, dimension int) (Writer, error) {
	fileFormat, err := findFormat(path)
	if err != nil {
		return nil, err
	}
	if fileFormat.newWriter == nil {
		return nil, fmt.Errorf("a %s file can only be imported; use .parquet, .arrow or .jsonl", filepath.Ext(path))
	}
	// The wrapper hides any Close method, which the Parquet library would call.
	return fileFormat.newWriter(struct{ io.Writer }{output}, dimension)
}
