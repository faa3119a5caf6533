package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func TestLogCloseOutlastsTheRetryWindowAndSnapshots(t *testing.T) {
	restoreReplica := func(state *peerpb.GroupState) *stateMachine {
		m := &stateMachine{
			host: NewHost(Config{WorkerCount: 1}, idleEnvironment{}), worker: &Worker{now: time.Now()},
			collection: &Collection{schema: &metapb.Collection{}}, shards: []*shardLog{{}, {}},
		}
		require.NoError(t, m.restore(state, 1))
		return m
	}
	m := restoreReplica(&peerpb.GroupState{})
	passRetryWindow := func() {
		m.worker.now = m.worker.now.Add(2 * limits.RetryWindow)
		m.followCheckpoints()
	}
	m.applyEmptyWrite(m.shards[0], new(record.NewProducerClose(record.ProducerID{1})), m.getLogTime())
	require.True(t, m.isProducerClosed(record.ProducerID{1}))
	passRetryWindow()
	require.False(t, m.isProducerClosed(record.ProducerID{1}), "the close of one producer expires")

	m.applyEmptyWrite(m.shards[0], new(record.NewProducerClose(record.AllProducers)), m.getLogTime())
	for _, isServing := range []bool{true, false, true} {
		passRetryWindow()
		require.True(t, m.isLogClosed())
		data, err := m.encodeState(m.getLastIndexEntry(), isServing)
		require.NoError(t, err)
		state, err := DecodeState(data)
		require.NoError(t, err)
		m = restoreReplica(state)
	}
}
