package lognode

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startTestWorkers(t *testing.T, count int) *logNode {
	n := &logNode{scheduler: newScheduler(count)}
	for index := range count {
		n.workers = append(n.workers, newWorker(n, index))
	}
	var running sync.WaitGroup
	running.Go(func() { n.scheduler.run(t.Context()) })
	t.Cleanup(running.Wait)
	return n
}

// No ticks run here, so a lost wake-up hangs the test. The race detector checks that a worker is exclusive.
func TestSchedulerRunsEveryTaskInOrder(t *testing.T) {
	const workerCount, senderCount, taskCount = 4, 6, 500
	n := startTestWorkers(t, workerCount)
	var sequences [workerCount][senderCount][]int
	var pending sync.WaitGroup
	pending.Add(workerCount * senderCount * taskCount)
	for sender := range senderCount {
		go func() {
			tasks := newDispatcher(n.workers, func(task *func()) { (*task)() })
			for sequence := range taskCount {
				for index, w := range n.workers {
					task := func() {
						sequences[index][sender] = append(sequences[index][sender], sequence)
						if sequence%50 == 0 {
							time.Sleep(2 * maxRoundCost)
						}
						pending.Done()
					}
					if sender%2 == 0 {
						w.post(task)
					} else {
						tasks.add(w, task, 0)
					}
				}
				if err := tasks.flush(context.Background()); err != nil {
					t.Error(err)
				}
			}
		}()
	}
	pending.Wait()
	for _, bySender := range sequences {
		for _, received := range bySender {
			require.Len(t, received, taskCount)
			require.IsIncreasing(t, received)
		}
	}
}

func TestForcedWakeupBypassesBlockedRound(t *testing.T) {
	n := startTestWorkers(t, 2)
	blocked, released := make(chan struct{}), make(chan struct{})
	n.workers[0].post(func() {
		close(blocked)
		<-released
	})
	<-blocked
	n.workers[1].post(func() { close(released) })
	n.scheduler.wakeHelper(true)
	<-released
}
