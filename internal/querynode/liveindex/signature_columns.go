package liveindex

import (
	"context"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

const (
	signatureSize = 8
	// signatureBatchRowCount bounds the temporary memory of a column's build.
	signatureBatchRowCount = 16 << 20
)

// signatureProgress states that a list set has built or rejected every key up to a version of the signatureSet.
type signatureProgress struct {
	version uint64
	// superseded is closed when a later progress exists.
	superseded chan struct{}
}

// waitForSignatures returns once the lists have considered version or will not, or once it has sent to slots.
func (g *codebookLists) waitForSignatures(ctx context.Context, version uint64, slots chan<- struct{}) (hasSlot bool) {
	for progress := g.signatureProgress.Load(); progress.version < version; progress = g.signatureProgress.Load() {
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

// updateSignatures gives the lists the columns that the collection's filters need. Only the serving list set
// changes that choice.
func (g *codebookLists) updateSignatures() {
	c := g.collection
	if c.serving.Load() == g {
		c.signatures.updateKeys(g.computeMaxSignatureCount(), time.Now())
	}
	keys, version := c.signatures.listKeys()
	if !slices.Equal(keys, g.signatureKeys) {
		for _, set := range *g.writtenLayers.Load() {
			set.lists.SetSignatureKeys(keys, getUrgentWorkers())
		}
		for _, key := range keys {
			if !slices.Contains(g.signatureKeys, key) {
				g.fillSignatures(key)
			}
		}
		g.signatureKeys = keys
	}
	if previous := g.signatureProgress.Load(); previous.version != version {
		g.signatureProgress.Store(&signatureProgress{version, make(chan struct{})})
		close(previous.superseded)
	}
}

// getFirstSignatureByteCount omits the signatures of second entries. Those count as list memory, so that they displace no column.
func (g *codebookLists) getFirstSignatureByteCount() int64 {
	return g.getLists().GetSignatureByteCount() / int64(g.base.GetEntriesPerRow())
}

func (g *codebookLists) computeMaxSignatureCount() int {
	available := g.collection.SignatureMemoryLimit - g.collection.sumListSets((*codebookLists).getFirstSignatureByteCount)
	if available < 0 {
		return max(len(g.signatureKeys)-1, 0)
	}
	// A further column needs room for twice its size, so that growth does not remove it again at once.
	return int(min(int64(len(g.signatureKeys))+available/(2*signatureSize*max(1, g.getLists().GetRowCount())), maxSignatureKeyCount))
}

// fillSignatures leaves the rows of a shard that has no view to the next sweep.
func (g *codebookLists) fillSignatures(key attributeindex.SignatureKey) {
	for nextSlot, isComplete := 0, false; !isComplete && g.ctx.Err() == nil; {
		views := g.acquireViews()
		batch, rowCount := make(postings.Views, len(views.slots)), int64(0)
		for ; nextSlot < len(batch) && rowCount < signatureBatchRowCount; nextSlot++ {
			if batch[nextSlot] = views.slots[nextSlot]; batch[nextSlot].View != nil {
				rowCount += batch[nextSlot].View.LiveRowCount()
			}
		}
		for _, set := range *g.writtenLayers.Load() {
			set.lists.FillSignatures(key, batch, getUrgentWorkers())
		}
		views.release()
		isComplete = nextSlot >= len(batch)
	}
}
