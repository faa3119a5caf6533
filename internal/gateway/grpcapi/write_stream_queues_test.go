package grpcapi

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestUnreadResultsStopNewWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, admitted := newResultQueue(), make(chan error, 1)
		require.NoError(t, queue.expectResults(1))
		queue.addResult(&veclogv1.StreamedResult{Error: &veclogv1.ErrorDetail{Message: strings.Repeat("x", maxUnsentResultBytes)}})
		go func() { admitted <- queue.expectResults(1) }()
		synctest.Wait()
		require.Empty(t, admitted)
		results, err := queue.takeResults()
		require.NoError(t, err)
		require.Len(t, results, 1)
		require.NoError(t, <-admitted)
	})
}
