package clock

import (
	"math/rand/v2"
	"time"
)

// The process clock lets other processes date an event without a shared wall clock. It has a random ID, so a reading
// is never compared with the clock of another process, or of a restarted one.
var processClockID, processUptime = rand.Uint64(), NewUptime(Now)

// Reading is a time on the clock of one process.
type Reading struct {
	ClockID uint64
	Time    time.Duration
}

// ReadProcessClock returns the uptime of this process.
func ReadProcessClock() Reading { return Reading{processClockID, processUptime.Read()} }

// Sample is a Reading that was taken between two local instants. It bounds that clock at later instants, also after
// its process has ended.
type Sample struct {
	Reading
	RequestTime, ResponseTime Instant
}

// SampleProcessClock returns a Sample of this process's own clock.
func SampleProcessClock() Sample {
	return Sample{RequestTime: Now(), Reading: ReadProcessClock(), ResponseTime: Now()}
}

// GetLowerBound returns a reading that the sampled clock has reached by now.
func (s *Sample) GetLowerBound(now Instant) Reading {
	return Reading{s.ClockID, s.Time + now.Monotonic - s.ResponseTime.Monotonic}
}

// GetMaxAge returns an upper bound of the time between a reading of the sampled clock and now.
func (s *Sample) GetMaxAge(readingTime time.Duration, now Instant) time.Duration {
	return s.Time + now.Sub(s.RequestTime) - readingTime
}
