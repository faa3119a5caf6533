package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sampleAfterDelay samples a clock that started at startTime, over a link with a one-way delay.
func sampleAfterDelay(clockID uint64, startTime time.Time, delay time.Duration) Sample {
	sample := Sample{RequestTime: Now()}
	time.Sleep(delay)
	sample.Reading = Reading{clockID, time.Since(startTime)}
	time.Sleep(delay)
	sample.ResponseTime = Now()
	return sample
}

func TestMaxAgeBoundsTheTimeBetweenTwoProcesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkDelay, actualAge = time.Second, 7 * time.Minute
		var issuer, receiver, unrelated SampleTable
		startTime := time.Now().Add(-time.Hour)
		issuer.AddSample(sampleAfterDelay(1, startTime, linkDelay))
		receiver.AddSample(sampleAfterDelay(1, startTime, linkDelay))
		unrelated.AddSample(sampleAfterDelay(2, startTime, linkDelay))
		readings := issuer.ReadClocks()
		// The receiver is paused during this sample.
		receiver.AddSample(sampleAfterDelay(1, startTime, actualAge/2))

		age, isKnown := receiver.GetMaxAge(readings, Now())
		require.True(t, isKnown)
		require.Equal(t, actualAge+2*linkDelay, age)
		_, isKnown = unrelated.GetMaxAge(readings, Now())
		require.False(t, isKnown)

		steppedBack, suspended := Now(), Now()
		steppedBack.Wall -= time.Hour
		suspended.Monotonic -= actualAge
		for _, now := range []Instant{steppedBack, suspended} {
			age, _ = receiver.GetMaxAge(readings, now)
			require.GreaterOrEqual(t, age, actualAge)
		}
		require.Len(t, issuer.ReadClocks(), 1, "a clock without a recent sample is unknown to new processes")
	})
}
