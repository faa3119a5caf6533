package liveindex

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/postings"
)

// The difficulty depends on the mirror set's share of the shards. See journal/bugs/recall-outliers-and-dense-cluster.md.
func TestCalibrationIsRepeatedAfterAScaleOutOrAnUpgrade(t *testing.T) {
	generator, base := trainBase(t)
	// Timers that expire on several processors at once can crash the race detector (go.dev/issue/78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var version atomic.Uint32
		version.Store(uint32(feature.Version3))
		f := startListFixtureAtVersion(t, base, 1<<30, func() feature.Version { return feature.Version(version.Load()) })
		f.overwriteRows(generator.FillRow)
		synctest.Wait()
		c := f.collection
		var calibrationCount atomic.Int64
		c.UpdateIndex = func(_ context.Context, _ uint64, update func(*metapb.Index) bool) error {
			if next := c.metadata.Load().CloneVT(); update(next) {
				c.metadata.Store(next)
				calibrationCount.Add(1)
			}
			return nil
		}
		countCalibrations := func(role Role, duration time.Duration) int {
			previousCount := calibrationCount.Load()
			c.SetMetadata(c.metadata.Load(), role)
			time.Sleep(duration)
			synctest.Wait()
			return int(calibrationCount.Load() - previousCount)
		}
		newLeaderRole := func(mirrorSetCount uint32) Role {
			return Role{IsLeader: true, CalibratedShards: []uint32{0}, MirrorSetCount: mirrorSetCount}
		}
		// This calibration has only the fields that release d25c06e stores.
		position, _ := f.getFirstShardSize()
		c.metadata.Store(&metapb.Index{
			TargetRecall: 0.95, Codebook: &metapb.Codebook{Id: f.id, RowCount: minCalibratedRowCount},
			Calibration: &metapb.Calibration{CodebookId: f.id, FirstShardPosition: position, Difficulty: 2, UsualProbeCount: 1},
		})
		const longDuration, shortDuration = 4 * minRecalibrationDelay, minRecalibrationDelay / 2
		require.Zero(t, countCalibrations(newLeaderRole(2), longDuration), "during the upgrade")
		version.Store(uint32(feature.Version4))
		for _, step := range []struct {
			name          string
			role          Role
			duration      time.Duration
			expectedCount int
		}{
			{"upgrade", newLeaderRole(2), longDuration, 1},
			{"another leader", Role{}, longDuration, 0},
			{"failover", newLeaderRole(2), longDuration, 0},
			{"short regrouping", newLeaderRole(3), shortDuration, 0},
			{"moving shards", newLeaderRole(0), longDuration, 0},
			{"end of the moves", newLeaderRole(5), shortDuration, 0},
			{"scale-out", newLeaderRole(5), longDuration, 1},
			{"former placement", newLeaderRole(2), longDuration, 0},
			{"scale-in", newLeaderRole(1), longDuration, 1},
			{"repeated scale-out", newLeaderRole(5), longDuration, 0},
			{"repeated scale-in", newLeaderRole(1), longDuration, 0},
			{"slight scale-out", newLeaderRole(6), longDuration, 0},
		} {
			require.Equal(t, step.expectedCount, countCalibrations(step.role, step.duration), step.name)
		}
		f.overwriteRows(generator.FillRow)
		require.Equal(t, 1, countCalibrations(newLeaderRole(0), longDuration), "writes while shards move")
		require.Equal(t, 1, countCalibrations(newLeaderRole(1), longDuration), "after a calibration of moving shards")

		countCalibrations(newLeaderRole(3), shortDuration)
		knownbug.ExpectFailure(t, func(t require.TestingT) {
			require.True(t, coversMirrorSetCount(c.metadata.Load().Calibration, 3), "searches use the calibration of 1 mirror set after a scale-out to 3")
		})
	})
}

func TestOnlyOtherRowsOrListsLowerTheDifficulty(t *testing.T) {
	previous := postings.Calibration{Difficulty: 2}
	for cause, expectedByMeasured := range map[calibrationCause]map[float64]float64{
		causeNewCodebook: {1: 1, 1.9: 1.9, 2.1: 2.1, 3: 3},
		causeWrites:      {1: 1, 1.9: 2, 2.1: 2, 3: 3},
		causeMirrorSets:  {1: 2, 1.9: 2, 2.1: 2, 3: 3},
	} {
		for measured, expected := range expectedByMeasured {
			require.Equal(t, expected, selectCalibration(previous, postings.Calibration{Difficulty: measured}, cause).Difficulty, "%s, measured %v", cause, measured)
		}
	}
}
