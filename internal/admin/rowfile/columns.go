package rowfile

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/client"
)

// ReadOptions maps the columns of a file, or the members of its JSON objects, to rows. Every column
// other than the key, the vector and the version is an attribute, and a column named "attributes" holds several.
type ReadOptions struct {
	// KeyColumn must exist if it is set. Otherwise the file may lack keys, and a row's key is then its index.
	KeyColumn string
	// HasNoKeyColumn makes every column but the vector an attribute.
	HasNoKeyColumn bool
	VectorColumn   string
	// VersionColumn must hold a version for every row if it is set. Otherwise see selectVersionColumn.
	VersionColumn string
	// HasNoVersionColumn makes a column named "version" an attribute in every file.
	HasNoVersionColumn bool
	// AcceptsVersions is set if the rows go to a collection that can have versions.
	AcceptsVersions bool
	// VectorBytes is empty, or the vector type whose little-endian bytes the vector column holds.
	VectorBytes    string
	IgnoredColumns []string
	// KeyPrefix precedes every key.
	KeyPrefix string
	// KeysFile holds the keys of a file that has none, one per line.
	KeysFile string
	// Format is an extension without its first dot, which replaces that of every file.
	Format string

	// isLaterFile is false for the first file of a dataset.
	isLaterFile bool
	// partitionValues holds the columns that the current file has in its path.
	partitionValues map[string]partitionValue
}

var errNoVectorColumn = errors.New("select the vector with --vector-column")

// identifierPattern matches the names of columns that may be meant as the key, such as Key, photo_id and photoId.
var identifierPattern = regexp.MustCompile(`(?i:(^|[^a-z])(key|id|uuid|pk))\s*$|[a-z](Key|Id|ID)$`)

func (o ReadOptions) isKey(column string) bool {
	return !o.HasNoKeyColumn && column == cmp.Or(o.KeyColumn, KeyColumn)
}

func (o ReadOptions) isVector(column string) bool {
	return column == cmp.Or(o.VectorColumn, VectorColumn)
}

func (o ReadOptions) isIgnored(column string) bool {
	return slices.Contains(o.IgnoredColumns, column) || (strings.HasPrefix(column, unnamedIndexPrefix) || column == unnamedDaskIndexColumn) && !o.isKey(column)
}

// checkColumns requires the vector among columns, and the key unless the file can be taken to have none.
func (o ReadOptions) checkColumns(columns, pandasIndexColumns []string) error {
	shownColumns := columns[:min(len(columns), 20)]
	if _, isPartition := o.partitionValues[cmp.Or(o.KeyColumn, KeyColumn)]; !isPartition && !o.HasNoKeyColumn && !slices.ContainsFunc(columns, o.isKey) {
		if o.KeyColumn != "" {
			return fmt.Errorf("no column %q among %.64q; select the key with --key-column", o.KeyColumn, shownColumns)
		}
		if o.KeyPrefix == "" && o.KeysFile == "" {
			partitionColumns := slices.DeleteFunc(slices.Sorted(maps.Keys(o.partitionValues)), func(column string) bool {
				return o.partitionValues[column].isOuter || o.isIgnored(column)
			})
			for _, column := range slices.Concat(pandasIndexColumns, columns, partitionColumns) {
				if slices.Contains(pandasIndexColumns, column) || identifierPattern.MatchString(column) {
					return fmt.Errorf("no column %q among %.64q; select the key with --key-column, such as --key-column %.64q, or use row indexes with --key-prefix or --key-column=",
						KeyColumn, shownColumns, column)
				}
			}
		}
	}
	if !slices.ContainsFunc(columns, o.isVector) {
		return fmt.Errorf("no column %q among %.64q; %w", cmp.Or(o.VectorColumn, VectorColumn), shownColumns, errNoVectorColumn)
	}
	return nil
}

// setColumn stores the value of any column but the vector. A value is nil, a string, a json.Number, a float64, a bool,
// or a []any or map[string]any of those.
func (o ReadOptions) setColumn(row *client.Row, column string, value any) (err error) {
	switch {
	case o.isKey(column):
		row.Key, err = formatKey(value)
		return err
	case o.isVersion(column):
		row.Version, err = parseVersion(value)
		return err
	case column == attributesColumn:
		return addAttributeObject(row, value)
	default:
		return addAttribute(row, column, value)
	}
}

// setMissingColumn is setColumn for a value from outside the file's columns, which take precedence.
func (o ReadOptions) setMissingColumn(row *client.Row, column string, value any) error {
	if _, exists := row.Attributes[column]; exists || o.isIgnored(column) || o.isKey(column) && row.Key != "" {
		return nil
	}
	return o.setColumn(row, column, value)
}

// localTime is a partition value that setPartitionColumns refuses. pandas' metadata replaces it, because pandas writes a
// time without a zone only if the column has none.
type localTime string

// selectPartitionValues omits ignored columns, and fileColumns, which take precedence even where they are null.
func (o ReadOptions) selectPartitionValues(fileColumns []string) map[string]any {
	values := map[string]any{}
	for column, value := range o.partitionValues {
		switch {
		case o.isIgnored(column) || slices.Contains(fileColumns, column):
		case o.isKey(column) || o.isVersion(column):
			values[column] = value.text
		case value.isLocalTime:
			values[column] = localTime(fmt.Sprint(value.text))
		default:
			values[column] = value.inferred
		}
	}
	return values
}

func (o ReadOptions) setPartitionColumns(row *client.Row, values map[string]any) error {
	for column, value := range values {
		if _, isLocalTime := value.(localTime); isLocalTime && row.Attributes[column] == nil {
			return fmt.Errorf("partition column %.64q: the time %q has no zone, and filters would take it as UTC; skip the column with --ignore-columns, "+
				"or convert the dataset with %s, where ZONE is that of the writer, such as UTC or Europe/Oslo", column, value, fmt.Sprintf(localTimeFormat, column))
		}
		if err := o.setMissingColumn(row, column, value); err != nil {
			return fmt.Errorf("partition column %.64q: %w", column, err)
		}
	}
	return nil
}

func formatKey(value any) (string, error) {
	key, _ := value.(string)
	if number, isNumber := value.(json.Number); isNumber && strings.Trim(string(number), "-0123456789") == "" {
		key = string(number)
	}
	if _, isFloat := value.(float64); isFloat {
		return "", fmt.Errorf("key is the floating-point number %v, expected a string or an integer; convert the column", value)
	}
	if key == "" {
		return "", fmt.Errorf("key is %s, expected a non-empty string or an integer", formatValue(value))
	}
	return key, nil
}

func addAttributeObject(row *client.Row, value any) (err error) {
	if text, isText := value.(string); isText {
		if value, err = parseValue(text); err != nil {
			return err
		}
	}
	members, isObject := value.(map[string]any)
	if !isObject && value != nil {
		return fmt.Errorf("value is %s, expected an object", formatValue(value))
	}
	for name, member := range members {
		if err := addAttribute(row, name, member); err != nil {
			return err
		}
	}
	return nil
}

// addAttribute skips nil, which is how a table represents an attribute that a row does not have.
func addAttribute(row *client.Row, name string, value any) error {
	if value == nil {
		return nil
	}
	if _, exists := row.Attributes[name]; exists {
		return fmt.Errorf("attribute %.64q occurs twice", name)
	}
	if row.Attributes == nil {
		row.Attributes = map[string]any{}
	}
	row.Attributes[name] = value
	return nil
}

func formatValue(value any) string {
	if text, err := json.Marshal(value); err == nil {
		value = string(text)
	}
	return fmt.Sprintf("%.64s", fmt.Sprint(value))
}
