package wal

import (
	"time"

	"golang.org/x/time/rate"
)

const SpareFileCount = spareFileCount

var FormatFileName = formatFileName

// SetRemovalRate changes the rate at which released files are removed to one per interval.
func (l *Log) SetRemovalRate(interval time.Duration) {
	l.files.removals.SetLimit(rate.Limit(float64(l.config.FileSize) / interval.Seconds()))
	l.files.removals.SetBurst(int(l.config.FileSize))
}
