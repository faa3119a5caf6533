package liveindex

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

func TestOnlySelectiveAndExcessSearchesWaitForANewColumn(t *testing.T) {
	compiled, err := filter.Compile("attributes.rank < 5")
	require.NoError(t, err)
	signatures := compiled.GetSelector().NewSignatureFilter()
	synctest.Test(t, func(t *testing.T) {
		c := &Collection{Node: &Node{slotsWithoutSignature: make(chan struct{}, 1)}}
		g := &codebookLists{ctx: t.Context(), signaturesRequested: wait.NewSignal()}
		building := &signatureProgress{0, make(chan struct{})}
		g.signatureProgress.Store(building)
		c.serving.Store(g)
		attempts := make(chan SearchAttempt, 10)
		for range 2 {
			go func() { attempts <- c.BeginAttempt(t.Context(), signatures) }()
		}
		synctest.Wait()
		require.Len(t, attempts, 1)
		first := <-attempts
		require.True(t, first.IsTrial())
		c.EndAttempt(first)

		second := <-attempts
		require.True(t, second.IsTrial())
		c.EndAttempt(second)
		go func() {
			second.WaitForSignatures(t.Context())
			attempts <- SearchAttempt{}
		}()
		synctest.Wait()
		require.Empty(t, attempts)
		require.Empty(t, c.slotsWithoutSignature)
		start := time.Now()
		g.signatureProgress.Store(&signatureProgress{version: 1})
		close(building.superseded)
		require.False(t, (<-attempts).IsTrial())
		require.Zero(t, time.Since(start))
	})
}
