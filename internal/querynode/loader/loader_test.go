package loader

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// failingDriver fails some segment loads, and records the delays.
type failingDriver struct {
	Driver
	// loadResults holds whether each following load succeeds.
	loadResults []bool
	delays      []time.Duration
}

func (d *failingDriver) Sleep(_ context.Context, duration time.Duration) error {
	d.delays = append(d.delays, duration/minRetryDelay)
	return nil
}

func (d *failingDriver) LoadSegment(context.Context, manifest.Segment) (*replica.Segment, error) {
	succeeds := d.loadResults[0]
	if d.loadResults = d.loadResults[1:]; !succeeds {
		return nil, io.ErrUnexpectedEOF
	}
	return &replica.Segment{}, nil
}

func (*failingDriver) PrepareCache(context.Context, manifest.Manifest) error { return nil }
func (*failingDriver) ReportAttempt(string, int, error)                      {}

func TestBackoffGrowsOnlyWithoutProgress(t *testing.T) {
	var m manifest.Manifest
	for index := range uint64(3) {
		m.Segments = append(m.Segments, manifest.Segment{SegmentID: manifest.SegmentID{Start: index, End: index + 1}})
	}
	driver := &failingDriver{loadResults: []bool{false, false, false, true, false, true, false, false, true}}
	l := New(driver)
	require.True(t, l.retryOperation(t.Context(), "rebuild", func(ctx context.Context) error {
		_, err := l.LoadSegments(ctx, m)
		return err
	}))
	require.Equal(t, []time.Duration{1, 2, 4, 1, 1, 2}, driver.delays, "in units of minRetryDelay")
	require.Empty(t, driver.loadResults, "each segment is loaded once")
}
