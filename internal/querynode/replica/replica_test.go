package replica_test

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestApplyRejectsGapRepeatAndWrongDimension(t *testing.T) {
	m := newModel(2, 1, 0)
	m.log.Append(m.newInsert(0, 1, 0))
	m.applyRecords(t, 1)
	require.ErrorContains(t, m.replica.Apply(1, m.log.GetRecordAfter(0)), "position 1, expected 2")
	require.ErrorContains(t, m.replica.Apply(3, m.log.GetRecordAfter(0)), "position 3, expected 2")
	other := record.Format{Dimension: 3}.Build([]record.Write{{Rows: []record.Row{{Key: formatKey(0), Deleted: true}}}})
	require.ErrorContains(t, m.replica.Apply(2, other), "dimension 3 and vector type float32, expected 2")
	m.checkReplica(t)
}

func TestChunksHoldLargestRows(t *testing.T) {
	for _, dimension := range []int{1, 2, 64, 4096} {
		m := newModel(dimension, 1, 0)
		for size := 0; size <= record.MaxFieldSize; size += 1 + size/8 {
			m.log.Append(m.newInsert(size, size, size))
			m.applyRecords(t, 1)
		}
		m.checkReplica(t)
	}
}

func TestDeletesCostAboutTheirKeys(t *testing.T) {
	const deleteCount, keySize = 50_000, len("key-100000")
	m := newModel(4096, 0, 0)
	rows := make([]record.Row, deleteCount)
	for index := range rows {
		if rows[index] = (record.Row{Key: formatKey(100_000 + index), Deleted: true}); index%(deleteCount/2) == 1 {
			rows[index] = m.newInsert(index, index, 0)
		}
	}
	m.log.Append(rows...)
	m.applyRecords(t, 1)
	require.Less(t, int(m.replica.GetStatistics().ResidentBytes), 4*keySize*deleteCount)
	m.replica.FreezeActiveChunk()
	m.allocator.SpillChunks(m.replica, m.replica.RetainFrozenChunks(1<<30))
	require.Less(t, int(m.replica.GetStatistics().SpilledBytes), 2*keySize*deleteCount)
	m.sealRecords(t, 1)
	m.checkReplica(t)
	require.Less(t, int(m.getLatestManifest().Segments[0].Size), (keySize+22)*deleteCount)
	require.NoError(t, m.installManifest(t, m.getLatestManifest()))
	m.checkReplica(t)
}

func TestDroppedTombstonesFreeTheirVersions(t *testing.T) {
	m := newModel(2, 0, 0)
	rows := make([]record.Row, 1000)
	for index := range rows {
		rows[index] = record.Row{Key: formatKey(index), Deleted: true, Version: 7}
	}
	m.log.Append(rows...)
	m.applyRecords(t, 1)
	m.sealRecords(t, 1)
	require.NoError(t, m.installManifest(t, m.getLatestManifest()))
	require.EqualValues(t, 7, m.replica.FindDeletedVersion(formatKey(0)))
	require.Positive(t, m.replica.GetKeyIndexBytes())
	m.compactSegments(t, 0, 1)
	require.NoError(t, m.installManifest(t, m.getLatestManifest()))
	require.Zero(t, m.replica.FindDeletedVersion(formatKey(0)))
	require.Zero(t, m.replica.GetKeyIndexBytes())
}

func TestHandoffFreesChunksAfterLastView(t *testing.T) {
	m := newModel(2, 1, 0)
	m.log.Append(m.newInsert(0, 1, 0))
	m.applyRecords(t, 1)
	m.sealRecords(t, 1)
	view := m.replica.AcquireView()
	require.NoError(t, m.installManifest(t, m.getLatestManifest()))
	require.Equal(t, 2, m.allocator.BufferCount, "the old view holds the chunk")
	view.Release()
	require.Equal(t, 1, m.allocator.BufferCount, "only the segment remains")
}

func TestInstallRejectsManifestThatLosesLiveRow(t *testing.T) {
	m := newModel(2, 2, 0)
	m.log.Append(m.newInsert(0, 1, 0), m.newInsert(0, 2, 0), m.newInsert(1, 3, 0))
	m.applyRecords(t, 1)
	m.sealRecords(t, 1)
	m.droppedPositions[3] = true
	m.compactSegments(t, 0, 1)
	require.ErrorIs(t, m.installManifest(t, m.getLatestManifest()), replica.ErrInconsistentManifest)
	m.checkReplica(t)
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	// The second collection empties sync.Pool.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The steps cover a whole growth cycle of the key index.
func TestHeapPerSealedRow(t *testing.T) {
	const rowsPerStep, stepCount = 10_000, 20
	m := newModel(1, 0, 0)
	for step := range stepCount {
		rows := make([]record.Row, rowsPerStep)
		for index := range rows {
			rows[index] = m.newInsert(step*rowsPerStep+index, 0, 0)
		}
		m.log.Append(rows...)
		m.sealRecords(t, 1)
	}
	excludedBytes, maxBytesPerRow := measureHeapBytes(), 0.0
	for step, sealed := range m.manifests[1:] {
		m.applyRecords(t, 1)
		require.NoError(t, m.installManifest(t, sealed))
		// A query node maps the file and codes that this test allocates, in whole pages of the Go heap.
		excludedBytes += (sealed.Segments[step].Size+8191)&^8191 + int64(replica.GetBatchCodeSize(m.space, rowsPerStep)+8191)&^8191
		if step >= stepCount/2 {
			maxBytesPerRow = max(maxBytesPerRow, float64(measureHeapBytes()-excludedBytes)/float64(sealed.Checkpoint))
		}
	}
	t.Logf("at most %.1f heap bytes per sealed row", maxBytesPerRow)
	require.Greater(t, maxBytesPerRow, 12.0)
	require.LessOrEqual(t, maxBytesPerRow, 24.0)
	runtime.KeepAlive(m)
}

// benchmarkNode applies one-row records, of which 11% overwrite a key, to 256 shards of 64 dimensions.
type benchmarkNode struct {
	replicas []*replica.Replica
	writes   []record.Write
	buffer   []byte
	rowCount int
}

func newBenchmarkNode() *benchmarkNode {
	n := &benchmarkNode{writes: []record.Write{{Rows: []record.Row{{Vector: make([]byte, 4*64)}}}}}
	for range 256 {
		n.replicas = append(n.replicas, replica.New(replica.Config{
			Space: vector.Space{Dimension: 64, Metric: vector.L2}, Allocator: &replicatest.Allocator{},
			HashKey: xxhash.Sum64, MinChunkSize: 512 << 10, MaxChunkSize: 512 << 10,
		}))
	}
	return n
}

func (n *benchmarkNode) applyRow(b *testing.B) {
	n.rowCount++
	keyIndex := n.rowCount
	if rand.IntN(100) < 11 {
		keyIndex = rand.IntN(n.rowCount)
	}
	row := &n.writes[0].Rows[0]
	row.Key = strconv.AppendInt(row.Key[:0], int64(keyIndex), 10)
	n.buffer = record.Format{Dimension: 64}.Append(n.buffer[:0], n.writes)
	committed, err := record.Decode(n.buffer)
	if target := n.replicas[keyIndex%len(n.replicas)]; err == nil {
		err = target.Apply(target.Applied()+1, committed)
	}
	if err != nil {
		b.Fatal(err)
	}
}

func BenchmarkApplyOneRowRecord(b *testing.B) {
	n := newBenchmarkNode()
	b.ReportAllocs()
	for b.Loop() {
		n.applyRow(b)
	}
}

func BenchmarkListSourcesOf256Shards(b *testing.B) {
	n := newBenchmarkNode()
	for range 4_000_000 {
		n.applyRow(b)
	}
	views := make([]replica.View, len(n.replicas))
	var list replica.SourceList
	b.ReportAllocs()
	for b.Loop() {
		for index, shardReplica := range n.replicas {
			views[index] = shardReplica.AcquireView()
		}
		list.Reset(views)
		replica.ReleaseAll(views)
	}
	b.ReportMetric(float64(len(list.Sources)), "sources")
}
