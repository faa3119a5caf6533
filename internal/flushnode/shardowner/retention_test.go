package shardowner

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/format/segment"
)

const (
	testRetention  = 7 * 24 * time.Hour
	testPurgeDelay = 24 * time.Hour
	// maxDropDelay is the time from the end of the retention to the drop of a tombstone.
	maxDropDelay = testRetention/8 + testPurgeDelay + time.Minute
)

// retentionFixture implements RetentionSource. Its monotonic clock ignores the jumps of the erasure clock.
type retentionFixture struct {
	*fixture
	cachedRetention, currentRetention, clockJump time.Duration
}

func newRetentionFixture(t *testing.T) *retentionFixture {
	f := &retentionFixture{fixture: newFixture(t), cachedRetention: testRetention, currentRetention: testRetention}
	f.config.Compaction = CompactionConfig{TargetSegmentCount: DefaultTargetSegmentCount, PurgeDelay: testPurgeDelay}
	f.config.Garbage, f.config.Retention = GarbageConfig{IdleInterval: 1000 * time.Hour}, f
	return f
}

func (f *retentionFixture) GetRetention() time.Duration { return f.cachedRetention }

func (f *retentionFixture) ConfirmRetention(context.Context) (time.Duration, error) {
	return f.currentRetention, nil
}

func (f *retentionFixture) ReadMonotonicClock() time.Duration {
	return f.now.Sub(time.Unix(0, 0)) - f.clockJump
}

// requireStoredKeys takes the sorted keys of the segments, of which deletes have the prefix "-".
func (f *retentionFixture) requireStoredKeys(expected ...string) {
	f.Helper()
	var keys []string
	for _, entry := range f.committed.Segments {
		reader, err := f.getObjects().OpenSegment(f.Context(), entry)
		require.NoError(f, err)
		require.NoError(f, reader.VisitKeys(func(columns *segment.KeyColumns) error {
			for row := range columns.RowCount() {
				keys = append(keys, map[bool]string{true: "-"}[columns.IsDeleted(row)]+string(columns.GetKey(row)))
			}
			return nil
		}))
	}
	slices.Sort(keys)
	require.Equal(f, expected, keys)
}

func TestIdleShardErasesTheRowFirstAndDropsItsTombstoneAfterTheRetention(t *testing.T) {
	f := newRetentionFixture(t)
	m := f.fenceShard()
	f.writeKeys("live", "deleted")
	f.advanceClock(m, time.Minute)
	f.writeKeys("-deleted", "-absent", "later")
	f.advanceClock(m, testPurgeDelay+time.Minute)
	f.requireStoredKeys("-absent", "-deleted", "later", "live")
	f.advanceClock(m, testRetention-testPurgeDelay-2*time.Minute)
	f.requireStoredKeys("-absent", "-deleted", "later", "live")
	require.Zero(t, f.committed.GetDroppedTombstonePosition())

	f.advanceClock(m, maxDropDelay)
	f.requireStoredKeys("later", "live")
	require.EqualValues(t, 4, f.committed.GetDroppedTombstonePosition())
	f.advanceClock(m, maxDropDelay)
	version := f.committed.Version
	f.advanceClock(m, testRetention)
	require.Equal(t, version, f.committed.Version, "a shard without unexpired marks stops committing")
}

func TestJumpOfTheErasureClockDoesNotShortenTheRetention(t *testing.T) {
	f := newRetentionFixture(t)
	m := f.fenceShard()
	f.writeKeys("deleted", "-deleted")
	for range 3 {
		f.advanceClock(m, time.Hour)
		f.clockJump, f.now = f.clockJump+2*testRetention, f.now.Add(2*testRetention)
		f.advanceClock(m, time.Hour)
		f.writeKeys("other")
		m = f.fenceShard()
	}
	f.advanceClock(m, 2*testPurgeDelay)
	f.requireStoredKeys("-deleted", "other")
}

func TestTombstoneExpiresAlthoughItsOwnerChangesEveryDay(t *testing.T) {
	f := newRetentionFixture(t)
	f.writeKeys("live", "-absent")
	for day := range 10 {
		if f.advanceClock(f.fenceShard(), 24*time.Hour); day < 7 {
			f.requireStoredKeys("-absent", "live")
		}
	}
	f.requireStoredKeys("live")
}

func TestOwnerWithAnOutdatedCatalogRetainsTombstones(t *testing.T) {
	f := newRetentionFixture(t)
	f.cachedRetention = 0
	f.writeKeys("deleted", "-deleted")
	f.advanceClock(f.fenceShard(), 2*testPurgeDelay)
	f.requireStoredKeys("-deleted")
}

func TestChangedRetentionAppliesToExistingTombstones(t *testing.T) {
	for _, retention := range []time.Duration{0, time.Hour, 2 * testRetention} {
		f := newRetentionFixture(t)
		m := f.fenceShard()
		f.writeKeys("live", "-absent")
		const age = 2 * testPurgeDelay
		f.advanceClock(m, age)
		if f.cachedRetention, f.currentRetention = retention, retention; retention > age {
			f.advanceClock(m, retention-age)
			f.requireStoredKeys("-absent", "live")
		}
		f.advanceClock(m, testPurgeDelay+time.Minute)
		f.requireStoredKeys("live")
	}
}

func TestManifestOfFeatureVersion4ReportsItsCheckpointAsDropped(t *testing.T) {
	f, version := newRetentionFixture(t), feature.Version4
	f.cachedRetention, f.currentRetention = 0, 0
	f.config.GetFeatureVersion = func() feature.Version { return version }
	m := f.fenceShard()
	f.writeKeys("a", "b")
	f.advanceClock(m, time.Minute)
	require.Zero(t, f.committed.Tombstones)
	version = feature.Version5
	f.writeKeys("c")
	f.advanceClock(m, time.Minute)
	f.requireCheckpoint(3)
	require.EqualValues(t, 2, f.committed.GetDroppedTombstonePosition())
}

func TestLoweredRetentionCountsFromTheDelete(t *testing.T) {
	f := newRetentionFixture(t)
	f.config.Compaction.PurgeDelay, f.cachedRetention, f.currentRetention = time.Minute, 365*24*time.Hour, 365*24*time.Hour
	m := f.fenceShard()
	f.writeKeys("live")
	f.advanceClock(m, time.Hour)
	f.writeKeys("-absent")
	const loweredRetention = 48 * time.Hour
	// Later seals make the owner remove marks.
	for range 47 * 6 {
		f.advanceClock(m, 10*time.Minute)
		f.writeKeys("live")
	}
	require.Less(t, len(f.committed.Tombstones.Ages), 80)
	f.cachedRetention, f.currentRetention = loweredRetention, loweredRetention
	f.advanceClock(m, 55*time.Minute)
	f.requireStoredKeys("-absent", "live")
	f.advanceClock(m, loweredRetention/8)
	f.requireStoredKeys("live")
}

func TestNextOwnerContinuesTheAgeOfTheManifest(t *testing.T) {
	for _, retention := range []time.Duration{56 * time.Second, time.Hour, testRetention} {
		t.Run(fmt.Sprint(retention), func(t *testing.T) {
			f := newRetentionFixture(t)
			f.config.Compaction.PurgeDelay, f.cachedRetention, f.currentRetention = time.Second, retention, retention
			f.config.SealInterval = time.Second
			f.writeKeys("live", "-absent")
			for range 3 {
				m := f.fenceShard()
				f.advanceClock(m, retention*3/10)
				f.config.ManifestAge = m.GetManifestAge()
			}
			m := f.fenceShard()
			f.advanceClock(m, retention/10-time.Second)
			f.requireStoredKeys("-absent", "live")
			f.advanceClock(m, retention/100+4*time.Second)
			f.requireStoredKeys("live")
		})
	}
}

func TestCopiedShardDropsItsTombstonesOnceTheRetentionIsRemoved(t *testing.T) {
	f := newRetentionFixture(t)
	f.config.Garbage = GarbageConfig{}
	f.writeKeys("live", "-absent")
	f.advanceClock(f.fenceShard(), 2*testPurgeDelay)
	require.Zero(t, f.committed.Statistics.OldestDeleteUnixMillis)
	// This is the manifest that a restore commits.
	f.committed.Version, f.committed.Tombstones = 1, manifest.Tombstones{}
	f.cachedRetention, f.currentRetention = 0, 0
	f.advanceClock(f.fenceShard(), testPurgeDelay+time.Minute)
	f.requireStoredKeys("live")
}
