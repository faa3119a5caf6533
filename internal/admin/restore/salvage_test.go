package restore

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// A copy in key order can pass a shard of an unfinished undrop, and then find the schema that completes it.
func TestPartOfARestoredCollectionIsAGap(t *testing.T) {
	cluster := buildTwoCollections(t, feature.Latest)
	schema := &metapb.Collection{Id: 9, Name: "restored", Dimension: 1, ShardCount: modelShardCount, InitialPositions: []uint64{20, 10}}
	for _, index := range []uint32{0, 0, 1} {
		cluster.sealRows(shard.ID{Collection: schema.Id, Index: index}, 10)
	}
	require.NoError(t, bucket.WriteSchema(t.Context(), cluster, schema, cluster.revision+1))
	plan, err := cluster.getObjects().inspect(t, Config{})
	require.NoError(t, err)
	require.Empty(t, plan.gaps)
	for deletedKey, expected := range map[string]string{"9/0000/seal-000000000010": "shard 0: positions 11 to 20 are missing", "9/0001/": "shard 1: positions 1 to 10 are missing"} {
		plan, err := cluster.getObjects().deleteKeys(t, deletedKey).inspect(t, Config{})
		require.NoError(t, err)
		require.Contains(t, strings.Join(plan.gaps, "\n"), expected)
	}
}

func TestAcceptedLossKeepsEveryIntactSegment(t *testing.T) {
	cluster := buildTwoCollections(t, feature.Latest)
	for id, committed := range cluster.manifests {
		for _, key := range cluster.getObjects().listKeys(manifest.GetShardPrefix(id)) {
			expected := slices.DeleteFunc(slices.Clone(committed.Segments), func(entry manifest.Segment) bool { return entry.GetObjectKey(id) == key })
			corrupt := cluster.getObjects()
			corrupt[key] = bytes.Clone(corrupt[key])
			corrupt[key][len(corrupt[key])/2] ^= 1
			for _, objects := range []objectMap{corrupt, cluster.getObjects().deleteKeys(t, key)} {
				plan, err := objects.inspect(t, Config{AcceptDataLoss: true, Collection: cluster.collections[id.Collection].Name})
				require.NoError(t, err)
				require.NotEmpty(t, plan.gaps, key)
				require.Equal(t, expected, plan.collections[0].segments[id.Index], key)
				require.Equal(t, len(expected) < len(committed.Segments), strings.Contains(strings.Join(plan.gaps, "\n"), "are missing from"), "%s: %q", key, plan.gaps)
			}
		}
	}
}

// The input of a compaction that is not yet deleted holds rows that its output has purged.
func TestAcceptedLossPrefersCompactedSegmentsAndFallsBackToTheirInputs(t *testing.T) {
	cluster := newModelCluster(t, feature.Latest)
	id := shard.ID{Collection: cluster.createCollection("a")}
	cluster.sealRows(id, 10)
	cluster.sealRows(id, 10)
	inputs, objects := cluster.manifests[id].Segments, cluster.getObjects()
	cluster.compactShard(id)
	for deletedKey, expected := range map[string][]manifest.Segment{"manifest-": cluster.manifests[id].Segments, "compacted-": inputs} {
		current := cluster.getObjects()
		for key := range current {
			if objects[key] = current[key]; strings.Contains(key, deletedKey) {
				objects[key] = []byte("corrupt")
			}
		}
		plan, err := objects.inspect(t, Config{AcceptDataLoss: true})
		require.NoError(t, err)
		require.Equal(t, expected, plan.collections[0].segments[0], deletedKey)
	}
}

func TestRestoredStoreContinuesTheErasureDeadline(t *testing.T) {
	cluster := buildTwoCollections(t, feature.Latest)
	id := shard.ID{Collection: 1}
	committed := cluster.manifests[id]
	committed.Statistics.OldestDeleteUnixMillis = 5
	require.NoError(t, bucket.Shard{Store: cluster, ID: id}.WriteManifestCopy(t.Context(), committed))
	cluster.sealRows(id, 1)
	cluster.flushCollection(id.Collection, 0)
	plan, err := cluster.getObjects().inspect(t, Config{Collection: "a"})
	require.NoError(t, err)
	require.EqualValues(t, 5, plan.collections[0].getStatistics(0).OldestDeleteUnixMillis)
	// Shard 1 has no manifest copy.
	oldestWriteTime := plan.collections[0].getStatistics(1).OldestDeleteUnixMillis
	require.Positive(t, oldestWriteTime)
	require.LessOrEqual(t, oldestWriteTime, cluster.acknowledgementTimes[shard.ID{Collection: 1, Index: 1}][0])
}

// A drop without a log quorum gets no snapshot.
func TestUnsealedDropIsSelectableBesideItsSuccessor(t *testing.T) {
	cluster := buildTwoCollections(t, feature.Latest)
	cluster.unlistCollection(1)
	cluster.flushCollection(cluster.createCollection("a"), 0)
	plan, err := cluster.getObjects().inspect(t, Config{Snapshot: "drop-0000000000000001"})
	require.NoError(t, err)
	require.Empty(t, plan.gaps)
	require.Len(t, plan.collections, 1)
	require.Equal(t, cluster.manifests[shard.ID{Collection: 1}].Segments, plan.collections[0].segments[0])
	plan, err = cluster.getObjects().inspect(t, Config{Collection: "a"})
	require.NoError(t, err)
	require.Contains(t, strings.Join(plan.warnings, "\n"), "--snapshot drop-0000000000000001 selects it")
}

// corruptingStore corrupts the first Get of each object in transit.
type corruptingStore struct {
	objectstore.Store
	readKeys sync.Map
}

func (s *corruptingStore) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	if _, wasRead := s.readKeys.LoadOrStore(key, nil); !wasRead {
		return io.NopCloser(strings.NewReader("corrupt")), nil
	}
	return s.Store.Get(ctx, key)
}

func TestCorruptionInTransitIsNoGap(t *testing.T) {
	plan, err := inspectSource(t.Context(), Config{Source: &corruptingStore{Store: buildTwoCollections(t, feature.Latest)}, Concurrency: 2})
	require.NoError(t, err)
	require.Empty(t, slices.Concat(plan.gaps, plan.warnings))
	require.Len(t, plan.collections, 2)
}
