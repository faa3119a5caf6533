package liveindex

import (
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

const (
	summarySize = 8
	// summaryBatchRowCount bounds the temporary memory of a column's build.
	summaryBatchRowCount = 16 << 20
)

// summaryProgress states that a generation has built or rejected every key up to a version of the summarySet.
type summaryProgress struct {
	version uint64
	// superseded is closed when a later progress exists.
	superseded chan struct{}
}

// waitForSummaries returns once the lists have considered version or will not, or once it has sent to slots.
func (g *generation) waitForSummaries(ctx context.Context, version uint64, slots chan<- struct{}) (hasSlot bool) {
	for progress := g.summaryProgress.Load(); progress.version < version; progress = g.summaryProgress.Load() {
		select {
		case slots <- struct{}{}:
			return true
		case <-progress.superseded:
		case <-g.ctx.Done():
			return false
		case <-ctx.Done():
			return false
		}
	}
	return false
}

// updateSummaries gives the lists the columns that the collection's filters need. Only the serving generation
// changes that choice.
func (g *generation) updateSummaries() {
	c := g.collection
	if c.serving.Load() == g {
		c.summaries.updateKeys(g.computeMaxSummaryCount(), time.Now())
	}
	keys, version := c.summaries.listKeys()
	if !slices.Equal(keys, g.summaryKeys) {
		g.lists.SetSummaryKeys(keys, getUrgentWorkers())
		for _, key := range keys {
			if !slices.Contains(g.summaryKeys, key) {
				g.fillSummaries(key)
			}
		}
		g.summaryKeys = keys
	}
	if previous := g.summaryProgress.Load(); previous.version != version {
		g.summaryProgress.Store(&summaryProgress{version, make(chan struct{})})
		close(previous.superseded)
	}
}

func (g *generation) computeMaxSummaryCount() int {
	available := g.collection.SummaryMemoryLimit - g.collection.sumLists((*postings.Lists).GetSummaryByteCount)
	if available < 0 {
		return max(len(g.summaryKeys)-1, 0)
	}
	// A further column needs room for twice its size, so that growth does not remove it again at once.
	return int(min(int64(len(g.summaryKeys))+available/(2*summarySize*max(1, g.lists.GetEntryCount())), maxSummaryKeyCount))
}

// fillSummaries leaves the rows of a shard that has no view to the next sweep.
func (g *generation) fillSummaries(key attributeindex.SummaryKey) {
	for nextSlot, isComplete := 0, false; !isComplete && g.ctx.Err() == nil; {
		views := g.acquireViews()
		batch, rowCount := make(postings.Views, len(views.slots)), int64(0)
		for ; nextSlot < len(batch) && rowCount < summaryBatchRowCount; nextSlot++ {
			if batch[nextSlot] = views.slots[nextSlot]; batch[nextSlot].View != nil {
				rowCount += batch[nextSlot].View.LiveRowCount()
			}
		}
		g.lists.FillSummaries(key, batch, getUrgentWorkers())
		views.release()
		isComplete = nextSlot >= len(batch)
	}
}
