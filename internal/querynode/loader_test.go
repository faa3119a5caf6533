package querynode

import (
	"bytes"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func TestSearchesAreExactDuringHandoffs(t *testing.T) {
	f := newFixture(t).startNode()
	for round := range 40 {
		for index := range 50 {
			f.insertRow(makeKey(0, (7*round+index)%80), float32(round))
		}
		f.deleteRow(makeKey(0, round))
		f.sealShard(0)
		if round%4 == 3 {
			f.compactShard(0)
		}
		for range 5 {
			f.requireCurrentRows()
		}
	}
	f.waitForHandoff(0)
	f.waitUntil("growing memory is released", func() bool { return f.node.memory.getGrowingBytes() == 0 })
	require.Len(t, f.listCacheFiles(), 1)
}

func TestTruncationRebuildsShard(t *testing.T) {
	f := newFixture(t).startNode()
	f.insertRow(makeKey(0, 0), 1)
	f.insertRow(makeKey(0, 1), 2)
	f.requireCurrentRows()

	f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = true })
	f.deleteRow(makeKey(0, 0))
	f.insertRow(makeKey(0, 2), 3)
	f.sealShard(0)
	f.compactShard(0)
	f.insertRow(makeKey(0, 1), 4)
	f.log.updateShard(0, func(s *fakeShardLog) { s.truncatedPosition, s.isDeliveryStopped = f.manifests[0].Checkpoint, false })
	f.requireCurrentRows()
	require.EqualValues(t, 1, testutil.ToFloat64(f.node.metrics.rebuilds))
}

func TestCorruptSegmentIsNeverInstalled(t *testing.T) {
	f := newFixture(t).startNode()
	f.insertRow(makeKey(0, 0), 1)
	f.insertRow(makeKey(1, 1), 2)
	f.requireCurrentRows()
	seal := f.uploadSeal(0)
	flipBit := func() {
		key := seal.GetObjectKey(f.log.shards[0].ShardID)
		data, err := objectstore.ReadAll(t.Context(), f.objects, key)
		require.NoError(t, err)
		data[len(data)/2] ^= 1
		require.NoError(t, f.objects.Delete(t.Context(), key))
		require.NoError(t, objectstore.CreateFromBytes(t.Context(), f.objects, key, data))
	}
	flipBit()
	f.commitManifest(0, f.manifests[0].AppendSeal(seal))
	f.waitUntil("the load fails", func() bool { return testutil.ToFloat64(f.node.metrics.loadFailures) > 0 })
	f.sealShard(1)
	f.waitForHandoff(1)
	f.requireCurrentRows()
	require.EqualValues(t, 1, f.getShard(0).getStatistics().GrowingRowCount)

	flipBit()
	f.waitForHandoff(0)
	f.requireCurrentRows()
}

func TestReencodedSealsNeedNoDownload(t *testing.T) {
	f := newFixture(t)
	f.config.SealSource = sealSourceReencode
	f.faults.SetRules(faults.Rule{Point: objectstore.FaultGet, Action: faults.Fail})
	f.insertRow(makeKey(0, 0), 1)
	f.deleteRow(makeKey(0, 1))
	f.startNode().requireCurrentRows()
	f.sealShard(0)
	f.waitForHandoff(0)
	f.requireCurrentRows()

	// Another encoder would produce another checksum.
	f.insertRow(makeKey(1, 0), 1)
	f.requireCurrentRows()
	seal := f.uploadSeal(1)
	seal.Checksum++
	f.commitManifest(1, f.manifests[1].AppendSeal(seal))
	f.waitUntil("the node tries to download the seal", func() bool {
		return strings.Contains(f.getShardStatus(1).LoadError, faults.ErrInjected.Error())
	})
	require.EqualValues(t, 1, testutil.ToFloat64(f.node.metrics.reencodedSeals))
}

func TestMergesAreRepeatedFromCachedInputs(t *testing.T) {
	f := newFixture(t)
	f.config.SealSource = sealSourceReencode
	f.startNode()
	const mergeCount = 5
	for round := range mergeCount {
		for index := range 50 {
			f.insertRow(makeKey(0, (7*round+index)%60), float32(round))
		}
		f.deleteRow(makeKey(0, round))
		f.requireCurrentRows()
		// The node may skip the seal's manifest, and then merges growing rows.
		f.sealShard(0)
		f.compactShard(0)
		f.waitForHandoff(0)
		f.requireCurrentRows()
	}
	require.EqualValues(t, mergeCount, testutil.ToFloat64(f.node.metrics.reencodedMerges))
	require.Len(t, f.listCacheFiles(), 1)

	// A corrupt vector of an input makes the checksum differ, so the node downloads the output.
	cached, err := os.OpenFile(f.listCacheFiles()[0], os.O_RDWR, 0)
	require.NoError(t, err)
	defer cached.Close()
	data, err := io.ReadAll(cached)
	require.NoError(t, err)
	log := f.log.shards[0]
	_, err = cached.WriteAt([]byte{0x55}, int64(bytes.Index(data, log.GetRow(log.Head()-1).Vector)))
	require.NoError(t, err)
	f.compactShard(0)
	f.waitForHandoff(0)
	f.requireCurrentRows()
	require.EqualValues(t, mergeCount, testutil.ToFloat64(f.node.metrics.reencodedMerges))
}

func TestRestartReusesOnlyIntactCacheFiles(t *testing.T) {
	f := newFixture(t).startNode()
	f.insertRow(makeKey(0, 0), 1)
	f.sealShard(0)
	f.waitForHandoff(0)
	f.stopNode()
	f.faults.SetRules(faults.Rule{Point: objectstore.FaultGet, Action: faults.Fail})
	f.startNode().requireCurrentRows()
	f.faults.SetRules()

	path := f.listCacheFiles()[0]
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	segmentSize := int(f.manifests[0].Segments[0].Size)
	withWrongCodes := slices.Concat(data[:segmentSize], bytes.Repeat([]byte{0x7e}, len(data)-segmentSize))
	data[segmentSize/2] ^= 1
	for _, corruptData := range [][]byte{withWrongCodes, data, data[:100], nil} {
		f.stopNode()
		require.NoError(t, os.WriteFile(path, corruptData, 0o600))
		f.startNode().requireCurrentRows()
	}
}

func TestNodeFollowsPlacementAndDrop(t *testing.T) {
	f := newFixture(t)
	serving, loading := &metapb.ShardPlacement{QueryNodes: []string{testNodeName}}, &metapb.ShardPlacement{LoadingQueryNodes: []string{testNodeName}}
	f.placeShards(serving, loading)
	for shardIndex := range uint32(testShardCount) {
		f.insertRow(makeKey(shardIndex, 0), 1)
		f.sealShard(shardIndex)
	}
	f.startNode().requireCurrentRows()
	f.waitUntil("only the serving shard is reported to admission control", func() bool {
		f.log.mutex.Lock()
		defer f.log.mutex.Unlock()
		return f.log.shards[0].isReportedServing && !f.log.shards[1].isReportedServing
	})

	f.placeShards(serving, &metapb.ShardPlacement{})
	f.waitUntil("the moved shard's files are deleted", func() bool { return len(f.listCacheFiles()) == 1 })
	require.Equal(t, []uint32{0}, f.getCoveredShards(f.selectHeads(testTimeout)))

	f.insertRow(makeKey(0, 1), 1)
	require.NoError(t, f.meta.PurgeCollection(t.Context(), f.schema.Name, f.schema.Id))
	f.waitUntil("the dropped collection's files are deleted", func() bool { return len(f.listCacheFiles()) == 0 })
	require.Zero(t, f.node.memory.getGrowingBytes())
}
