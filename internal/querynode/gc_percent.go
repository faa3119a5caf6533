package querynode

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

const (
	// The heap grows by memoryBudget.garbageBytes between collections, within these limits. A collection stops every search and the
	// application of records for milliseconds on a saturated machine, so collections must be rare (journal/marketplace-saturation.md).
	minGarbageBytes, maxGarbageBytes = 128 << 20, 512 << 20
	// gcPercentStep is also the minimum. Each change stops the world, so changes must be rare.
	gcPercentStep = 10
	// baseHeapBytes approximates the heap of a busy node without its key indexes.
	baseHeapBytes     = 256 << 20
	gcPercentInterval = time.Second
)

// computeGCPercent keeps the garbage collector's headroom from growing with the key indexes. They produce almost no
// garbage and hold no pointers, so headroom in proportion to them would save no collection work.
func computeGCPercent(garbageBytes, keyIndexBytes int64) int {
	percent := int(100 * min(max(garbageBytes, minGarbageBytes), maxGarbageBytes) / (baseHeapBytes + keyIndexBytes))
	return max(percent+gcPercentStep-1, gcPercentStep) / gcPercentStep * gcPercentStep
}

// followKeyIndexSize calls setGCPercent at once and after each change of the result of computeGCPercent, until ctx ends.
func (b *memoryBudget) followKeyIndexSize(ctx context.Context, setGCPercent func(int)) {
	for previous := 0; ctx.Err() == nil; wait.Sleep(ctx, gcPercentInterval) {
		if percent := computeGCPercent(b.garbageBytes, b.keyIndexBytes.Load()); percent != previous {
			setGCPercent(percent)
			previous = percent
		}
	}
}
