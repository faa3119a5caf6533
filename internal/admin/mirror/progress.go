package mirror

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// The progress is logged every progressInterval, or every steadyProgressInterval while the lag is below progressInterval.
const (
	progressInterval       = 5 * time.Second
	steadyProgressInterval = time.Minute
)

// RegisterMetrics exports the fields of Progress.
func (m *Mirror) RegisterMetrics(registerer prometheus.Registerer) {
	labels := prometheus.Labels{"source": m.config.SourceName, "target": m.config.TargetSchema.Name}
	factory := promauto.With(prometheus.WrapRegistererWith(labels, registerer))
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "veclog_mirror_lag_seconds", Help: "The target has every write that the source acknowledged this long ago. It is +Inf until the mirror has caught up.",
	}, func() float64 {
		if progress := m.GetProgress(); progress.HasCaughtUp {
			return progress.Lag.Seconds()
		}
		return math.Inf(1)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "veclog_mirror_remaining_changes", Help: "An upper bound on the changes that were left at the last reads of the source."},
		func() float64 { return float64(m.GetProgress().RemainingCount) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "veclog_mirror_copied_changes_total", Help: "The rows and deletes that were written to the target."},
		func() float64 { return float64(m.GetProgress().CopiedCount) })
}

// LogProgress logs the progress periodically until ctx ends.
func (m *Mirror) LogProgress(ctx context.Context) {
	var logged Progress
	for logTime := time.Now(); wait.Sleep(ctx, progressInterval) == nil; {
		progress, elapsed := m.GetProgress(), time.Since(logTime)
		if logged.HasCaughtUp && progress.HasCaughtUp && max(logged.Lag, progress.Lag) < progressInterval && elapsed < steadyProgressInterval {
			continue
		}
		fields := []any{
			"copied_count", progress.CopiedCount, "remaining_count", progress.RemainingCount,
			"changes_per_s", int(float64(progress.CopiedCount-logged.CopiedCount) / elapsed.Seconds()),
		}
		if progress.HasCaughtUp {
			fields = append(fields, "lag", progress.Lag.Round(time.Millisecond))
		}
		m.config.Logger.Info("progress", fields...)
		logged, logTime = progress, time.Now()
	}
}
