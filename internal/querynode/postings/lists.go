// Package postings holds the inverted lists of one codebook on one query node, across its shards and segments.
//
// An entry names its row by log position, so sealing, handoff, spilling and compaction do not touch the lists. The
// lists hold a superset of the live rows, and a search decides against its own views which entries are live.
// The package has no goroutines, clocks or I/O. docs/design.md describes the design.
package postings

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/search/ivf"
)

// Slot identifies one load of a shard. A shard that is loaded again gets another, so that no row has two entries.
type Slot uint16

// reference is a slot in the upper bits and a log position in the lower positionBits. That of a group's entry has groupSlot and a groupID.
type reference uint64

const (
	positionBits    = 48
	groupSlot       = Slot(math.MaxUint16)
	secondEntryFlag = 1 << 32
)

func newReference(slot Slot, position uint64) reference {
	return reference(slot)<<positionBits | reference(position)
}

func (r reference) getSlot() Slot       { return Slot(r >> positionBits) }
func (r reference) getPosition() uint64 { return uint64(r) & (1<<positionBits - 1) }

func newGroupReference(id groupID, isSecond bool) reference {
	if isSecond {
		return newReference(groupSlot, secondEntryFlag|uint64(id))
	}
	return newReference(groupSlot, uint64(id))
}

func (r reference) isGroup() bool            { return r.getSlot() == groupSlot }
func (r reference) getGroupID() groupID      { return groupID(r) }
func (r reference) isSecondGroupEntry() bool { return r&secondEntryFlag != 0 }

// Row is one insert with the output of ivf.Encoder.EncodeRow.
type Row struct {
	Position uint64
	List     uint32
	Entry    []byte
	// Codes may only have elements for open columns.
	Codes RowCodes
}

// list is one inverted list. Readers take no lock: they load the state, then its entry count.
type list struct {
	// isReplaced is set once the index of the list names another in the locator.
	isReplaced atomic.Bool
	// hasDriftedBlocks is set if the state has any.
	hasDriftedBlocks atomic.Bool
	// settlingID is that of the storage when the list last received a duplicate.
	settlingID atomic.Uint64
	// mutex serializes the writers. rewriteMutex is held from the snapshot of a rewrite until it has replaced the state.
	mutex, rewriteMutex sync.Mutex
	state               atomic.Pointer[listState]
	index               uint32
	// rowCount counts the rows whose first entry is in the list, and the members of the groups whose first entry is.
	rowCount atomic.Int32
}

// listState is replaced when the list gains a page or is rewritten. The codes below entryCount never change.
type listState struct {
	entryCount atomic.Int32
	// generation counts the rewrites, which change the indexes of the entries. A location has its lowest bit.
	generation uint32
	pages      []page
	// driftedBlocks is a blockSet, which includes an entry before entryCount does.
	driftedBlocks atomic.Uint64
	// inlinePages backs the pages of a short list, which saves a scan one cache miss. A scan reads no later field without a selection.
	inlinePages [4]page
	// duplicates is empty, or has a bit for each entry that has received a duplicate since the lists were settled. It can be shorter than the list.
	duplicates growingSlice[atomic.Uint64]
	// outliers is guarded by the list's mutex.
	outliers outlierRange
	// codes is indexed by CodeColumn.index.
	codes [MaxCodeColumnCount]atomic.Pointer[codeTable]
}

// Lists is safe for concurrent use, except that the calls which remove entries must be serial.
type Lists struct {
	*storage
	codebook *ivf.Codebook
	// extensionLists follow the base's.
	extensionLists []*list
	hasSuccessor   atomic.Bool
	comparer       *ivf.Comparer
	// buffers holds *entryBuffers.
	buffers sync.Pool
}

// storage is what the Lists of one base share.
type storage struct {
	layout      pageLayout
	baseLists   []list
	arena       arena
	readers     epoch.Readers
	locator     locator
	outliers    outlierTable
	codeColumns [MaxCodeColumnCount]atomic.Pointer[CodeColumn]
	// entryCount and rowCount include dead rows.
	entryCount, rowCount atomic.Int64
	// distinctCount counts the groups, and the rows outside any group.
	distinctCount atomic.Int64
	// driftedBlockCount counts the bits of the driftedBlocks of all lists.
	driftedBlockCount atomic.Int64

	groups groupTable
	// codeLayout has the sizes of the members' codes. It encodes nothing.
	codeLayout *ivf.MemberCoder
	// changedGroups and requestedGroups have members without a code. Searches have opened the latter.
	changedGroups   groupQueue
	requestedGroups chan groupID
	// hasOrphans is set if a rewrite has left an orphan since the latest sweep began.
	hasOrphans atomic.Bool

	// settledLayerCount is 0 if the lists are settled. Otherwise every row is where that many layers, or more, put it.
	settledLayerCount atomic.Int32
	// settlingID counts the times that the lists have become unsettled.
	settlingID                                 atomic.Uint64
	listSetMutex                               sync.Mutex
	listsWithDuplicates, listsWithStaleEntries map[*list]bool

	slotMutex sync.Mutex
	slotCount int
	// retiredSlots still have entries. A sweep removes those and moves the slots to freeSlots.
	retiredSlots, freeSlots []Slot
}

// New returns empty lists. The caller must close them.
func New(codebook *ivf.Codebook) *Lists {
	s := &storage{
		layout: newPageLayout(codebook), baseLists: make([]list, codebook.ListLayers()[0].ListCount()), codeLayout: codebook.NewMemberCoder(),
		requestedGroups: make(chan groupID, maxRequestedGroupCount), listsWithDuplicates: map[*list]bool{}, listsWithStaleEntries: map[*list]bool{},
	}
	s.arena.pageSize = s.layout.getPageSize()
	s.groups.memory.initialize(&s.readers)
	s.locator.initialize(&s.groups.memory, len(s.baseLists), codebook.GetEntriesPerRow())
	for index := range s.baseLists {
		s.baseLists[index].initialize(index)
	}
	return s.newLists(codebook, nil)
}

// newLists adds empty lists to sharedLists, the first extension lists of codebook.
func (s *storage) newLists(codebook *ivf.Codebook, sharedLists []*list) *Lists {
	l := &Lists{storage: s, codebook: codebook, extensionLists: slices.Clone(sharedLists), comparer: codebook.NewComparer()}
	l.buffers.New = func() any { return newEntryBuffers(codebook) }
	added := make([]list, codebook.ListCount()-len(s.baseLists)-len(sharedLists))
	for index := range added {
		added[index].initialize(len(s.baseLists) + len(l.extensionLists))
		l.extensionLists = append(l.extensionLists, &added[index])
	}
	return l
}

func (l *list) initialize(index int) {
	l.index = uint32(index)
	l.state.Store(&listState{})
}

func (s *storage) countRows(target *list, change int) {
	target.rowCount.Add(int32(change))
	s.rowCount.Add(int64(change))
}

func (l *Lists) getList(index uint32) *list {
	if int(index) < len(l.baseLists) {
		return &l.baseLists[index]
	}
	return l.extensionLists[int(index)-len(l.baseLists)]
}

// EstimateByteCount returns the memory of lists with rowCount rows. Groups take no more.
func EstimateByteCount(codebook *ivf.Codebook, rowCount int64) int64 {
	return (rowCount*int64(codebook.GetEntriesPerRow())/pageRowCount + int64(codebook.ListCount()/2)) * int64(newPageLayout(codebook).getPageSize()+pageRowCount*locatorWordSize)
}

// EstimateSecondEntryByteCount bounds EstimateByteCount for any codebook of dimension with listCount lists and second entries.
func EstimateSecondEntryByteCount(dimension, listCount int, rowCount int64) int64 {
	return (2*rowCount + int64(listCount)*pageRowCount/2) * int64(ivf.GetMaxEntrySize(dimension)+referenceSize+linkSize+radiiSize/pageRowCount+locatorWordSize)
}

// Close waits for running searches and frees the memory. No other call may be running or follow.
func (l *Lists) Close() {
	l.readers.Close()
	l.arena.close()
	l.groups.memory.close()
}

// BeginSearch keeps the entries of every row that is live in a view acquired after the call, until EndRead is
// called on the result. It returns nil after Close.
func (l *Lists) BeginSearch() *epoch.Epoch { return l.readers.BeginRead() }

// WaitForSearches returns nil once the searches that are running have ended, or the error of ctx.
func (l *Lists) WaitForSearches(ctx context.Context) error { return l.readers.WaitForReaders(ctx) }

// AssertSearching panics unless search is a running result of BeginSearch.
func (l *Lists) AssertSearching(search *epoch.Epoch) {
	l.readers.AssertReading(search)
}

// GetByteCount returns the memory of the entries, the groups and the locator.
func (l *Lists) GetByteCount() int64 { return l.getByteCount() }

func (s *storage) getByteCount() int64 {
	return s.arena.touchedBytes.Load() + s.groups.memory.getByteCount()
}

// GetEntryCount includes the entries of dead rows. A group has one or two.
func (l *Lists) GetEntryCount() int64 { return l.entryCount.Load() }

// GetRowCount includes dead rows.
func (l *Lists) GetRowCount() int64 { return l.rowCount.Load() }

// GetDistinctShare returns the number of groups and of rows outside any group, relative to that of all rows.
func (l *Lists) GetDistinctShare() float64 {
	return min(float64(l.distinctCount.Load()+1)/float64(l.rowCount.Load()+1), 1)
}

// HasOrphans reports whether a group's entry may have the code of a row that has left it. The next sweep replaces that code.
func (l *Lists) HasOrphans() bool { return l.hasOrphans.Load() }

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
	if l.slotCount == int(groupSlot) {
		return 0, errNoFreeSlot
	}
	l.slotCount++
	l.locator.addSlot()
	return Slot(l.slotCount - 1), nil
}

// RetireSlot lets the next sweep remove the slot's entries. No Add to the slot may be running or follow, and no
// search that begins later may use it.
func (l *Lists) RetireSlot(slot Slot) {
	l.slotMutex.Lock()
	defer l.slotMutex.Unlock()
	l.retiredSlots = append(l.retiredSlots, slot)
}
