package test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestGatewayWithoutMetaNodesGivesNoOutdatedCatalogAnswer(t *testing.T) {
	t.Parallel()
	c := harness.StartCluster(t, devcluster.Config{MetaNodeCount: 1, GatewayCount: 2})
	ctx, partitioned, connected := harness.NewContext(t), connectStub(t, c), c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[1:]})
	known := createSmallCollection(t, connected, "known", 1)
	createSmallCollection(t, connected, "recreated", 1)
	createSmallCollection(t, connected, "former", 1)
	session := c.NewClient(client.Config{Addresses: c.GetGRPCAddresses()[:1]})
	setAlias(t, connected, "reused", "former")
	insertRows(t, session, "reused", client.Row{Key: "a", Vector: []float32{1}})
	require.NoError(t, connected.DeleteAlias(ctx, "reused"))
	createSmallCollection(t, connected, "reused", 1)
	setAlias(t, connected, "switched", "known")
	setAlias(t, connected, "deleted", "known")

	createSmallCollection(t, connected, "indexed", 1)
	createTextIndex := func() {
		_, err := connected.CreateTextIndex(ctx, "indexed", client.TextIndexOptions{Attributes: []string{"title"}})
		require.NoError(t, err)
	}
	createTextIndex()
	_, indexErr := connected.CreateIndex(ctx, "indexed", client.IndexOptions{})
	require.NoError(t, indexErr)
	textCount := &veclogv1.CountRequest{Collection: "indexed", Text: "photo"}
	harness.WaitUntil(t, "gateway-0 has the ready text index", func() bool {
		index, err := partitioned.DescribeTextIndex(ctx, &veclogv1.DescribeTextIndexRequest{Collection: "indexed"})
		return err == nil && index.State == "ready"
	})

	c.PartitionNodes("gateway-0", "meta")
	require.NoError(t, errors.Join(connected.DropIndex(ctx, "indexed"), connected.DropTextIndex(ctx, "indexed")))
	createTextIndex()
	harness.WaitUntil(t, "the query nodes have dropped the first text index", func() bool {
		_, err := partitioned.Count(ctx, textCount)
		return err != nil
	})
	createSmallCollection(t, connected, "new", 1)
	setAlias(t, connected, "switched", "new")
	require.NoError(t, connected.DeleteAlias(ctx, "deleted"))
	require.NoError(t, connected.DropCollection(ctx, "recreated"))
	createSmallCollection(t, connected, "recreated", 2)
	written := insertRows(t, connected, "recreated", client.Row{Key: "a", Vector: []float32{1, 0}}, client.Row{Key: "b", Vector: []float32{2, 0}})
	page, err := connected.Scan(ctx, "recreated", client.ScanQuery{Limit: 1})
	require.NoError(t, err)
	_, err = connected.CreateIndex(ctx, "known", client.IndexOptions{})
	require.NoError(t, err)

	successorInsert := &veclogv1.InsertRequest{Collection: "recreated", Rows: []*veclogv1.Row{{Key: "c", Vector: []float32{1, 0}}}}
	encodedInsert, err := successorInsert.MarshalVT()
	require.NoError(t, err)

	var calls sync.WaitGroup
	for name, call := range map[string]func(context.Context) (any, error){
		"describe a switched alias": func(ctx context.Context) (any, error) {
			return partitioned.DescribeCollection(ctx, &veclogv1.DescribeCollectionRequest{Name: "switched"})
		},
		"describe a new collection": func(ctx context.Context) (any, error) {
			return partitioned.DescribeCollection(ctx, &veclogv1.DescribeCollectionRequest{Name: "new"})
		},
		"describe a recreated collection": func(ctx context.Context) (any, error) {
			return partitioned.DescribeCollection(ctx, &veclogv1.DescribeCollectionRequest{Name: "recreated"})
		},
		"describe a new index": func(ctx context.Context) (any, error) {
			return partitioned.DescribeIndex(ctx, &veclogv1.DescribeIndexRequest{Collection: "known"})
		},
		"text of a replaced text index": func(ctx context.Context) (any, error) { return partitioned.Count(ctx, textCount) },
		"offset after a drop of the index": func(ctx context.Context) (any, error) {
			return partitioned.Search(ctx, &veclogv1.SearchRequest{Collection: "indexed", Vector: []float32{1}, Offset: 1})
		},
		"list collections": func(ctx context.Context) (any, error) {
			return partitioned.ListCollections(ctx, &veclogv1.ListCollectionsRequest{})
		},
		"list aliases": func(ctx context.Context) (any, error) {
			return partitioned.ListAliases(ctx, &veclogv1.ListAliasesRequest{})
		},
		"list snapshots": func(ctx context.Context) (any, error) {
			return partitioned.ListSnapshots(ctx, &veclogv1.ListSnapshotsRequest{})
		},
		"token of a recreated collection": func(ctx context.Context) (any, error) {
			return partitioned.Count(ctx, &veclogv1.CountRequest{Collection: "recreated", Positions: []string{written.Position}})
		},
		"cursor of a recreated collection": func(ctx context.Context) (any, error) {
			return partitioned.Scan(ctx, &veclogv1.ScanRequest{Collection: "recreated", Cursor: page.NextCursor})
		},
		"search with the schema of a recreated collection": func(ctx context.Context) (any, error) {
			return partitioned.Search(ctx, &veclogv1.SearchRequest{Collection: "recreated", Vector: []float32{1, 0}})
		},
		"insert with the schema of a recreated collection": func(ctx context.Context) (any, error) {
			return partitioned.Insert(ctx, successorInsert)
		},
		"streamed insert with the schema of a recreated collection": func(ctx context.Context) (any, error) {
			stream, err := partitioned.WriteStream(ctx)
			if err == nil {
				err = stream.Send(&veclogv1.WriteStreamRequest{Writes: []*veclogv1.StreamedWrite{{InsertRequest: encodedInsert}}})
			}
			var response *veclogv1.WriteStreamResponse
			for err == nil && len(response.GetResults()) == 0 {
				response, err = stream.Recv()
			}
			if err != nil {
				return nil, err
			}
			return response, status.Error(codes.Code(response.Results[0].Code), "")
		},
		"expected_id through a deleted alias": func(ctx context.Context) (any, error) {
			return partitioned.Delete(ctx, &veclogv1.DeleteRequest{Collection: "deleted", ExpectedId: known.ID, Keys: []string{"a"}})
		},
	} {
		calls.Go(func() {
			response, err := call(harness.NewContext(t))
			assert.Equal(t, codes.Unavailable, status.Code(err), "%s: response %v, error %v", name, response, err)
		})
	}
	calls.Wait()

	// The session holds the token of another collection under this name.
	require.Empty(t, getRows(t, session, "reused", "a"))
	described, err := session.DescribeCollection(harness.NewContext(t), "known")
	require.NoError(t, err)
	require.Equal(t, known.ID, described.ID)

	_, err = partitioned.Search(harness.NewContext(t), &veclogv1.SearchRequest{Collection: "known", Vector: []float32{1, 0}})
	require.Equal(t, codes.InvalidArgument, status.Code(err), "%v", err)
}
