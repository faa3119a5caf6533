package shardowner

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction"
	"github.com/gunnarsen-visual/veclog/internal/storage/compaction/compactiontest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func newCompactingFixture(t testing.TB, targetSegmentCount int) *fixture {
	f := newFixture(t)
	f.config.Compaction = CompactionConfig{TargetSegmentCount: targetSegmentCount, PurgeDelay: 24 * time.Hour}
	f.config.Compaction.KeyDisk = &compaction.KeyDisk{MaxSize: 1 << 30, MaxFileCount: 1000, CreateFile: func() (compaction.File, error) {
		f.keyFiles = append(f.keyFiles, new(compactiontest.MemoryFile))
		return f.keyFiles[len(f.keyFiles)-1], nil
	}}
	f.config.Garbage = GarbageConfig{GracePeriod: time.Minute, IdleInterval: time.Hour}
	return f
}

func (f *fixture) sealKeys(m *Machine, keys ...string) {
	f.writeKeys(keys...)
	f.advanceClock(m, f.config.SealInterval)
}

func (f *fixture) isTextStored(text string) bool {
	keys, err := f.environment.Store.List(f.Context(), manifest.GetShardPrefix(f.config.Shard))
	require.NoError(f, err)
	for _, key := range keys {
		data, err := objectstore.ReadAll(f.Context(), f.environment.Store, key)
		require.NoError(f, err)
		if bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return slices.ContainsFunc(f.keyFiles, func(file *compactiontest.MemoryFile) bool { return bytes.Contains(file.Bytes(), []byte(text)) })
}

func (f *fixture) requireNoGarbage() {
	f.Helper()
	listing, err := f.getObjects().ListObjects(f.Context())
	require.NoError(f, err)
	require.Equal(f, []uint64{f.committed.Version}, listing.CopyVersions)
	require.Len(f, listing.Segments, len(f.committed.Segments))
}

// With -v this prints the write amplification under overwrites in journal/compaction.md.
func TestSegmentsStayWithinTwiceTheLiveSize(t *testing.T) {
	const keyCount, sealRowCount, rowSize = 5000, 100, 4*64 + 16 + 8
	for name, generateKey := range map[string]func(rowIndex int, random *rand.Rand) string{
		"uniform": func(_ int, random *rand.Rand) string { return fmt.Sprintf("%08d", random.IntN(keyCount)) },
		"zipf": func(_ int, random *rand.Rand) string {
			return fmt.Sprintf("%08d", rand.NewZipf(random, 1.1, 1, keyCount-1).Uint64())
		},
		"sequential": func(rowIndex int, _ *rand.Rand) string { return fmt.Sprintf("%08d", rowIndex%keyCount) },
		"delete":     func(_ int, random *rand.Rand) string { return fmt.Sprintf("-%08d", random.IntN(keyCount)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, random, liveKeys := newCompactingFixture(t, 24), rand.New(rand.NewPCG(1, 2)), map[string]bool{}
			f.config.Dimension = 64
			m := f.fenceShard()
			for len(f.rows) < 10*keyCount {
				keys := make([]string, sealRowCount)
				for index := range keys {
					if keys[index] = fmt.Sprintf("%08d", len(f.rows)+index); len(f.rows) >= keyCount {
						keys[index] = generateKey(len(f.rows)+index, random)
					}
					if key := keys[index]; key[0] == '-' {
						delete(liveKeys, key[1:])
					} else {
						liveKeys[key] = true
					}
				}
				f.sealKeys(m, keys...)
				require.LessOrEqual(t, len(f.committed.Segments), 24)
				require.LessOrEqual(t, compaction.SumSizes(f.committed.Segments), int64(2*rowSize*len(liveKeys)+64<<10))
			}
			f.advanceClock(m, 2*time.Minute)
			f.requireCheckpoint(10 * keyCount)
			f.requireNoGarbage()
			counters := &f.environment.Counters
			writeAmplification := 1 + float64(counters.CompactedBytes.Load())/float64(counters.UploadedBytes.Load())
			t.Logf("write amplification %.2f", writeAmplification)
			require.Less(t, writeAmplification, 4.0)
		})
	}
}

func TestDeletedRowLeavesAnIdleShardAcrossATakeover(t *testing.T) {
	f := newCompactingFixture(t, 24)
	m := f.fenceShard()
	f.sealKeys(m, "taken-down", "kept")
	f.sealKeys(m, "-taken-down")
	f.advanceClock(m, 23*time.Hour)
	require.True(t, f.isTextStored("taken-down"))

	m.Close()
	m = f.fenceShard()
	f.advanceClock(m, time.Hour+2*time.Minute)
	require.False(t, f.isTextStored("taken-down"))
	f.requireCheckpoint(3)

	version := f.committed.Version
	f.advanceClock(m, 100*time.Hour)
	require.Equal(t, version, f.committed.Version, "a purged shard needs no further commit")
}

func TestDeleteDuringAPurgeGetsItsOwnPurge(t *testing.T) {
	f := newCompactingFixture(t, 24)
	m := f.fenceShard()
	f.sealKeys(m, "first", "second", "-first")
	f.now = f.now.Add(24 * time.Hour)
	rewrite := f.takeAction(m, Compact)
	f.sealKeys(m, "-second")
	m.Complete(f.now, rewrite, f.executeAction(rewrite))
	f.advanceClock(m, 24*time.Hour+2*time.Minute)
	require.False(t, f.isTextStored("second"))
	f.requireCheckpoint(4)
}

func TestReplacedSegmentsStayForTheGracePeriod(t *testing.T) {
	f := newCompactingFixture(t, 1)
	m := f.fenceShard()
	var history []manifest.Manifest
	for index := range 30 {
		f.sealKeys(m, fmt.Sprint(index))
		history = append(history, f.committed)
		f.requireManifestMatchesLog(history[max(0, index-6)])
	}
	require.Positive(t, f.environment.Counters.DeletedObjects.Load())
}

func TestPermitGoesToTheShardWithMostSegments(t *testing.T) {
	permits := NewPermits(0)
	var woken []int
	var fixtures []*fixture
	var machines []*Machine
	for index, segmentCount := range []int{2, 3, 2, 2} {
		f := newCompactingFixture(t, 1)
		f.config.Compaction.SmallJobPermits, f.config.Wake = permits, func() { woken = append(woken, index) }
		f.config.Garbage = GarbageConfig{}
		m := f.fenceShard()
		for key := range segmentCount {
			f.sealKeys(m, fmt.Sprint(key))
		}
		require.Len(t, f.committed.Segments, segmentCount)
		require.Greater(t, m.GetDeadline().Sub(f.now), 23*time.Hour, "a waiting shard needs no poll before its purge")
		fixtures, machines = append(fixtures, f), append(machines, m)
	}
	machines[2].Close()
	permits.release()
	require.Equal(t, []int{1}, woken)
	fixtures[1].runUntilIdle(machines[1])
	require.Len(t, fixtures[1].committed.Segments, 1)
	require.Equal(t, []int{1, 0}, woken)
	machines[0].Close()
	require.Equal(t, []int{1, 0, 3}, woken, "a permit that is not taken is passed on")
	fixtures[3].runUntilIdle(machines[3])
	require.Len(t, fixtures[3].committed.Segments, 1)
	require.Equal(t, 1, permits.freeCount)
}

// With -v this prints the write cost in journal/small-segments.md.
func TestSmallSegmentsOfAnIdleShardAreMerged(t *testing.T) {
	for name, test := range map[string]struct {
		sealCount, sealRowCount int
		sealPeriod              time.Duration
		maxSegmentCount         int
		maxWriteAmplification   float64
	}{
		"18 flushes of one row":   {18, 1, time.Second, 1, 2},
		"one row a minute":        {1440, 1, time.Minute, 8, 12},
		"30 rows a minute":        {200, 30, time.Minute, 26, 5},
		"18 seals of a bulk load": {18, 400, time.Second, 18, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newCompactingFixture(t, DefaultTargetSegmentCount)
			f.config.Dimension, f.config.SealSize = 768, 64<<20
			m := f.fenceShard()
			for range test.sealCount {
				keys := make([]string, test.sealRowCount)
				for index := range keys {
					keys[index] = fmt.Sprint(len(f.rows) + index)
				}
				upload := f.startUpload(m, keys...)
				m.Complete(f.now, upload, f.executeAction(upload))
				f.advanceClock(m, test.sealPeriod)
			}
			counters := &f.environment.Counters
			require.True(t, test.sealPeriod > idleDelay || counters.Compactions.Load() == 0, "a busy shard merges only above its target count")
			f.advanceClock(m, idleDelay)
			f.requireCheckpoint(uint64(len(f.rows)))
			writeAmplification := 1 + float64(counters.CompactedBytes.Load())/float64(counters.UploadedBytes.Load())
			t.Logf("%d segments after %d merges, write amplification %.2f", len(f.committed.Segments), counters.Compactions.Load(), writeAmplification)
			require.LessOrEqual(t, len(f.committed.Segments), test.maxSegmentCount)
			require.LessOrEqual(t, writeAmplification, test.maxWriteAmplification)
		})
	}
}

func TestLaterSegmentsAreMergedDuringASlowJob(t *testing.T) {
	f := newCompactingFixture(t, 3)
	m := f.fenceShard()
	for _, key := range []string{"a", "b", "c"} {
		f.sealKeys(m, key)
	}
	upload := f.startUpload(m, "d")
	m.Complete(f.now, upload, f.executeAction(upload))
	slowJob := f.takeAction(m, Compact)
	require.NoError(t, f.executeAction(slowJob))
	f.sealKeys(m, "-a")
	// Several garbage collections run meanwhile, and must keep the uncommitted output.
	for index := range 50 {
		f.sealKeys(m, fmt.Sprint(index))
		require.Less(t, len(f.committed.Segments), 3+urgentExcess)
	}
	upload = f.startUpload(m, "-b")
	m.Complete(f.now, upload, f.executeAction(upload))
	tailMerge := f.takeAction(m, CompactTail)
	m.Complete(f.now, slowJob, nil)
	f.runUntilIdle(m)
	m.Complete(f.now, tailMerge, f.executeAction(tailMerge))
	f.advanceClock(m, 3*time.Minute)
	require.Len(t, f.committed.Segments, 2)
	f.requireCheckpoint(56)
	f.requireNoGarbage()
}

func TestCorruptSegmentIsKeptAndLaterOnesAreMerged(t *testing.T) {
	f := newCompactingFixture(t, 6)
	m := f.fenceShard()
	f.sealKeys(m, "a")
	f.sealKeys(m, "b")
	corrupt := f.committed.Segments[1]
	f.corruptObject(corrupt.GetObjectKey(f.config.Shard))
	for index := range 200 {
		f.sealKeys(m, fmt.Sprint(index))
		require.LessOrEqual(t, len(f.committed.Segments), 6)
	}
	require.True(t, f.committed.Contains(corrupt.SegmentID))
	require.Positive(t, f.environment.Counters.CorruptObjects.Load())
}

func TestCorruptManifestCopyIsSuperseded(t *testing.T) {
	f := newCompactingFixture(t, 24)
	m := f.fenceShard()
	f.sealKeys(m, "a")
	f.advanceClock(m, m.getGarbageOffset())
	f.corruptObject(manifest.GetCopyKey(f.config.Shard, 1))
	f.advanceClock(m, 2*time.Hour)
	require.EqualValues(t, 2, f.committed.Version)
	f.requireNoGarbage()
}

func TestRecoveryReportsMissingObjects(t *testing.T) {
	f := newCompactingFixture(t, 1)
	m := f.fenceShard()
	f.sealKeys(m, "a")
	f.sealKeys(m, "a")
	f.advanceClock(m, 2*time.Minute)
	require.NoError(t, f.environment.Store.Delete(t.Context(), manifest.GetCopyKey(f.config.Shard, f.committed.Version)))
	_, err := f.getObjects().RecoverSegments(t.Context())
	require.ErrorContains(t, err, "intact segments end at position 0")
}

func TestRecoveryIgnoresARenamedSealOfADeposedOwner(t *testing.T) {
	f := newCompactingFixture(t, 24)
	f.writeKeys("a")
	deposed := f.fenceShard()
	upload := f.startUpload(deposed, "b")
	require.NoError(t, objectstore.CreateFromBytes(t.Context(), f.environment.Store, manifest.SegmentID{End: 2}.GetObjectKey(f.config.Shard), nil))
	deposed.Complete(f.now, upload, f.executeAction(upload))
	require.NoError(t, f.executeAction(f.takeAction(deposed, Upload)))

	// The successor seals only the first record, and copies that manifest.
	successor := f.fenceShard()
	successor.RequestSeal(1)
	f.runUntilIdle(successor)
	f.requireCheckpoint(1)
	f.requireBucketRestoresLog()
}

// With -v this prints the cost in journal/small-segments.md.
func TestTrickleOfWritesLeavesFewTinySegments(t *testing.T) {
	for _, sealPeriod := range []time.Duration{10 * time.Second, 20 * time.Second} {
		f := newCompactingFixture(t, DefaultTargetSegmentCount)
		f.config.Dimension, f.config.SealSize = 768, 64<<20
		m := f.fenceShard()
		const sealCount = 360
		maxSegmentCount := 0
		for index := range sealCount {
			upload := f.startUpload(m, fmt.Sprint(index))
			m.Complete(f.now, upload, f.executeAction(upload))
			f.advanceClock(m, sealPeriod)
			maxSegmentCount = max(maxSegmentCount, len(f.committed.Segments))
		}
		f.requireCheckpoint(sealCount)
		counters := &f.environment.Counters
		mergeCount := counters.Compactions.Load()
		t.Logf("a seal every %v: at most %d segments, %d merges, write amplification %.2f",
			sealPeriod, maxSegmentCount, mergeCount, 1+float64(counters.CompactedBytes.Load())/float64(counters.UploadedBytes.Load()))
		require.LessOrEqual(t, maxSegmentCount, 9)
		require.LessOrEqual(t, mergeCount, int64(sealCount/3))
	}
}
