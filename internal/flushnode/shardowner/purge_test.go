package shardowner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// sealMarkedRow writes key with a vector that holds marker.
func (f *fixture) sealMarkedRow(m *Machine, key, marker string) {
	f.writeKeys(key)
	start := uint64(len(f.rows) - 1)
	copy(f.rows[start].Vector, marker)
	f.records[start] = f.buildRecord(f.rows[start:])
	f.advanceClock(m, f.config.SealInterval)
	require.True(f, f.isTextStored(marker))
}

func (f *fixture) replaceOwner(m *Machine) *Machine {
	m.Close()
	return f.fenceShard()
}

func TestReplacedRowMeetsItsDeadlineThroughChangesOfOwner(t *testing.T) {
	for _, ownerLifetime := range []time.Duration{time.Hour, 50 * time.Second, 5 * time.Second} {
		f := newCompactingFixture(t, 24)
		f.config.Compaction.PurgeDelay = 10 * time.Minute
		m := f.fenceShard()
		f.sealMarkedRow(m, "a", "replaced")
		f.sealKeys(m, "a")
		deadline := f.now.Add(f.config.Compaction.PurgeDelay + 2*f.config.Garbage.GracePeriod)
		for f.now.Before(deadline) {
			f.advanceClock(m, min(ownerLifetime, deadline.Sub(f.now)))
			m = f.replaceOwner(m)
		}
		require.False(t, f.isTextStored("replaced"), ownerLifetime)
		f.requireCheckpoint(2)
	}
}

func TestNewOwnerKeepsTheGracePeriodWithinTheDeadline(t *testing.T) {
	f := newCompactingFixture(t, 1)
	m := f.fenceShard()
	f.sealMarkedRow(m, "a", "replaced")
	f.sealKeys(m, "a")
	f.advanceClock(f.replaceOwner(m), f.config.Garbage.GracePeriod-f.config.SealInterval)
	require.Len(t, f.committed.Segments, 1)
	require.True(t, f.isTextStored("replaced"))
}

func TestNewOwnerContinuesAPurge(t *testing.T) {
	node := newNodeModel(1, 3100, 21e6)
	s := node.shards[0]
	node.runPhase(modelPhase{duration: 4 * time.Minute, sealRowCount: 40_000})
	s.machine.config.Compaction.PurgeDelay = 5 * time.Minute
	// A purge of the shard's 3 GB takes over 140 s, and the purged segments get further replaced rows meanwhile.
	for range 15 {
		node.runPhase(modelPhase{duration: time.Minute, sealRowCount: 100, overwriteFraction: 1})
		config, current := s.machine.config, s.machine.manifest
		config.Compaction.SmallJobPermits, config.Compaction.LargeJobPermits = nil, nil
		current.Epoch++
		s.machine, s.jobs = New(config, current, node.getTime()), nil
	}
	require.Less(t, node.getTime().Sub(time.UnixMilli(s.machine.manifest.Statistics.OldestDeleteUnixMillis)), 10*time.Minute)
}

func TestPurgeRewritesNothingWithoutAReplacedRow(t *testing.T) {
	f := newCompactingFixture(t, 24)
	m := f.fenceShard()
	for index := range 3 {
		f.sealKeys(m, fmt.Sprint(index))
	}
	f.advanceClock(m, 48*time.Hour)
	require.Zero(t, f.environment.Counters.CompactedBytes.Load())
	version := f.committed.Version
	f.advanceClock(f.replaceOwner(m), 48*time.Hour)
	require.Equal(t, version, f.committed.Version, "a purged shard needs no further commit")
}

func TestRowThatAnEarlierReleaseReplacedIsPurged(t *testing.T) {
	f := newCompactingFixture(t, 24)
	m := f.fenceShard()
	f.sealMarkedRow(m, "a", "replaced")
	f.sealKeys(m, "a")
	f.committed.Statistics = manifest.Statistics{}
	f.advanceClock(f.replaceOwner(m), 24*time.Hour+2*time.Minute)
	require.False(t, f.isTextStored("replaced"))
}

func TestEverySegmentStaysOneToTwoGracePeriodsThroughChangesOfOwner(t *testing.T) {
	for _, ownerLifetimeSeconds := range []int{1000, 170, 125, 110, 50, 7} {
		f := newCompactingFixture(t, 1)
		m, gracePeriod := f.fenceShard(), f.config.Garbage.GracePeriod
		// lastCommittedTimes holds the last time at which the manifest named each stored segment.
		lastCommittedTimes, deletedCount := map[manifest.SegmentID]time.Time{}, 0
		for second := 1; second < 900; second++ {
			if second%ownerLifetimeSeconds == 0 {
				m = f.replaceOwner(m)
			}
			f.writeKeys("a")
			f.advanceClock(m, time.Second)
			for _, entry := range f.committed.Segments {
				lastCommittedTimes[entry.SegmentID] = f.now
			}
			listing, err := f.getObjects().ListObjects(t.Context())
			require.NoError(t, err)
			for id, committedTime := range lastCommittedTimes {
				if age := f.now.Sub(committedTime); slices.Contains(listing.Segments, id) {
					require.LessOrEqual(t, age, 2*gracePeriod+time.Second, "owner lifetime %d s", ownerLifetimeSeconds)
				} else {
					require.GreaterOrEqual(t, age, gracePeriod, "owner lifetime %d s", ownerLifetimeSeconds)
					delete(lastCommittedTimes, id)
					deletedCount++
				}
			}
		}
		require.Greater(t, deletedCount, 50)
	}
}

func TestPurgeContinuesBehindACorruptSegment(t *testing.T) {
	f := newCompactingFixture(t, 24)
	f.config.Compaction.PurgeDelay = 10 * time.Minute
	m := f.fenceShard()
	f.sealKeys(m, "other")
	f.corruptObject(f.committed.Segments[0].GetObjectKey(f.config.Shard))
	f.sealMarkedRow(m, "a", "replaced")
	f.sealKeys(m, "a")
	f.advanceClock(m, time.Hour)
	require.Positive(t, f.environment.Counters.CorruptObjects.Load())
	require.False(t, f.isTextStored("replaced"), "an intact segment keeps the replaced row")
}

func TestPurgeKeepsTombstonesUntilACorruptSegmentIsRestored(t *testing.T) {
	for _, replacesOwner := range []bool{false, true} {
		f := newCompactingFixture(t, 24)
		f.config.Compaction.PurgeDelay, f.config.Compaction.KeyDisk = 10*time.Minute, nil
		m := f.fenceShard()
		f.sealMarkedRow(m, "a", "early")
		f.sealMarkedRow(m, "b", "takedown")
		key := f.committed.Segments[1].GetObjectKey(f.config.Shard)
		intact, err := objectstore.ReadAll(t.Context(), f.environment.Store, key)
		require.NoError(t, err)
		f.corruptObject(key)
		f.sealKeys(m, "-a", "-b")
		f.advanceClock(m, time.Hour)
		require.False(t, f.isTextStored("early"))
		require.NotZero(t, f.committed.Statistics.OldestDeleteUnixMillis, "the purge is incomplete")

		require.NoError(t, f.environment.Store.Delete(t.Context(), key))
		require.NoError(t, objectstore.CreateFromBytes(t.Context(), f.environment.Store, key, intact))
		f.requireManifestMatchesLog(f.committed)
		if replacesOwner {
			m = f.replaceOwner(m)
		}
		f.advanceClock(m, time.Hour)
		require.False(t, f.isTextStored("takedown"))
		require.Zero(t, f.committed.Statistics.OldestDeleteUnixMillis)
		f.requireManifestMatchesLog(f.committed)
	}
}

// replaceOwnerWithSkew gives the next owner a wall clock that differs from that of m by skew.
func (f *fixture) replaceOwnerWithSkew(m *Machine, skew time.Duration) *Machine {
	f.now = f.now.Add(skew)
	return f.replaceOwner(m)
}

func TestWallClockSkewDeletesNoCommittedSegment(t *testing.T) {
	for _, skew := range []time.Duration{30 * time.Second, time.Hour, 365 * 24 * time.Hour} {
		f := newCompactingFixture(t, 1)
		m := f.fenceShard()
		for second := 1; second < 400; second++ {
			if second%25 == 0 {
				m, skew = f.replaceOwnerWithSkew(m, skew), -skew
			}
			f.writeKeys(fmt.Sprint(second % 7))
			f.advanceClock(m, time.Second)
			f.requireManifestMatchesLog(f.committed)
		}
		require.Positive(t, f.environment.Counters.DeletedObjects.Load())
	}
}

func TestReplacedRowIsErasedAfterAnOwnerWhoseWallClockWasAhead(t *testing.T) {
	for _, ownerLifetime := range []time.Duration{time.Hour, 50 * time.Second} {
		for _, skewedDuration := range []time.Duration{0, 10*time.Minute + time.Second} {
			f := newCompactingFixture(t, 24)
			f.config.Compaction.PurgeDelay = 10 * time.Minute
			m := f.fenceShard()
			f.sealMarkedRow(m, "a", "replaced")
			f.sealKeys(m, "a")
			// After the longer duration, the purge has ended and only the deletion remains.
			f.advanceClock(m, skewedDuration)
			require.True(t, f.isTextStored("replaced"))
			m = f.replaceOwnerWithSkew(m, -365*24*time.Hour)
			for deadline := f.now.Add(f.config.Compaction.PurgeDelay + 2*f.config.Garbage.GracePeriod); f.now.Before(deadline); m = f.replaceOwner(m) {
				f.advanceClock(m, min(ownerLifetime, deadline.Sub(f.now)))
			}
			require.False(t, f.isTextStored("replaced"), "ownerLifetime %s, skewedDuration %s", ownerLifetime, skewedDuration)
		}
	}
}

func TestWriteWithATimeInTheFutureIsPurgedAtOnce(t *testing.T) {
	f := newCompactingFixture(t, 24)
	m := f.fenceShard()
	f.sealMarkedRow(m, "a", "replaced")
	f.sealKeys(m, "a")
	f.advanceClock(m, f.config.Compaction.PurgeDelay-time.Hour)
	require.True(t, f.isTextStored("replaced"))
	f.advanceClock(f.replaceOwnerWithSkew(m, -365*24*time.Hour), time.Hour)
	require.False(t, f.isTextStored("replaced"))
}

func TestErasureDelayCoversThePurgeAndTheDeletion(t *testing.T) {
	f := newCompactingFixture(t, 24)
	m := f.fenceShard()
	f.sealMarkedRow(m, "a", "replaced")
	f.sealKeys(m, "a")
	dueTime := time.UnixMilli(f.committed.Statistics.OldestDeleteUnixMillis).Add(f.config.Compaction.PurgeDelay)
	require.Zero(t, m.GetErasureDelay(dueTime))
	require.Equal(t, time.Hour, m.GetErasureDelay(dueTime.Add(time.Hour)), "the purge has not run")

	f.advanceClock(m, dueTime.Sub(f.now))
	require.Zero(t, f.committed.Statistics.OldestDeleteUnixMillis)
	require.Equal(t, time.Hour-2*f.config.Garbage.GracePeriod, m.GetErasureDelay(dueTime.Add(time.Hour)), "the replaced segment is stored")
	f.advanceClock(m, 2*f.config.Garbage.GracePeriod)
	require.False(t, f.isTextStored("replaced"))
	require.Zero(t, m.GetErasureDelay(dueTime.Add(time.Hour)))
}
