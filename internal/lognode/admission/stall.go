package admission

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/health"
)

// StallDetector notices that a shard's checkpoint has stopped advancing.
type StallDetector struct {
	checkpoint uint64
	// progressTime is when the checkpoint last advanced or was at the head.
	progressTime time.Time
	hasBacklog   bool
	isStalled    bool
}

// RecordCheckpoint is called periodically, and rarely while the shard is idle.
func (d *StallDetector) RecordCheckpoint(now time.Time, checkpoint, head uint64, sealInterval time.Duration) {
	if checkpoint > d.checkpoint || checkpoint >= head || !d.hasBacklog {
		d.checkpoint, d.progressTime = checkpoint, now
	}
	d.hasBacklog = checkpoint < head
	d.isStalled = now.Sub(d.progressTime) > sealInterval+health.CheckpointGracePeriod
}

// IsStalled reports whether the checkpoint was overdue at the last RecordCheckpoint.
func (d *StallDetector) IsStalled() bool { return d.isStalled }

// GetAge returns for how long the checkpoint has been behind the head without advancing.
func (d *StallDetector) GetAge(now time.Time) time.Duration {
	if !d.hasBacklog {
		return 0
	}
	return now.Sub(d.progressTime)
}
