package restore

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

func TestEveryStateOfABucketIsComplete(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cluster := newModelCluster(t, feature.Latest)
		cluster.runRandomSteps(t)
		for time, objects := range cluster.states {
			plan, err := objects.inspect(t, Config{})
			require.NoError(t, err)
			require.Empty(t, plan.gaps, "state %d", time)
			cluster.requireTruePlan(plan, int64(time))
		}
	})
}

// The copy lists each top-level prefix at a random time, and reads each object at a later one.
func TestSlowCopyHasGapsOrIsCompleteAsOfItsTime(t *testing.T) {
	var acceptedCount, refusedCount int
	rapid.Check(t, func(t *rapid.T) {
		cluster := newModelCluster(t, feature.Latest)
		cluster.runRandomSteps(t)
		for range 10 {
			startTime, copied := rapid.Int64Range(0, cluster.getTime()).Draw(t, "start time"), objectMap{}
			for _, prefix := range []string{"cluster", "catalog/", "checkpoints/", "collections/"} {
				listTime := rapid.Int64Range(startTime, cluster.getTime()).Draw(t, "list time")
				for _, key := range cluster.states[listTime].listKeys(prefix) {
					if data, exists := cluster.states[rapid.Int64Range(listTime, cluster.getTime()).Draw(t, "read time")][key]; exists {
						copied[key] = data
					}
				}
			}
			plan, err := copied.inspect(t, Config{})
			require.NoError(t, err)
			if len(plan.gaps) > 0 {
				refusedCount++
				continue
			}
			acceptedCount++
			cluster.requireTrueTimes(plan)
		}
	})
	require.Positive(t, acceptedCount)
	require.Positive(t, refusedCount)
}

// buildTwoCollections returns a store with the collections a (ID 1) and b (ID 2). Shard 0 of a has a manifest copy and a later seal.
func buildTwoCollections(t *testing.T, version feature.Version) *modelCluster {
	cluster := newModelCluster(t, version)
	for _, id := range []uint64{cluster.createCollection("a"), cluster.createCollection("b")} {
		cluster.sealRows(shard.ID{Collection: id}, 100)
		cluster.compactShard(shard.ID{Collection: id})
		cluster.sealRows(shard.ID{Collection: id}, 100)
		cluster.sealRows(shard.ID{Collection: id, Index: 1}, 100)
		cluster.sealRows(shard.ID{Collection: id, Index: 1}, 100)
		if version >= feature.Version2 {
			cluster.flushCollection(id, 0)
		}
	}
	return cluster
}

func (objects objectMap) deleteKeys(t *testing.T, substrings ...string) objectMap {
	for _, substring := range substrings {
		count := len(objects)
		maps.DeleteFunc(objects, func(key string, _ []byte) bool { return strings.Contains(key, substring) })
		require.Less(t, len(objects), count, "no key contains %q", substring)
	}
	return objects
}

func TestGapsAreNamed(t *testing.T) {
	const a = "collections/0000000000000001/"
	for name, test := range map[string]struct {
		deletedKeys []string
		// expectedLegacyGap is empty if a store without records has no trace of the deletion.
		expectedGap, expectedLegacyGap string
	}{
		"shard":          {[]string{a + "0001/"}, `"a", shard 1: positions 1 to 200 are missing from ` + a + "0001/", "1 of 2 shards have no objects"},
		"newest seal":    {[]string{a + "0001/seal-000000000100"}, `"a", shard 1: positions 101 to 200 are missing`, ""},
		"older seal":     {[]string{a + "0001/seal-000000000000"}, "positions 1 to 200 are missing", "seal-000000000100-000000000200.arrow is corrupt or follows a missing"},
		"manifest":       {[]string{a + "0000/manifest-"}, `"a", shard 0: positions 1 to 200 are missing`, "follows a missing object"},
		"compacted":      {[]string{a + "0000/compacted-"}, "compacted-000000000000-000000000100-1-1.arrow is missing", "-1-1.arrow is missing"},
		"all segments":   {[]string{a + "000"}, `"a", shard 0: positions 1 to 200 are missing`, ""},
		"schema":         {[]string{a + "schema.json"}, `collection "a" has no readable schema`, "ID 0000000000000001 has objects but no readable schema"},
		"collection":     {[]string{"/0000000000000001/"}, `collection "a" has no readable schema`, ""},
		"records":        {[]string{"checkpoints/0000000000000001/"}, `collection "a" has no checkpoint record`, ""},
		"catalogs":       {[]string{"catalog/"}, "the list of collections is missing", ""},
		"newest catalog": {[]string{"catalog/000000000002"}, "the newest list of collections is missing", ""},
		"all records":    {[]string{"catalog/", "checkpoints/"}, "the list of collections is missing", ""},
	} {
		t.Run(name, func(t *testing.T) {
			plan, err := buildTwoCollections(t, feature.Version2).getObjects().deleteKeys(t, test.deletedKeys...).inspect(t, Config{})
			require.NoError(t, err)
			require.Contains(t, strings.Join(plan.gaps, "\n"), test.expectedGap)

			if strings.HasPrefix(test.deletedKeys[0], "catalog/") || strings.HasPrefix(test.deletedKeys[0], "checkpoints/") {
				return
			}
			plan, err = buildTwoCollections(t, feature.Version1).getObjects().deleteKeys(t, test.deletedKeys...).inspect(t, Config{})
			require.NoError(t, err)
			require.Contains(t, plan.warnings[0], "cannot prove")
			require.Equal(t, test.expectedLegacyGap == "", len(plan.gaps) == 0, "%q", plan.gaps)
			require.Contains(t, strings.Join(plan.gaps, "\n"), test.expectedLegacyGap)
		})
	}
}

func TestEveryLostOrCorruptObjectIsAGapOrHarmless(t *testing.T) {
	cluster := buildTwoCollections(t, feature.Version2)
	expected, err := cluster.getObjects().inspect(t, Config{})
	require.NoError(t, err)
	require.Empty(t, slices.Concat(expected.gaps, expected.warnings))
	for key, data := range cluster.getObjects() {
		flipped := bytes.Clone(data)
		flipped[len(data)/2] ^= 1
		for _, corrupt := range [][]byte{nil, {}, data[:len(data)/2], flipped} {
			objects := cluster.getObjects()
			if objects[key] = corrupt; corrupt == nil {
				delete(objects, key)
			}
			plan, err := objects.inspect(t, Config{})
			if err != nil || len(plan.gaps) > 0 {
				continue
			}
			require.Len(t, plan.collections, 2, key)
			for index, collection := range plan.collections {
				require.Equal(t, expected.collections[index].segments, collection.segments, key)
			}
		}
	}
}

func TestUpgradedStoreRequiresRecords(t *testing.T) {
	cluster := buildTwoCollections(t, feature.Version1)
	firstTime := cluster.getTime()
	cluster.flushCollection(1, 0)
	for _, objects := range cluster.states[firstTime:] {
		plan, err := objects.inspect(t, Config{})
		require.NoError(t, err)
		require.Empty(t, plan.gaps)
	}
	for _, deletedKeys := range [][]string{{"catalog/", "checkpoints/"}, {"cluster-v2.json", "checkpoints/"}, {"0000000000000002/0001/seal-000000000100"}} {
		plan, err := cluster.getObjects().deleteKeys(t, deletedKeys...).inspect(t, Config{})
		require.NoError(t, err)
		require.NotEmpty(t, plan.gaps, "without %q", deletedKeys)
	}
}

func TestEmptyShardsOfASmallLegacyCollectionAreNoGap(t *testing.T) {
	cluster := newModelCluster(t, feature.Version1)
	cluster.sealRows(shard.ID{Collection: cluster.createCollection("a")}, 10)
	plan, err := cluster.getObjects().inspect(t, Config{})
	require.NoError(t, err)
	require.Empty(t, plan.gaps)
	require.Contains(t, plan.warnings[1], "1 of 2 shards have no objects")

	require.InEpsilon(t, 2.0/1024, boundEmptyShardProbability(2, 1, 10), 1e-9)
	// 300 keys are expected to miss 79 of 256 shards.
	require.Greater(t, boundEmptyShardProbability(256, 100, 300), minEmptyShardProbability)
}

func TestSelectionIgnoresOtherCollectionsAndFindsDroppedOnes(t *testing.T) {
	cluster := buildTwoCollections(t, feature.Version2)
	requireSelection := func(objects objectMap, name string, expectedIDs ...uint64) {
		plan, err := objects.inspect(t, Config{Collection: name})
		require.NoError(t, err)
		require.Empty(t, plan.gaps)
		var ids []uint64
		for _, collection := range plan.collections {
			ids = append(ids, collection.schema.ID)
		}
		require.Equal(t, expectedIDs, ids)
	}
	requireSelection(cluster.getObjects().deleteKeys(t, "/0000000000000001/"), "b", 2)
	_, err := cluster.getObjects().inspect(t, Config{Collection: "c"})
	require.ErrorContains(t, err, `--collection is "c", but the source has only these collections: [a, b]`)

	cluster.unlistCollection(1)
	requireSelection(cluster.getObjects(), "", 2)
	requireSelection(cluster.getObjects(), "a", 1)
	successorID := cluster.createCollection("a")
	requireSelection(cluster.getObjects(), "", successorID, 2)
	cluster.flushCollection(successorID, 0)
	requireSelection(cluster.getObjects(), "a", successorID)
}

func TestCorruptIdentityDoesNotPreventARestore(t *testing.T) {
	objects := buildTwoCollections(t, feature.Latest).getObjects()
	objects["cluster.json"] = []byte("{")
	plan, err := objects.inspect(t, Config{})
	require.NoError(t, err)
	require.Empty(t, plan.gaps)
	require.Len(t, plan.collections, 2)

	plan, err = objects.deleteKeys(t, "catalog/", "checkpoints/").inspect(t, Config{})
	require.NoError(t, err)
	require.NotEmpty(t, plan.gaps)
}

// Segments of an unknown type do not open. Reported as gaps, they would let --accept-data-loss restore an empty collection.
func TestVectorTypeOfALaterReleaseIsNoGap(t *testing.T) {
	cluster := buildTwoCollections(t, feature.Latest)
	later := cluster.collections[1].CloneVT()
	later.VectorType = metapb.VectorType(len(metapb.VectorType_name))
	require.NoError(t, cluster.Delete(t.Context(), bucket.GetSchemaKey(later.Id)))
	require.NoError(t, bucket.WriteSchema(t.Context(), cluster, later, 1))
	_, err := cluster.getObjects().inspect(t, Config{AcceptDataLoss: true})
	require.ErrorContains(t, err, "use the release that wrote the source")

	plan, err := cluster.getObjects().inspect(t, Config{Collection: "b"})
	require.NoError(t, err)
	require.Empty(t, plan.gaps)
}
