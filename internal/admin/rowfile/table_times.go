package rowfile

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
)

const secondsPerDay = 24 * 60 * 60

// notATime is NumPy's missing timestamp or duration, which fastparquet stores as a value in a column without nulls.
const notATime = math.MinInt64

// decodeTime returns a timestamp, date or time of day as text, and a duration as seconds. A timestamp counts from the epoch in UTC
// whatever its zone, so no zone file is needed.
func decodeTime(column arrow.Array, index int) (any, error) {
	switch typed := column.(type) {
	case *array.Timestamp:
		return formatTimestamp(int64(typed.Value(index)), typed.DataType().(*arrow.TimestampType).Unit)
	case *array.Date32:
		return formatDate(time.Unix(int64(typed.Value(index))*secondsPerDay, 0))
	case *array.Date64:
		return formatDate(time.UnixMilli(int64(typed.Value(index))))
	case *array.Time32:
		return formatTimeOfDay(int64(typed.Value(index)), typed.DataType().(*arrow.Time32Type).Unit)
	case *array.Time64:
		return formatTimeOfDay(int64(typed.Value(index)), typed.DataType().(*arrow.Time64Type).Unit)
	case *array.Duration:
		return convertDuration(int64(typed.Value(index)), typed.DataType().(*arrow.DurationType).Unit), nil
	case *array.DayTimeInterval:
		interval := typed.Value(index)
		return convertInterval(0, interval.Days, time.Duration(interval.Milliseconds)*time.Millisecond)
	default:
		interval := column.(*array.MonthDayNanoInterval).Value(index)
		return convertInterval(interval.Months, interval.Days, time.Duration(interval.Nanoseconds))
	}
}

func formatTimestamp(count int64, unit arrow.TimeUnit) (any, error) {
	if count == notATime {
		return nil, nil
	}
	return attributes.FormatTime(arrow.Timestamp(count).ToTime(unit))
}

func convertDuration(count int64, unit arrow.TimeUnit) any {
	if count == notATime {
		return nil
	}
	return convertToSeconds(count, unit)
}

func formatDate(midnight time.Time) (any, error) {
	text, err := attributes.FormatTime(midnight)
	if err != nil {
		return nil, err
	}
	return text[:len(time.DateOnly)], nil
}

// formatTimeOfDay returns six digits in every unit, as the Python client does, or nine if those would lose any.
// It fails for a time that would wrap around, because fastparquet writes a duration as a time of day.
func formatTimeOfDay(count int64, unit arrow.TimeUnit) (any, error) {
	if seconds := convertToSeconds(count, unit); seconds < 0 || seconds >= secondsPerDay {
		return nil, fmt.Errorf("the time of day is %g s, expected less than 24 hours; convert the column, or skip it with --ignore-columns", seconds)
	}
	return strings.TrimSuffix(arrow.Timestamp(count).ToTime(unit).Format("15:04:05.000000000"), "000"), nil
}

// convertToSeconds divides once, so that 1,100 ms is the double nearest to 1.1.
func convertToSeconds(count int64, unit arrow.TimeUnit) float64 {
	return float64(count) / float64(time.Second/unit.Multiplier())
}

func convertInterval(monthCount, dayCount int32, remainder time.Duration) (any, error) {
	if monthCount != 0 {
		return nil, fmt.Errorf("the interval has %d months, which have no length in seconds; convert the column, or skip it with --ignore-columns", monthCount)
	}
	return convertToSeconds(int64(remainder), arrow.Nanosecond) + float64(dayCount)*secondsPerDay, nil
}
