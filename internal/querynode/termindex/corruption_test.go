package termindex

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/search/facet"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/textquery"
)

// A file begins with the positions of its sparse runs. Those of a filter are the input of facets and rankings, which need them to ascend.
func TestLookupReturnsNoCorruptPosition(t *testing.T) {
	const keyCount, sectorSize = 3 * windowRowCount / 2, 512
	f, random := newFixture(t, 1, func(n *Node) { n.memtableRowCount = keyCount / 2 }), rand.New(rand.NewPCG(1, 0))
	query := textquery.New(f.setTextIndex(testTextIndex), []textquery.Term{{Word: "photo", Weight: 1}}, false, 1)
	f.requireIndexed(`attributes.caption == ""`)
	for range 3 * keyCount {
		f.writeRows(f.shards[0], f.newRow(fmt.Sprint(random.IntN(keyCount)), map[string]any{"caption": "photo", "isSafe": true}))
	}
	f.auditSegments()
	selector, r := f.compileFilter("attributes.isSafe").GetSelector(), f.beginRead(nil)
	liveRows, _ := r.evaluateFilter(t, f.compileFilter("attributes.isSafe"))
	for sectorIndex := 1; sectorIndex < 8; sectorIndex++ {
		require.NoError(t, f.collection.WaitForBuild(t.Context(), selector))
		filterFiles := f.getColumn("isSafe", termquery.KindValues).acquireState()
		sparseIndex := slices.IndexFunc(filterFiles.segments, func(s attachedSegment) bool { return !s.GetRuns()[0].IsDense() })
		file, err := os.OpenFile(filepath.Join(f.directory, filterFiles.segments[sparseIndex].name), os.O_WRONLY, 0)
		require.NoError(t, err)
		filterFiles.release()
		sector := make([]byte, sectorSize)
		_, _ = rand.NewChaCha8([32]byte{byte(sectorIndex)}).Read(sector)
		_, err = file.WriteAt(sector, int64(sectorIndex*sectorSize))
		require.NoError(t, err)
		require.NoError(t, file.Close())

		matches := f.collection.Lookup(selector, r.applied)
		rows := matches.AppendRows(nil, 0, MaxRowID, keyCount)
		counter, ranking := f.collection.NewValueCounter("caption", nil), f.collection.StartRanking(query, r.applied)
		counter.CountRows(rows, nil)
		require.Equal(t, len(rows), len(ranking.ScoreRows(rows)))
		require.True(t, slices.IsSorted(rows))
		for _, row := range rows {
			_, isLive := slices.BinarySearch(liveRows, row)
			require.True(t, isLive, "position %d", row.GetPosition())
		}
		require.ErrorIs(t, matches.GetError(), ErrCorrupt)
		ranking.Release()
		counter.Release()
		matches.Release()
	}
	f.requireIndexed("attributes.isSafe")
}

// An abort leaves the counter's lists half opened. Another read can then drop the corrupt file, after which a second attempt to open them succeeds.
func TestValueCounterDoesNothingAfterAnAbort(t *testing.T) {
	const keyCount = 4000
	f := newFixture(t, 1, func(n *Node) { n.memtableRowCount = keyCount / 4 })
	f.requireIndexed(`attributes.tags == "" || "a" in attributes.tags`)
	for index := range keyCount {
		f.writeRows(f.shards[0], f.newRow(fmt.Sprint(index), map[string]any{"tags": []string{"a", fmt.Sprint(index)}}))
	}
	f.auditSegments()
	r := f.beginRead(nil)
	rows, _ := r.evaluateFilter(t, f.compileFilter(`"a" in attributes.tags`))
	listFiles := f.getColumn("tags", termquery.KindElements).acquireState()
	corrupted := listFiles.segments[len(listFiles.segments)-1]
	file, err := os.OpenFile(filepath.Join(f.directory, corrupted.name), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, len(corrupted.GetBytes())), 0)
	require.NoError(t, errors.Join(err, file.Close()))
	listFiles.release()

	counter := f.collection.NewValueCounter("tags", r.applied)
	defer counter.Release()
	counter.CountRows(rows[:1], nil)
	require.ErrorIs(t, counter.matches.GetError(), ErrCorrupt)
	columnCount := len(counter.matches.columns)
	counter.CountRows(rows[1:], nil)
	require.Len(t, counter.matches.columns, columnCount)
	require.ErrorIs(t, counter.ReadSources(func() bool { return true }, func([]facet.Source) { t.Error("the sources were read") }), ErrCorrupt)
}
