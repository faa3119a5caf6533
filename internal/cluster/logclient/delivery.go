package logclient

import (
	"math/bits"
	"sync"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

// deliverySlice is the least work for which another goroutine is woken, which costs about 100 µs (journal/peak-cpu.md).
// A busy machine has no idle core for it, so the slice is then busySliceFactor times as long.
const deliverySlice, busySliceFactor = 600 * time.Microsecond, 4

// deliverRecords returns once every record of response is delivered. subscriptions[i] is nil, or receives record i.
// When the records so far show that the rest will take long, it divides those among goroutines by shard.
func deliverRecords(response *logpb.SubscribeResponse, subscriptions []*Subscription, maxWorkerCount int) {
	deliver := func(index int) {
		if subscription := subscriptions[index]; subscription != nil {
			var entry shard.EntryID
			if index < min(len(response.EntryTerms), len(response.EntryIndexes)) {
				entry = shard.EntryID{Term: response.EntryTerms[index], Index: response.EntryIndexes[index]}
			}
			if err := subscription.deliverRecord(response.SubscriptionIds[index], response.FirstPositions[index], entry, response.Records[index]); err != nil {
				subscription.fail(err)
			}
		}
	}
	start, slice := time.Now(), deliverySlice
	if maxWorkerCount > 1 && len(subscriptions) > 1 && processors.IsMachineBusy() {
		slice *= busySliceFactor
	}
	for next := range subscriptions {
		if elapsed := time.Since(start); elapsed >= deliverySlice/2 && next > 0 {
			remainingTime := elapsed * time.Duration(len(subscriptions)-next) / time.Duration(next)
			if workerCount := min(int(remainingTime/slice), maxWorkerCount); workerCount > 1 {
				deliverConcurrently(response.SubscriptionIds, next, workerCount, deliver)
				return
			}
		}
		deliver(next)
	}
}

// deliverConcurrently calls deliver for the indexes from first on, in order for each subscription ID.
func deliverConcurrently(subscriptionIDs []uint64, first, workerCount int, deliver func(index int)) {
	runWorker := func(worker int) {
		for index := first; index < len(subscriptionIDs); index++ {
			// IDs often have a common stride, which Fibonacci hashing removes.
			if owner, _ := bits.Mul64(subscriptionIDs[index]*0x9e3779b97f4a7c15, uint64(workerCount)); owner == uint64(worker) {
				deliver(index)
			}
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { runWorker(worker) })
	}
	runWorker(0)
	workers.Wait()
}
