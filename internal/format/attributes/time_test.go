package attributes

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestParseTimeInvertsStandardLayouts(t *testing.T) {
	first, last := time.Date(1, 1, 3, 0, 0, 0, 0, time.UTC), time.Date(9999, 12, 29, 0, 0, 0, 0, time.UTC)
	rapid.Check(t, func(t *rapid.T) {
		instant := time.Unix(rapid.Int64Range(first.Unix(), last.Unix()).Draw(t, "seconds"), rapid.Int64Range(0, 999_999_999).Draw(t, "nanoseconds"))
		local := instant.In(time.FixedZone("", 60*rapid.IntRange(-14*60, 14*60).Draw(t, "offsetMinutes")))
		for _, date := range []string{"2006-01-02", "20060102", "2006-002"} {
			for _, clock := range []string{
				"", "T15", " 15:04", "T15:04:05", "T150405Z0700", "T15:04:05.999999999", "T15:04:05.999999999Z07:00", "t15:04:05,000-07:00:00", " 15:04:05 -0700",
			} {
				text := local.Format(date + clock)
				expected, err := time.Parse(date+clock, text)
				require.NoError(t, err)
				actual, isTime := ParseTime([]byte(text))
				require.True(t, isTime, text)
				require.Equal(t, expected.UTC(), actual, text)
			}
		}

		year, week := local.ISOWeek()
		actual, isTime := ParseTime(fmt.Appendf(nil, "%04d-W%02d-%d", year, week, (local.Weekday()+6)%7+1))
		require.True(t, isTime)
		require.Equal(t, local.Format(time.DateOnly), actual.Format(time.DateOnly))

		text, err := FormatTime(local)
		require.NoError(t, err)
		require.Len(t, text, len("2006-01-02T15:04:05.000000000Z"))
		actual, _ = ParseTime([]byte(text))
		require.Equal(t, instant.UTC(), actual)
	})
}

func TestParseTimeEdgeCases(t *testing.T) {
	for text, expected := range map[string]string{
		"0001-01-01":                        "0001-01-01T00:00:00Z",
		"2024-02-29T24:00":                  "2024-03-01T00:00:00Z",
		"2016-12-31T23:59:60Z":              "2017-01-01T00:00:00Z",
		"2024-03-01T10:30.5z":               "2024-03-01T10:30:30Z",
		"2024-03-01T10:00:00.1234567891234": "2024-03-01T10:00:00.123456789Z",
		"1890-01-01T00:53:28+00:53:28":      "1890-01-01T00:00:00Z",
	} {
		actual, isTime := ParseTime([]byte(text))
		require.True(t, isTime, text)
		require.Equal(t, expected, actual.Format(time.RFC3339Nano))
	}
	for _, text := range []string{
		"", "2024", "2024-03", "10:00:00", "0000-01-01", "2023-02-29", "2024-13-01", "2023-366", "2024-W53-1", "2024-3-1", "2024-0301", "202403011",
		"2024-03-01T", "2024-03-01Z", "2024-03-01T25:00", "2024-03-01T24:01", "2024-03-01T10:60", "2024-03-01T10:00:00.", "2024-03-01T10:00 ",
		"2024-03-01T10:00+", "2024-03-01T10:00Zx", "2024-03-01 beach", "2024/03/01",
	} {
		_, isTime := ParseTime([]byte(text))
		require.False(t, isTime, text)
	}
}

func FuzzParseTime(f *testing.F) {
	f.Add("2024-03-01T10:00:00.5+01:00")
	f.Fuzz(func(t *testing.T, text string) {
		actual, isTime := ParseTime([]byte(text))
		if expected, err := time.Parse(time.RFC3339Nano, text); err == nil && isTime {
			require.Equal(t, expected.UTC(), actual)
		}
	})
}
