package querynode

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/manifest"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

func (f *fixture) getShardStatus(shardIndex uint32) *querypb.ShardStatus {
	response, err := f.node.GetStatus(f.t.Context(), &querypb.GetStatusRequest{})
	require.NoError(f.t, err)
	return response.Shards[shardIndex]
}

func (f *fixture) locateKey(key string) *querypb.LocateKeyResponse {
	response, err := f.node.LocateKey(f.t.Context(), &querypb.LocateKeyRequest{CollectionId: f.schema.Id, Key: key})
	require.NoError(f.t, err)
	return response
}

func TestStatusReportsLoadProgressAndKeyLocation(t *testing.T) {
	f := newFixture(t)
	f.insertRow(makeKey(0, 0), 1)
	f.sealShard(0)
	f.insertRow(makeKey(0, 1), 1)
	f.faults.SetRules(faults.Rule{Point: objectstore.FaultGet, Action: faults.Fail})
	f.startNode().waitUntil("the load error is reported", func() bool { return f.getShardStatus(0).LoadError != "" })
	require.False(t, f.getShardStatus(0).IsFresh)
	f.waitUntil("a failed load does not block the start", f.isReady.Load)
	require.ErrorIs(t, f.node.checkShardsLoaded(t.Context()), node.ErrLoadFailed)

	f.faults.SetRules()
	f.waitUntil("the shard is fresh", func() bool { return f.getShardStatus(0).IsFresh })
	sealed, growing := f.locateKey(makeKey(0, 0)), f.locateKey(makeKey(0, 1))
	require.Empty(t, sealed.Status.LoadError)
	require.Equal(t, []uint64{1, 2, 2}, []uint64{sealed.Status.Checkpoint, sealed.Status.Applied, sealed.Status.Head})
	require.Equal(t, []uint64{1, 2, 0}, []uint64{sealed.Position, growing.Position, f.locateKey(makeKey(0, 2)).Position})
	require.Equal(t, f.manifests[0].Segments[0].GetObjectKey(f.log.shards[0].ShardID), sealed.SegmentKey)
	require.Empty(t, growing.SegmentKey)
}

func TestNodeIsNotReadyWhileShardLoads(t *testing.T) {
	f := newFixture(t)
	f.insertRow(makeKey(0, 0), 1)
	f.sealShard(0)
	f.faults.SetRules(faults.Rule{Point: objectstore.FaultGet, Action: faults.Hang})
	f.startNode().waitUntil("the other shard is fresh", func() bool { return f.getShardStatus(1).IsFresh })
	require.False(t, f.isReady.Load())
	f.faults.SetRules()
	f.waitUntil("the node is ready", f.isReady.Load)
}

// slowMetadataStore takes longer than manifestReadTimeout for each manifest read.
type slowMetadataStore struct{ metadataStore }

func (s slowMetadataStore) GetManifest(ctx context.Context, id shard.ID) (manifest.Manifest, error) {
	if err := wait.Sleep(ctx, manifestReadTimeout+100*time.Millisecond); err != nil {
		return manifest.Manifest{}, err
	}
	return s.metadataStore.GetManifest(ctx, id)
}

func TestSlowMetadataDelaysTheFirstLoadAndReadiness(t *testing.T) {
	f := newFixture(t)
	f.metadataStore = slowMetadataStore{f.metadataStore}
	f.insertRow(makeKey(0, 0), 1)
	f.sealShard(0)
	f.startNode().waitUntil("the node is ready", f.isReady.Load)
	require.Zero(t, testutil.ToFloat64(f.node.metrics.loadFailures))
	require.EqualValues(t, 1, f.getShardStatus(0).Applied)
	f.requireCurrentRows()
}
