package bulk

import (
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// baseline is the state of the collection before an import sent its first batch. Stored rows alone cannot prove that a
// batch without an acknowledgement has not committed:
//
//  1. A batch with one row in shard s commits, and the import is killed before the acknowledgement.
//  2. A takedown deletes that row.
//  3. The repeated import finds no row of the batch in s, and writes it again.
//
// Invariant: each inserted, updated or deleted row takes one position of its shard. If a batch has committed and n of its
// rows are not stored as sent, the positions since the baseline therefore include n writes that changed a stored row.
type baseline struct {
	// heads and acknowledgedRowCounts are indexed by shard.
	heads    []int64
	rowCount int64
	// acknowledgedRowCounts is a lower bound of the positions that the import's acknowledged batches have taken.
	acknowledgedRowCounts []int64
}

// newBaseline returns the state of a new collection, which precedes every batch, if count has no valid position.
func newBaseline(count client.CountResult, shardCount int) *baseline {
	b := &baseline{heads: make([]int64, shardCount), acknowledgedRowCounts: make([]int64, shardCount)}
	if position, err := token.Decode(count.Position); err == nil {
		b.rowCount = int64(count.RowCount)
		for _, entry := range position.Entries {
			if int(entry.Shard) < shardCount {
				b.heads[entry.Shard] = int64(entry.Position)
			}
		}
	}
	return b
}

func (b *baseline) addAcknowledgedRow(keyHash uint64) {
	// This is shard.RouteKey of the key.
	b.acknowledgedRowCounts[keyHash%uint64(len(b.heads))]++
}

// countObsoleteWrites returns the number of positions that hold no live row. Only the insert of an absent key leaves it unchanged.
func (b *baseline) countObsoleteWrites() int64 {
	count := -b.rowCount
	for _, head := range b.heads {
		count += head
	}
	return count
}

// isAheadOf reports whether a shard of current ends before the writes that b and its import's acknowledgements have seen.
func (b *baseline) isAheadOf(current *baseline) bool {
	for index, head := range current.heads {
		if head < b.heads[index]+b.acknowledgedRowCounts[index] {
			return true
		}
	}
	return false
}

// provesUnwritten reports whether too few writes lie between b and current for a batch to have committed in shardIndex, and
// for differentRowCount of its rows to have been changed afterwards. A negative difference follows a loss of data, and proves nothing.
func (b *baseline) provesUnwritten(current *baseline, shardIndex uint32, differentRowCount int64) bool {
	maxChangeCount := current.countObsoleteWrites() - b.countObsoleteWrites()
	unexplainedWriteCount := current.heads[shardIndex] - b.heads[shardIndex] - b.acknowledgedRowCounts[shardIndex]
	if maxChangeCount < 0 || unexplainedWriteCount < 0 {
		return false
	}
	// At least one of the unexplained writes would be the batch's own.
	return min(maxChangeCount, unexplainedWriteCount-1) < differentRowCount
}
