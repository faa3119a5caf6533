package querynode

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

const titleFilter = `attributes.title.endsWith(".jpg")`

// startSealedFixture seals rowCount rows that pass titleFilter in shard 0. corruptRow makes one of them fail it.
func startSealedFixture(t *testing.T, rowCount int) (f *fixture, corruptRow func(index int)) {
	f = newFixture(t)
	f.config.ScrubInterval = time.Hour
	f.startNode()
	formatTitle := func(index int) string { return fmt.Sprintf("photo %d.jpg", index) }
	for index := range rowCount {
		encoded, err := attributes.EncodeMap(map[string]any{"title": formatTitle(index)})
		require.NoError(t, err)
		f.appendRow(record.Row{Key: []byte(makeKey(0, index)), Vector: vector.AsBytes(makeVector(1)), Attributes: encoded})
	}
	f.sealShard(0)
	f.waitForHandoff(0)
	path := f.listCacheFiles()[0]
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	return f, func(index int) {
		overwriteFile(t, path, int64(bytes.Index(intact, []byte(formatTitle(index)))+len(formatTitle(index))-1), []byte("x"))
	}
}

func TestFullPassReportsRowThatChangesDuringAWait(t *testing.T) {
	f, corruptRow := startSealedFixture(t, 20)
	filter, err := compileRowFilter(t.Context(), titleFilter)
	require.NoError(t, err)
	shards := []*servedShard{f.getShard(0)}
	read := beginFilteredRead(f.node.getAssignment()[f.schema.Id].indexes, shards, filter)
	defer read.end()
	job := f.node.cores.StartJob(t.Context(), getReadClass(shards, kindRowRead, filter))
	defer job.Finish()
	err = newCandidateReader(read.termLookup, func(batch *candidateBatch) error {
		batch.core.RunBlocking(func() { corruptRow(10) })
		_, err := batch.selectMatches(t.Context(), filter, batch.rows)
		return err
	}).readInParallel(t.Context(), job, 1, nil)
	require.ErrorIs(t, err, replica.ErrCorrupt)
}

// A change of the extensions cancels one attempt of a search, whose call goes on.
func TestCanceledSelectionOfMatchesFailsInsteadOfOmittingThem(t *testing.T) {
	f, _ := startSealedFixture(t, 20)
	filter, err := compileRowFilter(t.Context(), titleFilter)
	require.NoError(t, err)
	shards := []*servedShard{f.getShard(0)}
	read := beginFilteredRead(f.node.getAssignment()[f.schema.Id].indexes, shards, filter)
	defer read.end()
	job := f.node.cores.StartJob(t.Context(), getReadClass(shards, kindRowRead, filter))
	defer job.Finish()
	attemptContext, cancel := context.WithCancel(t.Context())
	cancel()
	err = newCandidateReader(read.termLookup, func(batch *candidateBatch) error {
		_, err := batch.selectMatches(attemptContext, filter, batch.rows)
		return err
	}).readInParallel(t.Context(), job, 1, nil)
	require.ErrorIs(t, err, context.Canceled)
}

func TestScanReportsRowThatChangesDuringAWait(t *testing.T) {
	const rowCount = 20
	f, corruptRow := startSealedFixture(t, rowCount)
	job := f.node.cores.StartJob(t.Context(), getReadClass([]*servedShard{f.getShard(0)}, kindRowRead, nil))
	defer job.Finish()
	core, err := job.AcquireCore(t.Context())
	require.NoError(t, err)
	defer core.Release()
	core.OnSliceEnd = func() { corruptRow(10) }
	// This exceeds the longest time slice, so the scan waits among its first rows.
	time.Sleep(100 * time.Millisecond)
	scan := rowScan{core: core, node: f.node, schema: f.schema, request: &querypb.ScanRequest{}, deadline: f.node.readClock() + time.Hour, remainingRowCount: maxScanSlotCount, remainingSize: 1 << 20}
	require.ErrorIs(t, scan.readShard(t.Context(), f.getShard(0), &querypb.ShardPage{Next: &querypb.ScanCursor{}}), replica.ErrCorrupt)
}

// observedExportStream passes each message to observe.
type observedExportStream struct {
	discardingExportStream
	observe func(*querypb.ExportShardResponse)
}

func (s observedExportStream) Send(response *querypb.ExportShardResponse) error {
	s.observe(response)
	return nil
}

func TestExportReportsRowThatChangesDuringASend(t *testing.T) {
	// The rows need two messages.
	f, corruptRow := startSealedFixture(t, maxExportMessageSize/(4*testDimension))
	selection := f.selectHeads(testTimeout)
	selection.Shards, selection.MinimumPositions = selection.Shards[:1], selection.MinimumPositions[:1]
	sentCount := 0
	err := f.node.ExportShard(&querypb.ExportShardRequest{Selection: selection}, observedExportStream{observe: func(response *querypb.ExportShardResponse) {
		if sentCount == 0 && len(response.Rows) > 0 {
			sentCount = len(response.Rows)
			corruptRow(sentCount)
		}
	}})
	require.NotZero(t, sentCount%8, "the message must end inside a block of fields")
	require.ErrorContains(t, err, replica.ErrCorrupt.Error())
}
