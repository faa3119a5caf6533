package querynode

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func newScrubbingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.config.ScrubInterval = time.Millisecond
	return f.startNode()
}

func overwriteFile(t *testing.T, path string, offset int64, data []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(data, offset)
	require.NoError(t, err)
}

func (f *fixture) waitForIncrease(counter prometheus.Counter, increase float64, action func()) {
	f.t.Helper()
	expected := testutil.ToFloat64(counter) + increase
	action()
	f.waitUntil(counter.Desc().String(), func() bool { return testutil.ToFloat64(counter) >= expected })
}

func TestScrubReloadsCorruptCacheFile(t *testing.T) {
	f := newScrubbingFixture(t)
	f.insertRow(makeKey(0, 0), 1)
	f.sealShard(0)
	f.waitForHandoff(0)
	f.insertRow(makeKey(0, 1), 2)
	f.requireCurrentRows()
	path, segmentSize := f.listCacheFiles()[0], f.manifests[0].Segments[0].Size
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	for index, corruptFile := range []func(){
		func() { overwriteFile(t, path, segmentSize/2, []byte{expected[segmentSize/2] ^ 1}) },
		func() { overwriteFile(t, path, int64(len(expected)-1), []byte{expected[len(expected)-1] ^ 1}) },
		func() { require.NoError(t, os.Truncate(path, 0)) },
	} {
		f.waitForIncrease(f.node.metrics.rebuilds, 1, corruptFile)
		f.requireCurrentRows()
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		f.waitForIncrease(f.node.metrics.scrubs, 2, func() {})
		require.EqualValues(t, index+1, testutil.ToFloat64(f.node.metrics.corruptFiles))
	}
}

func TestScrubStopsServingCorruptObjectWithoutChangingIt(t *testing.T) {
	f := newScrubbingFixture(t)
	f.node.cache.MapsLocalObjects.Store(true)
	for index := range 1100 {
		f.insertRow(makeKey(0, index), float32(index))
	}
	f.sealShard(0)
	f.waitForHandoff(0)
	if !f.node.cache.MapsLocalObjects.Load() {
		t.Skip("objects are not mapped on this file system")
	}
	path := filepath.Join(strings.TrimPrefix(f.config.ObjectStore, "file://"), f.manifests[0].Segments[0].GetObjectKey(f.getShard(0).id))
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	corrupted := bytes.Clone(intact)
	corrupted[len(corrupted)/2] ^= 1
	f.waitForIncrease(f.node.metrics.loadFailures, 1, func() { overwriteFile(t, path, 0, corrupted) })
	require.False(t, f.getShard(0).isReadable())
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(corrupted, actual))

	overwriteFile(t, path, 0, intact)
	f.requireCurrentRows()
}

type discardingExportStream struct {
	querypb.Query_ExportShardServer
}

func (discardingExportStream) Context() context.Context { return context.Background() }

func (discardingExportStream) Send(*querypb.ExportShardResponse) error { return nil }

func TestCorruptRowIsNotServedBeforeTheScrub(t *testing.T) {
	key := makeKey(0, 3)
	fields := map[string][]byte{"key": []byte(key), "vector": vector.AsBytes(makeVector(3.5)), "attributes": []byte("of " + key)}
	// Each function reports whether the node answered for the shard.
	reads := map[string]func(*fixture) bool{
		"search": func(f *fixture) bool {
			_, err := f.node.Search(f.t.Context(), &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Vector: makeVector(3.5), TopK: 1})
			return err == nil
		},
		"get": func(f *fixture) bool {
			response, err := f.node.Get(f.t.Context(), &querypb.GetRequest{Selection: f.selectHeads(testTimeout), Keys: []string{key}})
			require.NoError(f.t, err)
			return slices.Contains(response.Coverage.Shards, 0)
		},
		"export": func(f *fixture) bool {
			selection := f.selectHeads(testTimeout)
			selection.Shards, selection.MinimumPositions = selection.Shards[:1], selection.MinimumPositions[:1]
			return f.node.ExportShard(&querypb.ExportShardRequest{Selection: selection}, discardingExportStream{}) == nil
		},
	}
	f := newFixture(t)
	f.config.ScrubInterval = time.Hour
	f.startNode()
	for index := range 20 {
		f.insertRow(makeKey(0, index), float32(index)+0.5)
	}
	f.sealShard(0)
	f.waitForHandoff(0)
	path := f.listCacheFiles()[0]
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	corruptField := func(value []byte) { overwriteFile(t, path, int64(bytes.Index(intact, value)), []byte{value[0] ^ 1}) }
	for fieldName, value := range fields {
		for readName, isAnswered := range reads {
			corruptField(value)
			f.waitForIncrease(f.node.metrics.rebuilds, 1, func() { require.False(t, isAnswered(f), "%s of a corrupt %s", readName, fieldName) })
			f.requireCurrentRows()
		}
	}
	corruptField(fields["key"])
	f.waitForIncrease(f.node.metrics.rebuilds, 1, func() { f.insertRow(key, 100) })
	f.requireCurrentRows()
}

func TestFilterOmitsNoRowWithCorruptAttributes(t *testing.T) {
	const rowCount = 8
	f := newFixture(t)
	f.config.ScrubInterval = time.Hour
	f.startNode()
	// Only the first row has attributes, so no other hit causes the verification of its block.
	encoded, err := attributes.EncodeMap(map[string]any{"licence": "editorial"})
	require.NoError(t, err)
	f.appendRow(record.Row{Key: []byte(makeKey(0, 0)), Vector: vector.AsBytes(makeVector(0)), Attributes: encoded})
	for index := 1; index < rowCount; index++ {
		f.appendRow(record.Row{Key: []byte(makeKey(0, index)), Vector: vector.AsBytes(makeVector(1))})
	}
	f.sealShard(0)
	f.waitForHandoff(0)
	path := f.listCacheFiles()[0]
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	endOffset := bytes.Index(intact, bytes.Repeat(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), rowCount))
	corruptions := map[string]func(){
		"offset outside the column": func() { overwriteFile(t, path, int64(endOffset+3), []byte{0x40}) },
		"offset inside the column":  func() { overwriteFile(t, path, int64(endOffset), []byte{1}) },
		"value":                     func() { overwriteFile(t, path, int64(bytes.Index(intact, []byte("editorial"))), []byte("x")) },
	}
	licence := termquery.SelectTerms("licence", termquery.NewTermSet(termquery.EncodeString("editorial")))
	for _, filter := range []string{`attributes.licence == "editorial"`, `attributes.licence.contains("edit")`, `attributes.licence.matches("^e")`} {
		runSearch := func() (*querypb.SearchResponse, error) {
			return f.node.Search(t.Context(), &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Vector: makeVector(0), TopK: 1, Filter: filter})
		}
		for name, corruptFile := range corruptions {
			corruptFile()
			f.waitForIncrease(f.node.metrics.rebuilds, 1, func() {
				_, err := runSearch()
				require.ErrorContains(t, err, replica.ErrCorrupt.Error(), "%s with a corrupt %s", filter, name)
			})
			response, err := runSearch()
			require.NoError(t, err)
			require.Len(t, response.Hits, 1)
			// Otherwise the build of the term index could find the next corruption before the search does.
			require.NoError(t, f.node.getAssignment()[f.schema.Id].indexes.terms.WaitForBuild(t.Context(), licence))
		}
	}
}

func TestFilteredScanTestsNoCorruptPosition(t *testing.T) {
	// With this many matches, an exact search scans the rows and tests their positions in the term index.
	const rowCount = 1000
	f := newFixture(t)
	f.config.ScrubInterval = time.Hour
	f.startNode()
	encoded, err := attributes.EncodeMap(map[string]any{"licence": "editorial"})
	require.NoError(t, err)
	for index := range rowCount {
		f.appendRow(record.Row{Key: []byte(makeKey(0, index)), Vector: vector.AsBytes(makeVector(float32(index))), Attributes: encoded})
	}
	// Only a segment with dropped positions reads the column of positions.
	f.insertRow(makeKey(0, 5), -100)
	f.sealShard(0)
	f.waitForHandoff(0)
	f.compactShard(0)
	f.waitForHandoff(0)
	runSearch := func() (*querypb.SearchResponse, error) {
		return f.node.Search(t.Context(), &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Vector: makeVector(1), TopK: 1, Filter: `attributes.licence == "editorial"`})
	}
	_, err = runSearch()
	require.NoError(t, err)
	licence := termquery.SelectTerms("licence", termquery.NewTermSet(termquery.EncodeString("editorial")))
	require.NoError(t, f.node.getAssignment()[f.schema.Id].indexes.terms.WaitForBuild(t.Context(), licence))

	positions := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, 2), 3), 4)
	positions = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(positions, 5), 7)
	for _, path := range f.listCacheFiles() {
		// In a row ID, the seventh byte of a position is the shard index.
		if data, _ := os.ReadFile(path); bytes.Contains(data, positions) {
			overwriteFile(t, path, int64(bytes.Index(data, positions)+6), []byte{0x20})
		}
	}
	f.waitForIncrease(f.node.metrics.rebuilds, 1, func() {
		_, err := runSearch()
		require.ErrorContains(t, err, replica.ErrCorrupt.Error())
	})
	response, err := runSearch()
	require.NoError(t, err)
	require.Equal(t, makeKey(0, 1), response.Hits[0].Key)
}
