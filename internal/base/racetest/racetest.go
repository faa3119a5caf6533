// Package racetest adapts tests to the race detector.
package racetest

import (
	"runtime/debug"
	"slices"
	"testing"
)

// IsEnabled reports whether this binary was built with the race detector.
func IsEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// SkipSequentialTest skips t under the race detector, which slows vector arithmetic tenfold or more.
// Use it only for a costly test whose goroutines, if any, also run in a test that is not skipped.
func SkipSequentialTest(t testing.TB) {
	t.Helper()
	if IsEnabled() {
		t.Skip("the test is sequential, and runs only without the race detector")
	}
}
