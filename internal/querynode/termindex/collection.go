// Package termindex maps the values of attributes to the rows that have them, across the shards of a query node.
package termindex

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

// ErrCorrupt means that a lookup has read a corrupt file. The index has dropped that file, so the next lookup is valid.
var ErrCorrupt = errors.New("a file of the term index is corrupt")

// Collection is the term index of the node's shards of one collection.
type Collection struct {
	shards sync.Map
}

// Shard follows one shard replica.
type Shard struct {
	acquireView func() (replica.View, bool)

	mutex sync.Mutex
	// rows holds the live rows from the first lookup on. A view older than minApplied may have others.
	rows            []storedRow
	isIndexed       bool
	minApplied, end uint64
}

type storedRow struct {
	position        uint64
	key, attributes []byte
}

// AddShard takes the function with which builds read the shard's replica.
func (c *Collection) AddShard(shardIndex uint32, acquireView func() (replica.View, bool)) *Shard {
	s := &Shard{acquireView: acquireView}
	c.shards.Store(shardIndex, s)
	return s
}

// WaitUntilStarted implements querynode.CollectionIndex.
func (c *Collection) WaitUntilStarted(context.Context) error { return nil }

// GetMemoryUse implements querynode.CollectionIndex.
func (c *Collection) GetMemoryUse() (servingByteCount, rebuildByteCount int64) { return 0, 0 }

// IsBuilding implements querynode.CollectionIndex.
func (c *Collection) IsBuilding() bool { return false }

// Stop implements querynode.CollectionIndex.
func (c *Collection) Stop() {}

// BeginRecord implements querynode.ShardIndex.
func (s *Shard) BeginRecord(firstPosition uint64, committed record.Record) {
	s.mutex.Lock()
	if !s.isIndexed {
		return
	}
	for index, row := range committed.RowsWithoutVectors() {
		if position := firstPosition + uint64(index); position == s.end+1 {
			s.rows, s.end = append(s.rows, storedRow{position, bytes.Clone(row.Key), bytes.Clone(row.Attributes)}), position
		}
	}
}

// EndRecord implements querynode.ShardIndex.
func (s *Shard) EndRecord() { s.mutex.Unlock() }

// AddRebuiltRows implements querynode.ShardIndex.
func (s *Shard) AddRebuiltRows(context.Context, *replica.View) { s.Reset() }

// Reset implements querynode.ShardIndex.
func (s *Shard) Reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rows, s.isIndexed = nil, false
}

// Close implements querynode.ShardIndex.
func (s *Shard) Close() { s.Reset() }

func (s *Shard) getRows(applied uint64) (_ []storedRow, isCovered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isIndexed {
		view, isAttached := s.acquireView()
		if !isAttached {
			return nil, false
		}
		defer view.Release()
		var verifier replica.RowVerifier
		err := view.GuardRead(func() error {
			for row := range view.IterateLiveRows(0, view.Applied()) {
				if err := verifier.VerifyFields(row); err != nil {
					return err
				}
				s.rows = append(s.rows, storedRow{row.GetPosition(), bytes.Clone(row.GetKey()), bytes.Clone(row.GetAttributes())})
			}
			return view.GetCorruption()
		})
		s.isIndexed, s.minApplied, s.end = err == nil, view.Applied(), view.Applied()
	}
	return s.rows, s.isIndexed && s.minApplied <= applied && applied <= s.end
}

// Lookup returns the rows that selector selects, which must not be nil. applied is indexed by shard, and holds View.Applied of
// each view that the caller has acquired, and 0 for the other shards. It must not change until Matches.Release.
// The first lookup of an attribute starts to index it.
func (c *Collection) Lookup(selector *attributeindex.Selector, applied []uint64) *Matches {
	m := &Matches{}
	for index, end := range applied {
		if end == 0 {
			continue
		}
		var rows []storedRow
		var isCovered bool
		if s, exists := c.shards.Load(uint32(index)); exists {
			rows, isCovered = s.(*Shard).getRows(end)
		}
		if !isCovered {
			m.uncovered = append(m.uncovered, Range{uint32(index), 0, end})
			continue
		}
		for _, row := range rows {
			if row.position <= end && selector.SelectsRow(row.key, row.attributes) {
				m.rows = append(m.rows, NewRowID(uint32(index), row.position))
			}
		}
	}
	return m
}

// WaitForBuild returns once the attributes of selector are indexed in all loaded shards, or cannot be for now.
func (c *Collection) WaitForBuild(ctx context.Context, _ *attributeindex.Selector) error {
	return ctx.Err()
}

// Matches is the result of a lookup. It includes superseded rows, so the views decide which are live. It is safe for concurrent use.
type Matches struct {
	rows      []RowID
	uncovered []Range
}

// Release ends the use of m and of its masks.
func (m *Matches) Release() {}

// GetError returns ErrCorrupt if any result of m or of its masks may have been wrong. Call it after the last of those.
func (m *Matches) GetError() error { return nil }

// IsExact reports whether the selector selects every live row of AppendRows. It is false if a conjunction omits an operand that is not indexed.
func (m *Matches) IsExact() bool { return true }

// GetUncoveredRanges returns, in ascending order, the positions about which the index knows nothing.
func (m *Matches) GetUncoveredRanges() []Range { return m.uncovered }

// EstimateCount returns about the number of rows of AppendRows. It assumes that the operands of the selector are independent.
func (m *Matches) EstimateCount() int64 { return int64(len(m.rows)) }

// GetMaxCount returns an upper bound on the rows of AppendRows. The cost of listing all is proportional to it.
func (m *Matches) GetMaxCount() int64 { return int64(len(m.rows)) }

// AppendRows appends the first maxCount selected rows in (after, last], in ascending order. It omits the uncovered ranges.
func (m *Matches) AppendRows(rows []RowID, after, last RowID, maxCount int) []RowID {
	start, _ := slices.BinarySearch(m.rows, after+1)
	for _, row := range m.rows[start:] {
		if maxCount--; row > last || maxCount < 0 {
			break
		}
		rows = append(rows, row)
	}
	return rows
}

// Mask tests rows in any order. It is safe for concurrent use.
type Mask struct{ matches *Matches }

// NewMask returns the mask that is cheapest for about testCount tests.
func (m *Matches) NewMask(testCount int) *Mask { return &Mask{m} }

// TestRows returns a word whose bit i is set if rows[i] is selected or uncovered. rows has at most 64 elements, whose cache
// misses overlap. The bit of a row that is in none of the lookup's views has no meaning.
func (k *Mask) TestRows(rows []RowID) (selected uint64) {
	for index, row := range rows {
		_, isSelected := slices.BinarySearch(k.matches.rows, row)
		if isSelected || slices.ContainsFunc(k.matches.uncovered, func(r Range) bool { return r.ShardIndex == row.GetShardIndex() }) {
			selected |= 1 << index
		}
	}
	return selected
}
