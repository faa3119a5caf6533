package liveindex

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestEvictionSparesServingAndSmallLists(t *testing.T) {
	trainer := ivf.NewTrainer(vector.Space{Dimension: 1, Metric: vector.L2}, 1, 1)
	trainer.AddRow([]float32{1})
	codebook, err := trainer.Train(t.Context(), 1)
	require.NoError(t, err)
	node := &Node{}
	addLists := func(rowCount uint64, isServing bool) *codebookLists {
		g := &codebookLists{collection: &Collection{Node: node}, loadedCodebook: loadedCodebook{codebook: codebook}, lists: postings.New(codebook, nil)}
		t.Cleanup(g.lists.Close)
		for position := range rowCount {
			g.lists.Add(0, &postings.Row{Position: position + 1, Entry: make([]byte, codebook.EntrySize())})
		}
		if node.listSets.Store(g, nil); isServing {
			g.collection.serving.Store(g)
		}
		return g
	}
	for _, expected := range []*codebookLists{addLists(200, false), addLists(100, false), addLists(1000, true), addLists(10, true)} {
		require.Same(t, expected, node.chooseEviction())
		node.listSets.Delete(expected)
	}
}

func TestOnlyUrgentBuildsIgnoreABacklogOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &Node{Config: Config{HasReadBacklog: func() bool { return true }}}
		runTurn := func(slots *semaphore.Weighted) error {
			ctx, cancel := context.WithTimeout(t.Context(), maxYieldTime-time.Millisecond)
			defer cancel()
			return node.getBuildWorkers(slots).RunTurn(ctx, func() error { return nil })
		}
		require.NoError(t, runTurn(semaphore.NewWeighted(1)))
		require.ErrorIs(t, runTurn(nil), context.DeadlineExceeded)
	})
}
