package rowfile

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
)

const (
	maxInspectedFileCount = 32
	// exportHeaderSize bytes hold the schema at the start of an exported Arrow file, which follows arrowMagicSize bytes.
	exportHeaderSize = 1024
	arrowMagicSize   = 8
	// compressedBlockSize bytes hold the first block of a compressed file.
	compressedBlockSize = 256 << 10
	// earlierExportLinePrefix begins the JSON Lines exports of d25c06e and earlier, but also the files of any compact writer.
	earlierExportLinePrefix = `{"key":"`
)

// exportPartNamePattern excludes the names that Spark, Hadoop and Beam give their parts.
var exportPartNamePattern = regexp.MustCompile(`^part-\d{5,}(-[A-Z2-7]{26})?\.`)

// tableColumn is a top-level column of a Parquet or Arrow schema.
type tableColumn struct {
	Name       string
	IsRequired bool
}

var exportColumns = []tableColumn{{KeyColumn, true}, {VectorColumn, true}, {attributesColumn, true}}

func areExportColumns(columns []tableColumn) bool {
	return slices.Equal(columns, exportColumns) || slices.Equal(columns, append(slices.Clip(exportColumns), tableColumn{versionColumn, false}))
}

func listArrowColumns(schema *arrow.Schema) (columns []tableColumn) {
	for _, field := range schema.Fields() {
		columns = append(columns, tableColumn{field.Name, !field.Nullable})
	}
	return columns
}

// verifyPartCopies fails if files hold a part of an export in two compressions, unless one is a copy of the other.
func verifyPartCopies(ctx context.Context, files []dataFile) error {
	partsByPath := map[string]dataFile{}
	for _, file := range files {
		if file.isPipe() || !exportPartNamePattern.MatchString(path.Base(file.path)) {
			continue
		}
		partPath, err := file.files.getAbsolutePath(trimCompression(file.path))
		if err != nil {
			return err
		}
		partPath = file.files.formatPath(partPath)
		if first, exists := partsByPath[partPath]; !exists {
			partsByPath[partPath] = file
		} else if path.Base(first.path) != path.Base(file.path) {
			if err := comparePartCopies(ctx, first, file); err != nil {
				return err
			}
		}
	}
	return nil
}

func comparePartCopies(ctx context.Context, first, second dataFile) error {
	entries, err := first.files.listDirectory(ctx, path.Dir(first.path))
	if err != nil || !slices.ContainsFunc(entries, func(entry fileEntry) bool { return exportManifestPattern.MatchString(path.Base(entry.path)) }) {
		return err
	}
	digests := [2]*xxhash.Digest{xxhash.New(), xxhash.New()}
	for index, file := range []dataFile{first, second} {
		if err := file.visitContent(ctx, func(source inputFile) error {
			content, err := source.openContent()
			if err != nil {
				return err
			}
			defer content.Close()
			_, err = io.Copy(digests[index], content)
			return err
		}); err != nil {
			return err
		}
	}
	if digests[0].Sum64() != digests[1].Sum64() {
		return fmt.Errorf("%q and %q have different content, so one is from another export; move it out of the directory",
			first.files.formatPath(first.path), second.files.formatPath(second.path))
	}
	return nil
}

// removeOuterPartitionsOfExports keeps the rows of an export as they were, wherever it is stored. It recognizes a table
// by its schema, and JSON Lines by exportLinePrefix.
func removeOuterPartitionsOfExports(ctx context.Context, files []dataFile) error {
	inspections, ctx := errgroup.WithContext(ctx)
	inspections.SetLimit(maxInspectedFileCount)
	for index := range files {
		file := &files[index]
		if file.isPipe() || !slices.ContainsFunc(slices.Collect(maps.Values(file.partitionValues)), func(value partitionValue) bool { return value.isOuter }) {
			continue
		}
		inspections.Go(func() error {
			ranges := &rangeReader{ctx: ctx, file: *file}
			content := io.NewSectionReader(ranges, 0, file.size)
			var prefix string
			if file.isSequential {
				prefix = file.readLinePrefix(content)
			}
			if prefix == exportLinePrefix || !file.isSequential && file.hasExportSchema(content) {
				maps.DeleteFunc(file.partitionValues, func(_ string, value partitionValue) bool { return value.isOuter })
			}
			file.mayBeEarlierExport = strings.HasPrefix(prefix, earlierExportLinePrefix) && file.newWriter != nil
			return ranges.err
		})
	}
	return inspections.Wait()
}

// readLinePrefix returns as many bytes as exportLinePrefix has, or fewer from a corrupt file, which fails when its rows are read.
func (f dataFile) readLinePrefix(content io.Reader) string {
	if f.compression != nil {
		decompressed, err := f.compression.newReader(bufio.NewReaderSize(content, compressedBlockSize))
		if err != nil {
			return ""
		}
		defer decompressed.Close()
		content = decompressed
	}
	prefix := make([]byte, len(exportLinePrefix))
	size, _ := io.ReadFull(content, prefix)
	return string(prefix[:size])
}

// hasExportSchema is false for a corrupt file, which fails when its rows are read.
func (f dataFile) hasExportSchema(content *io.SectionReader) bool {
	defer func() { _ = recover() }()
	if f.extension == parquetExtension {
		encoded, err := readEncodedFooter(content)
		if err != nil {
			return false
		}
		footer, err := decodeFooter(encoded)
		return err == nil && strings.HasPrefix(footer.GetCreatedBy(), exportCreatorPrefix) && areExportColumns(footer.listColumns())
	}
	header := make([]byte, min(exportHeaderSize, f.size))
	if _, err := content.ReadAt(header, 0); err != nil || !bytes.HasPrefix(header, ipc.Magic) {
		return false
	}
	prepareSchema(header[arrowMagicSize:])
	reader, err := ipc.NewReader(bytes.NewReader(header[arrowMagicSize:]), ipc.WithMetadataSizeLimit(exportHeaderSize))
	if err != nil {
		return false
	}
	defer reader.Release()
	return areExportColumns(listArrowColumns(reader.Schema()))
}

// rangeReader reads parts of a file without a download. err is that of its last read.
type rangeReader struct {
	ctx  context.Context
	file dataFile
	err  error
}

func (r *rangeReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if r.err = r.file.files.readRange(r.ctx, r.file.path, buffer, offset); r.err != nil {
		return 0, r.err
	}
	return len(buffer), nil
}
