package group

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/peerpb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
)

// callbackCounter runs onIncrement inside the code that counts an event.
type callbackCounter struct {
	prometheus.Counter
	onIncrement func()
}

func (c callbackCounter) Inc() { c.onIncrement() }

func TestWriteWaitsForItsOwnEntryIfTheWindowShrinksDuringItsAppend(t *testing.T) {
	const limit = 1 << 40
	g := newIdleGroup(t)
	h := g.host
	h.metrics = NewMetrics(promauto.With(nil))
	h.admission = newAdmissionControl(h, admission.Limits{
		BacklogBytes: limit, ShardBacklogBytes: limit, QueuedBytes: limit, StoredEntryCount: limit, RetryEntryCount: limit, QueryLag: time.Hour,
	})
	h.Usage.FreeDiskBytes.Store(limit)
	g.worker.output, g.collection = &Output{}, &Collection{schema: &metapb.Collection{LogGroupCount: 1}}
	g.state = stateMachine{host: h, worker: g.worker, collection: g.collection, shards: []*shardLog{{}}}
	require.NoError(t, g.state.restore(&peerpb.GroupState{}, 1))

	// The earlier batch is full only after the sync latency has fallen.
	l, earlier := &leader{group: g}, &batch{size: maxBatchBytes / 2}
	g.leader, l.proposals.batches = l, []*batch{earlier}
	l.proposals.window.RecordProposal(g.worker.now, maxBatchBytes)
	h.syncLatency.Store(int64(time.Second))
	require.False(t, l.isBatchFull(earlier))

	// The store's goroutine can set the latency at any time. Here that happens at the second write, which repeats the first.
	h.metrics.DuplicateWrites = callbackCounter{onIncrement: func() { h.syncLatency.Store(0) }}
	write := record.Write{WriteHeader: record.WriteHeader{Producer: record.ProducerID{1}, Sequence: 1}, Rows: []record.Row{{Key: []byte("a"), Deleted: true}}}
	stream := NewAppendStream(h, wait.NewSignal())
	l.appendRecord(&AppendTask{group: g, stream: stream, record: record.Format{Dimension: 1}.Build([]record.Write{write, write})})
	require.True(t, l.isBatchFull(earlier))

	for len(l.proposals.batches) > 0 {
		next := l.proposals.batches[0]
		expectedCount := 2 * len(next.records)
		g.state.appliedIndex++
		next.index, l.proposals.proposedCount = g.state.appliedIndex, 1
		l.acknowledgeBatch()
		require.Len(t, stream.TakeResponse().GetWriteIds(), expectedCount, "writes that entry %d acknowledges", g.state.appliedIndex)
	}
}
