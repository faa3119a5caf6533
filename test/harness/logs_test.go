package harness

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindCrashReport(t *testing.T) {
	const normalLine = "level=INFO msg=\"key is panic: at the disco\"\n"
	require.Empty(t, findCrashReport([]byte(normalLine)))
	for _, report := range []string{"WARNING: DATA RACE\nWrite at", "panic: index out of range", "fatal error: concurrent map writes"} {
		require.Equal(t, report, findCrashReport([]byte(normalLine+report)))
	}
}
