package client

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

const (
	// maxStreamedWriteSize holds one row of the largest dimension. Larger writes gain little from a
	// stream, and as unary calls the gateway validates them in parallel.
	maxStreamedWriteSize = 20 << 10
	streamReopenDelay    = 250 * time.Millisecond
)

// streamingConnection sends small inserts, updates and deletes by key through a WriteStream. A call never waits for
// the stream: while none is open, including with a gateway that has no such method, it is a unary call.
type streamingConnection struct {
	grpc.ClientConnInterface
	// stream is nil unless a stream accepts writes.
	stream atomic.Pointer[writeStream]
	// isRunning is true while runStream runs.
	isRunning atomic.Bool
}

func isStreamable(request any) bool {
	switch request := request.(type) {
	case *veclogv1.InsertRequest:
		return request.SizeVT() <= maxStreamedWriteSize
	case *veclogv1.UpdateRequest:
		return request.SizeVT() <= maxStreamedWriteSize
	case *veclogv1.DeleteRequest:
		return len(request.Keys) > 0 && request.SizeVT() <= maxStreamedWriteSize
	default:
		return false
	}
}

// Invoke implements grpc.ClientConnInterface. Of the call options, a streamed write supports only grpc.Peer.
func (c *streamingConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if !isStreamable(request) {
		return c.ClientConnInterface.Invoke(ctx, method, request, response, options...)
	}
	stream := c.stream.Load()
	if stream == nil && c.isRunning.CompareAndSwap(false, true) {
		go c.runStream()
	}
	if stream == nil || ctx.Err() != nil {
		return c.ClientConnInterface.Invoke(ctx, method, request, response, options...)
	}
	write, err := newStreamedWrite(request)
	if err != nil {
		return err
	}
	if stream.writes.RunCall(ctx, write); !write.IsSent {
		return c.ClientConnInterface.Invoke(ctx, method, request, response, options...)
	}
	for _, option := range options {
		if peerOption, isPeer := option.(grpc.PeerCallOption); isPeer {
			*peerOption.PeerAddr = stream.gateway
		}
	}
	if write.Err != nil {
		return write.Err
	}
	result, err := convertStreamedResult(write.Result)
	if err == nil {
		target := response.(*veclogv1.WriteResponse)
		target.Position, target.ShardPositions, target.SkippedKeys = result.Position, result.ShardPositions, result.SkippedKeys
	}
	return err
}

// runStream opens one stream and offers it until it drains or fails. Closing the connection ends it.
func (c *streamingConnection) runStream() {
	defer time.AfterFunc(streamReopenDelay, func() { c.isRunning.Store(false) })
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stream, err := openWriteStream(ctx, c.ClientConnInterface)
	if err != nil {
		return // The unary calls report the cause.
	}
	c.stream.Store(stream)
	defer c.stream.Store(nil)
	go stream.sendWrites()
	stream.receiveResults()
}
