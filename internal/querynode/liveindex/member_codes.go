package liveindex

import (
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node/processors"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

const (
	// memberStepRowCount members take a few milliseconds to encode if their vectors are cached.
	memberStepRowCount = 1024
	// A step that takes longer than maxCachedMemberTime a row has waited for the disk or for a core. It is followed by
	// a pause of slowStepPauseRatio times its duration, which leaves both to the searches.
	maxCachedMemberTime = 25 * time.Microsecond
	slowStepPauseRatio  = 4
	// The codes take only the memory that groups have saved. While the node's lists use less than maxSpareMemoryUse of
	// their limit, and so leave room for their successors, the codes may add spareMemoryRatio to them.
	maxSpareMemoryUse, spareMemoryRatio = 0.25, 0.5
)

// maintainMemberCodes encodes the members of large groups, once the lists have all shards.
func (g *codebookLists) maintainMemberCodes() {
	encoder, workers := g.getLists().NewGroupEncoder(), processors.NewLowPriorityWorkers(1)
	for ; g.ctx.Err() == nil; wait.Sleep(g.ctx, checkInterval) {
		if !g.isComplete() || !g.startEncodingPass(encoder) {
			continue
		}
		for isComplete := false; !isComplete && g.ctx.Err() == nil; {
			startTime := time.Now()
			workers.Run(func() { isComplete = g.encodeNextMembers(encoder) })
			if duration := time.Since(startTime); duration > memberStepRowCount*maxCachedMemberTime {
				wait.Sleep(g.ctx, min(slowStepPauseRatio*duration, checkInterval))
			}
		}
	}
}

func (g *codebookLists) startEncodingPass(encoder *postings.GroupEncoder) (hasWork bool) {
	defer g.getLists().BeginSearch().EndRead()
	return encoder.StartPass()
}

func (g *codebookLists) encodeNextMembers(encoder *postings.GroupEncoder) (isComplete bool) {
	layers := g.getLayers()
	searchEpoch := layers.lists.BeginSearch()
	defer searchEpoch.EndRead()
	views := g.acquireViews()
	defer views.release()
	maxByteCount := postings.EstimateByteCount(layers.codebook, layers.lists.GetRowCount())
	if c := g.collection; float64(c.getByteCount()) < maxSpareMemoryUse*float64(c.GetMemoryLimit()) {
		maxByteCount += int64(spareMemoryRatio * float64(maxByteCount))
	}
	return encoder.RunStep(views.slots, memberStepRowCount, maxByteCount)
}
