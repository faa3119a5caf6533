package liveindex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCalibrationIsDueAfterItsIntervalOrATurnoverOfRows(t *testing.T) {
	for _, test := range []struct {
		minDelay, elapsed time.Duration
		writtenCount      int64
		expected          bool
	}{
		{time.Second, 29 * time.Second, 500, false},
		{time.Second, 30 * time.Second, 0, true},
		{time.Second, time.Second, 501, true},
		{2 * time.Second, time.Second, 10_000, false},
		{time.Minute, 59 * time.Second, 0, false},
	} {
		schedule := calibrationSchedule{endTime: time.Unix(1, 0), minDelay: test.minDelay, liveRowCount: 1000, writeCount: 7000}
		require.Equal(t, test.expected, schedule.isDue(schedule.endTime.Add(test.elapsed), 7000+test.writtenCount), "%+v", test)
	}
}
