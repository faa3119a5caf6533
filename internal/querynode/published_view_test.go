package querynode

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/querynode/epoch"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestSearchDoesNotWaitForShardMutex(t *testing.T) {
	f := newFixture(t)
	f.insertRow(makeKey(0, 0), 1)
	f.startNode().requireCurrentRows()
	served := f.getShard(0)
	served.mutex.Lock()
	defer served.mutex.Unlock()
	input := acquireScanInput([]*servedShard{served})
	defer input.release()
	require.Equal(t, []uint64{1}, input.coverage.AppliedPositions)
}

// erasingAllocator makes a use after Free visible.
type erasingAllocator struct{ bufferCount int }

func (a *erasingAllocator) Allocate(size int) []byte {
	a.bufferCount++
	return make([]byte, size)
}

func (a *erasingAllocator) Free(buffer []byte) {
	a.bufferCount--
	clear(buffer)
}

func TestPublishedViewsLastExactlyAsLongAsTheirReads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type read struct {
			epoch *epoch.Epoch
			views []*replica.View
		}
		var reads []*read
		space, allocator := vector.Space{Dimension: 1, Metric: vector.L2}, &erasingAllocator{}
		served := newServedShard(shard.ID{}, space, newMemoryBudget(1<<30, 0))
		served.readers = &epoch.Readers{}
		replaceReplica := func(next *replica.Replica) {
			if previous := served.swapReplica(next); previous != nil {
				previous.Close()
			}
		}
		resetReplica := func(*rapid.T) {
			replaceReplica(replica.New(replica.Config{
				Space: space, Allocator: allocator, HashKey: func([]byte) uint64 { return 0 }, MinChunkSize: 64, MaxChunkSize: 64,
			}))
		}
		drawRead := func(t *rapid.T) *read {
			if len(reads) == 0 {
				t.Skip()
			}
			return rapid.SampledFrom(reads).Draw(t, "read")
		}
		resetReplica(t)
		served.observeHead(0, 1)
		t.Repeat(map[string]func(*rapid.T){
			"reset": resetReplica,
			"apply": func(t *rapid.T) {
				served.accessReplica(func(r *replica.Replica) {
					row := record.Row{Key: []byte("key"), Vector: vector.AsBytes([]float32{float32(r.Applied() + 1)})}
					require.NoError(t, r.Apply(r.Applied()+1, record.Format{Dimension: 1}.Build([]record.Write{{Rows: []record.Row{row}}})))
				})
			},
			"begin": func(*rapid.T) { reads = append(reads, &read{epoch: served.readers.BeginRead()}) },
			"load": func(t *rapid.T) {
				current := drawRead(t)
				coverage := loadViews(current.epoch, []*servedShard{served}, func(_ *servedShard, view *replica.View) { current.views = append(current.views, view) })
				if applied := served.applied.Load(); served.getReplicaApplied() == applied {
					require.Equal(t, []uint64{applied}, coverage.AppliedPositions)
				} else {
					require.Empty(t, coverage.Shards, "a replica that is replaying the log hands out no older view")
				}
			},
			"end": func(t *rapid.T) {
				current := drawRead(t)
				for _, view := range current.views {
					if view.Applied() > 0 {
						require.Equal(t, vector.AsBytes([]float32{float32(view.Applied())}), view.GetRow(view.Applied()).Vector)
					}
				}
				current.epoch.EndRead()
				reads = slices.DeleteFunc(reads, func(other *read) bool { return other == current })
			},
		})
		replaceReplica(nil)
		served.readers.BeginRead() // A later read holds none of the memory.
		for _, current := range reads {
			current.epoch.EndRead()
		}
		require.Zero(t, allocator.bufferCount)
	})
}
