// Package waittest polls conditions in tests.
package waittest

import (
	"context"
	"testing"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// WaitUntil fails the test unless condition holds within timeout. Unlike require.Eventually, it calls condition on the
// test's goroutine, so condition may itself fail the test.
func WaitUntil(t testing.TB, timeout, interval time.Duration, description string, condition func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if wait.PollUntil(ctx, interval, condition) != nil {
		t.Fatalf("timed out after %s waiting until %s", timeout, description)
	}
}
