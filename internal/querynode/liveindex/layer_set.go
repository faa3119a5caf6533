package liveindex

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// layerSet is a list set with one choice of extensions.
type layerSet struct {
	*codebookLists
	extensionIDs []uint64
	codebook     *ivf.Codebook
	lists        *postings.Lists
	// shared is the last layer in common with the previous layerSet.
	shared *ivf.Codebook
	// recentRows maps each slotRow that addRecentRows has added to its *shardPostings, until the lists are settled.
	recentRows     sync.Map
	recentRowCount atomic.Int64
	// encoders holds *rowEncoder.
	encoders  sync.Pool
	searchers bufferpool.ExpiringPool[searcher]
}

// recentRowSize estimates the bytes of an element of recentRows, with its key and its share of the map's nodes.
const recentRowSize = 128

type slotRow struct {
	slot     postings.Slot
	position uint64
}

func (g *codebookLists) newLayerSet(loaded loadedCodebook, lists *postings.Lists) *layerSet {
	l := &layerSet{codebookLists: g, extensionIDs: loaded.extensionIDs, codebook: loaded.codebook, lists: lists}
	l.encoders.New = func() any { return newRowEncoder(l.codebook) }
	l.searchers.GetLargeSize, l.searchers.Budget = (*searcher).getLargeSize, &g.collection.idleSearchers
	l.searchers.New = func() *searcher {
		s := &searcher{slots: make([]postings.Slot, g.collection.schema.GetShardCount())}
		s.Searcher = lists.NewSearcher(func(query []float32, vectors [][]byte, distances []float32) {
			g.collection.computeDistances(query, vectors, distances, s.runBlocking)
		})
		return s
	}
	return l
}

// getLayers returns the layerSet that searches use.
func (g *codebookLists) getLayers() *layerSet { return g.layers.Load() }

func (g *codebookLists) getLists() *postings.Lists { return g.getLayers().lists }

// setWrittenLayers returns once every row is added to exactly sets.
func (g *codebookLists) setWrittenLayers(sets ...*layerSet) {
	g.writtenLayers.Store(&sets)
	_ = g.rowWriters.WaitForReaders(context.Background()) // That context does not end.
}

// rowWriter adds rows to one slot. It must not wait for I/O of the object store, because a change of the extensions waits for it.
type rowWriter struct {
	slot     postings.Slot
	sets     []*layerSet
	encoders [2]*rowEncoder
	epoch    *epoch.Epoch
	columns  codedColumnSet
}

// beginWrite returns a writer that the caller must end.
func (m *shardPostings) beginWrite() rowWriter {
	w := rowWriter{slot: m.slot, epoch: m.codebookLists.rowWriters.BeginRead()}
	w.sets, w.columns = *m.codebookLists.writtenLayers.Load(), m.codebookLists.getCodedColumns()
	for index, set := range w.sets {
		w.encoders[index] = set.encoders.Get().(*rowEncoder)
	}
	return w
}

func (w *rowWriter) endWrite() {
	for index, set := range w.sets {
		set.encoders.Put(w.encoders[index])
	}
	w.epoch.EndRead()
	w.epoch = nil
}

// encodeRow sets the List and Entry of row.
func (w *rowWriter) encodeRow(row postings.Row, storedVector []byte) {
	w.sets[0].rowWriters.AssertReading(w.epoch)
	vectorType := w.sets[0].collection.space.Type
	row.List, row.Entry = w.encoders[0].encodeVector(vectorType, storedVector), w.encoders[0].entry
	w.sets[0].rowNorms.recordRows(w.encoders[0].encoder.IsUnitRow())
	if w.sets[0].lists.Add(w.slot, &row); len(w.sets) == 1 || w.sets[1].codebook.KeepsEntry(w.sets[1].shared, row.List, row.Entry) {
		return
	}
	next, previousList := w.sets[1], row.List
	row.List, row.Entry = w.encoders[1].encodeVector(vectorType, storedVector), w.encoders[1].entry
	if int(max(row.List, previousList)) >= next.shared.ListCount() {
		next.lists.AddDuplicate(w.slot, &row)
	}
}

func (w *rowWriter) encodeStoredRow(row replica.StoredRow) {
	w.encodeRow(postings.Row{Position: row.GetPosition()}, row.GetStoredVector())
	w.sets[0].collection.metrics.reassignedRows.Inc()
}

// keepsBaseEntry reports whether no extension can move a row with the list and entry that the base gives it.
func (w *rowWriter) keepsBaseEntry(list uint32, entry []byte) bool {
	return !slices.ContainsFunc(w.sets, func(set *layerSet) bool { return !set.codebook.KeepsEntry(set.base, list, entry) })
}
