package liveindex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCalibrationIsDueAfterItsIntervalOrATurnoverOfRows(t *testing.T) {
	for _, test := range []struct {
		minDelay, elapsed        time.Duration
		writtenCount, addedCount int64
		isFirst, expected        bool
	}{
		{time.Second, 29 * time.Second, 500, 0, false, false},
		{time.Second, 30 * time.Second, 0, 0, false, true},
		{time.Second, time.Second, 501, 0, false, true},
		{time.Second, time.Second, 900, 400, true, false},
		{2 * time.Second, time.Second, 10_000, 0, false, false},
		{2 * time.Second, time.Second, 501, 0, true, true},
		{time.Minute, 59 * time.Second, 0, 0, true, false},
	} {
		schedule := calibrationSchedule{endTime: time.Unix(1, 0), minDelay: test.minDelay, liveRowCount: 1000, writeCount: 7000, isFirst: test.isFirst}
		current := calibrationSchedule{endTime: schedule.endTime.Add(test.elapsed), liveRowCount: 1000 + test.addedCount, writeCount: 7000 + test.writtenCount}
		require.Equal(t, test.expected, schedule.isDue(current), "%+v", test)
	}
}
