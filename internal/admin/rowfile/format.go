package rowfile

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

type format struct {
	// readRows leaves the key of a row empty if the file has none, and applies no prefix.
	readRows  func(source inputFile, options ReadOptions, handleRow func(Row) error) error
	countRows func(source inputFile, options ReadOptions) (int64, error)
	// newWriter is nil if the format is only read.
	newWriter func(output io.Writer, dimension int, hasVersions bool) (Writer, error)
	// isSequential formats can be compressed, and read from a pipe without a copy.
	isSequential bool
}

var (
	jsonLinesFormat = format{readJSONRows, countJSONRows, newJSONLinesWriter, true}
	arrowFormat     = format{readArrow, countArrowRows, newArrowWriter, false}
)

const (
	numPyExtension   = ".npy"
	parquetExtension = ".parquet"
)

var formatsByExtension = map[string]format{
	".jsonl":  jsonLinesFormat,
	".ndjson": jsonLinesFormat,
	// Spark gives this extension to JSON Lines.
	".json":          {readJSONRows, countJSONRows, nil, true},
	parquetExtension: {readParquet, countParquetRows, newParquetWriter, false},
	".arrow":         arrowFormat,
	".arrows":        {readArrow, countArrowRows, nil, false},
	".feather":       arrowFormat,
	".ipc":           arrowFormat,
	numPyExtension:   {readNumPy, countNumPyRows, nil, false},
}

type compression struct {
	newReader func(io.Reader) (io.ReadCloser, error)
	newWriter func(io.Writer) (io.WriteCloser, error)
}

var zstdCompression = &compression{
	func(input io.Reader) (io.ReadCloser, error) {
		decoder, err := zstd.NewReader(input)
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	},
	func(output io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(output) },
}

var compressionsByExtension = map[string]*compression{
	".gz": {
		func(input io.Reader) (io.ReadCloser, error) { return gzip.NewReader(input) },
		func(output io.Writer) (io.WriteCloser, error) { return gzip.NewWriter(output), nil },
	},
	".zst":  zstdCompression,
	".zstd": zstdCompression,
}

// fileType is what the extensions of a file name select.
type fileType struct {
	format
	extension string
	// compression is nil for an uncompressed file.
	compression *compression
}

func listExtensions() string {
	return strings.Join(slices.Sorted(maps.Keys(formatsByExtension)), ", ")
}

// splitExtensions returns the extension of the format, in lower case, and any compression.
func splitExtensions(name string) (string, *compression) {
	name = strings.ToLower(name)
	compression := compressionsByExtension[path.Ext(name)]
	if compression != nil {
		name = strings.TrimSuffix(name, path.Ext(name))
	}
	return path.Ext(name), compression
}

func findFileType(name string) (t fileType, err error) {
	t.extension, t.compression = splitExtensions(name)
	var exists bool
	if t.format, exists = formatsByExtension[t.extension]; !exists {
		return t, fmt.Errorf("file extension is %q, expected one of %s", t.extension, listExtensions())
	}
	if t.compression != nil && !t.isSequential {
		return t, fmt.Errorf("a %s file cannot have the extension %s, which applies only to JSON Lines", t.extension, path.Ext(name))
	}
	return t, nil
}

// NewWriter returns a Writer to output in the format that the extensions of name select. Only with hasVersions may
// the rows have versions.
func NewWriter(output io.Writer, name string, dimension int, hasVersions bool) (Writer, error) {
	t, err := findFileType(name)
	if err != nil {
		return nil, err
	}
	if t.newWriter == nil {
		return nil, fmt.Errorf("a %s file can only be imported; use .parquet, .arrow or .jsonl", t.extension)
	}
	if t.compression == nil {
		// The wrapper hides any Close method, which the Parquet library would call.
		return t.newWriter(struct{ io.Writer }{output}, dimension, hasVersions)
	}
	compressor, err := t.compression.newWriter(output)
	if err != nil {
		return nil, err
	}
	writer, err := t.newWriter(compressor, dimension, hasVersions)
	return compressedWriter{writer, compressor}, err
}

type compressedWriter struct {
	Writer
	compressor io.Closer
}

func (w compressedWriter) Close() error { return errors.Join(w.Writer.Close(), w.compressor.Close()) }
