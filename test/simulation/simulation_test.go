// A run is single-threaded, so the race detector would only slow it down.
//go:build !race

package simulation

import (
	"cmp"
	"context"
	"flag"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "first seed of TestSimulation, and the seed of TestReplay")
	handoffCount = flag.Int64("handoffs", 20_000, "handoffs after which TestSimulation stops")
)

// Seeds run in parallel batches, so that the set of seeds does not depend on scheduling.
const seedBatchSize = 128

// runSeedBatch returns the violation of the lowest seed. It starts no seed after a violation.
func runSeedBatch(first uint64, total *Result) error {
	group, ctx := errgroup.WithContext(context.Background())
	var mutex sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	violations := make([]error, seedBatchSize)
	for index := 0; index < seedBatchSize && ctx.Err() == nil; index++ {
		group.Go(func() error {
			result, err := Run(first+uint64(index), nil)
			mutex.Lock()
			defer mutex.Unlock()
			total.Add(result)
			violations[index] = err
			return err
		})
	}
	if group.Wait() != nil {
		return cmp.Or(violations...)
	}
	return nil
}

func TestSimulation(t *testing.T) {
	// The live heap is a few megabytes, so the default would collect continuously.
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var total Result
	seed := *firstSeed
	for ; total.HandoffCount < *handoffCount; seed += seedBatchSize {
		require.NoError(t, runSeedBatch(seed, &total), "to see the trace: go test ./test/simulation -v -run TestReplay -seed SEED")
	}
	t.Logf("seeds %d to %d: %d handoffs, %d commits, %d view checks, %d indexed searches", *firstSeed, seed-1, total.HandoffCount, total.CommitCount, total.ViewCount, total.SearchCount)
	for _, branch := range Branches {
		t.Logf("%9d %s", total.BranchCounts[branch], branch)
		if total.BranchCounts[branch] == 0 {
			t.Errorf("no seed reached the branch %q", branch)
		}
	}
}

func TestReplay(t *testing.T) {
	var traces [2][]string
	var violations [2]error
	for index := range traces {
		_, violations[index] = Run(*firstSeed, func(line string) { traces[index] = append(traces[index], line) })
	}
	t.Log("\n" + strings.Join(traces[0], "\n"))
	require.NotEmpty(t, traces[0])
	require.Equal(t, traces[0], traces[1], "a seed must determine the run")
	require.NoError(t, violations[0])
}
