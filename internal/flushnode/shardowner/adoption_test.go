package shardowner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
)

func newCollectingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.config.Compaction = CompactionConfig{TargetSegmentCount: 2, PurgeDelay: time.Hour, MemoryLimit: 1 << 20}
	f.config.Garbage = GarbageConfig{GracePeriod: time.Second, IdleInterval: time.Minute}
	return f
}

func (f *fixture) sealEachKey(m *Machine, keys ...string) {
	for _, key := range keys {
		f.writeKeys(key)
		f.advanceClock(m, time.Minute)
	}
}

func (f *fixture) listObjectKeys() []string {
	keys, err := f.environment.Store.List(f.Context(), manifest.GetShardPrefix(f.config.Shard))
	require.NoError(f, err)
	return keys
}

// requireConflict runs m, which must end without a change of the store or of the manifest.
func (f *fixture) requireConflict(m *Machine, isInLog bool) {
	f.Helper()
	expectedKeys, expectedManifest := f.listObjectKeys(), f.committed
	f.advanceClock(m, time.Hour)
	require.Equal(f, expectedKeys, f.listObjectKeys())
	require.Equal(f, expectedManifest, f.committed)
	var conflict *ConflictError
	require.ErrorAs(f, m.GetEndCause(), &conflict)
	require.Equal(f, isInLog, conflict.IsInLog)
}

func TestOwnerOfAnOldManifestChangesNothing(t *testing.T) {
	for name, addedVersionCount := range map[string]uint64{"lower version": 0, "version of another history": 1000} {
		t.Run(name, func(t *testing.T) {
			f := newCollectingFixture(t)
			first := f.fenceShard()
			f.sealEachKey(first, "a")
			old := f.committed
			f.sealEachKey(first, "b", "c", "d", "e", "f")
			require.False(t, f.committed.Contains(old.Segments[0].SegmentID))
			f.committed = old
			f.committed.Version += addedVersionCount
			f.requireConflict(f.fenceShard(), false)
		})
	}
}

func TestSealsPastTheCheckpointShowAnOldManifest(t *testing.T) {
	f := newFixture(t)
	f.sealEachKey(f.fenceShard(), "a", "b")
	f.committed = manifest.Manifest{}
	f.requireConflict(f.fenceShard(), false)
}

func TestSealOfAnotherLogIsNotAdopted(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.executeAction(f.startUpload(f.fenceShard(), "a", "b")))
	f.rows = nil
	f.writeKeys("a")
	f.writeKeys("c")
	f.requireConflict(f.fenceShard(), true)
}

func TestUploadDoesNotCommitTheSealOfAnotherLog(t *testing.T) {
	f := newFixture(t)
	lateUpload := f.startUpload(f.fenceShard(), "a")
	f.rows = nil
	f.writeKeys("b")
	m := f.fenceShard()
	f.runUntilIdle(m)
	require.NoError(t, f.executeAction(lateUpload))
	f.requireConflict(m, true)
}

func TestReplacedSegmentsStayWhileTheirReplacementIsMissing(t *testing.T) {
	f := newCollectingFixture(t)
	f.config.Garbage.GracePeriod = time.Hour
	m := f.fenceShard()
	f.sealEachKey(m, "a", "b", "c", "d")
	output := f.committed.Segments[0]
	require.False(t, output.IsSeal())
	require.NoError(t, f.environment.Store.Delete(f.Context(), output.GetObjectKey(f.config.Shard)))
	f.advanceClock(m, 5*time.Hour)
	require.Contains(t, f.listObjectKeys(), manifest.SegmentID{End: 1}.GetObjectKey(f.config.Shard))
}
