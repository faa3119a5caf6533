package panics

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

// ReportDuration is for how long the status reports a panic.
const ReportDuration = time.Hour

// LogMessage is the message of the log line with a panic's stack.
const LogMessage = "a read has panicked"

// Recorder counts and logs the contained panics of one node.
type Recorder struct {
	nodeName   string
	logger     *slog.Logger
	count      prometheus.Counter
	logLimiter rate.Sometimes
	lastTime   atomic.Pointer[time.Time]
}

// NewRecorder registers its metric with factory.
func NewRecorder(nodeName string, logger *slog.Logger, factory promauto.Factory) *Recorder {
	return &Recorder{
		nodeName: nodeName, logger: logger, logLimiter: rate.Sometimes{Interval: time.Second},
		count: factory.NewCounter(prometheus.CounterOpts{Name: "veclog_read_panics_total", Help: "Reads that failed because of a bug in this node."}),
	}
}

// Contain returns the result of read, or a gRPC status with Code if read has panicked.
// A nil Recorder contains nothing, so that a panic fails the unit test that causes it.
func (r *Recorder) Contain(read func() error) (err error) {
	if r == nil {
		return read()
	}
	caught := Catch(func() { err = read() })
	if caught == nil {
		return err
	}
	r.count.Inc()
	r.lastTime.Store(new(time.Now()))
	r.logLimiter.Do(func() { r.logger.Error(LogMessage, "cause", fmt.Sprint(caught.Value), "stack", string(caught.Stack)) })
	return newCallError(r.nodeName)
}

// HasRecentPanic reports whether a read has panicked within ReportDuration.
func (r *Recorder) HasRecentPanic() bool {
	lastTime := r.lastTime.Load()
	return lastTime != nil && time.Since(*lastTime) < ReportDuration
}
