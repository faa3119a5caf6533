package rowfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

var (
	pandasTextPattern     = regexp.MustCompile(`^(str|(large_)?string(_view)?(\[\w+\])?)$|^dictionary<values=(large_)?string`)
	pandasDurationPattern = regexp.MustCompile(`^(?:timedelta64|duration)\[(s|ms|us|ns)\]`)
	// timedeltaTextPattern matches a duration as fastparquet writes it in a directory name.
	timedeltaTextPattern = regexp.MustCompile(`^(-?\d{1,6}) days \+?(\d\d):(\d\d):(\d\d(?:\.\d+)?)$`)
	timeUnitsByName      = map[string]arrow.TimeUnit{"s": arrow.Second, "ms": arrow.Millisecond, "us": arrow.Microsecond, "ns": arrow.Nanosecond}
)

// convertPartitionValues gives values the types that their columns had in the DataFrame.
func (m pandasMetadata) convertPartitionValues(values map[string]any, options ReadOptions) (err error) {
	for _, column := range slices.Concat(m.Columns, m.PartitionColumns) {
		name := fmt.Sprint(column.FieldName)
		if _, exists := values[name]; exists && !options.isKey(name) {
			if values[name], err = column.convertPartitionValue(options.partitionValues[name]); err != nil {
				return fmt.Errorf("partition column %.64q: %w", name, err)
			}
		}
	}
	return nil
}

// convertPartitionValue keeps the type that the collection requires.
func (c pandasColumn) convertPartitionValue(value partitionValue) (any, error) {
	text, isPresent := value.text.(string)
	isNew := value.collectionType == attributeschema.Any
	switch unit := pandasDurationPattern.FindStringSubmatch(c.NumPyType); {
	case !isPresent:
	case isNew && (c.PandasType == "unicode" || pandasTextPattern.MatchString(c.NumPyType)):
		return text, nil
	case isNew && c.PandasType == "categorical" && GetScalarType(value.inferred) != attributeschema.String:
		return nil, errors.New("the file does not record whether this categorical pandas column holds text; " +
			"declare the attribute's type, write the column after astype(), or skip it with --ignore-columns")
	case isNew && value.hasOnlyNumbers && (c.PandasType == "decimal" || strings.HasPrefix(c.PandasType, "float")):
		return convertPartitionText(text, attributeschema.Number), nil
	case unit != nil && value.collectionType != attributeschema.String:
		if count, err := strconv.ParseInt(text, 10, 64); err == nil {
			return convertToSeconds(count, timeUnitsByName[unit[1]]), nil
		}
		if parts := timedeltaTextPattern.FindStringSubmatch(text); parts != nil {
			dayCount, _ := strconv.ParseInt(parts[1], 10, 64) // At most six digits.
			days, daysErr := time.ParseDuration(fmt.Sprint(24*dayCount, "h"))
			remainder, err := time.ParseDuration(fmt.Sprintf("%sh%sm%ss", parts[2], parts[3], parts[4]))
			return convertToSeconds(int64(days+remainder), arrow.Nanosecond), errors.Join(daysErr, err)
		}
	}
	return value.inferred, nil
}
