package ticket

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
)

func TestDecodeInvertsEncodeAndRejectsOtherValues(t *testing.T) {
	expected := []clock.Reading{{ClockID: 1 << 63, Time: 1}, {ClockID: 2, Time: 9000 * time.Hour}}
	value := Encode(expected)
	actual, err := Decode(value)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	// Feature version 4 stored a collection ID and an alias revision after the format version.
	actual, err = Decode(slices.Concat([]byte{1, 7, 0, 0, 0, 0, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0, 0}, value[17:]))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for name, invalid := range map[string][]byte{
		"empty":             nil,
		"truncated":         value[:len(value)-1],
		"other version":     append([]byte{2}, value[1:]...),
		"no reading":        Encode(nil),
		"too many readings": Encode(slices.Repeat(expected, clock.MaxReadingCount)),
		"negative time":     Encode([]clock.Reading{{Time: -1}}),
	} {
		_, err := Decode(invalid)
		require.Error(t, err, name)
	}
}
