// Package attributeindex selects rows by attribute value in bulk. It builds a column for an attribute
// when a search first filters on it, and keeps columns in a bounded cache.
// journal/attribute-index.md compares the alternatives.
package attributeindex

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const (
	stripeRowCount      = vector.MaxTileRowCount
	maskRowCount        = vector.PanelRowCount
	maxColumnsPerStripe = 32
)

// Rows gives access to the keys and encoded attributes of a block. Rows never change, but more may be appended.
type Rows interface {
	GetKey(row int) []byte
	GetAttributes(row int) []byte
}

// Index holds the columns of one block of rows. It is safe for concurrent use.
type Index struct {
	stripes []stripe
}

// stripe is stripeRowCount consecutive rows of a block.
type stripe struct {
	// columns is replaced, never modified. The oldest column is first.
	columns atomic.Pointer[[]*column]
	// mutex serializes the writers of columns and guards cache, which is nil until the first build.
	mutex sync.Mutex
	cache *Cache
}

// New returns the empty index of a block of at most capacity rows.
func New(capacity int) *Index {
	return &Index{stripes: make([]stripe, (capacity+stripeRowCount-1)/stripeRowCount)}
}

// Release returns the index's memory to its cache. No other call may be running or follow.
func (x *Index) Release() {
	for index := range x.stripes {
		x.stripes[index].removeColumns(func(*column) bool { return true })
	}
}

// FilterMasks clears bit i of masks[m] if selector is known not to select row firstRow + 32*m + i of
// the block, which has rowCount rows. firstRow is a multiple of 32. A row that is not indexed keeps its
// bit, so the caller must still evaluate its filter on the rows that it returns.
func (x *Index) FilterMasks(cache *Cache, selector *Selector, rows Rows, rowCount, firstRow int, masks []uint32) {
	var selected rowBitmap
	for len(masks) > 0 {
		stripeStart := firstRow - firstRow%stripeRowCount
		lookup := stripeLookup{&x.stripes[firstRow/stripeRowCount], cache, rows, stripeStart, min(rowCount-stripeStart, stripeRowCount)}
		selector.selectRows(&lookup, &selected)
		for ; len(masks) > 0 && firstRow < stripeStart+stripeRowCount; masks, firstRow = masks[1:], firstRow+maskRowCount {
			masks[0] &= uint32(selected[uint(firstRow)%stripeRowCount/64] >> (uint(firstRow) % 64))
		}
	}
}

func (s *stripe) getColumns() []*column {
	if columns := s.columns.Load(); columns != nil {
		return *columns
	}
	return nil
}

func (s *stripe) findColumn(name string) *column {
	for _, c := range s.getColumns() {
		if c.name == name {
			return c
		}
	}
	return nil
}

func (s *stripe) removeColumns(isRemoved func(*column) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cache != nil {
		s.setColumnsLocked(slices.DeleteFunc(slices.Clone(s.getColumns()), isRemoved))
	}
}

func (s *stripe) setColumnsLocked(columns []*column) {
	var byteCount int64
	for _, c := range columns {
		byteCount += c.getByteCount()
	}
	s.columns.Store(&columns)
	s.cache.setStripeSize(s, byteCount)
}

// stripeLookup is a stripe as one search sees it.
type stripeLookup struct {
	stripe             *stripe
	cache              *Cache
	rows               Rows
	firstRow, rowCount int
}

// getColumn returns nil if there is no column and the cache is full. It rebuilds the column of a
// growing stripe once evaluating the missing rows one by one has cost as much as a build.
func (l *stripeLookup) getColumn(name string) *column {
	c := l.stripe.findColumn(name)
	isOutdated := c == nil || c.rowCount < l.rowCount && c.missedRowCount.Add(int64(l.rowCount-c.rowCount)) >= int64(l.rowCount)
	if isOutdated && l.cache.ensureSpace() {
		c = l.replaceColumn(name, c)
	}
	if c != nil && !c.isRecentlyUsed.Load() {
		c.isRecentlyUsed.Store(true)
	}
	return c
}

func (l *stripeLookup) replaceColumn(name string, outdated *column) *column {
	l.stripe.mutex.Lock()
	defer l.stripe.mutex.Unlock()
	if current := l.stripe.findColumn(name); current != outdated {
		return current
	}
	built := buildColumn(name, l.rows, l.firstRow, l.rowCount)
	columns := append(slices.DeleteFunc(slices.Clone(l.stripe.getColumns()), func(c *column) bool { return c == outdated }), built)
	l.stripe.cache = l.cache
	l.stripe.setColumnsLocked(slices.Delete(columns, 0, max(len(columns)-maxColumnsPerStripe, 0)))
	return built
}
