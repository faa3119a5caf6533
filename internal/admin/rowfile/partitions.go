package rowfile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/big"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// nullPartitionValue is how Hive, Spark and PyArrow write null in a directory name.
const nullPartitionValue = "__HIVE_DEFAULT_PARTITION__"

// duckDBNullValue is how the writers that earlierDuckDBPattern matches write null. For all others it is text.
const duckDBNullValue = "NULL"

var earlierDuckDBPattern = regexp.MustCompile(`^DuckDB version v1\.[0-4]\.`)

// partitionNumberPattern matches numbers as Spark and PyArrow write them. It excludes 007, 1.10 and the hexadecimal 1e5.
var partitionNumberPattern = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.(0|\d*[1-9])(E-?\d{1,3})?)?(e[-+]\d{1,3})?$`)

// localTimePattern matches a date with a time of day and without a zone. Spark writes an instant that way, in its session's zone.
var localTimePattern = regexp.MustCompile(`^\d{4}-\d\d-\d\d[ T]\d\d:\d\d(:\d\d(\.\d+)?)?$`)

// partitionValue is the text of one partition column, and the value that it has if the file does not record its type.
type partitionValue struct {
	// text is a string, or nil for null. BindPartitionTypes may change inferred, which is also nil for NaN.
	text, inferred any
	// collectionType is the declared or stored type of the column, or else Any.
	collectionType attributeschema.Type
	// hasOnlyNumbers reports whether every value of the column is NaN or a number, with or without padding zeros.
	hasOnlyNumbers bool
	// isOuter reports whether a plain directory is between the partition directory and the input below it.
	isOuter bool
	// isLocalTime reports whether localTimePattern matches text.
	isLocalTime bool
}

// partitionReader finds the columns that a partitioned dataset stores only in directory names, as NAME=VALUE.
type partitionReader struct {
	files fileSystem
	// innerRoot is the first plain directory at or above the imported one. root is the parent of the highest outer
	// partition directory, or else innerRoot.
	root, innerRoot string
	converters      map[partitionLevel]func(text string) partitionValue
}

type partitionLevel struct {
	// parentColumns joins the column of each directory between root and the level, which is empty for a plain one.
	parentColumns string
	name          string
}

func newPartitionReader(files fileSystem, directory string, options ReadOptions) (partitionReader, error) {
	directory, err := files.getAbsolutePath(directory)
	if err != nil {
		return partitionReader{}, err
	}
	root := directory
	for getPartitionColumn(path.Base(root)) != "" {
		root = path.Dir(root)
	}
	r := partitionReader{files, root, root, map[partitionLevel]func(string) partitionValue{}}
	for ancestor := root; ancestor != path.Dir(ancestor); ancestor = path.Dir(ancestor) {
		column := getPartitionColumn(path.Base(ancestor))
		if column == "" {
			continue
		}
		// Writers of partitions escape "=" in a value. An outer partition supplies the key only if KeyColumn selects it.
		if strings.Count(path.Base(ancestor), "=") > 1 || options.KeyColumn == "" && options.isKey(column) || options.isVector(column) || column == attributesColumn {
			break
		}
		r.root = path.Dir(ancestor)
	}
	return r, nil
}

// SelectOuterPartitions removes the outer partition columns that isAllowed refuses, and returns the names of the others.
func (d *Dataset) SelectOuterPartitions(isAllowed func(column string) bool) ([]string, error) {
	columns := map[string]bool{}
	for _, file := range d.files {
		for column, value := range file.partitionValues {
			switch {
			case !value.isOuter || d.options.isKey(column) || d.options.isIgnored(column):
			case !isAllowed(column):
				delete(file.partitionValues, column)
			case file.mayBeEarlierExport:
				return nil, fmt.Errorf("%s: the file may be an export of an earlier release, whose rows must not gain the column %.64q from a directory above the input; "+
					"pass --ignore-columns %.64[2]q to omit the column, or import that directory, or a quoted pattern with a wildcard directly below it, to add the column",
					file.files.formatPath(file.path), column)
			default:
				columns[column] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(columns)), nil
}

func parsePartition(directoryName string) (name, text string, isPartition bool) {
	name, text, isPartition = strings.Cut(directoryName, "=")
	return unescapePartitionText(name), unescapePartitionText(text), isPartition && name != ""
}

// getPartitionColumn returns "" for a plain directory.
func getPartitionColumn(directoryName string) string {
	if name, _, isPartition := parsePartition(directoryName); isPartition {
		return name
	}
	return ""
}

func unescapePartitionText(text string) string {
	if unescaped, err := url.PathUnescape(text); err == nil {
		return unescaped
	}
	return text
}

// readValues returns the value of each partition column of the file at filePath.
func (r partitionReader) readValues(ctx context.Context, filePath string) (map[string]partitionValue, error) {
	directory, err := r.files.getAbsolutePath(path.Dir(filePath))
	if err != nil {
		return nil, err
	}
	values := map[string]partitionValue{}
	var parentColumns []string
	ancestor := r.root
	for _, directoryName := range strings.Split(strings.Trim(strings.TrimPrefix(directory, r.root), "/"), "/") {
		ancestor = path.Join(ancestor, directoryName)
		name, text, isPartition := parsePartition(directoryName)
		isOuter := len(ancestor) < len(r.innerRoot)
		if isPartition && text == nullPartitionValue {
			values[name] = partitionValue{isOuter: isOuter}
		} else if isPartition {
			level := partitionLevel{fmt.Sprintf("%q", parentColumns), name}
			if r.converters[level] == nil {
				paths, err := r.listLevelPaths(ctx, r.root, parentColumns)
				if err != nil {
					return nil, err
				}
				if r.converters[level], err = r.buildConverter(ctx, name, ancestor, paths); err != nil {
					return nil, err
				}
			}
			value := r.converters[level](text)
			value.isOuter = isOuter
			values[name] = value
		}
		parentColumns = append(parentColumns, getPartitionColumn(directoryName))
	}
	return values, nil
}

// isPartitionNumber reports whether a 64-bit integer or a double preserves the digits of text.
func isPartitionNumber(text string) bool {
	if !partitionNumberPattern.MatchString(text) {
		return false
	}
	number, err := attributes.ParseNumber(text)
	if err != nil {
		return false
	}
	written, _ := new(big.Rat).SetString(text)
	stored, _ := new(big.Rat).SetString(fmt.Sprint(number))
	return written.Cmp(stored) == 0
}

// isPartitionNaN reports whether text is NaN if its column holds numbers. In a column of text, "nan" is a word.
func isPartitionNaN(text string) bool {
	return strings.EqualFold(strings.TrimPrefix(text, "-"), nanText)
}

// listLevelPaths returns the paths that are one directory for each of parentColumns below directory.
func (r partitionReader) listLevelPaths(ctx context.Context, directory string, parentColumns []string) (paths []string, err error) {
	entries, err := r.files.listDirectory(ctx, directory)
	// A directory beside the imported one need not be readable.
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	for _, entry := range entries {
		if len(parentColumns) == 0 && !isDirectoryMarker(entry.path) {
			paths = append(paths, entry.path)
		} else if len(parentColumns) > 0 && entry.isDirectory && getPartitionColumn(path.Base(entry.path)) == parentColumns[0] {
			nestedPaths, err := r.listLevelPaths(ctx, entry.path, parentColumns[1:])
			if err != nil {
				return nil, err
			}
			paths = append(paths, nestedPaths...)
		}
	}
	return paths, nil
}

// buildConverter takes the type from all paths of the level, so that a file has the same values alone as in its dataset.
// The first Parquet file below a duckDBNullValue shows whether that is null. selectedPath is known to hold a file.
func (r partitionReader) buildConverter(ctx context.Context, column, selectedPath string, paths []string) (func(string) partitionValue, error) {
	paths = slices.DeleteFunc(append(paths, selectedPath), func(directory string) bool { return getPartitionColumn(path.Base(directory)) != column })
	var createdBy string
	for _, directory := range paths {
		if _, text, _ := parsePartition(path.Base(directory)); text == duckDBNullValue && createdBy == "" {
			var err error
			if createdBy, err = r.findParquetWriter(ctx, directory); err != nil {
				return nil, err
			}
		}
	}
	isNull := func(text string) bool {
		return text == nullPartitionValue || text == duckDBNullValue && earlierDuckDBPattern.MatchString(createdBy)
	}
	levelType := partitionLevelType{isNumber: true, isBoolean: true, hasOnlyNumbers: true}
	for _, directory := range paths {
		// A directory without files has no rows, and so no say in the type. Only one that would change it is listed.
		if _, text, _ := parsePartition(path.Base(directory)); !isNull(text) && levelType.addText(text) != levelType {
			if hasFile, err := containsFile(ctx, r.files, directory); err != nil {
				return nil, err
			} else if hasFile || directory == selectedPath {
				levelType = levelType.addText(text)
			}
		}
	}
	return func(text string) partitionValue {
		if isNull(text) {
			return partitionValue{}
		}
		return levelType.convertText(text)
	}, nil
}

// findParquetWriter returns the first writer that a visible file in directory or its partition directories names, or "".
func (r partitionReader) findParquetWriter(ctx context.Context, directory string) (createdBy string, _ error) {
	entries, err := r.files.listDirectory(ctx, directory)
	if err != nil && !isAbsentOrDenied(err) {
		return "", err
	}
	for _, entry := range entries {
		var err error
		switch name := path.Base(entry.path); {
		case entry.isDirectory && getPartitionColumn(name) != "":
			createdBy, err = r.findParquetWriter(ctx, entry.path)
		case entry.size > 0 && !entry.isDirectory && !strings.HasPrefix(name, ".") && !strings.HasPrefix(name, hiddenPrefix):
			createdBy, err = dataFile{fileEntry: entry, files: r.files}.readParquetWriter(ctx)
		}
		if createdBy != "" || err != nil {
			return createdBy, err
		}
	}
	return "", nil
}

// readParquetWriter returns the footer's created_by. It is "" for another format, and for a file that is corrupt or may not be read.
func (f dataFile) readParquetWriter(ctx context.Context) (string, error) {
	defer func() { _ = recover() }()
	ranges := &rangeReader{ctx: ctx, file: f}
	if encoded, err := readEncodedFooter(io.NewSectionReader(ranges, 0, f.size)); err == nil {
		if footer, err := decodeFooter(encoded); err == nil {
			return footer.GetCreatedBy(), nil
		}
	}
	if isAbsentOrDenied(ranges.err) {
		return "", nil
	}
	return "", ranges.err
}

// partitionLevelType describes the values of a level's directories.
type partitionLevelType struct{ isNumber, hasNumber, isBoolean, hasOnlyNumbers bool }

func (t partitionLevelType) addText(text string) partitionLevelType {
	return partitionLevelType{
		isNumber:       t.isNumber && (isPartitionNumber(text) || isPartitionNaN(text)),
		hasNumber:      t.hasNumber || !isPartitionNaN(text),
		isBoolean:      t.isBoolean && convertPartitionText(text, attributeschema.Boolean) != nil,
		hasOnlyNumbers: t.hasOnlyNumbers && (convertPartitionText(text, attributeschema.Number) != nil || isPartitionNaN(text)),
	}
}

func (t partitionLevelType) convertText(text string) partitionValue {
	value := partitionValue{text: text, inferred: text, hasOnlyNumbers: t.hasOnlyNumbers, isLocalTime: localTimePattern.MatchString(text)}
	switch {
	case t.isNumber && t.hasNumber && isPartitionNaN(text):
		value.inferred = nil
	case t.isNumber && t.hasNumber:
		value.inferred = json.Number(text)
	case t.isBoolean:
		value.inferred = strings.EqualFold(text, "true")
	}
	return value
}
