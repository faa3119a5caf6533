package querynode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
