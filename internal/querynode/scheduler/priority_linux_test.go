package scheduler

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRunLowersThePriorityAndReusesItsThread(t *testing.T) {
	// The system call returns 20 minus the niceness, and at least 1.
	getPriority := func() int {
		priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid())
		assert.NoError(t, err)
		return priority
	}
	s, normalPriority, threadIDs := New(inlineCoreDivisor-1), getPriority(), map[int]bool{}
	defer s.Close()
	for range 8 {
		job := s.StartJob(t.Context(), Class{})
		require.NoError(t, job.Run(func(*Core) {
			assert.Less(t, getPriority(), max(normalPriority, 2))
			threadIDs[syscall.Gettid()] = true
		}))
		job.Finish()
	}
	require.Len(t, threadIDs, 1)
	require.Equal(t, normalPriority, getPriority())
}
