package querynode

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
)

func newTestCharge(budget *readBudget) *memoryCharge {
	return &memoryCharge{memory: &readMemory{budget: budget, cancel: func(error) {}}}
}

// fillReadBudget stands for an oversized read, and for other reads that hold byteCount bytes.
func fillReadBudget(budget *readBudget, byteCount int64) (release func()) {
	oversized := newTestCharge(budget)
	oversized.growTo(budget.limit)
	addSharedBytes := func(change int64) {
		budget.mutex.Lock()
		defer budget.mutex.Unlock()
		budget.sharedBytes += change
	}
	addSharedBytes(byteCount)
	return func() {
		addSharedBytes(-byteCount)
		oversized.release()
	}
}

// getChargedSize returns 0 for a nil memory.
func getChargedSize(memory *readMemory) int64 {
	if memory == nil {
		return 0
	}
	memory.budget.mutex.Lock()
	defer memory.budget.mutex.Unlock()
	return memory.size
}

func requireEmptyBudget(t *testing.T, budget *readBudget) {
	budget.mutex.Lock()
	defer budget.mutex.Unlock()
	require.Zero(t, budget.sharedBytes)
	require.Nil(t, budget.oversized)
}

func TestLargeReadsLeaveMemoryToSmallOnes(t *testing.T) {
	budget := &readBudget{limit: 64 << 20}
	var charges []*memoryCharge
	countAdmitted := func(size int64) (count int) {
		for charge := newTestCharge(budget); charge.growTo(size); charge = newTestCharge(budget) {
			charges, count = append(charges, charge), count+1
		}
		return count
	}
	require.Equal(t, 1, countAdmitted(1<<30), "one read of any size is admitted")
	require.Equal(t, 8, countAdmitted(4<<20))
	require.Greater(t, countAdmitted(16<<10), 2000)
	require.LessOrEqual(t, budget.sharedBytes, budget.limit)
	for _, charge := range charges {
		charge.release()
	}
	requireEmptyBudget(t, budget)
}

func TestResultOfARefusedReadIsDiscarded(t *testing.T) {
	budget := &readBudget{limit: 1 << 20}
	defer fillReadBudget(budget, budget.limit)()
	response, err := runWithinBudget(t.Context(), budget, 0, func(ctx context.Context, _ int) (*int, error) {
		require.False(t, getReadMemory(ctx).charge(1))
		require.Error(t, ctx.Err())
		return new(0), nil
	})
	require.Nil(t, response)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
}

func TestLookupsOfEveryKindOfReadAreChargedToTheBudget(t *testing.T) {
	m := startFilterModel(t)
	m.writeRows(20_000, 0, func(index int) int { return index })
	var ranges []string
	for index := range 30 {
		ranges = append(ranges, fmt.Sprintf("(attributes.price >= %d && attributes.price < %d && attributes.owner >= 0)", 300*index, 300*index+200))
	}
	expression := strings.Join(ranges, " || ")
	m.checkCount(expression, m.listMatches(expression))
	budget := &m.node.memory.reads
	var filterSize int64
	_, err := runWithinBudget(t.Context(), budget, expression, func(ctx context.Context, expression string) (*rowFilter, error) {
		filter, err := compileRowFilter(ctx, expression)
		require.NoError(t, err)
		filterSize = filter.memory.filters.size
		return filter, m.node.getAssignment()[m.schema.Id].indexes.terms.WaitForBuild(ctx, filter.getSelector())
	})
	require.NoError(t, err)

	selection := m.selectHeads(testTimeout)
	runReads := func() []codes.Code {
		_, countErr := m.node.Count(t.Context(), &querypb.CountRequest{Selection: selection, Filter: expression})
		_, scanErr := m.node.Scan(t.Context(), &querypb.ScanRequest{Selection: selection, Filter: expression, Limit: 1})
		_, searchErr := m.node.Search(t.Context(), &querypb.SearchRequest{Selection: selection, Filter: expression, TopK: 1, Vector: makeVector(0)})
		return []codes.Code{status.Code(countErr), status.Code(scanErr), status.Code(searchErr)}
	}
	// The compiled filter fits, and its lookup does not.
	release := fillReadBudget(budget, budget.limit-(freeMultiple+1)*filterSize)
	require.Equal(t, []codes.Code{codes.ResourceExhausted, codes.ResourceExhausted, codes.ResourceExhausted}, runReads())
	require.EqualValues(t, 3, testutil.ToFloat64(m.node.metrics.refusedReads))
	release()
	require.Equal(t, []codes.Code{codes.OK, codes.OK, codes.OK}, runReads())

	// A small filter and its lookup fit, and the batch of their candidates does not.
	release = fillReadBudget(budget, budget.limit-freeMultiple*batchByteCount/2)
	expression = "attributes.price == 5"
	require.Equal(t, []codes.Code{codes.ResourceExhausted, codes.OK}, runReads()[:2])
	release()
	requireEmptyBudget(t, budget)
}

func TestRunningSearchesStayWithinTheMemoryLimit(t *testing.T) {
	m := startFilterModel(t)
	m.createTrainedIndex()
	m.writeRows(60_000, 0, func(index int) int { return index })
	m.checkCount("true", m.listMatches("true"))
	m.waitForLists(true)
	// Each search needs more than minBufferSize bytes for its limits.MaxTopK hits.
	const searchCount, minBufferSize = 3, 64 << 10
	indexes, budget := m.node.getAssignment()[m.schema.Id].indexes, &m.node.memory.reads
	runSearch := func(ctx context.Context, cores *scheduler.Scheduler, share *atomic.Pointer[readMemory]) error {
		node := &queryNode{dependencies: m.node.dependencies, cores: cores}
		query := &searchQuery{method: methodLists, output: parseOutputOptions(ctx, &querypb.SearchRequest{})}
		query.Vector, query.TopK = makeVector(0), limits.MaxTopK
		_, err := runWithinBudget(ctx, budget, query, func(ctx context.Context, query *searchQuery) (*querypb.SearchResponse, error) {
			share.Store(getReadMemory(ctx))
			outcome := node.searchLists(ctx, listSearch{indexes: indexes, shards: []*servedShard{m.getShard(0), m.getShard(1)}, query: query})
			return outcome.response, outcome.err
		})
		return err
	}

	// Each search has a scheduler with one core, so it is preempted or has not begun while the test holds that core.
	ctx, cancel := context.WithCancel(t.Context())
	var searches sync.WaitGroup
	var heldCores []*scheduler.Core
	stopSearches := sync.OnceFunc(func() {
		cancel()
		for _, core := range heldCores {
			core.Release()
		}
		searches.Wait()
	})
	t.Cleanup(stopSearches)
	var heldBytes int64
	for range searchCount {
		cores, share := scheduler.New(1), new(atomic.Pointer[readMemory])
		searches.Go(func() {
			defer cores.Close()
			for ctx.Err() == nil {
				_ = runSearch(ctx, cores, share) // The loop only keeps a search running until ctx is canceled.
			}
		})
		m.waitUntil("a preempted search is charged for its buffers", func() bool {
			job := cores.StartJob(ctx, scheduler.Class{})
			core, err := job.AcquireCore(ctx)
			require.NoError(t, err)
			size := getChargedSize(share.Load())
			if size < minBufferSize {
				core.Release()
				job.Finish()
				return false
			}
			heldCores, heldBytes = append(heldCores, core), heldBytes+size
			return true
		})
	}
	require.Equal(t, heldBytes, budget.sharedBytes)

	cores := scheduler.New(1)
	defer cores.Close()
	runFurtherSearch := func() error { return runSearch(t.Context(), cores, new(atomic.Pointer[readMemory])) }
	require.NoError(t, runFurtherSearch())
	// The buffers of a further search exceed what the preempted ones leave, so it may not keep them while others run.
	release := fillReadBudget(budget, budget.limit-heldBytes-(freeMultiple+1)*minBufferSize)
	require.Equal(t, errReadMemoryExhausted, runFurtherSearch())
	release()
	stopSearches()
	require.NoError(t, runFurtherSearch())
	requireEmptyBudget(t, budget)
}
