// Package postings holds the inverted lists of one codebook on one query node, across its shards and segments.
//
// An entry names its row by log position, so sealing, handoff, spilling and compaction do not touch the lists. The
// lists hold a superset of the live rows, and a search decides against its own views which entries are live.
// The package has no goroutines, clocks or I/O. docs/design.md describes the design.
package postings

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// Slot identifies one load of a shard. A shard that is loaded again gets another, so that no row has two entries.
type Slot uint16

// reference is a slot in the upper bits and a log position in the lower positionBits.
type reference uint64

const positionBits = 48

func newReference(slot Slot, position uint64) reference {
	return reference(slot)<<positionBits | reference(position)
}

func (r reference) getSlot() Slot       { return Slot(r >> positionBits) }
func (r reference) getPosition() uint64 { return uint64(r) & (1<<positionBits - 1) }

// Row is one insert with the output of ivf.Encoder.EncodeRow.
type Row struct {
	Position uint64
	List     uint32
	Entry    []byte
}

// list is one inverted list. Readers take no lock: they load the state, then its row count.
type list struct {
	// mutex serializes the writers. rewriteMutex is held from the snapshot of a rewrite until it has replaced the state.
	mutex, rewriteMutex sync.Mutex
	state               atomic.Pointer[listState]
}

// listState is replaced when the list gains a page or is rewritten. The rows below rowCount never change.
type listState struct {
	rowCount atomic.Int32
	pages    []page
}

// Lists is safe for concurrent use, except that the calls which remove entries must be serial.
type Lists struct {
	*storage
	codebook *ivf.Codebook
	// extensionLists follow the base's.
	extensionLists []*list
}

// storage is what the Lists of one base share.
type storage struct {
	layout     pageLayout
	baseLists  []list
	arena      arena
	readers    epoch.Readers
	entryCount atomic.Int64

	// settledLayerCount is 0 if the lists are settled. Otherwise every row is where that many layers, or more, put it.
	settledLayerCount atomic.Int32
	// hasReplacedLayer is set while the rows of an extension may have returned to the unsettled lists of earlier layers.
	hasReplacedLayer    atomic.Bool
	duplicateMutex      sync.Mutex
	listsWithDuplicates map[*list]bool

	slotMutex sync.Mutex
	slotCount int
	// retiredSlots still have entries. A sweep removes those and moves the slots to freeSlots.
	retiredSlots, freeSlots []Slot
}

// New returns empty lists. The caller must close them.
func New(codebook *ivf.Codebook) *Lists {
	l := &Lists{codebook: codebook, storage: &storage{
		layout: newPageLayout(codebook), baseLists: make([]list, codebook.ListLayers()[0].ListCount()), listsWithDuplicates: map[*list]bool{},
	}}
	l.arena.pageSize = l.layout.getPageSize()
	for index := range l.baseLists {
		l.baseLists[index].state.Store(&listState{})
	}
	l.addEmptyLists()
	return l
}

// addEmptyLists completes extensionLists.
func (l *Lists) addEmptyLists() {
	added := make([]list, l.codebook.ListCount()-len(l.baseLists)-len(l.extensionLists))
	for index := range added {
		added[index].state.Store(&listState{})
		l.extensionLists = append(l.extensionLists, &added[index])
	}
}

func (l *Lists) getList(index uint32) *list {
	if int(index) < len(l.baseLists) {
		return &l.baseLists[index]
	}
	return l.extensionLists[int(index)-len(l.baseLists)]
}

// EstimateByteCount returns the memory of lists with rowCount rows.
func EstimateByteCount(codebook *ivf.Codebook, rowCount int64) int64 {
	return (rowCount*int64(codebook.GetEntriesPerRow())/pageRowCount + int64(codebook.ListCount()/2)) * int64(newPageLayout(codebook).getPageSize())
}

// EstimateSecondEntryByteCount bounds EstimateByteCount for any codebook of dimension with listCount lists and second entries.
func EstimateSecondEntryByteCount(dimension, listCount int, rowCount int64) int64 {
	return (2*rowCount + int64(listCount)*pageRowCount/2) * int64(ivf.GetMaxEntrySize(dimension)+referenceSize+linkSize)
}

// Close waits for running searches and frees the memory. No other call may be running or follow.
func (l *Lists) Close() {
	l.readers.Close()
	l.arena.close()
}

// BeginSearch keeps the entries of every row that is live in a view acquired after the call, until EndRead is
// called on the result. It returns nil after Close.
func (l *Lists) BeginSearch() *epoch.Epoch { return l.readers.BeginRead() }

// AssertSearching panics unless search is a running result of BeginSearch.
func (l *Lists) AssertSearching(search *epoch.Epoch) {
	l.readers.AssertReading(search)
}

// GetByteCount returns the memory of the entries.
func (l *Lists) GetByteCount() int64 { return l.arena.touchedBytes.Load() }

// GetEntryCount includes the entries of dead rows.
func (l *Lists) GetEntryCount() int64 { return l.entryCount.Load() }

// GetRowCount includes dead rows.
func (l *Lists) GetRowCount() int64 { return l.GetEntryCount() / int64(l.codebook.GetEntriesPerRow()) }

var errNoFreeSlot = errors.New("all slots of the inverted lists are in use until the next sweep")

// AllocateSlot returns a slot without entries.
func (l *Lists) AllocateSlot() (Slot, error) {
	l.slotMutex.Lock()
	defer l.slotMutex.Unlock()
	if last := len(l.freeSlots) - 1; last >= 0 {
		slot := l.freeSlots[last]
		l.freeSlots = l.freeSlots[:last]
		return slot, nil
	}
	if l.slotCount > math.MaxUint16 {
		return 0, errNoFreeSlot
	}
	l.slotCount++
	return Slot(l.slotCount - 1), nil
}

// RetireSlot lets the next sweep remove the slot's entries. No Add to the slot may be running or follow, and no
// search that begins later may use it.
func (l *Lists) RetireSlot(slot Slot) {
	l.slotMutex.Lock()
	defer l.slotMutex.Unlock()
	l.retiredSlots = append(l.retiredSlots, slot)
}

// Add appends the entries of row, whose position must be new to slot.
func (l *Lists) Add(slot Slot, row *Row) {
	first, second := l.codebook.SplitEntry(row.List, row.Entry)
	if l.addEntry(slot, row, &first); l.layout.linkSize > 0 {
		l.addEntry(slot, row, &second)
	}
}

func (l *Lists) addEntry(slot Slot, row *Row, entry *ivf.ListEntry) {
	target := l.getList(entry.List)
	target.mutex.Lock()
	defer target.mutex.Unlock()
	state, index := l.writeEntry(target.state.Load(), newReference(slot, row.Position), entry)
	l.publishEntry(target, state, index)
}

// publishEntry takes the results of writeEntry, with the list's mutex held.
func (l *Lists) publishEntry(target *list, state *listState, index int) {
	state.rowCount.Store(int32(index + 1))
	if state != target.state.Load() {
		target.state.Store(state)
	}
	l.entryCount.Add(1)
}

// writeEntry writes the row after the last one, in state or in a larger copy of it. The caller raises the row count.
func (l *Lists) writeEntry(state *listState, row reference, entry *ivf.ListEntry) (_ *listState, index int) {
	if index = int(state.rowCount.Load()); index == len(state.pages)*pageRowCount {
		state = l.addPage(state)
	}
	record := l.layout.getListRecord(state, index)
	*record.reference = row
	copy(l.layout.getSketch(record), entry.Sketch)
	if l.layout.linkSize > 0 {
		*l.layout.getLink(state.pages[index/pageRowCount], index%pageRowCount) = entry.Link
	}
	l.codebook.PutEntry(l.layout.getListBlock(state, index), index%ivf.BlockRowCount, entry.Scanned)
	return state, index
}

// readEntry sets a result of NewListEntry to a row of its list. Its sketch then points into the page.
func (l *Lists) readEntry(state *listState, index int, entry *ivf.ListEntry) {
	if entry.Sketch = l.layout.getSketch(l.layout.getListRecord(state, index)); l.layout.linkSize > 0 {
		entry.Link = *l.layout.getLink(state.pages[index/pageRowCount], index%pageRowCount)
	}
	l.codebook.GetEntry(l.layout.getListBlock(state, index), index%ivf.BlockRowCount, entry.Scanned)
}

// addPage shares memory with previous, whose readers access no row past its own row count.
func (l *Lists) addPage(previous *listState) *listState {
	next := &listState{pages: append(previous.pages, l.arena.allocatePage())}
	next.rowCount.Store(previous.rowCount.Load())
	return next
}
