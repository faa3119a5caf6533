package group

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/logstore"
)

func TestSmallLogIsTruncatedAfterTheMaxDelay(t *testing.T) {
	for name, writeInterval := range map[string]time.Duration{"one write": 2 * maxTruncationDelay, "a trickle": 30 * time.Second} {
		g, store := newStoredGroup(t)
		g.host.Start(store, nil, admission.Limits{}, NewMetrics(promauto.With(nil)))
		g.worker.groups[g.id], g.worker.now = g, time.Now()
		m := &g.state
		// The retry tables are so large that no number of these writes justifies a snapshot.
		m.host, m.worker, m.retryEntryCount, m.sparseIndex = g.host, g.worker, 1<<20, []sparseIndexEntry{{index: 1}}
		m.appliedIndex = 3
		var elapsed time.Duration
		for ; elapsed < 2*maxTruncationDelay && m.sparseIndex[0].index == 1; elapsed += time.Second {
			if elapsed%writeInterval == 0 {
				m.appliedIndex, m.appliedBytes = m.appliedIndex+1, m.appliedBytes+100
				store.Append([]logstore.Update{{
					Group: g.storage, Entries: []*raftpb.Entry{{Index: new(m.appliedIndex), Term: new(uint64(2))}}, HardState: logstore.HardState{Term: 2, Commit: m.appliedIndex},
				}}, nil)
				require.NoError(t, store.Sync())
				m.sparseIndex = thinSparseIndex(append(m.sparseIndex, sparseIndexEntry{
					index: m.appliedIndex, appliedBytes: m.appliedBytes, membership: m.membership, flushedAt: g.worker.now,
				}), indexIntervalPerShard)
			}
			require.NoError(t, g.truncateLog())
			g.worker.now = g.worker.now.Add(time.Second)
		}
		require.InDelta(t, maxTruncationDelay, elapsed, float64(time.Second), name)
		require.NoError(t, store.Sync())
		firstIndex, err := g.storage.FirstIndex()
		require.NoError(t, err)
		require.Greater(t, firstIndex, uint64(4), name)
	}
}

func TestUnsealedRowDelaysNoErasureOfAnotherShard(t *testing.T) {
	for name, isSealedRowPinned := range map[string]bool{"sealed row last": true, "sealed row first": false} {
		g, store := newStoredGroup(t)
		g.host.Start(store, nil, admission.Limits{}, NewMetrics(promauto.With(nil)))
		g.worker.now = time.Now()
		m := &g.state
		m.host, m.worker, m.appliedIndex = g.host, g.worker, 3
		m.shards = []*shardLog{{head: 1, checkpoint: 1}, {head: 1}}
		first := []shardOffset{{position: 1}, {}}
		if isSealedRowPinned {
			slices.Reverse(first)
		}
		m.sparseIndex = []sparseIndexEntry{{index: 1, shards: make([]shardOffset, 2)}, {index: 2, shards: first}, {index: 3, shards: []shardOffset{{position: 1}, {position: 1}}}}
		g.updateErasureDeadline()
		require.False(t, g.host.Usage.HasFullShard.Load(), name)
		g.worker.now = g.worker.now.Add(maxPinDelay)
		g.updateErasureDeadline()
		require.Equal(t, isSealedRowPinned, g.host.Usage.HasFullShard.Swap(false), name)

		// Later rows are pinned in the same way, but their deadline has not begun.
		m.shards[0].head, m.shards[0].checkpoint, m.shards[1].head, m.shards[1].checkpoint, m.appliedIndex = 2, 2, 2, 1, 4
		m.sparseIndex = append(m.sparseIndex, sparseIndexEntry{index: 4, shards: []shardOffset{{position: 2}, {position: 2}}})
		g.updateErasureDeadline()
		require.False(t, g.host.Usage.HasFullShard.Load(), name)
		require.Equal(t, isSealedRowPinned, m.truncationDeadline.Equal(g.worker.now), name)
	}
}
