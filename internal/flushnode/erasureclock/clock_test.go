package erasureclock

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore/metatest"
)

const year = 365 * 24 * time.Hour

// fixture has a simulated real time, and real metadata.
type fixture struct {
	t        *testing.T
	metadata Metadata
	elapsed  time.Duration
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return &fixture{t: t, metadata: metatest.Start(t).Store}
}

// startClock returns the clock of a node whose wall clock is ahead by *skew. peer is nil if no other node runs.
func (f *fixture) startClock(skew *time.Duration, peer *Clock) *Clock {
	c, err := Start(f.t.Context(), Config{
		Metadata: f.metadata,
		ReadPeer: func(context.Context) time.Time {
			if peer == nil {
				return time.Time{}
			}
			return peer.Now()
		},
		ReadLocalClocks: func() clock.Instant { return clock.Instant{Monotonic: f.elapsed, Wall: 50*year + f.elapsed + *skew} },
	})
	require.NoError(f.t, err)
	f.syncClock(c)
	return c
}

func (f *fixture) syncClock(c *Clock) (hasJumped bool) {
	hasJumped, err := c.Sync(f.t.Context())
	require.NoError(f.t, err)
	return hasJumped
}

func TestNodesAgreeWhateverTheirWallClocksSay(t *testing.T) {
	f := newFixture(t)
	first := f.startClock(new(time.Duration), nil)
	startTime, latest := first.Now(), first
	for _, skew := range []time.Duration{-22 * time.Hour, 2 * time.Minute, year, -year} {
		f.elapsed += time.Hour
		latest = f.startClock(&skew, latest)
		f.syncClock(first)
		require.Equal(t, f.elapsed, latest.Now().Sub(startTime), "skew %s", skew)
		require.Equal(t, f.elapsed, first.Now().Sub(startTime), "skew %s", skew)
	}
}

func TestOnlyTheDowntimeOfAllNodesDependsOnAWallClock(t *testing.T) {
	const runningTime, downtime = 23 * time.Hour, time.Hour
	for name, test := range map[string]struct{ firstSkew, secondSkew, expectedAge time.Duration }{
		"equal wall clocks":    {year, year, runningTime + downtime},
		"second node behind":   {0, -22 * time.Hour, runningTime},
		"second node is ahead": {0, time.Minute, runningTime + downtime + time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			first := f.startClock(&test.firstSkew, nil)
			startTime := first.Now()
			f.elapsed += runningTime
			f.syncClock(first)
			f.elapsed += downtime
			require.Equal(t, test.expectedAge, f.startClock(&test.secondSkew, nil).Now().Sub(startTime))
		})
	}
}

func TestNodesThatStartTogetherFollowTheLaterClock(t *testing.T) {
	f := newFixture(t)
	behind := f.startClock(new(-time.Hour), nil)
	ahead := f.startClock(new(time.Hour), nil)
	expected := ahead.Now()
	require.True(t, f.syncClock(behind))
	require.False(t, f.syncClock(ahead))
	require.Equal(t, expected, behind.Now())
	require.Equal(t, expected, ahead.Now())
}

func TestClockIgnoresABackwardStepAndCountsASuspension(t *testing.T) {
	f := newFixture(t)
	var skew time.Duration
	c := f.startClock(&skew, nil)
	startTime := c.Now()
	f.elapsed, skew = time.Minute, -year
	f.syncClock(c)
	require.Equal(t, time.Minute, c.Now().Sub(startTime))
	skew += time.Hour
	f.syncClock(c)
	require.Equal(t, time.Minute+time.Hour, c.Now().Sub(startTime))
}
