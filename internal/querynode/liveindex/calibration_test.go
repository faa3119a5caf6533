package liveindex

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
)

// The difficulty depends on the mirror set's share of the shards. See journal/recall-outliers-and-dense-cluster.md.
func TestCalibrationIsRepeatedAfterAScaleOutOrAnUpgrade(t *testing.T) {
	generator, base := trainBase(t)
	for name, isScaleOut := range map[string]bool{"scale-out": true, "upgrade": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startListFixture(t, base, 1<<30)
				f.overwriteRows(generator.FillRow)
				synctest.Wait()
				c := f.collection
				c.schema.ShardCount = 3
				var calibrationCount atomic.Int64
				c.UpdateIndex = func(_ context.Context, _ uint64, update func(*metapb.Index) bool) error {
					previous := c.metadata.Load()
					if next := previous.CloneVT(); update(next) {
						c.metadata.Store(next)
						if !next.Calibration.EqualVT(previous.Calibration) {
							calibrationCount.Add(1)
						}
					}
					return nil
				}
				isCalibratedAfter := func(change func()) bool {
					previousCount := calibrationCount.Load()
					change()
					time.Sleep(3 * minRecalibrationDelay)
					return calibrationCount.Load() > previousCount
				}
				overwriteRows := func() { f.overwriteRows(generator.FillRow) }
				setShards := func(shardIndexes ...uint32) {
					c.SetMetadata(c.metadata.Load(), Role{IsLeader: true, CalibratedShards: shardIndexes})
				}
				// This calibration has only the fields that release d25c06e stores.
				position, _ := f.getFirstShardSize()
				c.metadata.Store(&metapb.Index{
					TargetRecall: 0.95, Codebook: &metapb.Codebook{Id: f.id, RowCount: minCalibratedRowCount},
					Calibration: &metapb.Calibration{CodebookId: f.id, FirstShardPosition: position, Difficulty: 2, UsualProbeCount: 1},
				})
				if isScaleOut {
					setShards(0, 1, 2)
					require.True(t, isCalibratedAfter(overwriteRows))
				}

				isRepeated := isCalibratedAfter(func() { setShards(0) })
				knownbug.ExpectFailure(t, func(t require.TestingT) {
					require.True(t, isRepeated, "the calibration was not repeated for a mirror set with 1 of 3 shards")
				})
				require.True(t, isCalibratedAfter(overwriteRows), "writes did not repeat the calibration")
			})
		})
	}
}
