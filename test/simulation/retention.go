package simulation

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// retentionParameters set a tombstone retention, which may be zero, at startTime.
type retentionParameters struct {
	retention, startTime time.Duration
}

// drawRetention takes the time from which the cluster has feature version 5. An odd seed has no retention and draws no random
// number for it, so it reproduces the bugs that it is pinned for.
func (c *cluster) drawRetention(seed uint64, upgradeTime time.Duration) retentionParameters {
	if seed%2 == 1 {
		return retentionParameters{}
	}
	return retentionParameters{
		retention: harness.DrawChoice(c.Random, 15*time.Second, 90*time.Second, time.Hour),
		startTime: upgradeTime + harness.DrawChoice(c.Random, 0, faultPhaseDuration/4),
	}
}

func (p retentionParameters) getRetentionAt(moment time.Duration) time.Duration {
	if moment < p.startTime {
		return 0
	}
	return p.retention
}

// ownerRetention implements shardowner.RetentionSource for one process.
type ownerRetention struct {
	*process
	clockOrigin time.Duration
}

// GetRetention models a catalog that lags for as long as a fault can last.
func (r ownerRetention) GetRetention() time.Duration {
	return r.parameters.getRetentionAt(r.Now - maxFaultDuration)
}

func (r ownerRetention) ConfirmRetention(context.Context) (retention time.Duration, err error) {
	var confirmed time.Duration
	err = r.callServer(noBranch, func() error {
		confirmed = r.parameters.getRetentionAt(r.Now)
		return nil
	})
	return confirmed, err
}

func (r ownerRetention) ReadMonotonicClock() time.Duration { return r.clockOrigin + r.Now }

// isRetained reports whether the retention still covers the write at position.
func (c *cluster) isRetained(position uint64) bool {
	acknowledgeTime := c.acknowledgeTimes[position-1]
	return c.Now < acknowledgeTime+c.parameters.getRetentionAt(acknowledgeTime)
}

// checkTombstones requires that m stores each retained tombstone that is the last write of its key, and reports every other one that it lacks.
func (c *cluster) checkTombstones(m manifest.Manifest) {
	isStored, lastPositions := map[uint64]bool{}, map[string]uint64{}
	for _, entry := range m.Segments {
		for _, position := range c.uploadedPositions[entry.SegmentID] {
			isStored[position] = true
		}
	}
	for position := m.Checkpoint; position > 0; position-- {
		row := c.log.GetRow(position)
		if lastPositions[string(row.Key)] != 0 {
			continue
		}
		if lastPositions[string(row.Key)] = position; !isStored[position] {
			harness.CheckCondition(!c.isRetained(position), "the tombstone at position %d is dropped within its retention", position)
			harness.CheckCondition(position <= m.GetDroppedTombstonePosition(), "the tombstone at position %d is dropped, but the manifest reports none after %d",
				position, m.GetDroppedTombstonePosition())
			c.RecordBranchIf(c.parameters.getRetentionAt(c.acknowledgeTimes[position-1]) > 0, branchExpiredTombstone)
		}
	}
}
