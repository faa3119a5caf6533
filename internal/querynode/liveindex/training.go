package liveindex

import (
	"cmp"
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/training"
	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

const (
	metadataTimeout = 5 * time.Second
	// Second entries make a search cheap enough to be worth their memory from minSecondEntryRowCount distinct rows of a node on (journal/index-second-entry.md). They
	// are chosen if the node has secondEntryHeadroom times the memory that they need, and are given up once it has too little.
	minSecondEntryRowCount = 8_000_000
	secondEntryHeadroom    = 1.25
	// From minLargeNodeRowCount distinct rows on, a codebook gets further lists while the node has more than preferredListEntryCount entries for each.
	minLargeNodeRowCount, preferredListEntryCount = 8_000_000, 320
	// A codebook that a flush node has requested is replaced by one with second entries or with minListCountGain times the usual lists, but only once
	// its lists are minEnlargedAge old. Until then further nodes may start, and the first searches should not compete with a build.
	minListCountGain, minEnlargedAge = 1.5, time.Hour
)

// estimateRowCount returns the live rows of the whole collection. Keys are hashed, so the loaded shards are a sample of it.
func (c *Collection) estimateRowCount() int64 {
	rowCount, shardCount := countLiveRows(c.listShards())
	return rowCount * int64(c.schema.ShardCount) / int64(max(shardCount, 1))
}

// computeSecondEntryHeadroom returns the ratio of the memory that the collection's lists may take to what lists with second
// entries for nodeRowCount rows need together with their successors.
func (c *Collection) computeSecondEntryHeadroom(nodeRowCount int64) float64 {
	available := c.GetMemoryLimit() - c.getByteCount()
	for _, g := range c.getListSets() {
		available += g.getByteCount()
	}
	listCount := ivf.ClampListCount(int(2*nodeRowCount/preferredListEntryCount), c.estimateRowCount())
	size := postings.EstimateSecondEntryByteCount(c.space.Dimension, listCount, nodeRowCount)
	return float64(available) / ((1 + MemoryMargin) * float64(max(size, 1)))
}

// codebookSize is what a node requests beyond the usual codebook.
type codebookSize struct {
	hasSecondEntries   bool
	preferredListCount int
}

// chooseCodebookSize takes the node's distinct rows, and the result of computeSecondEntryHeadroom.
func chooseCodebookSize(distinctCount int64, headroom float64) codebookSize {
	switch {
	case distinctCount < minLargeNodeRowCount:
		return codebookSize{}
	case distinctCount >= minSecondEntryRowCount && headroom >= secondEntryHeadroom:
		return codebookSize{true, int(2 * distinctCount / preferredListEntryCount)}
	default:
		return codebookSize{false, int(distinctCount / preferredListEntryCount)}
	}
}

// exceedsCodebook reports whether s is worth a training for a collection of rowCount rows, whose lists of codebook have the given age.
func (s codebookSize) exceedsCodebook(codebook *metapb.Codebook, rowCount int64, age time.Duration) bool {
	usualCount := max(ivf.ChooseListCount(rowCount), int(codebook.GetListCount()))
	return age >= minEnlargedAge &&
		(s.hasSecondEntries && !codebook.GetHasSecondEntries() || float64(ivf.ClampListCount(s.preferredListCount, rowCount)) >= minListCountGain*float64(usualCount))
}

// requestTrainingIfNeeded takes the error of the latest attempt to build the lists.
func (c *Collection) requestTrainingIfNeeded(ctx context.Context, metadata *metapb.Index, buildErr error) {
	// The leader does not read its codebook again, so another node may be the first to find it lost.
	nodeRowCount, _ := countLiveRows(c.listShards())
	headroom := c.computeSecondEntryHeadroom(nodeRowCount)
	if !c.role.Load().IsLeader && !indexfile.IsLost(buildErr) && (headroom >= 1 || !metadata.Codebook.GetHasSecondEntries()) {
		return
	}
	inputs := training.Inputs{Index: metadata, LiveRowCount: c.estimateRowCount(), TrainingRowCount: c.TrainingRowCount, IsCodebookLost: indexfile.IsLost(buildErr)}
	inputs.LacksSecondEntryMemory = headroom < 1
	// A group of near-duplicates costs a search as much as one row, and has a second entry already.
	serving, distinctShare := c.serving.Load(), 1.0
	if serving != nil {
		distinctShare = serving.getLists().GetDistinctShare()
	}
	size := chooseCodebookSize(int64(distinctShare*float64(nodeRowCount)), headroom)
	if serving != nil && serving.id == metadata.Codebook.GetId() {
		inputs.PrefersLargerCodebook = size.exceedsCodebook(metadata.Codebook, inputs.LiveRowCount, time.Since(serving.createTime))
		inputs.DriftedShare = float64(serving.driftedRowCount.Load()) / float64(max(1, serving.getLists().GetRowCount()))
		inputs.IsMisfit = serving.isMisfit.Load()
	}
	reason := training.FindReason(inputs)
	if reason == "" {
		return
	}
	position, _ := c.getFirstShardSize()
	err := c.updateMetadata(ctx, metadata.Codebook.GetId(), func(index *metapb.Index) bool {
		if index.Id != metadata.Id || !index.TrainingRequest.EqualVT(metadata.TrainingRequest) {
			return false
		}
		index.TrainingRequest = &metapb.TrainingRequest{
			LiveRowCount: uint64(inputs.LiveRowCount), Reason: reason, HasSecondEntries: size.hasSecondEntries, PreferredListCount: uint32(size.preferredListCount),
		}
		index.Fit = cmp.Or(index.Fit, &metapb.CodebookFit{})
		index.Fit.TrainingPosition = position
		return true
	})
	if err != nil && ctx.Err() == nil {
		c.logger.Warn("cannot request the training of the index", "reason", reason, "error", err)
	}
}

// updateMetadata calls update only while codebookID, which may be 0, is the current one.
func (c *Collection) updateMetadata(ctx context.Context, codebookID uint64, update func(*metapb.Index) (isChanged bool)) error {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	return c.UpdateIndex(ctx, c.schema.Id, func(index *metapb.Index) bool { return index.Codebook.GetId() == codebookID && update(index) })
}
