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
