package bench

import (
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
)

// These approximate what the generator and the checker allocate and keep.
const (
	garbageBytesPerRequest = 3000
	garbageBytesPerRow     = 300
	unsettledBytesPerRow   = 200
	settledBytesPerRow     = 32
)

// prepareHeap makes the memory that a trial needs resident, because the page faults of a growing heap take half of
// the generator's time at the highest rates. It returns a ballast, which the caller keeps alive so that the
// garbage collector runs about once a second.
func prepareHeap(config Config) (ballast []byte, _ error) {
	memorySize, err := node.DetectMemory()
	if err != nil {
		return nil, err
	}
	requestRate := config.RowRate * (config.SingleRowFraction + (1-config.SingleRowFraction)/float64(config.BatchSize))
	garbageSize := min(requestRate*garbageBytesPerRequest+config.RowRate*garbageBytesPerRow, float64(memorySize)/64)
	liveSize := config.RowRate * (unsettledBytesPerRow + settledBytesPerRow*min(config.Duration.Seconds(), 20))
	ballast = make([]byte, int(garbageSize))
	touchMemory(int(min(garbageSize+3*liveSize, float64(memorySize)/16)))
	runtime.GC()
	return ballast, nil
}

func touchMemory(size int) {
	const bytesPerGoroutine = 256 << 20
	region := make([]byte, size)
	adviseHugePages(region)
	var group sync.WaitGroup
	for chunk := range slices.Chunk(region, bytesPerGoroutine) {
		group.Go(func() {
			for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
				chunk[offset] = 0
			}
		})
	}
	group.Wait()
}
