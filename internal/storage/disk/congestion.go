package disk

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// A writeback step has queued if it takes queuedStepFactor times as long as the fastest one, plus queuedStepMargin.
	queuedStepFactor = 4
	queuedStepMargin = 2 * time.Millisecond
	// After a queued step, deferrable writes pause for pauseFactor times its excess duration.
	pauseFactor = 20
	// maxPause guarantees each deferrable writer 5 MB/s.
	maxPause = 100 * time.Millisecond
)

// congestionDetector finds the periods in which the device has a queue, where WAL syncs wait too (journal/background-load.md).
type congestionDetector struct {
	mutex           sync.Mutex
	minStepDuration time.Duration
	pauseEnd        time.Time
}

var congestion congestionDetector

// recordStep takes the duration of a write of WritebackStepSize dirty bytes that has ended at now.
func (d *congestionDetector) recordStep(now time.Time, duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.minStepDuration == 0 || duration < d.minStepDuration {
		d.minStepDuration = duration
	}
	excess := duration - queuedStepFactor*d.minStepDuration - queuedStepMargin
	if end := now.Add(min(pauseFactor*excess, maxPause)); end.After(d.pauseEnd) {
		d.pauseEnd = end
	}
}

func (d *congestionDetector) getPause(now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return max(d.pauseEnd.Sub(now), 0)
}

type deferralKey struct{}

// WithDeferrableWrites marks the writes under the result as able to wait for a congested device while canWait returns true.
func WithDeferrableWrites(ctx context.Context, canWait func() bool) context.Context {
	return context.WithValue(ctx, deferralKey{}, canWait)
}

// NewDeferringWriter returns output itself unless ctx is from WithDeferrableWrites.
func NewDeferringWriter(ctx context.Context, output io.Writer) io.Writer {
	if canWait, isDeferrable := ctx.Value(deferralKey{}).(func() bool); isDeferrable {
		return &deferringWriter{ctx: ctx, output: output, canWait: canWait, detector: &congestion}
	}
	return output
}

// deferringWriter pauses once per WritebackStepSize bytes.
type deferringWriter struct {
	ctx      context.Context
	output   io.Writer
	canWait  func() bool
	detector *congestionDetector
	stepSize int
}

func (w *deferringWriter) Write(data []byte) (writtenSize int, _ error) {
	for chunk := range slices.Chunk(data, WritebackStepSize) {
		if w.stepSize += len(chunk); w.stepSize >= WritebackStepSize {
			w.stepSize -= WritebackStepSize
			if pause := w.detector.getPause(time.Now()); pause > 0 && w.canWait() {
				if err := wait.Sleep(w.ctx, pause); err != nil {
					return writtenSize, err
				}
			}
		}
		size, err := w.output.Write(chunk)
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}
