package rowfile

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"net/url"
	"path"
	"regexp"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// nullPartitionValue is how Hive, Spark and PyArrow write null in a directory name.
const nullPartitionValue = "__HIVE_DEFAULT_PARTITION__"

// partitionNumberPattern matches numbers as Spark and PyArrow write them. It excludes 007, 1.10 and the hexadecimal 1e5.
var partitionNumberPattern = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.(0|\d*[1-9])(E-?\d{1,3})?)?(e[-+]\d{1,3})?$`)

// partitionValue is the text of one partition column, and the value that it has if the file does not record its type.
type partitionValue struct {
	// text is a string, or nil for null. BindPartitionTypes may change inferred, which is also nil for NaN.
	text, inferred any
	// collectionType is the declared or stored type of the column, or else Any.
	collectionType attributeschema.Type
}

// partitionReader finds the columns that a partitioned dataset stores only in directory names, as NAME=VALUE.
type partitionReader struct {
	files fileSystem
	// root is the parent of the highest partition directory at or above the imported one, or else the imported one.
	root       string
	converters map[partitionLevel]func(text string) any
}

type partitionLevel struct {
	// parentColumns joins the column of each directory between root and the level, which is empty for a plain one.
	parentColumns string
	name          string
}

func newPartitionReader(files fileSystem, directory string) (partitionReader, error) {
	root, err := files.getAbsolutePath(directory)
	for ancestor := root; ancestor != path.Dir(ancestor); ancestor = path.Dir(ancestor) {
		if getPartitionColumn(path.Base(ancestor)) != "" {
			root = path.Dir(ancestor)
		}
	}
	return partitionReader{files, root, map[partitionLevel]func(string) any{}}, err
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
	for _, directoryName := range strings.Split(strings.Trim(strings.TrimPrefix(directory, r.root), "/"), "/") {
		if name, text, isPartition := parsePartition(directoryName); isPartition && text == nullPartitionValue {
			values[name] = partitionValue{}
		} else if isPartition {
			level := partitionLevel{fmt.Sprintf("%q", parentColumns), name}
			if r.converters[level] == nil {
				names, err := r.listLevelNames(ctx, r.root, parentColumns)
				if err != nil {
					return nil, err
				}
				r.converters[level] = inferConverter(name, append(names, directoryName))
			}
			values[name] = partitionValue{text: text, inferred: r.converters[level](text)}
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

// listLevelNames returns the names that are one directory for each of parentColumns below directory.
func (r partitionReader) listLevelNames(ctx context.Context, directory string, parentColumns []string) (names []string, err error) {
	entries, err := r.files.listDirectory(ctx, directory)
	// A directory beside the imported one need not be readable.
	if err != nil && !errors.Is(err, fs.ErrPermission) {
		return nil, err
	}
	for _, entry := range entries {
		if len(parentColumns) == 0 && !isDirectoryMarker(entry.path) {
			names = append(names, path.Base(entry.path))
		} else if len(parentColumns) > 0 && entry.isDirectory && getPartitionColumn(path.Base(entry.path)) == parentColumns[0] {
			nestedNames, err := r.listLevelNames(ctx, entry.path, parentColumns[1:])
			if err != nil {
				return nil, err
			}
			names = append(names, nestedNames...)
		}
	}
	return names, nil
}

// inferConverter takes the type from all directories of the level, so that a file has the same values alone as in its dataset.
func inferConverter(column string, directoryNames []string) func(string) any {
	isNumber, hasNumber, isBoolean := true, false, true
	for _, directoryName := range directoryNames {
		if name, text, isPartition := parsePartition(directoryName); isPartition && name == column && text != nullPartitionValue {
			isNumber, hasNumber = isNumber && (isPartitionNumber(text) || isPartitionNaN(text)), hasNumber || !isPartitionNaN(text)
			isBoolean = isBoolean && convertPartitionText(text, attributeschema.Boolean) != nil
		}
	}
	return func(text string) any {
		switch {
		case isNumber && hasNumber:
			if isPartitionNaN(text) {
				return nil
			}
			return json.Number(text)
		case isBoolean:
			return strings.EqualFold(text, "true")
		default:
			return text
		}
	}
}
