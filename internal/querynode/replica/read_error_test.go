package replica_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/parallel"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica/replicatest"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

var mappedSpace = vector.Space{Dimension: 1, Metric: vector.L2}

type mappedReplica struct {
	*replica.Replica
	t          *testing.T
	log        replicatest.Log
	corruption error
}

// newMappedReplica has applied inserts, overwrites and deletes, all of which are in memory.
func newMappedReplica(t *testing.T) *mappedReplica {
	m := &mappedReplica{t: t, log: replicatest.Log{Dimension: 1, FeatureVersion: feature.Latest}}
	m.Replica = replica.New(replica.Config{
		Space: mappedSpace, Allocator: &replicatest.Allocator{}, HashKey: xxhash.Sum64, MinChunkSize: 4096, MaxChunkSize: 4096,
		ReportCorruption: func(err error) { m.corruption = err },
	})
	for _, keyIndex := range []int{0, 1, 2, 3, 2, 4} {
		m.applyRow(buildInsert(keyIndex))
	}
	m.applyRow(record.Row{Key: []byte("3"), Deleted: true})
	return m
}

func buildInsert(keyIndex int) record.Row {
	return record.Row{Key: fmt.Append(nil, keyIndex), Vector: vector.AsBytes([]float32{1})}
}

func (m *mappedReplica) applyRow(row record.Row) {
	m.log.Append(row)
	require.NoError(m.t, m.Apply(m.log.Head(), m.log.GetRecordAfter(m.log.Head()-1)))
}

func (m *mappedReplica) installUnreadableSegment() {
	compacted, segments, truncateFile := m.log.MapCompactedLog(m.t, mappedSpace)
	require.NoError(m.t, m.Install(compacted, segments))
	truncateFile()
}

func (m *mappedReplica) spillToUnreadableFile() {
	m.FreezeActiveChunk()
	var truncateFile func()
	spilled, err := replica.SpillChunks(m.RetainFrozenChunks(1<<20), new([]byte), func(data []byte) (mapping []byte, free func(), _ error) {
		mapping, truncateFile = replicatest.MapCopy(m.t, data)
		return mapping, func() {}, nil
	})
	require.NoError(m.t, err)
	m.ReplaceChunks(spilled)
	truncateFile()
}

func (m *mappedReplica) rebuildPastTheLog(isReadable bool) {
	m.log.Append(buildInsert(9))
	compacted, segments, truncateFile := m.log.MapCompactedLog(m.t, mappedSpace)
	if !isReadable {
		truncateFile()
	}
	m.Rebuild(compacted, segments)
}

func TestChangeOfAReplicaReportsAReadError(t *testing.T) {
	for name, change := range map[string]func(*mappedReplica){
		"overwrite": func(m *mappedReplica) {
			m.installUnreadableSegment()
			m.applyRow(buildInsert(1))
		},
		"new chunk after a spill": func(m *mappedReplica) {
			m.spillToUnreadableFile()
			m.applyRow(buildInsert(9))
		},
		"handoff": func(m *mappedReplica) {
			compacted, segments, truncateFile := m.log.MapCompactedLog(t, mappedSpace)
			truncateFile()
			require.ErrorIs(t, m.Install(compacted, segments), replica.ErrCorrupt)
		},
		"rebuild from the file": func(m *mappedReplica) { m.rebuildPastTheLog(false) },
		"rebuild that replaces the file": func(m *mappedReplica) {
			m.installUnreadableSegment()
			m.rebuildPastTheLog(true)
		},
		"seal of spilled rows": func(m *mappedReplica) {
			m.spillToUnreadableFile()
			entry := manifest.Segment{SegmentID: manifest.SegmentID{End: m.log.Head()}}
			require.ErrorIs(t, m.AcquireView().WriteSegment(io.Discard, m.log.ShardID, entry, func(uint64) bool { return true }, feature.Latest), replica.ErrCorrupt)
		},
	} {
		m := newMappedReplica(t)
		change(m)
		require.ErrorIs(t, m.corruption, replica.ErrCorrupt, name)
	}
}

func TestReadErrorOfAWorkerIsReportedOnlyForItsView(t *testing.T) {
	intact, unreadable := newMappedReplica(t), newMappedReplica(t)
	unreadable.installUnreadableSegment()
	intactView, unreadableView := intact.AcquireView(), unreadable.AcquireView()
	readOnWorkers := func() error {
		parallel.Workers{Count: 3, Prepare: func() {}}.Run(func() { xxhash.Sum64(unreadableView.GetRow(1).Key) })
		return nil
	}
	err := replica.GuardReads(func(yield func(*replica.View) bool) { _ = yield(&intactView) && yield(&unreadableView) }, readOnWorkers)
	require.ErrorIs(t, err, replica.ErrCorrupt)
	require.ErrorIs(t, unreadableView.GetCorruption(), replica.ErrCorrupt)
	require.NoError(t, intactView.GetCorruption())
	require.Panics(t, func() { _ = intactView.GuardRead(readOnWorkers) }, "a fault outside the views is a bug")
}
