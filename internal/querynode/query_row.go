package querynode

import (
	"slices"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
)

// queryRow is the row of a search by key as it was before the search loaded its views, which have no key index.
type queryRow struct {
	key            string
	expectedVector []float32
	shardIndex     uint32
	// position is 0 if the key had no row at applied.
	position, applied uint64
}

// findQueryRow returns nil unless key, which may be empty, belongs to one of shards.
func findQueryRow(key string, queryVector []float32, shards []*servedShard, shardCount uint32) *queryRow {
	if key == "" {
		return nil
	}
	row := &queryRow{key: key, expectedVector: queryVector, shardIndex: shard.RouteKey(key, shardCount)}
	index := slices.IndexFunc(shards, func(served *servedShard) bool { return served.id.Index == row.shardIndex })
	if index < 0 {
		return nil
	}
	if view, positions, isReadable := shards[index].acquireView([]string{row.key}); isReadable {
		row.position, row.applied = positions[0], view.Applied()
		view.Release()
	}
	return row
}

// readStoredVector returns a copy of the current vector of key, or defaultVector if served lacks that row or is unreadable.
func readStoredVector(served *servedShard, key string, defaultVector []float32) ([]float32, error) {
	view, positions, isReadable := served.acquireView([]string{key})
	if !isReadable {
		return defaultVector, nil
	}
	defer view.Release()
	stored := defaultVector
	err := replica.GuardReads(slices.Values([]*replica.View{&view}), func() error {
		row, exists := (&queryRow{key: key, position: positions[0], applied: view.Applied()}).findInView(&view)
		if !exists {
			return nil
		}
		stored = slices.Clone(row.GetVector())
		return new(replica.RowVerifier).VerifyRow(row)
	})
	return stored, err
}

// isOutdated reports whether the searched view of the row's shard lacks the key, or has another vector for it. getView takes an index
// of coverage.Shards. It may be called on a nil row.
func (r *queryRow) isOutdated(coverage *querypb.Coverage, getView func(index int) *replica.View) bool {
	if r == nil || !slices.Contains(coverage.Shards, r.shardIndex) {
		return false
	}
	row, exists := r.findInView(getView(slices.Index(coverage.Shards, r.shardIndex)))
	// The verification reports a corrupt row, so that the next attempt reads another replica.
	return !exists || new(replica.RowVerifier).VerifyRow(row) != nil || !slices.Equal(row.GetVector(), r.expectedVector)
}

func (r *queryRow) findInView(view *replica.View) (_ replica.StoredRow, exists bool) {
	if r.position == 0 || r.position > view.Applied() {
		return replica.StoredRow{}, false
	}
	if row, isLive := view.FindLiveRow(r.position); isLive {
		return row, true
	}
	// Updates that keep the vector must not make the search start again.
	for row := range view.IterateLiveRows(r.applied, view.Applied()) {
		if string(row.GetKey()) == r.key {
			return row, true
		}
	}
	return replica.StoredRow{}, false
}
