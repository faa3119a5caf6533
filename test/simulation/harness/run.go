package harness

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// Simulation runs one seed and returns the first violation. trace, if not nil, receives a line per event.
type Simulation[Result any] func(seed uint64, trace func(line string)) (Result, error)

// RunSeeds runs seedCount seeds in parallel, and passes each result to addResult, one at a time.
// It returns the violation of the lowest seed, and starts no seed after a violation.
func RunSeeds[Result any](firstSeed uint64, seedCount int, simulate Simulation[Result], addResult func(Result)) error {
	group, ctx := errgroup.WithContext(context.Background())
	var mutex sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	violations := make([]error, seedCount)
	for index := 0; index < seedCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			result, err := simulate(firstSeed+uint64(index), nil)
			mutex.Lock()
			defer mutex.Unlock()
			addResult(result)
			violations[index] = err
			return err
		})
	}
	if group.Wait() != nil {
		return cmp.Or(violations...)
	}
	return nil
}

// CheckReplay logs the trace of seed, and requires that a second run has the same.
func CheckReplay[Result any](t *testing.T, seed uint64, simulate Simulation[Result]) {
	var traces [2][]string
	var violations [2]error
	for index := range traces {
		_, violations[index] = simulate(seed, func(line string) { traces[index] = append(traces[index], line) })
	}
	t.Log("\n" + strings.Join(traces[0], "\n"))
	require.NotEmpty(t, traces[0])
	require.Equal(t, traces[0], traces[1], "a seed must determine the run")
	require.NoError(t, violations[0])
}

// RecoverViolation must be deferred. A failed check and a failed assertion in the code under test both panic.
func (s *Scheduler) RecoverViolation(seed uint64, err *error) {
	if recovered := recover(); recovered != nil {
		cause, isError := recovered.(error)
		if !isError {
			cause = fmt.Errorf("%v", recovered)
		}
		*err = fmt.Errorf("seed %d at %s: %w", seed, s.Now, cause)
	}
}

// CheckCondition ends the run with a violation unless condition holds.
func CheckCondition(condition bool, format string, arguments ...any) {
	if !condition {
		panic(fmt.Sprintf(format, arguments...))
	}
}

// CheckNoError ends the run with a violation if err is not nil.
func CheckNoError(err error) {
	if err != nil {
		panic(err)
	}
}

// DrawChoice returns one of choices.
func DrawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
