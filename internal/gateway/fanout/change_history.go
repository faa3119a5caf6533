package fanout

import (
	"cmp"
	"context"
	"fmt"

	"github.com/gunnarsen-visual/veclog/internal/cluster/logclient"
)

// OtherHistoryError reports a cursor that has passed writes which the log has lost since. The log may have assigned their positions again.
type OtherHistoryError struct {
	Shard    uint32
	Position uint64
}

func (e *OtherHistoryError) Error() string {
	return fmt.Sprintf("it is at position %d of shard %d, whose log has since returned to an earlier state", e.Position, e.Shard)
}

// ConfirmHistory must follow the reads of a page. It fails with an *OtherHistoryError unless the logs continue the cursor
// at which the page began. It then gives the cursor the branches of its new positions.
func (f *ChangeFeed) ConfirmHistory(ctx context.Context) error {
	start := f.start
	positions := make(map[uint32][]uint64, len(start.Positions))
	for index := range start.Positions {
		positions[start.GetShard(index)] = []uint64{start.GetMinimumPosition(index), f.Cursor.GetMinimumPosition(index)}
	}
	answers, err := logclient.ReadBranches(ctx, f.Reader.Log, f.Route.Schema, positions)
	if err != nil {
		return cmp.Or(f.Reader.Collections.CheckNotDropped(f.Route.Collection), fmt.Errorf("read the history of the logs: %w", err))
	}
	for index := range start.Positions {
		if answer := answers[start.GetShard(index)]; !start.IsContinued(index, answer.Head, answer.BranchIDs[0]) {
			return &OtherHistoryError{start.GetShard(index), start.GetMinimumPosition(index)}
		}
	}
	for index := range start.Positions {
		answer := answers[start.GetShard(index)]
		if position := f.Cursor.GetMinimumPosition(index); position > answer.Head {
			return fmt.Errorf("a query node has position %d of shard %d, but the log ends at position %d", position, start.GetShard(index), answer.Head)
		}
		f.Cursor.BranchIDs[index] = answer.BranchIDs[1]
	}
	return nil
}
