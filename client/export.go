package client

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// ExportShard passes all rows of one consistent view of a shard to handleRows, in batches. It returns
// an error of handleRows unchanged. Config.Timeout limits the wait for each batch, not the whole call.
//
// A view cannot be resumed elsewhere, so there is no retry once the stream has started. After a retryable
// *Error, discard the rows received and call ExportShard again.
func (c *Client) ExportShard(ctx context.Context, collection string, shardIndex int, handleRows func([]Row) error, options ...ReadOption) error {
	if err := checkCount("shard", shardIndex); err != nil {
		return err
	}
	openStream := func(stub veclogv1.VeclogClient, attemptCtx context.Context, request *veclogv1.ExportShardRequest, _ ...grpc.CallOption) (*exportStream, error) {
		return openExportStream(ctx, attemptCtx, stub, request)
	}
	stream, err := runRead(ctx, c, collection, options, openStream, func(positions []string, consistency string) *veclogv1.ExportShardRequest {
		return &veclogv1.ExportShardRequest{Collection: collection, Shard: uint32(shardIndex), Positions: positions, Consistency: consistency}
	})
	if err != nil {
		return err
	}
	defer stream.cancel()
	for {
		idleTimer := time.AfterFunc(c.timeout, stream.cancel)
		response, err := stream.messages.Recv()
		switch isTimedOut := !idleTimer.Stop(); {
		case errors.Is(err, io.EOF):
			return nil
		case isTimedOut:
			return convertError(status.Errorf(codes.DeadlineExceeded, "export of shard %d received no rows for %s", shardIndex, c.timeout))
		case err != nil:
			return convertError(err)
		}
		if err := handleRows(convertSlice(response.Rows, decodeRow)); err != nil {
			return err
		}
	}
}

// exportStream embeds the stream's first message, which holds the position of the view.
type exportStream struct {
	*veclogv1.ExportShardResponse
	messages veclogv1.Veclog_ExportShardClient
	cancel   context.CancelFunc
}

// openExportStream returns a stream that lasts as long as ctx. attemptCtx limits only the wait for its first message.
func openExportStream(ctx, attemptCtx context.Context, stub veclogv1.VeclogClient, request *veclogv1.ExportShardRequest) (*exportStream, error) {
	ctx, cancel := context.WithCancel(ctx)
	detachAttempt := context.AfterFunc(attemptCtx, cancel)
	var first *veclogv1.ExportShardResponse
	messages, err := stub.ExportShard(accept16BitVectors(ctx), request)
	if err == nil {
		first, err = messages.Recv()
	}
	if !detachAttempt() {
		err = status.FromContextError(attemptCtx.Err()).Err()
	}
	if err != nil {
		cancel()
		return nil, err
	}
	return &exportStream{first, messages, cancel}, nil
}
