package gateway

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// exportBufferBytes covers the receive window of the stream from the query node and one converted message.
const exportBufferBytes = 12 << 20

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
	if err := getReservation(stream.Context()).growTo(exportBufferBytes); err != nil {
		return s.recordFailure("ExportShard", err)
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	// The timer ends an export whose client or query node has stopped, which releases the view.
	idleTimer := time.AfterFunc(s.transferTimeouts.Idle, cancel)
	defer idleTimer.Stop()

	err = source.forwardRows(ctx, func(response *rowResponse) error {
		idleTimer.Reset(s.transferTimeouts.Idle)
		data, err := response.MarshalVT()
		if err != nil {
			return err
		}
		return stream.SendMsg(codec.Encoded(data))
	})
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return newError(codes.Unavailable, "export of shard %d made no progress for %s", request.Shard, s.transferTimeouts.Idle)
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

func (e exportSource) forwardRows(ctx context.Context, send func(*rowResponse) error) error {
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
	envelope := &veclogv1.ExportShardResponse{Position: token.Token{CollectionID: e.plan.schema.Id, Entries: []token.Entry{entry}}.Encode()}
	// The first message has the position and no rows.
	for message := first; ; envelope.Position = "" {
		response, err := newRowResponse(envelope, "rows", convertRows(message.Rows))
		if err == nil {
			err = send(response)
		}
		if err != nil {
			return err
		}
		if message, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
