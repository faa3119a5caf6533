package clock

import (
	"sync"
	"time"
)

const (
	// SampleInterval is the time between two samples of a clock whose process answers.
	SampleInterval = 10 * time.Second
	// sampleRetention exceeds the time for which readings of a clock are in use after its process has ended.
	sampleRetention = 20 * time.Minute
	// MaxReadingCount is the number of clocks on which an event is dated. They need not all survive.
	MaxReadingCount = 4
)

// SampleTable holds the latest Sample of each clock. Two processes that sample one common clock can pass each other the
// time of an event. The zero value is empty, and it is safe for concurrent use.
type SampleTable struct {
	// samples maps a clock ID to a *Sample.
	samples sync.Map
}

// AddSample stores sample unless it is too imprecise, as after a pause, and removes the expired samples.
func (t *SampleTable) AddSample(sample Sample) {
	if sample.ResponseTime.Sub(sample.RequestTime) <= SampleInterval {
		t.samples.Store(sample.ClockID, &sample)
	}
	for id, stored := range t.samples.Range {
		if sample.ResponseTime.Sub(stored.(*Sample).RequestTime) > sampleRetention {
			t.samples.CompareAndDelete(id, stored)
		}
	}
}

// ReadClocks returns lower bounds of the current time: on the process clock, and then on recently sampled ones.
func (t *SampleTable) ReadClocks() []Reading {
	own := SampleProcessClock()
	t.AddSample(own)
	readings := []Reading{own.Reading}
	for _, stored := range t.samples.Range {
		sample := stored.(*Sample)
		if len(readings) < MaxReadingCount && sample.ClockID != own.ClockID && own.ResponseTime.Sub(sample.RequestTime) <= 2*SampleInterval {
			readings = append(readings, sample.GetLowerBound(Now()))
		}
	}
	return readings
}

// GetMaxAge returns an upper bound of the time between the ReadClocks call, in any process, that returned readings and
// now. It takes the highest result among the known clocks, so one that has jumped or stopped cannot hide a delay.
func (t *SampleTable) GetMaxAge(readings []Reading, now Instant) (age time.Duration, isKnown bool) {
	for _, reading := range readings {
		if stored, exists := t.samples.Load(reading.ClockID); exists {
			age, isKnown = max(age, stored.(*Sample).GetMaxAge(reading.Time, now)), true
		}
	}
	return age, isKnown
}
