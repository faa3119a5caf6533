package service

import (
	"context"
	"errors"
	"io"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/fanout"
)

// maxExportBufferSize covers the receive window of the stream from the query node and one converted message.
const maxExportBufferSize = 12 << 20

// ExportSource is a replica that has just served a qualifying view of the shard to export.
type ExportSource struct {
	*querypb.CountResponse
	route     *fanout.ReadRoute
	client    querypb.QueryClient
	selection *querypb.Selection
}

// findExportSource counts the shard's rows, which applies the waits, token checks and hedging of every other read.
func (r *reader) findExportSource(ctx context.Context, request *veclogv1.ExportShardRequest) (ExportSource, error) {
	route, err := r.RouteRead(ctx, request)
	if err != nil {
		return ExportSource{}, err
	}
	if request.Shard >= route.Schema.ShardCount {
		return ExportSource{}, apierror.NewInvalid("shard: value is %d, expected a shard below %d", request.Shard, route.Schema.ShardCount)
	}
	sources, _, err := fanout.ReadShards(ctx, r.Reader, route, fanout.Query[ExportSource]{
		Shards: []uint32{request.Shard},
		Send: func(ctx context.Context, client querypb.QueryClient, selection *querypb.Selection) (ExportSource, error) {
			response, err := client.Count(ctx, &querypb.CountRequest{Selection: selection})
			return ExportSource{response, route, client, selection}, err
		},
	})
	if err != nil {
		return ExportSource{}, err
	}
	// Earlier responses did not cover the shard.
	return sources[len(sources)-1], nil
}

// GetBufferSize returns the bytes that ForwardRows can hold, which for a small shard is its rows and their conversion.
func (e ExportSource) GetBufferSize() int {
	maxRowSize := 4*uint64(e.route.Schema.Dimension) + shard.MaxKeySize + attributes.MaxSize
	return int(min(2*(e.RowCount+1)*maxRowSize, maxExportBufferSize))
}

// ForwardRows passes all rows of the shard to send.
func (e ExportSource) ForwardRows(ctx context.Context, send func(*encode.Rows) error) error {
	stream, err := e.client.ExportShard(ctx, &querypb.ExportShardRequest{Selection: e.selection})
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	entry := token.Entry{Shard: e.selection.Shards[0], Position: first.AppliedPosition}
	e.route.AdvanceServedPosition(entry.Shard, entry.Position)
	envelope := &veclogv1.ExportShardResponse{Position: token.Token{CollectionID: e.route.Schema.Id, Entries: []token.Entry{entry}}.Encode()}
	// The first message has the position and no rows.
	for message := first; ; envelope.Position = "" {
		response, err := encode.NewRows(envelope, "rows", encode.ConvertRows(ctx, message.Rows, e.route.Space.Type))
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
