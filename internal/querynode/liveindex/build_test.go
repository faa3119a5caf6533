package liveindex

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

func TestEvictionSparesServingAndSmallLists(t *testing.T) {
	trainer := ivf.NewTrainer(vector.Space{Dimension: 1, Metric: vector.L2}, 1, 1)
	trainer.AddRow([]float32{1})
	codebook, err := trainer.Train(t.Context(), 1)
	require.NoError(t, err)
	node := &Node{}
	addLists := func(rowCount uint64, isServing bool) *codebookLists {
		g := &codebookLists{collection: &Collection{Node: node}, base: codebook}
		g.layers.Store(g.newLayerSet(loadedCodebook{codebook: codebook}, postings.New(codebook)))
		t.Cleanup(g.getLists().Close)
		slot, err := g.getLists().AllocateSlot()
		require.NoError(t, err)
		for position := range rowCount {
			g.getLists().Add(slot, &postings.Row{Position: position + 1, Entry: make([]byte, codebook.EntrySize())})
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

func TestMemoryChecksShareASumWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &Node{}
		node.byteCountSample.Store(&byteCountSample{100, time.Now()})
		require.EqualValues(t, 100, node.getRecentByteCount(100))
		require.Zero(t, node.getRecentByteCount(99), "an eviction needs the current sum")
		node.byteCountSample.Store(&byteCountSample{100, time.Now()})
		time.Sleep(2 * maxByteCountAge)
		require.Zero(t, node.getRecentByteCount(100))
	})
}

func TestBuildProgressesDuringABacklogOfReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, startTime := &Node{Config: Config{HasReadBacklog: func() bool { return true }}}, time.Now()
		require.NoError(t, node.getBuildWorkers(nil).RunTimeSlice(t.Context(), func() error { return nil }))
		require.Zero(t, time.Since(startTime))
	})
}

func TestMirrorLockExcludesOnlyLiveMirrors(t *testing.T) {
	index := &metapb.Index{}
	newLock := func(name string, mirrors ...string) *mirrorLock {
		c := &Collection{Node: &Node{Config: Config{NodeName: name}}}
		c.metadata.Store(index)
		c.role.Store(&Role{LiveMirrors: mirrors})
		lock := &mirrorLock{collection: c, getHolders: func(index *metapb.Index) *[]string { return &index.MaintenanceLockHolders }}
		lock.userCount.Store(1)
		return lock
	}
	first, second, unrelated := newLock("a", "b"), newLock("b", "a"), newLock("c", "d")
	requireHolders := func(expected ...string) {
		t.Helper()
		for _, lock := range []*mirrorLock{first, second, unrelated} {
			index.MaintenanceLockHolders, _ = lock.chooseHolders(index)
		}
		require.ElementsMatch(t, expected, index.MaintenanceLockHolders)
	}
	requireHolders("a", "c")
	require.False(t, second.isHeld())
	first.userCount.Store(0)
	requireHolders("b", "c")
	first.userCount.Store(1)
	requireHolders("b", "c")
	require.False(t, first.isHeld())
	first.collection.role.Store(&Role{})
	require.True(t, first.isHeld(), "the holder is no longer live")
}
