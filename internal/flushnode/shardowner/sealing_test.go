package shardowner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func TestSealOnAgeKeepsTheShardsOffset(t *testing.T) {
	f := newFixture(t)
	m := f.fenceShard()
	f.writeKeys("a", "b")
	f.advanceClock(m, 4*time.Second-1)
	f.requireCheckpoint(0)
	f.advanceClock(m, 1)
	f.requireCheckpoint(2)

	f.advanceClock(m, time.Hour+7*time.Second)
	require.Zero(t, m.GetDeadline(), "an idle shard needs no timer")
	f.writeKeys("-a")
	f.advanceClock(m, 3*time.Second-1)
	f.requireCheckpoint(2)
	f.advanceClock(m, 1)
	f.requireCheckpoint(3)
	total, _ := m.GetMemoryUsage()
	require.Zero(t, total)
}

func TestFullBufferWaitsForTheUploadInFlight(t *testing.T) {
	f := newFixture(t)
	f.config.SealSize = 200
	m := f.fenceShard()
	upload := f.startUpload(m, "a")
	for range 9 {
		f.writeKeys("b")
	}
	f.runUntilIdle(m)
	position, _ := m.GetReadPosition()
	require.EqualValues(t, 4, position)
	require.True(t, m.IsFull())

	m.Complete(f.now, upload, f.executeAction(upload))
	f.runUntilIdle(m)
	f.requireCheckpoint(10)
	require.Len(t, f.committed.Segments, 4)
}

func TestLaterSealRequestDoesNotPostponeAnEarlierOne(t *testing.T) {
	f := newFixture(t)
	m := f.fenceShard()
	m.RequestSeal(2)
	m.RequestSeal(4)
	for _, expected := range []uint64{0, 2, 2, 4, 4} {
		f.writeKeys("a")
		f.runUntilIdle(m)
		require.Equal(t, expected, m.GetFlushedPosition())
	}
}

func TestSuccessReportedAsFailureIsRetried(t *testing.T) {
	f := newFixture(t)
	m := f.fenceShard()
	failAfterExecution := func(action *Action) {
		require.NoError(t, f.executeAction(action))
		m.Complete(f.now, action, errTimeout)
		f.writeKeys("later")
		f.runUntilIdle(m)
		require.Zero(t, m.GetFlushedPosition())
		f.now = m.GetDeadline()
	}
	failAfterExecution(f.startUpload(m, "a"))
	failAfterExecution(f.takeAction(m, Commit))
	f.runUntilIdle(m)
	require.EqualValues(t, 1, m.GetFlushedPosition())
	f.requireCheckpoint(1)
}

func TestNewOwnerAdoptsTheLongestSeal(t *testing.T) {
	f := newFixture(t)
	first, second := f.fenceShard(), f.fenceShard()
	short, long := f.startUpload(first, "a"), f.startUpload(second, "b", "c")
	first.Complete(f.now, short, f.executeAction(short))
	second.Complete(f.now, long, f.executeAction(long))
	uploadedRows := f.environment.Counters.UploadedRows.Load()

	third := f.fenceShard()
	for _, deposed := range []*Machine{first, second} {
		f.runUntilIdle(deposed)
		require.True(t, deposed.IsFenced())
		require.Zero(t, deposed.GetFlushedPosition())
	}
	f.writeKeys("d")
	f.advanceClock(third, 10*time.Second)
	f.requireCheckpoint(4)
	require.Equal(t, uploadedRows+1, f.environment.Counters.UploadedRows.Load())
}

func TestCorruptSealIsNeitherAdoptedNorCommittedOnConflict(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.executeAction(f.startUpload(f.fenceShard(), "a")))
	corrupt := manifest.SegmentID{End: 1}
	f.corruptObject(corrupt.GetObjectKey(f.config.Shard))

	f.advanceClock(f.fenceShard(), 10*time.Second)
	f.requireCheckpoint(1)
	require.False(t, f.committed.Contains(corrupt))
}

func TestSealsOfDeletesKeepToTheSealSize(t *testing.T) {
	const recordCount, rowsPerRecord, maxRowSize, fileOverhead = 400, 2, 30, 2 << 10
	f := newFixture(t)
	f.config.Dimension, f.config.SealSize = 4096, 100*maxRowSize
	for index := range recordCount {
		f.writeKeys(fmt.Sprint("-a", index), fmt.Sprint("-b", index))
	}
	f.advanceClock(f.fenceShard(), time.Minute)
	f.requireCheckpoint(recordCount * rowsPerRecord)
	for _, entry := range f.committed.Segments {
		require.Less(t, entry.Size, min(f.config.SealSize+rowsPerRecord*maxRowSize, entry.RowCount*maxRowSize)+fileOverhead)
	}
}

func TestManifestNamesTheEntryOfItsCheckpointFromVersion5(t *testing.T) {
	for version, expected := range map[feature.Version]shard.EntryID{feature.Version4: {}, feature.Version5: getEntryID(3)} {
		f := newFixture(t)
		f.config.GetFeatureVersion = func() feature.Version { return version }
		m := f.fenceShard()
		f.writeKeys("a")
		upload := f.startUpload(m, "b", "c")
		f.writeKeys("received during the upload")
		f.runUntilIdle(m)
		m.Complete(f.now, upload, f.executeAction(upload))
		f.runUntilIdle(m)
		f.requireCheckpoint(3)
		require.Equal(t, expected, f.committed.CheckpointEntry)
	}
}

func TestAdoptedSealIsCommittedWithItsEntry(t *testing.T) {
	f := newFixture(t)
	f.writeKeys("a")
	require.NoError(t, f.executeAction(f.startUpload(f.fenceShard(), "b", "c")))
	lastRecord := f.records[1]
	delete(f.records, 1)
	m := f.fenceShard()
	f.advanceClock(m, time.Minute)
	f.requireCheckpoint(0)

	f.records[1] = lastRecord
	f.runUntilIdle(m)
	f.requireCheckpoint(3)
	require.Equal(t, getEntryID(3), f.committed.CheckpointEntry)
	require.EqualValues(t, 3, f.environment.Counters.UploadedRows.Load())
}

func TestSealThatEndsWithinARecordIsNotCommitted(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.executeAction(f.startUpload(f.fenceShard(), "a")))
	f.rows = nil
	f.writeKeys("b", "c")
	m := f.fenceShard()
	f.runUntilIdle(m)
	require.True(t, m.IsFenced())
	f.requireCheckpoint(0)
}
