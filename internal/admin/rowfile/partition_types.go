package rowfile

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// paddedNumberPattern separates the sign and the significant digits of a decimal number from its padding zeros.
var paddedNumberPattern = regexp.MustCompile(`^(-?)0*(\d+)(?:(\.\d*[1-9])0*|\.0+)?$`)

// BindPartitionTypes gives each partition column one type in all files: the one that findType returns, unless that is Any.
// It returns an error if a directory's value cannot have that type.
func (d *Dataset) BindPartitionTypes(findType func(column string) (attributeschema.Type, error)) error {
	inferredTypes, hasText := map[string]attributeschema.Type{}, map[string]bool{}
	for _, file := range d.files {
		for column, value := range file.partitionValues {
			if value.text == nil || d.options.isKey(column) || d.options.isIgnored(column) {
				continue
			}
			hasText[column] = hasText[column] || !value.hasOnlyNumbers
			inferredType := GetScalarType(value.inferred)
			if value.inferred == nil {
				inferredType = attributeschema.Number
			}
			if earlier, exists := inferredTypes[column]; !exists {
				inferredTypes[column] = inferredType
			} else if earlier != inferredType {
				inferredTypes[column] = attributeschema.String
			}
		}
	}
	for _, column := range slices.Sorted(maps.Keys(inferredTypes)) {
		columnType, err := findType(column)
		if err != nil {
			return fmt.Errorf("partition column %.64q: %w", column, err)
		}
		for _, file := range d.files {
			value := file.partitionValues[column]
			text, isPresent := value.text.(string)
			if !isPresent || columnType == attributeschema.Any && inferredTypes[column] != attributeschema.String {
				continue
			}
			if value.inferred = convertPartitionText(text, columnType); value.inferred == nil && !isPartitionNaN(text) {
				return fmt.Errorf("%s: partition column %.64q: value is %.64q, expected type %s as in the collection; --ignore-columns skips a column",
					file.files.formatPath(file.path), column, text, columnType)
			}
			value.collectionType, value.hasOnlyNumbers = columnType, !hasText[column]
			file.partitionValues[column] = value
		}
	}
	return nil
}

// GetScalarType returns the type of a string, number or boolean, and otherwise Any.
func GetScalarType(value any) attributeschema.Type {
	switch value.(type) {
	case string:
		return attributeschema.String
	case bool:
		return attributeschema.Boolean
	case json.Number, float64, int64, uint64:
		return attributeschema.Number
	default:
		return attributeschema.Any
	}
}

// convertPartitionText returns nil if text is not the number or boolean that columnType requires.
func convertPartitionText(text string, columnType attributeschema.Type) any {
	switch columnType {
	case attributeschema.Number, attributeschema.Integer:
		if text = paddedNumberPattern.ReplaceAllString(text, "$1$2$3"); isPartitionNumber(text) {
			return json.Number(text)
		}
	case attributeschema.Boolean:
		if strings.EqualFold(text, "true") || strings.EqualFold(text, "false") {
			return strings.EqualFold(text, "true")
		}
	default:
		return text
	}
	return nil
}
