package lognode

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
)

func startTestWorkers(t *testing.T, count int) *logNode {
	n := newLogNode(&node.Runtime{}, &Config{WorkerCount: count})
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
			tasks := newDispatcher(n.scheduler, func(task *func()) { (*task)() })
			for sequence := range taskCount {
				for index, w := range n.host.Workers {
					task := func() {
						sequences[index][sender] = append(sequences[index][sender], sequence)
						if sequence%50 == 0 {
							time.Sleep(time.Millisecond)
						}
						pending.Done()
					}
					if sender%2 == 0 {
						w.Post(task)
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

func TestBlockedRoundDelaysNoOtherWorker(t *testing.T) {
	n := startTestWorkers(t, 2)
	blocked, released := make(chan struct{}), make(chan struct{})
	n.host.Workers[0].Post(func() {
		close(blocked)
		<-released
	})
	<-blocked
	n.host.Workers[1].Post(func() { close(released) })
	<-released
}
