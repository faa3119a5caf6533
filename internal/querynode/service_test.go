package querynode

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func TestReadsSeeOnlyLatestWrites(t *testing.T) {
	f := newFixture(t).startNode()
	movedKey, deletedKey, otherKey := makeKey(0, 0), makeKey(0, 1), makeKey(1, 2)
	f.insertRow(movedKey, 1)
	f.insertRow(deletedKey, 2)
	f.insertRow(otherKey, 3)
	f.sealShard(0)
	f.waitForHandoff(0)
	f.insertRow(movedKey, 100)
	f.deleteRow(deletedKey)
	selection := f.selectHeads(testTimeout)

	for _, request := range []*querypb.SearchRequest{{TopK: 1}, {TopK: 10, MaxDistance: new(float32(9))}} {
		request.Selection, request.Vector = selection, makeVector(0)
		response, err := f.node.Search(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, response.Hits, 1)
		require.Equal(t, otherKey, response.Hits[0].Key)
	}
	getResponse, err := f.node.Get(t.Context(), &querypb.GetRequest{Selection: selection, Keys: []string{deletedKey, movedKey, "absent"}})
	require.NoError(t, err)
	require.Len(t, getResponse.Rows, 1)
	require.Equal(t, makeVector(100), getResponse.Rows[0].Vector)
	countResponse, err := f.node.Count(t.Context(), &querypb.CountRequest{Selection: selection})
	require.NoError(t, err)
	require.EqualValues(t, 2, countResponse.RowCount)
}

func TestExactSearchFiltersByEitherNameOfTheKey(t *testing.T) {
	f := newFixture(t).startNode()
	f.insertRow(makeKey(0, 0), 0)
	f.insertRow(makeKey(0, 1), 1)
	for _, variable := range []string{"key", ".key"} {
		request := &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Vector: makeVector(0), TopK: 1, Filter: fmt.Sprintf("%s != %q", variable, makeKey(0, 0))}
		response, err := f.node.Search(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, makeKey(0, 1), response.Hits[0].Key, request.Filter)
	}
}

func TestFilterAppliesBeforeTopK(t *testing.T) {
	f := newFixture(t).startNode()
	for width := range 20 {
		fields, err := structpb.NewStruct(map[string]any{"width": width, "tags": slices.Repeat([]any{"tag"}, 1000)})
		require.NoError(t, err)
		encoded, err := attributes.Encode(attributes.Object{Values: fields})
		require.NoError(t, err)
		f.appendRow(record.Row{Key: []byte(makeKey(0, width)), Vector: vector.AsBytes(makeVector(float32(width))), Attributes: encoded})
		if width == 10 {
			f.sealShard(0)
			f.waitForHandoff(0)
		}
	}
	request := &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Vector: makeVector(0), TopK: 2, Filter: "attributes.width >= 10"}
	response, err := f.node.Search(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []string{makeKey(0, 10), makeKey(0, 11)}, []string{response.Hits[0].Key, response.Hits[1].Key})

	request.Filter = "attributes.tags.all(a, attributes.tags.all(b, a == b))"
	_, err = f.node.Search(t.Context(), request)
	require.Equal(t, codes.InvalidArgument, status.Code(err), "a filter over its cost limit must not return partial hits")
}

func TestReadWaitsForMinimumPosition(t *testing.T) {
	f := newFixture(t).startNode()
	f.requireCurrentRows()
	f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = true })
	f.insertRow(makeKey(0, 0), 1)
	require.NotContains(t, f.getCoveredShards(f.selectHeads(10*time.Millisecond)), uint32(0))
	time.AfterFunc(20*time.Millisecond, func() { f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = false }) })
	f.requireCurrentRows()
}

func TestNoWaitReadCoversAllShardsOrNone(t *testing.T) {
	f := newFixture(t)
	f.insertRow(makeKey(0, 0), 1)
	f.startNode().requireCurrentRows()
	selection := f.selectHeads(time.Hour)
	selection.NoWait = true
	f.waitUntil("both shards are fresh", func() bool { return len(f.getCoveredShards(selection)) == testShardCount })
	selection.MinimumPositions[1]++
	require.Empty(t, f.getCoveredShards(selection))
}

func TestShardWithoutFreshnessProofIsNotCovered(t *testing.T) {
	for name, setFault := range map[string]func(*fakeShardLog, bool){
		"no confirmed head": func(s *fakeShardLog, isActive bool) { s.isLeaderAbsent = isActive },
		"head not applied":  func(s *fakeShardLog, isActive bool) { s.isDeliveryStopped = isActive },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t).startNode()
			f.requireCurrentRows()
			f.log.updateShard(0, func(s *fakeShardLog) { setFault(s, true) })
			f.insertRow(makeKey(0, 0), 1)
			time.Sleep(maxStaleness)

			selection := f.selectHeads(200 * time.Millisecond)
			clear(selection.MinimumPositions)
			require.NotContains(t, f.getCoveredShards(selection), uint32(0))
			f.waitUntil("the other shard is covered", func() bool { return len(f.getCoveredShards(selection)) == 1 })
			f.log.updateShard(0, func(s *fakeShardLog) { setFault(s, false) })
			f.requireCurrentRows()
		})
	}
}

func TestReadDoesNotWaitForAShardThatIsFarBehind(t *testing.T) {
	f := newFixture(t).startNode()
	f.requireCurrentRows()
	f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = true })
	f.insertRow(makeKey(0, 0), 1)
	f.suspendedTime.Add(int64(2 * time.Hour))
	require.NotContains(t, f.getCoveredShards(f.selectHeads(time.Hour)), uint32(0))
}

func TestReadWaitsForAShardThatIsBehindByLessThanTheWaitTimeout(t *testing.T) {
	f := newFixture(t).startNode()
	f.requireCurrentRows()
	f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = true })
	f.insertRow(makeKey(0, 0), 1)
	f.suspendedTime.Add(int64(time.Minute))
	coveredShards := make(chan []uint32, 1)
	go func() {
		response, _ := f.node.Count(t.Context(), &querypb.CountRequest{Selection: f.selectHeads(time.Hour)})
		coveredShards <- response.GetCoverage().GetShards()
	}()
	served := f.getShard(0)
	f.waitUntil("the read waits or has returned", func() bool {
		served.mutex.Lock()
		defer served.mutex.Unlock()
		return served.progressed != nil || len(coveredShards) > 0
	})
	f.log.updateShard(0, func(s *fakeShardLog) { s.isDeliveryStopped = false })
	require.Equal(t, []uint32{0, 1}, <-coveredShards)
}

func TestInvalidSearchesAreRefused(t *testing.T) {
	f := newFixture(t).startNode()
	for expectedMessage, modify := range map[string]func(*querypb.SearchRequest){
		"top_k is 0":          func(r *querypb.SearchRequest) { r.TopK = 0 },
		"vector":              func(r *querypb.SearchRequest) { r.Vector = r.Vector[1:] },
		"shard 0 twice":       func(r *querypb.SearchRequest) { r.Selection.Shards[1] = 0 },
		"0 minimum_positions": func(r *querypb.SearchRequest) { r.Selection.MinimumPositions = nil },
	} {
		request := &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Vector: makeVector(0), TopK: 1}
		modify(request)
		_, err := f.node.Search(t.Context(), request)
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, expectedMessage)
	}
	require.Empty(t, f.getCoveredShards(nil))
	require.Empty(t, f.getCoveredShards(&querypb.Selection{CollectionId: f.schema.Id, Shards: []uint32{99}, MinimumPositions: []uint64{0}}))
}

func TestReadsOverLimitAreRefused(t *testing.T) {
	f := newFixture(t)
	f.config.MaxPendingReads = 1
	f.startNode()
	request := &querypb.CountRequest{Selection: f.selectHeads(testTimeout)}
	request.Selection.MinimumPositions[0] = 1
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _, _ = f.node.Count(ctx, request) }()
	f.waitUntil("the first read waits", func() bool { return f.node.pendingReadCount.Load() == 1 })

	_, err := f.node.Count(t.Context(), request)
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	cancel()
	f.waitUntil("the first read ends", func() bool { return f.node.pendingReadCount.Load() == 0 })
	f.requireCurrentRows()
}

// A gateway may know of a new collection, or of a moved shard, before the node does.
func TestReadsOfAnUnassignedCollectionCoverNoShard(t *testing.T) {
	f := newFixture(t).startNode()
	selection := f.selectHeads(testTimeout)
	selection.CollectionId++
	requireNoCoverage := func(response interface{ GetCoverage() *querypb.Coverage }, err error) {
		require.NoError(t, err)
		require.Empty(t, response.GetCoverage().Shards)
	}
	requireNoCoverage(f.node.Scan(t.Context(), &querypb.ScanRequest{Selection: selection}))
	requireNoCoverage(f.node.Search(t.Context(), &querypb.SearchRequest{Selection: selection, Vector: makeVector(0), TopK: 1}))
	requireNoCoverage(f.node.Get(t.Context(), &querypb.GetRequest{Selection: selection, Keys: []string{"a"}}))
	requireNoCoverage(f.node.Count(t.Context(), &querypb.CountRequest{Selection: selection, Filter: "true"}))
}
