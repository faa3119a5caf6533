package gateway

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/token"
)

const (
	// exportBufferBytes covers the receive window of the stream from the query node and one converted message.
	exportBufferBytes = 12 << 20
	// exportIdleTimeout ends an export whose client or query node has stopped, which releases the view.
	exportIdleTimeout = 20 * time.Second
)

// exportSource is a replica that has just served a qualifying view of the shard to export.
type exportSource struct {
	*querypb.CountResponse
	plan      *readPlan
	client    querypb.QueryClient
	selection *querypb.Selection
}

func (s *service) ExportShard(request *veclogv1.ExportShardRequest, stream veclogv1.Veclog_ExportShardServer) error {
	source, err := serveCall(stream.Context(), s, "ExportShard", request, s.findExportSource)
	if err != nil {
		return err
	}
	if err := s.limiters.export.acquire(exportBufferBytes, 0); err != nil {
		return err
	}
	defer s.limiters.export.release(exportBufferBytes)
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	idleTimer := time.AfterFunc(exportIdleTimeout, cancel)
	defer idleTimer.Stop()

	err = source.forwardRows(ctx, func(response *veclogv1.ExportShardResponse) error {
		idleTimer.Reset(exportIdleTimeout)
		return stream.Send(response)
	})
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return newError(codes.Unavailable, "export of shard %d made no progress for %s", request.Shard, exportIdleTimeout)
	default:
		return newError(codes.Unavailable, "export of shard %d failed: %s", request.Shard, status.Convert(err).Message())
	}
}

// findExportSource counts the shard's rows, which applies the waits, token checks and hedging of every other read.
func (s *service) findExportSource(ctx context.Context, request *veclogv1.ExportShardRequest) (exportSource, error) {
	plan, err := s.planRead(ctx, request)
	if err != nil {
		return exportSource{}, err
	}
	if request.Shard >= plan.schema.ShardCount {
		return exportSource{}, newInvalidError("shard: value is %d, expected a shard below %d", request.Shard, plan.schema.ShardCount)
	}
	sources, _, err := readShards(ctx, s, plan, []uint32{request.Shard},
		func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (exportSource, error) {
			response, err := client.Count(ctx, &querypb.CountRequest{Selection: selection})
			return exportSource{response, plan, client, selection}, err
		})
	if err != nil {
		return exportSource{}, err
	}
	// Earlier responses did not cover the shard.
	return sources[len(sources)-1], nil
}

func (e exportSource) forwardRows(ctx context.Context, send func(*veclogv1.ExportShardResponse) error) error {
	stream, err := e.client.ExportShard(ctx, &querypb.ExportShardRequest{Selection: e.selection})
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	entry := token.Entry{Shard: e.selection.Shards[0], Position: first.AppliedPosition}
	e.plan.advanceServedPosition(entry.Shard, entry.Position)
	response := &veclogv1.ExportShardResponse{Position: token.Token{CollectionID: e.plan.schema.Id, Entries: []token.Entry{entry}}.Encode()}
	for {
		if err := send(response); err != nil {
			return err
		}
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		response = &veclogv1.ExportShardResponse{Rows: make([]*veclogv1.Row, len(message.Rows))}
		for index, row := range message.Rows {
			object, err := decodeAttributes(row.Key, row.Attributes)
			if err != nil {
				return err
			}
			response.Rows[index] = &veclogv1.Row{Key: row.Key, Vector: row.Vector, Attributes: object.Values, ExactIntegers: object.ExactIntegers}
		}
	}
}
