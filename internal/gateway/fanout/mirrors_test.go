package fanout

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
)

func getRemoteLocality(string) locality { return locality{} }

func isAlwaysNeeded(*mirrorSet) bool { return true }

func TestOnlySearchesOfServedPositionsSetNoWait(t *testing.T) {
	route := &ReadRoute{Collection: backend.NewCollection(&metapb.Collection{ShardCount: 2}), tokenPositions: []uint64{0, 5}}
	require.False(t, route.requiresOnlyServedPositions())
	route.AdvanceServedPosition(1, 5)
	require.True(t, route.requiresOnlyServedPositions())
	route.isStrong = true
	require.False(t, route.requiresOnlyServedPositions())
}

func TestChooseMirrorsScansFewShards(t *testing.T) {
	// Each word is a shard, and each letter one of its replicas.
	for placement, expectedShardCount := range map[string]int{"ab ba cd cd": 4, "ab ac": 2, "ab bc ca": 4, "abc cba def": 3} {
		var replicas [][]string
		for word := range strings.FieldsSeq(placement) {
			replicas = append(replicas, strings.Split(word, ""))
		}
		for range 100 {
			nodes := map[*mirrorNode]bool{}
			for _, node := range chooseMirrors(buildMirrorSets(replicas, getRemoteLocality), isAlwaysNeeded, nil, &nodeLoads{}, time.Time{}) {
				nodes[node] = true
			}
			scannedShardCount := 0
			for node := range nodes {
				scannedShardCount += node.shardCount
			}
			require.Equal(t, expectedShardCount, scannedShardCount, placement)
		}
	}
}

func TestShardBetweenTwoMirrorPairsAddsNoCall(t *testing.T) {
	sets, loads := buildMirrorSets([][]string{{"a", "b"}, {"a", "b"}, {"c", "d"}, {"c", "d"}, {"a", "c"}}, getRemoteLocality), &nodeLoads{}
	// By their own pairs' shards, b and d would be chosen, and neither holds the last shard.
	loads.getLoad("a").callCount.Store(64)
	loads.getLoad("c").callCount.Store(16)
	var names []string
	for _, node := range chooseMirrors(sets, isAlwaysNeeded, nil, loads, time.Time{}) {
		names = append(names, node.name)
	}
	require.Equal(t, []string{"b", "c", "c"}, names)
}

func TestChosenMirrorHoldsShardAndIsNotSuspected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeNames := rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"a", "b", "c", "d", "e"}), 0, 3, rapid.ID)
		replicas, suspects := rapid.SliceOfN(nodeNames, 1, 20).Draw(t, "replicas"), nodeNames.Draw(t, "suspects")
		sets := buildMirrorSets(replicas, getRemoteLocality)
		var shards []uint32
		for setIndex, node := range chooseMirrors(sets, isAlwaysNeeded, suspects, &nodeLoads{}, time.Time{}) {
			for _, shardIndex := range sets[setIndex].shards {
				shards = append(shards, shardIndex)
				require.Equal(t, len(replicas[shardIndex]) == 0, node == nil)
				if node != nil {
					require.Contains(t, replicas[shardIndex], node.name)
				}
				if node != nil && slices.Contains(suspects, node.name) {
					require.Subset(t, suspects, replicas[shardIndex])
				}
			}
		}
		require.ElementsMatch(t, backend.ListIndexes(len(replicas)), shards)
	})
}

func TestLocalMirrorIsChosenUntilItIsBusier(t *testing.T) {
	sets, loads := buildMirrorSets([][]string{{"a", "b"}}, func(nodeName string) locality { return locality{isOnSameMachine: nodeName == "b"} }), &nodeLoads{}
	for callCount, expected := range map[int32]string{0: "b", 4: "a"} {
		loads.getLoad("b").callCount.Store(callCount)
		for range 100 {
			require.Equal(t, expected, chooseMirrors(sets, isAlwaysNeeded, nil, loads, time.Time{})[0].name)
		}
	}
}
