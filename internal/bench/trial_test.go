package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStartTimeAppliesOnlyToTheFirstPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now().Add(time.Minute)
		config, measured := Config{StartUnixTime: startTime.Unix()}, &target{barrier: &barrier{partCount: 1}}
		require.NoError(t, measured.waitForStart(t.Context(), config))
		require.Zero(t, time.Since(startTime))

		time.Sleep(time.Minute)
		require.ErrorContains(t, measured.waitForStart(t.Context(), config), "passed 1m0s ago")
		measured.trialCount++
		require.NoError(t, measured.waitForStart(t.Context(), config))
	})
}
