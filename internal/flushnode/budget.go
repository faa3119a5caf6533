package flushnode

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/flushnode/shardowner"
)

const (
	pressureCheckInterval = 10 * time.Millisecond
	// Paused shards seal once the pressure has lasted pausedSealDelay, because the largest buffers' uploads may be
	// stuck. If they sealed at once, a replay would alternate between filling and emptying every buffer.
	pausedSealDelay = time.Second
)

// memoryBudget limits the write buffers of all shards together. As a fraction of the limit:
//
//	above 3/4, the largest buffers seal early and paused shards stay paused;
//	above 7/8, a shard reads only while it holds less than its share of the last eighth,
//	           so that shards whose uploads are stuck cannot starve the others;
//	at the limit, nothing is read. Each log stream can exceed it by one record.
type memoryBudget struct {
	limit      int64
	usage      atomic.Int64
	shardShare atomic.Int64
	// pressure is signaled when usage grows above the pressure threshold.
	pressure wait.Signal
	// pausedSealTime is pausedSealDelay after usage last rose above the pressure threshold, or nil.
	pausedSealTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// waiters maps the wakeup channel of each paused shard to the bytes that the shard holds.
	waiters map[wait.Signal]int64
}

func newMemoryBudget(limit int64) *memoryBudget {
	return &memoryBudget{limit: limit, pressure: wait.NewSignal(), waiters: map[wait.Signal]int64{}}
}

func (b *memoryBudget) setShardCount(shardCount int) {
	b.shardShare.Store(max(1, b.limit/8/int64(max(1, shardCount))))
}

func (b *memoryBudget) getPressureThreshold() int64 { return b.limit / 4 * 3 }

func (b *memoryBudget) hasCapacity(shardUsage, threshold int64) bool {
	usage := b.usage.Load()
	return usage < threshold || usage < b.limit && shardUsage < b.shardShare.Load()
}

// admitRecord reports whether a shard that holds shardUsage bytes may buffer another record.
func (b *memoryBudget) admitRecord(shardUsage int64) bool {
	return b.hasCapacity(shardUsage, b.limit/8*7)
}

// admitResume reports whether a paused shard may read again. If not, wakeup is signaled when it may.
func (b *memoryBudget) admitResume(shardUsage int64, wakeup wait.Signal) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hasCapacity(shardUsage, b.getPressureThreshold()) {
		delete(b.waiters, wakeup)
		return true
	}
	b.waiters[wakeup] = shardUsage
	return false
}

func (b *memoryBudget) removeWaiter(wakeup wait.Signal) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.waiters, wakeup)
}

func (b *memoryBudget) addUsage(delta int64) {
	if usage := b.usage.Add(delta); delta >= 0 {
		if threshold := b.getPressureThreshold(); usage >= threshold {
			if usage-delta < threshold {
				b.pausedSealTime.Store(new(time.Now().Add(pausedSealDelay)))
			}
			b.pressure.Notify()
		}
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for wakeup, shardUsage := range b.waiters {
		if b.hasCapacity(shardUsage, b.getPressureThreshold()) {
			wakeup.Notify()
		}
	}
}

// reduceMemoryPressure seals the largest buffers whenever the budget is under pressure, until ctx ends.
func (n *flushNode) reduceMemoryPressure(ctx context.Context) {
	for wait.Sleep(ctx, pressureCheckInterval) == nil && n.budget.pressure.Wait(ctx) == nil {
		var buffers []unsealedBuffer
		for _, worker := range n.listWorkers() {
			worker.inspectMachine(func(machine *shardowner.Machine) {
				_, size := machine.GetMemoryUsage()
				buffers = append(buffers, unsealedBuffer{worker, size})
			})
		}
		for _, buffer := range selectBuffersToSeal(buffers, n.budget.limit/8*5) {
			buffer.worker.sealBuffer()
		}
	}
}

type unsealedBuffer struct {
	worker *shardWorker
	size   int64
}

// selectBuffersToSeal returns the fewest buffers without which the rest hold at most targetSize bytes.
func selectBuffersToSeal(buffers []unsealedBuffer, targetSize int64) []unsealedBuffer {
	slices.SortFunc(buffers, func(left, right unsealedBuffer) int { return cmp.Compare(left.size, right.size) })
	for index, buffer := range buffers {
		if targetSize -= buffer.size; targetSize < 0 {
			return buffers[index:]
		}
	}
	return nil
}
