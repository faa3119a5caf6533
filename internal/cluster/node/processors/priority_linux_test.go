package processors

import (
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
)

func getThreadNiceness(t *testing.T) int {
	priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, syscall.Gettid())
	assert.NoError(t, err)
	return 20 - priority
}

func TestLowPriorityStaysWithItsGoroutine(t *testing.T) {
	normalNiceness := getThreadNiceness(t)
	var goroutines sync.WaitGroup
	for range 8 {
		goroutines.Go(func() {
			LowerThreadPriority()
			assert.Equal(t, min(normalNiceness+workerNiceness, 19), getThreadNiceness(t))
		})
		goroutines.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			assert.Equal(t, normalNiceness, getThreadNiceness(t))
		})
		goroutines.Wait()
	}
}
