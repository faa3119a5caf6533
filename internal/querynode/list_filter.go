package querynode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/termindex"
)

// attachToListQuery makes the expression decide about each candidate. It calls stop once the filter is over its limit.
func (f *limitedFilter) attachToListQuery(ctx context.Context, query *postings.Query, stop func()) {
	yield := query.Yield
	query.Accept = func(row replica.StoredRow) bool {
		if yield(); f.isOverLimit() {
			stop()
		}
		return f.acceptFields(ctx, row.GetKey(), row.GetAttributes())
	}
}

// attachToListQuery makes query exclude the rows that are not candidates.
func (l *termLookup) attachToListQuery(query *postings.Query) {
	if l.matches == nil {
		return
	}
	mask := l.matches.NewMask(1 << 16)
	query.MayMatch = func(shard *postings.ShardView, position uint64) bool {
		return mask.TestRows([]termindex.RowID{termindex.NewRowID(shard.ShardIndex, position)}) != 0
	}
}
