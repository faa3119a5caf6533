package rowfile

import (
	"encoding/json"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// nullPartitionValue is how Hive, Spark and PyArrow write null in a directory name.
const nullPartitionValue = "__HIVE_DEFAULT_PARTITION__"

// partitionNumberPattern excludes text that a number would not preserve, such as 007 and 1.10.
var partitionNumberPattern = regexp.MustCompile(`^-?((0|[1-9]\d{0,17})|(0|[1-9]\d{0,6})\.(0|\d{0,7}[1-9]))$`)

// partitionReader finds the columns that a partitioned dataset stores only in directory names, as NAME=VALUE.
type partitionReader struct {
	// root is the nearest directory at or above the imported path whose name is not a partition.
	root       string
	converters map[partitionLevel]func(text string) any
}

type partitionLevel struct {
	depth int
	name  string
}

func newPartitionReader(directory string) (partitionReader, error) {
	root, err := filepath.Abs(directory)
	for err == nil {
		if _, _, isPartition := parsePartition(filepath.Base(root)); !isPartition {
			break
		}
		root = filepath.Dir(root)
	}
	return partitionReader{root, map[partitionLevel]func(string) any{}}, err
}

func parsePartition(directoryName string) (name, text string, isPartition bool) {
	name, text, isPartition = strings.Cut(directoryName, "=")
	return unescapePartitionText(name), unescapePartitionText(text), isPartition && name != ""
}

func unescapePartitionText(text string) string {
	if unescaped, err := url.PathUnescape(text); err == nil {
		return unescaped
	}
	return text
}

// readValues returns the value of each partition column of the file at path.
func (r partitionReader) readValues(path string) (map[string]any, error) {
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	values := map[string]any{}
	for depth, directoryName := range strings.Split(strings.Trim(strings.TrimPrefix(directory, r.root), "/"), "/") {
		if name, text, isPartition := parsePartition(directoryName); isPartition && text == nullPartitionValue {
			values[name] = nil
		} else if isPartition {
			level := partitionLevel{depth, name}
			if r.converters[level] == nil {
				r.converters[level] = r.inferConverter(level, text)
			}
			values[name] = r.converters[level](text)
		}
	}
	return values, nil
}

// inferConverter takes the type from all directories of the level, so that a file has the same values alone as in its dataset.
func (r partitionReader) inferConverter(level partitionLevel, knownText string) func(string) any {
	isNumber, isBoolean := true, true
	observeText := func(text string) {
		isNumber = isNumber && partitionNumberPattern.MatchString(text)
		isBoolean = isBoolean && (strings.EqualFold(text, "true") || strings.EqualFold(text, "false"))
	}
	observeText(knownText)
	// Glob fails only on an invalid pattern.
	paths, _ := fs.Glob(os.DirFS(r.root), strings.Repeat("*/", level.depth)+"*=*")
	for _, path := range paths {
		if name, text, _ := parsePartition(filepath.Base(path)); name == level.name && text != nullPartitionValue {
			observeText(text)
		}
	}
	return func(text string) any {
		switch {
		case isNumber:
			return json.Number(text)
		case isBoolean:
			return strings.EqualFold(text, "true")
		default:
			return text
		}
	}
}
