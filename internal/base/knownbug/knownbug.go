// Package knownbug marks the assertions of a test that an open bug violates. The README's known issues list those tests.
package knownbug

import (
	"fmt"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// ExpectFailure runs assertPromise, and fails t if none of its assertions fails, because the bug is then fixed.
// Set up the fault outside assertPromise, so that an error in the setup fails the test.
func ExpectFailure(t testing.TB, assertPromise func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { assertPromise(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("the expected failure did not occur: remove ExpectFailure, and the bug from the README's known issues")
		return
	}
	t.Logf("expected failure: %s", recorder.messages[0])
}

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }
