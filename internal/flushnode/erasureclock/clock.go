// Package erasureclock provides the time that all flush nodes of a cluster share. A manifest records when its oldest unpurged write
// was sealed and when its segments were replaced, and a later owner computes the deadlines of their erasure from those times.
// Wall clocks are not suitable for that:
//
//  1. Flush node A seals a delete at 12:00, so its purge is due at 12:00 on the next day.
//  2. After 23 hours the shard moves to node B, whose wall clock is 22 hours behind.
//  3. B computes an age of 1 hour, and purges the deleted row after 46 hours.
//
// Invariant: the erasure clock advances at least as fast as real time while a flush node runs. It starts at the wall clock of the
// cluster's first flush node, and each later process continues it from a running one. Only the time in which no flush node runs is
// taken from a wall clock. Every correction moves the clock forward, because an early erasure loses no data.
package erasureclock

import (
	"context"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

// SyncInterval separates the calls of Clock.Sync. It is the most running time that a stop of all flush nodes can hide from a node whose
// wall clock is behind.
const SyncInterval = 10 * time.Second

// Metadata has the contract of metastore.Store.
type Metadata interface {
	GetErasureClock(ctx context.Context) (metastore.ErasureClockRecord, error)
	RaiseErasureClock(ctx context.Context, record metastore.ErasureClockRecord) (metastore.ErasureClockRecord, error)
}

// Config holds what a Clock uses of its node.
type Config struct {
	Metadata Metadata
	// ReadPeer returns the erasure clock of a running flush node, or the zero time if none answers.
	ReadPeer func(context.Context) time.Time
	// ReadLocalClocks is clock.Now, except in tests.
	ReadLocalClocks func() clock.Instant
}

// Clock never decreases, and is safe for concurrent use.
type Clock struct {
	config Config

	mutex sync.Mutex
	// baseTime is the erasure clock at baseInstant.
	baseTime    time.Time
	baseInstant clock.Instant
}

// Start returns the clock of a new process.
func Start(ctx context.Context, config Config) (*Clock, error) {
	startTime := config.ReadPeer(ctx)
	if !startTime.IsZero() {
		return &Clock{config: config, baseTime: startTime, baseInstant: config.ReadLocalClocks()}, nil
	}
	stored, err := config.Metadata.GetErasureClock(ctx)
	if err != nil {
		return nil, err
	}
	now := config.ReadLocalClocks()
	if startTime = getWallTime(now); !stored.Time.IsZero() {
		startTime = stored.Time.Add(max(startTime.Sub(stored.WallTime), 0))
	}
	return &Clock{config: config, baseTime: startTime, baseInstant: now}, nil
}

func getWallTime(instant clock.Instant) time.Time { return time.Unix(0, int64(instant.Wall)) }

// Now returns the erasure clock. The result has no monotonic reading, and must not be compared with time.Now.
func (c *Clock) Now() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.baseTime.Add(c.config.ReadLocalClocks().Monotonic - c.baseInstant.Monotonic)
}

// Sync stores the clock for a later Start, and follows a node whose clock is ahead. If hasJumped is set, timers that were computed
// from Now are late.
func (c *Clock) Sync(ctx context.Context) (hasJumped bool, err error) {
	const minJump = time.Second
	startTime, startInstant := c.Now(), c.config.ReadLocalClocks()
	stored, err := c.config.Metadata.RaiseErasureClock(ctx, c.advanceTo(time.Time{}))
	endTime := c.advanceTo(stored.Time).Time
	return endTime.Sub(startTime) > c.config.ReadLocalClocks().Monotonic-startInstant.Monotonic+minJump, err
}

// advanceTo raises the clock to at least minTime, and adds the time for which the machine was suspended.
func (c *Clock) advanceTo(minTime time.Time) metastore.ErasureClockRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.config.ReadLocalClocks()
	if c.baseTime, c.baseInstant = c.baseTime.Add(now.Sub(c.baseInstant)), now; c.baseTime.Before(minTime) {
		c.baseTime = minTime
	}
	return metastore.ErasureClockRecord{Time: c.baseTime, WallTime: getWallTime(now)}
}
