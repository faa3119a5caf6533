package querynode

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

func TestEveryReadOfAnUnreadableFileFailsAndReloadsItsShard(t *testing.T) {
	f := newFixture(t)
	f.config.ScrubInterval = time.Hour
	f.startNode()
	for index := range 20 {
		f.insertRow(makeKey(0, index), float32(index))
	}
	f.deleteRow(makeKey(0, 0))
	f.sealShard(0)
	f.waitForHandoff(0)
	path, key := f.listCacheFiles()[0], makeKey(0, 3)
	f.insertRow(makeKey(1, 0), 100)
	f.sealShard(1)
	f.waitForHandoff(1)
	requireUnavailable := func(_ any, err error) { require.Equal(t, codes.Unavailable, status.Code(err), err) }
	ctx, selection := t.Context(), f.selectHeads(testTimeout)
	keyFilter, err := filter.Compile(fmt.Sprintf("key == %q", key))
	require.NoError(t, err)
	require.NoError(t, f.node.getAssignment()[f.schema.Id].indexes.terms.WaitForBuild(ctx, keyFilter.GetSelector()))
	reads := []func(){
		func() {
			requireUnavailable(f.node.Search(ctx, &querypb.SearchRequest{Selection: selection, Vector: makeVector(3), TopK: 1}))
		},
		func() {
			requireUnavailable(f.node.Search(ctx, &querypb.SearchRequest{Selection: selection, Vector: makeVector(3), TopK: 1, GroupBy: "name"}))
		},
		func() {
			requireUnavailable(f.node.Count(ctx, &querypb.CountRequest{Selection: selection, Filter: `key.contains("")`}))
		},
		func() { requireUnavailable(f.node.Scan(ctx, &querypb.ScanRequest{Selection: selection, Limit: 10})) },
		func() {
			requireUnavailable(f.node.Scan(ctx, &querypb.ScanRequest{Selection: selection, Limit: 10, Filter: `key.endsWith("a")`}))
		},
		func() {
			requireUnavailable(f.node.Scan(ctx, &querypb.ScanRequest{Selection: selection, Limit: 10, Filter: keyFilter.GetExpression()}))
		},
		func() {
			request := &querypb.ReadChangesRequest{Selection: selection, StartPositions: make([]uint64, len(selection.Shards)), SpareCount: 10}
			request.Limits = make([]uint32, len(selection.Shards))
			requireUnavailable(f.node.ReadChanges(ctx, request))
		},
		func() {
			requireUnavailable(f.node.LocateKey(ctx, &querypb.LocateKeyRequest{CollectionId: f.schema.Id, Key: makeKey(0, 0)}))
		},
		func() {
			first := selection.CloneVT()
			first.Shards, first.MinimumPositions = first.Shards[:1], first.MinimumPositions[:1]
			requireUnavailable(nil, f.node.ExportShard(&querypb.ExportShardRequest{Selection: first}, discardingExportStream{}))
		},
		func() {
			response, err := f.node.Get(ctx, &querypb.GetRequest{Selection: selection, Keys: []string{key}})
			require.NoError(t, err)
			require.False(t, slices.Contains(response.Coverage.Shards, 0))
		},
		func() { f.insertRow(key, 200) },
	}
	for index, read := range reads {
		f.requireCurrentRows()
		require.NoError(t, os.Truncate(path, 0))
		f.waitForIncrease(f.node.metrics.rebuilds, 1, read)
		require.EqualValues(t, index+1, testutil.ToFloat64(f.node.metrics.corruptFiles), "the other shard is intact")
	}
	f.requireCurrentRows()
}
