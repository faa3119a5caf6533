package querynode

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/searchstream"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

func getResponseLimit(selection *querypb.Selection) int {
	return min(cmp.Or(int(selection.GetReservedResponseSize()), limits.MaxMessageSize), limits.MaxMessageSize)
}

// checkResponseSize checks the bytes of a response's rows against the result of getResponseLimit.
func checkResponseSize(size, limit int) error {
	switch {
	case size > limits.MaxMessageSize:
		return status.Errorf(codes.InvalidArgument, "rows of at least %d bytes exceed the response limit of %d bytes; request fewer keys or a lower top_k", size, limits.MaxMessageSize)
	case size > limit:
		return status.Errorf(codes.OutOfRange, "rows of at least %d bytes exceed reserved_response_size %d", size, limit)
	default:
		return nil
	}
}

// convertCorruption makes the gateway repeat a read on another replica if err is replica.ErrCorrupt. It returns any other err unchanged.
func convertCorruption(err error) error {
	if errors.Is(err, replica.ErrCorrupt) {
		return status.Error(codes.Unavailable, err.Error())
	}
	return err
}

// admitRead counts a read against the queue limit. After a nil error the caller must call finishRead.
func (n *queryNode) admitRead() error {
	if n.pendingReadCount.Add(1) > int64(n.config.MaxPendingReads) {
		n.finishRead()
		n.metrics.refusedReads.Inc()
		return status.Errorf(codes.ResourceExhausted, "query node %s has reached --max-pending-reads=%d", n.name, n.config.MaxPendingReads)
	}
	return nil
}

func (n *queryNode) finishRead() { n.pendingReadCount.Add(-1) }

// Search implements querypb.QueryServer.
func (n *queryNode) Search(ctx context.Context, request *querypb.SearchRequest) (*querypb.SearchResponse, error) {
	return serveRead(ctx, n, request, n.answerSearch)
}

func (n *queryNode) answerSearch(ctx context.Context, request *querypb.SearchRequest) (*querypb.SearchResponse, error) {
	if err := n.admitRead(); err != nil {
		return nil, err
	}
	defer n.finishRead()
	if held := n.getAssignment()[request.Selection.GetCollectionId()]; held != nil && request.Selection.RequiresLists && !held.indexes.vectors.IsServing() {
		return newResponseWithoutLists(), nil
	}
	collection, shards, err := n.selectShards(ctx, request.Selection)
	if err != nil {
		return nil, err
	}
	if len(shards) == 0 {
		return &querypb.SearchResponse{Coverage: n.startCoverage(request.Selection, shards)}, nil
	}
	query, err := parseQuery(ctx, shards[0].space, request)
	if err != nil {
		return nil, convertRequestError(ctx, err)
	}
	defer query.filter.stopEvaluation()
	if query.text, err = parseTextQuery(collection.indexes, request.Text); err != nil {
		return nil, err
	}
	query.deadline, _ = ctx.Deadline()
	if request.UsesStoredVector {
		if query.Vector, err = readStoredVector(shards[0], request.Key, query.Vector); err != nil {
			return nil, convertCorruption(err)
		}
	}
	query.row = findQueryRow(request.Key, query.Vector, shards, collection.schema.ShardCount)
	var response *querypb.SearchResponse
	if request.Reranking != nil {
		response, err = n.runReranking(ctx, collection, shards, new(query), request.Reranking)
	} else {
		response, err = n.runSearch(ctx, collection.indexes, shards, query)
	}
	if err == nil && request.UsesStoredVector {
		response.QueryVector = query.Vector
	}
	return response, err
}

// StreamSearches implements querypb.QueryServer.
func (n *queryNode) StreamSearches(stream querypb.Query_StreamSearchesServer) error {
	return searchstream.ServeStream(stream, n.runStreamedSearch, n.responses)
}

// runStreamedSearch contains a panic itself, because each search of a stream has its own goroutine.
func (n *queryNode) runStreamedSearch(ctx context.Context, request *querypb.SearchRequest) (response *querypb.SearchResponse, err error) {
	err = n.panics.Contain(func() (err error) {
		response, err = n.Search(ctx, request)
		return err
	})
	return response, err
}

// Get implements querypb.QueryServer. It ignores keys of shards that the response does not cover.
func (n *queryNode) Get(ctx context.Context, request *querypb.GetRequest) (*querypb.GetResponse, error) {
	if err := n.admitRead(); err != nil {
		return nil, err
	}
	defer n.finishRead()
	collection, shards, err := n.selectShards(ctx, request.Selection)
	if err != nil {
		return nil, err
	}
	response := &querypb.GetResponse{Coverage: n.startCoverage(request.Selection, shards)}
	if len(shards) == 0 {
		return response, nil
	}
	keysByShard := make(map[uint32][]string)
	for _, key := range request.Keys {
		shardIndex := shard.RouteKey(key, collection.schema.ShardCount)
		keysByShard[shardIndex] = append(keysByShard[shardIndex], key)
	}
	responseSize, responseLimit := 0, getResponseLimit(request.Selection)
	addRows := func(served *servedShard) {
		view, positions, tombstones, isReadable := served.findKeys(keysByShard[served.id.Index], request.IncludeTombstones)
		if !isReadable {
			return
		}
		defer view.Release()
		_ = view.GuardRead(func() error { // After an error the response omits the shard.
			rows, err := findIntactRows(&view, positions, !request.OmitVectors)
			if err == nil {
				responseSize = addGetRows(getDeferredRows(ctx), response, rows, request, responseSize, responseLimit)
				response.Tombstones = append(response.Tombstones, tombstones...)
				addCoverage(response.Coverage, served, view.Applied())
			}
			return err
		})
	}
	for _, served := range shards {
		addRows(served)
		if err := checkResponseSize(responseSize, responseLimit); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// findKeys returns the current view, the positions of those of keys that are live in it, and on request the deleted ones that have a version.
func (s *servedShard) findKeys(keys []string, includesTombstones bool) (view replica.View, positions []uint64, tombstones []*querypb.Row, isReadable bool) {
	positions = make([]uint64, 0, len(keys))
	view, isReadable = s.acquireViewWith(func(r *replica.Replica) {
		for _, key := range keys {
			keyBytes := []byte(key)
			if position := r.FindPosition(keyBytes); position != 0 {
				positions = append(positions, position)
			} else if version := r.FindDeletedVersion(keyBytes); version != 0 && includesTombstones {
				tombstones = append(tombstones, &querypb.Row{Key: key, Version: version})
			}
		}
	})
	return view, positions, tombstones, isReadable
}

// findIntactRows returns the verified rows at positions, which must be live in view.
func findIntactRows(view *replica.View, positions []uint64, includesVector bool) ([]replica.StoredRow, error) {
	var verifier replica.RowVerifier
	rows, err := verifier.AppendLiveRows(nil, view, positions)
	for index := 0; includesVector && err == nil && index < len(rows); index++ {
		err = verifier.VerifyVector(rows[index])
	}
	return rows, err
}

// addGetRows returns size plus that of rows, and adds them unless that exceeds maxSize. After a read error it has added none.
func addGetRows(deferred *deferredRows, response *querypb.GetResponse, rows []replica.StoredRow, request *querypb.GetRequest, size, maxSize int) int {
	includesVector := !request.OmitVectors
	buildRow := func(stored replica.StoredRow, copyField func([]byte) []byte) *querypb.Row {
		row := &querypb.Row{Key: string(stored.GetKey()), Version: stored.GetVersion()}
		if !request.OmitAttributes {
			row.Attributes = copyField(stored.GetAttributes())
		}
		if includesVector {
			setRowVector(row, copyField(stored.GetStoredVector()), stored.GetVectorType())
		}
		return row
	}
	aliasField := func(field []byte) []byte { return field }
	for _, row := range rows {
		size += buildRow(row, aliasField).SizeVT()
	}
	switch {
	case size > maxSize:
	case deferred.shouldDefer(size):
		deferred.addRows(response, rows, includesVector, func(_ int, row replica.StoredRow) responsePart {
			return &querypb.GetResponse{Rows: []*querypb.Row{buildRow(row, aliasField)}}
		})
	default:
		copied := response.Rows
		for _, row := range rows {
			copied = append(copied, buildRow(row, bytes.Clone))
		}
		response.Rows = copied
	}
	return size
}

// setRowVector makes row alias a stored vector.
func setRowVector(row *querypb.Row, stored []byte, vectorType vectortype.Type) {
	if vectorType == vectortype.Float32 {
		row.Vector = vector.AsFloats(stored)
	} else {
		row.PackedVector = stored
	}
}

// Count implements querypb.QueryServer.
func (n *queryNode) Count(ctx context.Context, request *querypb.CountRequest) (*querypb.CountResponse, error) {
	return serveRead(ctx, n, request, n.answerCount)
}

func (n *queryNode) answerCount(ctx context.Context, request *querypb.CountRequest) (*querypb.CountResponse, error) {
	if err := n.admitRead(); err != nil {
		return nil, err
	}
	defer n.finishRead()
	collection, shards, err := n.selectShards(ctx, request.Selection)
	if err != nil {
		return nil, err
	}
	if (request.Filter != "" || request.Text != nil || len(request.Facets) > 0) && len(shards) > 0 {
		return n.countMatches(ctx, collection.indexes, shards, request)
	}
	response := &querypb.CountResponse{Coverage: n.startCoverage(request.Selection, shards)}
	for _, served := range shards {
		if view, _, isReadable := served.acquireView(nil); isReadable {
			addCoverage(response.Coverage, served, view.Applied())
			response.RowCount += uint64(view.LiveRowCount())
			view.Release()
		}
	}
	return response, nil
}
