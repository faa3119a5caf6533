package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUptimeCountsSuspensionAfterBackwardStep(t *testing.T) {
	var reading Instant
	uptime := NewUptime(func() Instant { return reading })
	reading = Instant{Monotonic: time.Second, Wall: -time.Hour}
	require.Equal(t, time.Second, uptime.Read())
	reading.Wall += time.Minute
	require.Equal(t, time.Second+time.Minute, uptime.Read())
}
