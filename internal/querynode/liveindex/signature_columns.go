package liveindex

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

// signatureBatchSize bounds the temporary memory of a column's build, apart from one shard for each worker.
const signatureBatchSize = 512 << 20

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

// maintainSignatures has a goroutine of its own, so that neither a filter nor an extension waits for the other.
func (g *codebookLists) maintainSignatures() {
	for g.ctx.Err() == nil {
		g.updateSignatures()
		select {
		case <-g.signaturesRequested:
		case <-time.After(checkInterval):
		case <-g.ctx.Done():
		}
	}
}

// updateSignatures gives the lists the columns that the collection's filters need. Only the serving list set
// changes that choice.
func (g *codebookLists) updateSignatures() {
	c := g.collection
	if c.serving.Load() == g {
		if c.problem.Load() != nil && c.getExcessSignatureByteCount() > 0 {
			c.signatures.removeIdleKeys(time.Now())
		}
		c.signatures.updateKeys(g.computeMaxSignatureCount(), time.Now())
	}
	keys, version := c.signatures.listKeys()
	if !slices.Equal(keys, g.signatureKeys) {
		g.signatureKeyMutex.Lock()
		for _, set := range *g.writtenLayers.Load() {
			set.lists.SetSignatureKeys(keys, getHighPriorityWorkers())
		}
		g.signatureKeyMutex.Unlock()
		for _, key := range keys {
			if !slices.Contains(g.signatureKeys, key) {
				g.fillSignatures(key, c.getSearchCoreWorkers())
			}
		}
		g.signatureKeys = keys
	}
	if previous := g.signatureProgress.Load(); previous.version != version {
		g.signatureProgress.Store(&signatureProgress{version, make(chan struct{})})
		close(previous.superseded)
	}
}

// getExcessSignatureByteCount returns what the columns of the serving lists take beyond SignatureMemoryLimit. It may be negative.
func (n *Node) getExcessSignatureByteCount() int64 {
	return n.sumServingListSets(func(g *codebookLists) int64 { return g.getLists().GetSignatureByteCount() }) - n.SignatureMemoryLimit
}

// computeMaxSignatureCount lets columns take the memory that the serving lists leave. A filter without its column costs 10 to 100 times
// as much, so a column has priority over a retraining (journal/index-filters.md). The first always fits beyond ServingMemoryShare.
func (g *codebookLists) computeMaxSignatureCount() int {
	c := g.collection
	available := max(c.getServingMemoryLimit()-c.sumServingListSets((*codebookLists).getByteCount), 0) - c.getExcessSignatureByteCount()
	if available < 0 {
		return max(len(g.signatureKeys)-1, 1)
	}
	// The margin keeps growth from removing a further column again at once.
	columnSize := int64(MemoryMargin * float64(g.getLists().EstimateColumnByteCount()))
	return int(min(max(int64(len(g.signatureKeys))+available/columnSize, 1), maxSignatureKeyCount))
}

// fillSignatures leaves the rows of a shard that has no view to the next sweep.
func (g *codebookLists) fillSignatures(key attributeindex.SignatureKey, workers parallel.Workers) {
	for shards := g.collection.listShards(); len(shards) > 0 && g.ctx.Err() == nil; {
		var tables []postings.SignatureTable
		tables, shards = g.buildSignatureTables(key, shards, workers)
		for _, set := range *g.writtenLayers.Load() {
			_ = set.lists.FillSignatures(g.ctx, key, tables, workers) // It fails only when the list set is stopped.
		}
	}
}

// buildSignatureTables takes shards until tables, which is indexed by slot, has signatureBatchSize bytes.
func (g *codebookLists) buildSignatureTables(key attributeindex.SignatureKey, shards []*Shard, workers parallel.Workers) (tables []postings.SignatureTable, rest []*Shard) {
	var mutex sync.Mutex
	var byteCount atomic.Int64
	workers.WithoutTimeSlices().ForEach(len(shards), func(index int) {
		if byteCount.Load() >= signatureBatchSize || g.ctx.Err() != nil {
			mutex.Lock()
			defer mutex.Unlock()
			rest = append(rest, shards[index])
			return
		}
		view, isLoaded := shards[index].acquireView()
		if !isLoaded {
			return
		}
		defer view.Release()
		if m := shards[index].findPostings(g); m != nil {
			table := postings.BuildSignatureTable(g.ctx, key, &view, workers)
			byteCount.Add(table.GetByteCount())
			mutex.Lock()
			defer mutex.Unlock()
			tables = append(tables, make([]postings.SignatureTable, max(int(m.slot)+1-len(tables), 0))...)
			tables[m.slot] = table
		}
	})
	return tables, rest
}
