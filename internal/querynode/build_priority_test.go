package querynode

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

func TestBuildYieldsToCheapReadsAndStillAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &queryNode{cores: scheduler.New(1)}
		n.buildJob = startBuildJob(n.cores)
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				for ctx.Err() == nil {
					job := n.cores.StartJob(ctx, scheduler.Class{CollectionID: 1})
					if core, err := job.AcquireCore(ctx); err == nil {
						time.Sleep(time.Millisecond)
						core.Release()
					}
					job.Finish()
				}
			})
		}
		var buildTime time.Duration
		for ctx.Err() == nil {
			if release, err := n.acquireSpareCore(ctx); err == nil {
				time.Sleep(2 * time.Millisecond)
				buildTime += 2 * time.Millisecond
				release()
			}
		}
		readers.Wait()
		require.InDelta(t, 1, buildTime.Seconds(), 0.2, "a ninth of the core")
	})
}

// startStalledBuild returns a model whose build of the attribute "price" cannot end. The attribute "owner" has its terms.
func startStalledBuild(t *testing.T) (_ *filterModel, _ *collectionIndexSet, built, unbuilt *rowFilter) {
	m := startFilterModel(t)
	m.writeRows(2*minFullPassRowCount, 0, func(index int) int { return index })
	m.checkCount("attributes.owner == 1", m.listMatches("attributes.owner == 1"))
	indexes := m.node.getAssignment()[m.schema.Id].indexes
	built, err := compileRowFilter(t.Context(), "attributes.owner == 1")
	require.NoError(t, err)
	require.NoError(t, indexes.terms.WaitForBuild(t.Context(), built.getSelector()))
	m.faults.SetRules(faults.Rule{Point: termindex.FaultWriteFile, Action: faults.Hang})
	unbuilt, err = compileRowFilter(t.Context(), "attributes.price == 1")
	require.NoError(t, err)
	beginFilteredRead(indexes, []*servedShard{m.getShard(0)}, unbuilt).end()
	m.waitUntil("the build runs", func() bool { return indexes.terms.AwaitsBuild(unbuilt.getSelector(), minFullPassRowCount) })
	return m, indexes, built, unbuilt
}

func TestSearchesThatLackTermsAreRefusedBeforeOthers(t *testing.T) {
	m, indexes, built, unbuilt := startStalledBuild(t)
	n, shards := &queryNode{cores: scheduler.New(1)}, []*servedShard{m.getShard(0)}
	defer n.cores.Close()
	core, err := n.cores.StartJob(t.Context(), scheduler.Class{}).AcquireCore(t.Context())
	require.NoError(t, err)
	runSearch := func(filter *rowFilter, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		job := n.startSearchJob(ctx, shards, &searchQuery{filter: filter, terms: indexes.terms, method: methodLists, isRefusable: true})
		defer job.Finish()
		return job.Run(func(*scheduler.Core) {})
	}
	firstResult := make(chan error)
	go func() { firstResult <- runSearch(unbuilt, time.Hour) }()
	m.waitUntil("a search is refused", func() bool { return errors.Is(runSearch(unbuilt, time.Millisecond), scheduler.ErrOverloaded) })
	require.ErrorIs(t, runSearch(built, time.Millisecond), context.DeadlineExceeded)
	core.Release()
	require.NoError(t, <-firstResult)
}

func TestSearchesDoNotAccumulateBehindABuild(t *testing.T) {
	m, indexes, _, unbuilt := startStalledBuild(t)
	indexes.fullPassSlot <- struct{}{}
	waitForSlot := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		_, err := m.node.fullPasses.waitForSlot(ctx, indexes, unbuilt, true, true)
		return err
	}
	firstResult := make(chan error)
	go func() { firstResult <- waitForSlot(time.Hour) }()
	m.waitUntil("the first search waits", func() bool { return m.node.fullPasses.waiterCount.Load() == 1 })
	m.waitUntil("a search is refused", func() bool { return status.Code(waitForSlot(time.Millisecond)) == status.Code(errCostlySearchRefused) })
	m.faults.SetRules()
	require.NoError(t, <-firstResult)
}
