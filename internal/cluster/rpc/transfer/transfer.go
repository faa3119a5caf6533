// Package transfer moves a gRPC message in pieces and under a deadline, so that a server handler knows for how long
// the message occupies memory. grpc-go buffers a whole request before the handler can refuse it, and queues a whole
// response, for an unlimited time, after the handler has returned.
//
// This is the only package that calls methods of grpc-go's server stream that grpc.ServerTransportStream does not
// declare. The gRPC tests of the gateway fail if an upgrade changes them.
package transfer

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// Timeouts bound the transfer of one request or response.
type Timeouts struct {
	// Idle is the longest time without progress.
	Idle, Total time.Duration
}

// DefaultTimeouts let the largest message through at 0.6 MB/s.
var DefaultTimeouts = Timeouts{Idle: 20 * time.Second, Total: 2 * time.Minute}

// GetRemainingTime returns the time within which a transfer that began at startTime must make its next progress.
func (t Timeouts) GetRemainingTime(startTime time.Time) time.Duration {
	return min(t.Idle, t.Total-time.Since(startTime))
}

// NewError returns the DEADLINE_EXCEEDED error of a transfer that began at startTime and has exceeded a timeout.
func (t Timeouts) NewError(startTime time.Time) error {
	if time.Since(startTime) >= t.Total {
		return status.Errorf(codes.DeadlineExceeded, "the transfer of a message took more than %s", t.Total)
	}
	return status.Errorf(codes.DeadlineExceeded, "the transfer of a message made no progress for %s", t.Idle)
}

type serverStream interface {
	ReadMessageHeader(header []byte) error
	Read(size int) (mem.BufferSlice, error)
	RecvCompress() string
	SendCompress() string
	WriteStatus(*status.Status) error
}

// Transfer ends its call, and no other call of the connection, if one message exceeds a timeout. That unblocks
// every read and write of the call.
type Transfer struct {
	stream    serverStream
	timeouts  Timeouts
	startTime time.Time
	// timer is nil until Start.
	timer     *time.Timer
	isExpired atomic.Bool
}

// New returns a transfer in the server call of ctx. The caller must call Stop.
func New(ctx context.Context, timeouts Timeouts) *Transfer {
	return &Transfer{stream: grpc.ServerTransportStreamFromContext(ctx).(serverStream), timeouts: timeouts}
}

// Start starts the timeouts, unless they are running.
func (t *Transfer) Start() {
	if t.timer != nil {
		return
	}
	t.startTime = time.Now()
	t.timer = time.AfterFunc(t.timeouts.GetRemainingTime(t.startTime), func() {
		t.isExpired.Store(true)
		_ = t.stream.WriteStatus(status.Convert(t.timeouts.NewError(t.startTime))) // Fails only on a closed connection.
	})
}

// Stop ends the timeouts.
func (t *Transfer) Stop() {
	if t.timer != nil {
		t.timer.Stop()
	}
}

func (t *Transfer) recordProgress() { t.timer.Reset(t.timeouts.GetRemainingTime(t.startTime)) }

// describeFailure explains the error of a read or write, which after a timeout is only a cancellation.
func (t *Transfer) describeFailure(err error, remainingSize int) error {
	if t.isExpired.Load() {
		return t.timeouts.NewError(t.startTime)
	}
	return status.Errorf(codes.Unavailable, "the call ended %d bytes before the end of a message: %v", remainingSize, err)
}
