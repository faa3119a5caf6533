package termindex

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/pagefault"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

// windowRowCount is about the number of rows of the most selective lookup that are listed at once. They fit a core's cache.
const windowRowCount = 16 << 10

// Matches is the result of a lookup. It includes superseded rows, so the views decide which are live. It is safe for concurrent use.
type Matches struct {
	// ChargeMask is nil, or is called with the bytes of a mask before they are allocated. If it fails, NewMask allocates none.
	ChargeMask func(byteCount int64) bool

	applied []uint64
	// positionCount sums applied. shardCount can exceed its length.
	positionCount uint64
	shardCount    int
	root          operand
	isExact       bool
	// layouts[i] is a retained layout of columns[i].
	columns []*column
	layouts []*layout
	// shares has the estimated share of the rows that each lookup of the selector selects, together with the others of its column.
	shares       []lookupShare
	maxByteCount int64

	isAborted atomic.Bool

	mutex sync.Mutex
	masks []*Mask
}

type lookupShare struct {
	lookup *termquery.Selector
	share  float64
}

// Lookup returns the rows that selector selects, which must not be nil. applied is indexed by shard, and holds View.Applied of
// each view that the caller has acquired, and 0 for the other shards. It must not change until Matches.Release.
// The first lookup of an attribute starts to index it.
func (c *Collection) Lookup(selector *termquery.Selector, applied []uint64) *Matches {
	m, scratch := &Matches{applied: applied, shardCount: len(c.shards), isExact: true}, acquireScratch()
	defer scratch.release()
	for _, end := range applied {
		m.positionCount += end
	}
	m.guardReads(func() { m.root = m.bindNode(c, selector, scratch) })
	if m.root == nil {
		m.root = newUnindexed(applied)
	}
	if c.node.metrics.lookups.Inc(); len(m.GetUncoveredRanges()) > 0 {
		c.node.metrics.incompleteLookups.Inc()
	}
	return m
}

func (m *Matches) bindNode(c *Collection, node *termquery.Selector, scratch *scratch) operand {
	if node.Operation == termquery.OperationLookup {
		return m.bindLookups(c, []*termquery.Selector{node}, scratch)
	}
	var operands []operand
	for remaining := slices.Clone(node.Operands); len(remaining) > 0; {
		first := remaining[0]
		if node.Operation != termquery.OperationAnd || first.Operation != termquery.OperationLookup {
			operands, remaining = append(operands, m.bindNode(c, first, scratch)), remaining[1:]
			continue
		}
		var lookups []*termquery.Selector
		remaining = slices.DeleteFunc(remaining, func(other *termquery.Selector) bool {
			isGrouped := other.Operation == termquery.OperationLookup && other.Column == first.Column
			if isGrouped {
				lookups = append(lookups, other)
			}
			return isGrouped
		})
		operands = append(operands, m.bindLookups(c, lookups, scratch))
	}
	switch node.Operation {
	case termquery.OperationAnd:
		return newIntersection(m.omitUnbuiltOperands(operands))
	case termquery.OperationOr:
		return newUnion(operands)
	default:
		return newDifference(operands[0], operands[1])
	}
}

func (m *Matches) bindLookups(c *Collection, lookups []*termquery.Selector, scratch *scratch) operand {
	target := c.useColumn(lookups[0].Column)
	if target == nil {
		return newUnindexed(m.applied)
	}
	matches := target.startLookups(lookups, m.applied, scratch)
	m.columns, m.layouts = append(m.columns, target), append(m.layouts, matches.layout)
	if matches.selectRows(lookups, scratch); len(matches.uncovered) > 0 {
		target.builds.request()
	}
	m.maxByteCount += matches.getMaxByteCount()
	m.shares = append(m.shares, lookupShare{lookups[0], matches.getShare()})
	return matches
}

// omitUnbuiltOperands removes the operands of a conjunction that leave more rows uncovered than a complete operand selects.
func (m *Matches) omitUnbuiltOperands(operands []operand) []operand {
	minCount := int64(math.MaxInt64)
	for _, o := range operands {
		if len(o.getStatistics().uncovered) == 0 {
			minCount = min(minCount, o.getStatistics().maxCount)
		}
	}
	kept := slices.DeleteFunc(operands, func(o operand) bool { return o.getStatistics().countUncoveredPositions() > minCount })
	m.isExact = m.isExact && len(kept) == len(operands)
	return kept
}

func (m *Matches) iterateSegments(yield func(*segment) bool) {
	for _, l := range m.layouts {
		for s := range l.iterateSegments {
			if !yield(s) {
				return
			}
		}
	}
}

// guardReads ends read at corrupt bytes or an unreadable page, and leaves the report to GetError.
// It skips all later reads, because that one may have left their state incomplete.
func (m *Matches) guardReads(read func()) {
	if m.isAborted.Load() {
		return
	}
	if fault := pagefault.Catch(read); fault != nil {
		markFaultedSegment(m.iterateSegments, fault)
		m.isAborted.Store(true)
	}
}

// Release ends the use of m and of its masks.
func (m *Matches) Release() {
	_ = m.GetError() // This drops the corrupt files.
	for _, l := range m.layouts {
		l.release()
	}
	for _, mask := range m.masks {
		mask.release()
	}
	m.columns, m.layouts, m.masks = nil, nil, nil
}

// GetError returns ErrCorrupt if any result of m or of its masks may have been wrong. Call it after the last of those.
func (m *Matches) GetError() (err error) {
	for index, l := range m.layouts {
		if slices.ContainsFunc(l.segments, func(s attachedSegment) bool { return s.IsCorrupt() }) {
			m.columns[index].dropCorruptSegments()
			err = ErrCorrupt
		}
	}
	return err
}

// IsExact reports whether the selector selects every live row of AppendRows. It is false if a conjunction omits an operand that is not indexed.
func (m *Matches) IsExact() bool { return m.isExact }

// GetUncoveredRanges returns, in ascending order, the positions about which the index knows nothing.
func (m *Matches) GetUncoveredRanges() []Range { return m.root.getStatistics().uncovered }

// EstimateCount returns about the number of rows of AppendRows. It assumes that the operands of the selector are independent.
func (m *Matches) EstimateCount() int64 { return int64(math.Round(m.root.getStatistics().estimate)) }

// EstimateShare returns about the share of the rows that lookup selects, which is a node of the selector, or 1 if that is not known.
func (m *Matches) EstimateShare(lookup *termquery.Selector) float64 {
	if index := slices.IndexFunc(m.shares, func(other lookupShare) bool { return other.lookup == lookup }); index >= 0 {
		return m.shares[index].share
	}
	return 1
}

// GetMaxByteCount returns about the most memory that m can hold, without its masks. Reads of the matches allocate most of that.
func (m *Matches) GetMaxByteCount() int64 { return m.maxByteCount }

// GetMaxCount returns an upper bound on the rows of AppendRows.
func (m *Matches) GetMaxCount() int64 { return m.root.getStatistics().maxCount }

// EstimateListingTime returns about how long VisitRows takes for all rows.
func (m *Matches) EstimateListingTime() time.Duration {
	return time.Duration(m.root.getStatistics().listingCost)
}

// AppendRows appends the first maxCount selected rows in (after, last], in ascending order. It omits the uncovered ranges.
func (m *Matches) AppendRows(rows []RowID, after, last RowID, maxCount int) []RowID {
	m.visitWindows(window{after: after, last: last}, maxCount, true, func(batch []RowID) bool {
		batch = batch[:min(len(batch), maxCount)]
		rows, maxCount = append(rows, batch...), maxCount-len(batch)
		return maxCount > 0
	})
	return rows
}

// VisitRows passes the rows of AppendRows to visit, in batches and in no order, until it returns false. visit may modify a batch,
// but must not keep it.
func (m *Matches) VisitRows(visit func([]RowID) bool) {
	m.visitWindows(window{last: MaxRowID}, math.MaxInt, false, visit)
}

// visitWindows lists consecutive parts of whole. The first is expected to have expectedCount rows, and each next one twice as many.
func (m *Matches) visitWindows(whole window, expectedCount int, isOrdered bool, visit func([]RowID) bool) {
	if m.GetMaxCount() == 0 || expectedCount <= 0 {
		return
	}
	scratch := acquireScratch()
	defer scratch.release()
	const margin = 1.25
	maxShare := min(windowRowCount/float64(m.GetMaxCount()), 1)
	for share := margin * float64(expectedCount) / max(m.root.getStatistics().estimate, 1); ; share *= 2 {
		part := m.findFirstPart(whole, uint64(float64(m.positionCount)*min(share, maxShare))+1)
		if part.after >= part.last {
			return
		}
		scratch.windowRows = scratch.windowRows[:0]
		m.guardReads(func() { scratch.windowRows = m.root.appendRows(scratch.windowRows, part, isOrdered, scratch) })
		if rows := m.removeUncoveredRows(scratch.windowRows); len(rows) > 0 && !visit(rows) {
			return
		}
		whole.after = part.last
	}
}

// findFirstPart returns the start of whole that has positionCount positions of the views.
func (m *Matches) findFirstPart(whole window, positionCount uint64) window {
	part, position := window{}, whole.after.GetPosition()
	endShard := min(uint32(len(m.applied)), whole.last.GetShardIndex()+1)
	for shardIndex := whole.after.GetShardIndex(); shardIndex < endShard && positionCount > 0; shardIndex, position = shardIndex+1, 0 {
		if position >= m.applied[shardIndex] {
			continue
		} else if part.last == 0 {
			part.after = NewRowID(shardIndex, position)
		}
		count := min(m.applied[shardIndex]-position, positionCount)
		part.last, positionCount = min(NewRowID(shardIndex, position+count), whole.last), positionCount-count
	}
	return part
}

func (m *Matches) removeUncoveredRows(rows []RowID) []RowID {
	if root := m.root.getStatistics(); len(root.uncovered) > 0 {
		rows = slices.DeleteFunc(rows, root.isUncovered)
	}
	return rows
}
