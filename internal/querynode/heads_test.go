package querynode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/querynode/headpoll"
)

func TestSuspensionExpiresFreshness(t *testing.T) {
	f := newFixture(t).startNode()
	f.requireCurrentRows()
	f.log.updateShard(0, func(s *fakeShardLog) { s.isLeaderAbsent = true })
	f.suspendedTime.Add(int64(time.Second))
	require.NotContains(t, f.getCoveredShards(f.selectHeads(0)), uint32(0))
	f.log.updateShard(0, func(s *fakeShardLog) { s.isLeaderAbsent = false })
	f.requireCurrentRows()
}

// waitUntilIdle returns once confirmations alone have kept the shards fresh.
func (f *fixture) waitUntilIdle() {
	served := f.node.getAssignment()[f.schema.Id].loaders[0].shard
	f.waitUntil("only the idle proof is fresh", func() bool {
		return f.node.isFresh(served) && served.getFreshTime()-time.Duration(served.freshTime.Load()) > 3*headpoll.ReadInterval
	})
}

func TestIdleProofEndsWithAnUndeliveredWriteOrALostLeader(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"undelivered write": func(f *fixture) {
			f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = true })
			f.insertRow(makeKey(0, 0), 1)
		},
		"lost leader": func(f *fixture) { f.log.updateShard(0, func(s *fakeShardLog) { s.isLeaderAbsent = true }) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t).startNode()
			f.waitUntilIdle()
			injectFault(f)
			faultTime, loaders := f.node.readClock(), f.node.getAssignment()[f.schema.Id].loaders
			f.waitUntil("the other shard stays fresh", func() bool { return loaders[1].shard.getFreshTime() > faultTime+maxStaleness })
			require.LessOrEqual(t, loaders[0].shard.getFreshTime(), faultTime)

			f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped, s.isLeaderAbsent = false, false })
			f.requireCurrentRows()
			f.waitUntilIdle()
		})
	}
}

func TestNodeReportsLagWhileMostShardsAreStale(t *testing.T) {
	f := newFixture(t).startNode()
	f.requireCurrentRows()
	getLagMs := func() uint32 {
		response, err := f.node.Count(t.Context(), &querypb.CountRequest{Selection: &querypb.Selection{}})
		require.NoError(t, err)
		return response.Coverage.LagMs
	}
	for shardIndex := range f.schema.ShardCount {
		f.log.updateShard(shardIndex, func(s *fakeShardLog) { s.isDeliveryStopped = true })
		f.insertRow(makeKey(shardIndex, 0), 1)
	}
	f.waitUntil("the node reports its lag", func() bool { return getLagMs() > 200 })
	for shardIndex := range f.schema.ShardCount - 1 {
		f.log.updateShard(shardIndex, func(s *fakeShardLog) { s.isDeliveryStopped = false })
	}
	f.waitUntil("one stale shard is no lag of the node", func() bool { return getLagMs() < 20 })
}
