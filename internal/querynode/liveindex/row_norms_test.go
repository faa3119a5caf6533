package liveindex

import (
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func (f *listFixture) reliesOnUnitNorms() bool {
	search := f.collection.BeginSearch(0, nil)
	defer search.End()
	search.FinishViews()
	return search.hasUnitRows
}

func TestSearchesRelyOnUnitNormsOnlyUntilARowHasAnother(t *testing.T) {
	generator, base := trainBase(t)
	f := startListFixture(t, base, 1<<30)
	f.overwriteRows(generator.FillRow)
	require.True(t, f.reliesOnUnitNorms())

	f.overwriteRows(func(values []float32, index uint64) {
		if generator.FillRow(values, index); index == 7 {
			clear(values)
		}
	})
	require.False(t, f.reliesOnUnitNorms())
}

func TestOneShortRowOfAnIndexFileEndsTheRelianceOnUnitNorms(t *testing.T) {
	const rowCount, shortRowIndex = 50_000, 31_337
	generator, base := trainBase(t)
	for _, hasShortRow := range []bool{false, true} {
		f, rows := startListFixture(t, base, 1<<30), make([]record.Row, rowCount)
		f.stop()
		for index := range rows {
			values := make([]float32, f.log.Dimension)
			if !hasShortRow || index != shortRowIndex {
				generator.FillRow(values, uint64(index))
			}
			rows[index] = record.Row{Key: fmt.Append(nil, index), Vector: vector.AsBytes(values)}
		}
		f.log.Append(rows...)
		compacted, segments, _ := f.log.MapCompactedLog(t, base.Space())
		f.replica = replica.New(replica.Config{Space: base.Space(), Allocator: &replicatest.Allocator{}, HashKey: xxhash.Sum64})
		f.replica.Rebuild(compacted, segments)

		store, err := objectstore.Open("file://"+t.TempDir(), nil)
		require.NoError(t, err)
		f.collection.Objects = store
		loaded, encoder := f.shard.findPostings(f.codebookLists), newRowEncoder(base)
		files := indexfile.Shard{Store: store, ID: loaded.shardID, Layout: indexfile.Layout{CodebookID: f.id, ListCount: uint32(base.ListCount()), EntrySize: base.EntrySize()}}
		require.NoError(t, files.CreateFile(t.Context(), compacted.Segments[0], func(writer *indexfile.Writer) error {
			for index, row := range rows {
				list := encoder.encodeVector(base.Space().Type, row.Vector)
				require.NoError(t, writer.Append(uint64(index+1), list, encoder.entry, encoder.encoder.IsUnitRow()))
			}
			return nil
		}))

		view := f.replica.AcquireView()
		require.NoError(t, loaded.loadIndexFile(t.Context(), &view, compacted.Segments[0], &backlog{end: rowCount}))
		view.Release()
		require.EqualValues(t, rowCount, f.getLists().GetRowCount())
		require.Equal(t, !hasShortRow, f.reliesOnUnitNorms())
	}
}
