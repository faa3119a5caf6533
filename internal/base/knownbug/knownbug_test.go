package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type errorCounter struct {
	testing.TB
	errorCount int
}

func (c *errorCounter) Errorf(string, ...any) { c.errorCount++ }

func TestViolatedPromisePasses(t *testing.T) {
	counter := &errorCounter{TB: t}
	hasContinued := false
	ExpectFailure(counter, func(t require.TestingT) {
		require.Equal(t, 1, 2)
		hasContinued = true
	})
	require.Zero(t, counter.errorCount)
	require.False(t, hasContinued)
}

func TestKeptPromiseFails(t *testing.T) {
	counter := &errorCounter{TB: t}
	ExpectFailure(counter, func(t require.TestingT) { require.NoError(t, nil) })
	require.Equal(t, 1, counter.errorCount)
}
