package rowfile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/client"
)

// ReadOptions maps the columns of a file, or the members of its JSON objects, to rows. Every column
// other than the key and the vector is an attribute, and a column named "attributes" holds several.
type ReadOptions struct {
	KeyColumn, VectorColumn string
	IgnoredColumns          []string
	// KeyPrefix precedes every key.
	KeyPrefix string
	// KeysFile holds the keys of a .npy file, one per line. Without it, a row's key is its index.
	KeysFile string
}

func (o ReadOptions) applyDefaults() ReadOptions {
	o.KeyColumn, o.VectorColumn = cmp.Or(o.KeyColumn, KeyColumn), cmp.Or(o.VectorColumn, VectorColumn)
	return o
}

func (o ReadOptions) isIgnored(column string) bool {
	// pandas stores an unnamed index in columns with this prefix.
	return slices.Contains(o.IgnoredColumns, column) || column != o.KeyColumn && strings.HasPrefix(column, "__index_level_")
}

// checkColumns requires the key and the vector among columns.
func (o ReadOptions) checkColumns(columns []string) error {
	if !slices.Contains(columns, o.KeyColumn) {
		return fmt.Errorf("no column %q among %.64q; select the key with --key-column", o.KeyColumn, columns[:min(len(columns), 20)])
	}
	if !slices.Contains(columns, o.VectorColumn) {
		return fmt.Errorf("no column %q among %.64q; select the vector with --vector-column", o.VectorColumn, columns[:min(len(columns), 20)])
	}
	return nil
}

// setColumn stores the value of any column but the vector. A value is nil, a string, a json.Number, a float64, a bool,
// or a []any or map[string]any of those.
func (o ReadOptions) setColumn(row *client.Row, column string, value any) (err error) {
	switch column {
	case o.KeyColumn:
		row.Key, err = o.formatKey(value)
		return err
	case attributesColumn:
		return addAttributeObject(row, value)
	default:
		return addAttribute(row, column, value)
	}
}

func (o ReadOptions) formatKey(value any) (string, error) {
	key, _ := value.(string)
	if number, isNumber := value.(json.Number); isNumber && strings.Trim(string(number), "-0123456789") == "" {
		key = string(number)
	}
	if key == "" {
		return "", fmt.Errorf("key is %s, expected a non-empty string or an integer", formatValue(value))
	}
	return o.KeyPrefix + key, nil
}

func addAttributeObject(row *client.Row, value any) (err error) {
	if text, isText := value.(string); isText {
		if value, err = ParseAttributes([]byte(text)); err != nil {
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
