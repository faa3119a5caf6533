package filter

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLargeCompilationsWaitInABoundedQueue(t *testing.T) {
	buildExpression := func(paddingSize int) string {
		return fmt.Sprintf("size(key + %q) > 0%s", rand.Text(), strings.Repeat(" ", paddingSize))
	}
	cached := buildExpression(maxSmallSize)
	_, err := Compile(cached)
	require.NoError(t, err)
	for largeQueue.permits.TryAcquire(1) {
		defer largeQueue.permits.Release(1)
	}

	ctx, cancel := context.WithCancel(t.Context())
	var waiters sync.WaitGroup
	large := buildExpression(MaxSize - 100)
	for range largeQueue.maxQueuedBytes/MaxSize + 1 {
		waiters.Go(func() {
			_, err := CompileContext(ctx, large, Options{})
			assert.ErrorIs(t, err, context.Canceled)
		})
	}
	assert.Eventually(t, func() bool { return largeQueue.queuedBytes.Load() > largeQueue.maxQueuedBytes }, time.Minute, time.Millisecond)
	_, err = CompileContext(ctx, large, Options{RefusesExcess: true})
	assert.ErrorIs(t, err, ErrOverloaded)
	for _, expression := range []string{cached, buildExpression(0)} {
		_, err = CompileContext(ctx, expression, Options{RefusesExcess: true})
		assert.NoError(t, err)
	}
	cancel()
	waiters.Wait()
	require.Zero(t, largeQueue.queuedBytes.Load())
}

func TestShortInterpretedFilterPassesAFullQueueOfLongOnes(t *testing.T) {
	// These compilations stand for long ones that run, and that wait.
	queue, release := selectInterpretedQueue(maxSmallSize), make(chan struct{})
	var compilations sync.WaitGroup
	defer compilations.Wait()
	defer close(release)
	for range queue.maxQueuedBytes / maxSmallSize {
		compilations.Go(func() {
			var c compilation
			defer c.releasePermit()
			assert.NoError(t, c.acquirePermit(t.Context(), queue, maxSmallSize))
			<-release
		})
	}
	require.Eventually(t, func() bool { return queue.queuedBytes.Load() == queue.maxQueuedBytes }, time.Minute, time.Millisecond)

	result := make(chan error, 1)
	compilations.Go(func() {
		_, err := CompileContext(t.Context(), fmt.Sprintf("size(key + %q) > 0", rand.Text()), Options{RefusesExcess: true})
		result <- err
	})
	for range 200 {
		select {
		case err := <-result:
			require.NoError(t, err)
			return
		case <-time.After(100 * time.Millisecond):
			release <- struct{}{}
		}
	}
	t.Fatal("the short filter has waited for 200 long ones")
}
