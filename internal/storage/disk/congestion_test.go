package disk

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAStepThatIsSlowForItsDeviceStartsAPause(t *testing.T) {
	for _, usualDuration := range []time.Duration{300 * time.Microsecond, 20 * time.Millisecond} {
		var detector congestionDetector
		now := time.Now()
		for _, factor := range []time.Duration{2, 1, 3} {
			detector.recordStep(now, factor*usualDuration)
			require.Zero(t, detector.getPause(now))
		}
		detector.recordStep(now, time.Minute)
		detector.recordStep(now, usualDuration)
		require.Equal(t, maxPause, detector.getPause(now))
		require.Zero(t, detector.getPause(now.Add(maxPause)))
	}
}

// congestedOutput reports a slow step for each write.
type congestedOutput struct {
	bytes.Buffer
	detector *congestionDetector
}

func (o *congestedOutput) Write(data []byte) (int, error) {
	o.detector.recordStep(time.Now(), time.Minute)
	return o.Buffer.Write(data)
}

func TestDeferrableWritesPauseOncePerStepWhileTheyCanWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &congestedOutput{detector: &congestionDetector{minStepDuration: time.Millisecond}}
		require.Same(t, output, NewDeferringWriter(t.Context(), output))
		canWait := true
		ctx, cancel := context.WithCancel(WithDeferrableWrites(t.Context(), func() bool { return canWait }))
		writer := NewDeferringWriter(ctx, output).(*deferringWriter)
		writer.detector = output.detector
		data := bytes.Repeat([]byte("1234567"), 3*WritebackStepSize/7+1)
		measureWrite := func() time.Duration {
			output.Reset()
			start := time.Now()
			size, err := writer.Write(data)
			require.NoError(t, err)
			require.Len(t, data, size)
			require.True(t, bytes.Equal(data, output.Bytes()))
			return time.Since(start)
		}
		require.Equal(t, 2*maxPause, measureWrite(), "the first step precedes the congestion")
		canWait = false
		require.Zero(t, measureWrite())
		canWait = true
		cancel()
		_, err := writer.Write(data)
		require.ErrorIs(t, err, context.Canceled)
	})
}
