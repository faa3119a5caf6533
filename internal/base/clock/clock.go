// Package clock measures the ages on which correctness depends. Go's monotonic clock stops while the machine is
// suspended, so these measurements also count any further advance of the wall clock. A step of the wall clock can
// only make them too long (journal/suspended-machines.md).
package clock

import (
	"sync"
	"time"
)

var monotonicOrigin = time.Now()

// Instant is a reading of both clocks.
type Instant struct {
	Monotonic, Wall time.Duration
}

// Now reads both clocks.
func Now() Instant { return FromTime(time.Now()) }

// FromTime converts a result of time.Now.
func FromTime(now time.Time) Instant {
	return Instant{Monotonic: now.Sub(monotonicOrigin), Wall: time.Duration(now.UnixNano())}
}

// Sub returns the time since earlier, including any suspension.
func (i Instant) Sub(earlier Instant) time.Duration {
	return max(i.Monotonic-earlier.Monotonic, i.Wall-earlier.Wall)
}

// Uptime is a clock that never decreases and includes suspensions. It is safe for concurrent use.
type Uptime struct {
	readClocks func() Instant

	mutex       sync.Mutex
	lastReading Instant
	elapsed     time.Duration
}

// NewUptime returns a clock that starts at zero. readClocks is Now, except in tests.
func NewUptime(readClocks func() Instant) *Uptime {
	return &Uptime{readClocks: readClocks, lastReading: readClocks()}
}

// Read returns the time since NewUptime. It sums the intervals between calls, so an earlier backward step of the
// wall clock cannot hide a suspension.
func (u *Uptime) Read() time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	reading := u.readClocks()
	u.elapsed, u.lastReading = u.elapsed+reading.Sub(u.lastReading), reading
	return u.elapsed
}
