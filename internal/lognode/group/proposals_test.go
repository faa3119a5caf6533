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
	"github.com/gunnarsen-visual/veclog/internal/lognode/conflict"
)

// callbackCounter runs onIncrement inside the code that counts an event.
type callbackCounter struct {
	prometheus.Counter
	onIncrement func()
}

func (c callbackCounter) Inc() { c.onIncrement() }

// newAdmittingGroup returns a group of one empty shard that refuses no write for overload.
func newAdmittingGroup(t *testing.T) *Group {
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
	return g
}

func TestWriteWaitsForItsOwnEntryIfTheWindowShrinksDuringItsAppend(t *testing.T) {
	g := newAdmittingGroup(t)
	h := g.host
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

func TestLeaderSkipsTheRowsThatALaterVersionHasOvertaken(t *testing.T) {
	g := newAdmittingGroup(t)
	g.leader = &leader{group: g, trackers: map[*shardLog]*conflict.Tracker{}}
	newRow := func(key string, version uint64) record.Row {
		return record.Row{Key: []byte(key), Deleted: true, Version: version}
	}
	var writes []record.Write
	for index, rows := range [][]record.Row{{newRow("hot", 5)}, {newRow("cold", 1), newRow("hot", 5), newRow("hot", 6)}, {newRow("hot", 2)}} {
		header := record.WriteHeader{Producer: record.ProducerID{1}, Sequence: uint64(index + 1)}
		writes = append(writes, record.Write{WriteHeader: header, Rows: rows, Condition: &record.Condition{Dependency: record.ExceedsVersions}})
	}
	// The gateway has already skipped the first row of the second request.
	writes[1].Condition.SkippedRows, writes[1].Condition.SkippedKeyHashes = record.RowSet{0b1}, []uint64{7}
	g.leader.appendRecord(&AppendTask{group: g, stream: NewAppendStream(g.host, wait.NewSignal()), record: record.Format{Dimension: 1}.Build(writes)})

	open := g.leader.proposals.batches[0]
	var versions []uint64
	for _, row := range open.records[0].Rows() {
		versions = append(versions, row.Version)
	}
	require.Equal(t, []uint64{5, 1, 6}, versions)
	require.Len(t, open.waiters, len(writes))
	for index, expected := range [][]byte{{}, {0b101}, {0b1}} {
		require.Equal(t, string(expected), string(open.waiters[index].result.GetSkippedRows()))
		require.Equal(t, string(expected), string(open.records[0].GetCondition(index).SkippedRows), "followers must store the same outcome")
	}
	require.Equal(t, []uint64{7, record.HashKey([]byte("hot"))}, open.records[0].GetCondition(1).SkippedKeyHashes)
}
