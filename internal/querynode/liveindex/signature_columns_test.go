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
		plans := make(chan Plan, 10)
		for range 2 {
			go func() { plans <- c.PlanSearch(t.Context(), signatures) }()
		}
		synctest.Wait()
		require.Len(t, plans, 1)
		first := <-plans
		require.Equal(t, MethodTrial, first.Method)
		c.EndAttempt(first)

		second := <-plans
		require.Equal(t, MethodTrial, second.Method)
		c.EndAttempt(second)
		go func() { plans <- c.PlanFallback(t.Context(), second) }()
		synctest.Wait()
		require.Empty(t, plans)
		require.Empty(t, c.slotsWithoutSignature)
		start := time.Now()
		g.signatureProgress.Store(&signatureProgress{version: 1})
		close(building.superseded)
		require.Equal(t, MethodLists, (<-plans).Method)
		require.Zero(t, time.Since(start))
	})
}
