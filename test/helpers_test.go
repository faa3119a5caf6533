package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const blockedCallTimeout = 1500 * time.Millisecond

// newExpiringContext returns the context of a call that must not succeed, however long it waits.
func newExpiringContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), blockedCallTimeout)
	t.Cleanup(cancel)
	return ctx
}

// requireBlockedCall requires that call fails retryably. Any call times out on a stalled machine,
// so it repeats call, each time with twice the timeout, until every running node has stayed responsive during one attempt.
func requireBlockedCall(t *testing.T, cluster *harness.Cluster, call func(context.Context) error) {
	t.Helper()
	const minProbeRoundCount = 10
	timeout := blockedCallTimeout
	harness.WaitUntil(t, "the call fails while every node is responsive", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		timeout *= 2
		roundCount := make(chan int, 1)
		go func() { roundCount <- cluster.CountProbeRounds(ctx, minProbeRoundCount) }()
		requireRetryable(t, call(ctx))
		return <-roundCount == minProbeRoundCount
	})
}

func requireRetryable(t *testing.T, err error) {
	t.Helper()
	var failure *client.Error
	require.ErrorAs(t, err, &failure)
	require.True(t, failure.Retryable, "error %q with code %s is not retryable", failure, failure.Code)
}

func insertRows(t *testing.T, c *client.Client, collection string, rows ...client.Row) client.WriteResult {
	t.Helper()
	result, err := c.Insert(t.Context(), collection, rows)
	require.NoError(t, err)
	return result
}

func getRows(t *testing.T, c *client.Client, collection string, keys ...string) []client.Row {
	t.Helper()
	result, err := c.Get(t.Context(), collection, keys, client.WithStrongConsistency())
	require.NoError(t, err)
	return result.Rows
}

func searchHits(t *testing.T, c *client.Client, collection string, query client.Query, options ...client.ReadOption) []client.Hit {
	t.Helper()
	result, err := c.Search(t.Context(), collection, query, options...)
	require.NoError(t, err)
	return result.Hits
}
