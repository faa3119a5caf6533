package ticket

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
)

func TestDecodeInvertsEncodeAndRejectsOtherValues(t *testing.T) {
	expected := Ticket{CollectionID: 7, Readings: []clock.Reading{{ClockID: 1 << 63, Time: 1}, {ClockID: 2, Time: 9000 * time.Hour}}}
	value := expected.Encode()
	actual, err := Decode(value)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	for name, invalid := range map[string][]byte{
		"empty":             nil,
		"truncated":         value[:len(value)-1],
		"other version":     append([]byte{2}, value[1:]...),
		"no reading":        Ticket{}.Encode(),
		"too many readings": Ticket{Readings: slices.Repeat(expected.Readings, clock.MaxReadingCount)}.Encode(),
		"negative time":     Ticket{Readings: []clock.Reading{{Time: -1}}}.Encode(),
	} {
		_, err := Decode(invalid)
		require.Error(t, err, name)
	}
}
