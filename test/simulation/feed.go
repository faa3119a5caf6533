package simulation

import (
	"bytes"
	"maps"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/changecursor"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

// The consumer alternately reads and pauses for feedPeriod, which exceeds some retentions.
const feedPeriod = time.Minute

// feedConsumer follows the change feed through the views of all query nodes. It draws no random number.
type feedConsumer struct {
	// cursor is nil before the first page.
	cursor        *changecursor.Cursor
	livePositions map[string]uint64
}

// readFeedPage requires that the consumer equals the log whenever it has reached the end of a view.
func (c *cluster) readFeedPage(view replica.View) {
	f := &c.feed
	if c.Now/feedPeriod%2 == 1 || f.cursor != nil && view.Applied() < f.cursor.GetMinimumPosition(0) {
		return
	}
	if f.cursor == nil || f.cursor.HasExpired(0, view.Manifest().GetDroppedTombstonePosition()) {
		c.RecordBranchIf(f.cursor != nil, branchExpiredCursor)
		f.cursor, f.livePositions = changecursor.New(shardID.Collection, 0, 1, 1), map[string]uint64{}
		f.cursor.FirstHeads[0] = view.Applied()
	}
	remainingCount, changeCount := 1+c.result.ViewCount%8, 0
	end, err := view.ReadChanges(replica.ChangeRead{Start: f.cursor.Positions[0], VectorCount: 1, Visit: func(position uint64, write *record.Row) bool {
		if remainingCount--; remainingCount >= 0 && write != nil {
			expected := c.log.GetRow(position)
			harness.CheckCondition(write.Deleted == expected.Deleted && bytes.Equal(write.Key, expected.Key) &&
				(write.Deleted || bytes.Equal(write.Vector, expected.Vector) && bytes.Equal(write.Attributes, expected.Attributes)),
				"the feed has %v at position %d, expected %v", write, position, expected)
			c.log.ReplayRow(f.livePositions, position)
			changeCount++
		}
		return remainingCount >= 0
	}})
	harness.CheckNoError(err)
	if f.cursor.Advance(0, end, changeCount, view.Applied()); end == view.Applied() {
		expected := c.log.Replay(end)
		harness.CheckCondition(maps.Equal(f.livePositions, expected), "the feed gives the live rows %v, expected %v", f.livePositions, expected)
	}
}
