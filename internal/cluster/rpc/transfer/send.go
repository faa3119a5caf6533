package transfer

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/binary"
	"io"
	"reflect"
	"slices"

	"google.golang.org/grpc/codes"
	gzipencoding "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// MaxQueuedSize is the size up to which a handler may leave a response to grpc-go's queue. Such a response takes
// about as much memory as its stream. A larger one is queued in chunks of this size, one at a time, because a handler
// cannot reset its stream: what is queued when a call times out stays until the client reads it.
const MaxQueuedSize = 16 << 10

// Marshaler is implemented by generated messages.
type Marshaler interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
}

// Encoder is implemented by a message that can be encoded in pieces.
type Encoder interface {
	WriteProtobuf(output io.Writer) error
}

// responseSent is the result of a handler that has sent its own response. It makes grpc-go send only the status OK.
type responseSent struct{}

func (responseSent) Error() string              { return "the response has been sent" }
func (responseSent) GRPCStatus() *status.Status { return status.New(codes.OK, "") }

// SendResponse sends the response of a unary call, and blocks until the connection has taken its last byte. The
// handler must return the result as its error, which is never nil.
func SendResponse(ctx context.Context, timeouts Timeouts, response Marshaler) error {
	return cmp.Or(SendMessage(ctx, timeouts, response), error(responseSent{}))
}

// SendMessage sends a message that is not empty, and blocks until the connection has taken its last byte.
func SendMessage(ctx context.Context, timeouts Timeouts, message Marshaler) error {
	t := New(ctx, timeouts)
	t.Start()
	defer t.Stop()
	// Write has a parameter of an internal type, so no interface can declare it.
	writer := &messageWriter{ctx: ctx, transfer: t, write: reflect.ValueOf(t.stream).MethodByName("Write"), isQueued: make(chan struct{}, 1)}
	if err := writer.writeMessage(message); err != nil {
		return err
	}
	return writer.acquireQueue()
}

func encodeMessage(output io.Writer, message Marshaler) error {
	if encoder, isEncoder := message.(Encoder); isEncoder {
		return encoder.WriteProtobuf(output)
	}
	data, err := message.MarshalVT()
	if err == nil {
		_, err = output.Write(data)
	}
	return err
}

// messageWriter writes one message that is not empty.
type messageWriter struct {
	ctx      context.Context
	transfer *Transfer
	write    reflect.Value
	// header is nil after the first chunk.
	header        []byte
	remainingSize int
	// isQueued has an element until grpc-go frees the last chunk.
	isQueued chan struct{}
}

// acquireQueue waits until no chunk is queued.
func (w *messageWriter) acquireQueue() error {
	select {
	case w.isQueued <- struct{}{}:
		return nil
	case <-w.ctx.Done():
		return w.transfer.describeFailure(w.ctx.Err(), w.remainingSize)
	}
}

func (w *messageWriter) writeMessage(message Marshaler) error {
	if w.transfer.stream.SendCompress() != gzipencoding.Name {
		w.setHeader(0, message.SizeVT())
		return encodeMessage(w, message)
	}
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	if err := cmp.Or(encodeMessage(compressor, message), compressor.Close()); err != nil {
		return err
	}
	w.setHeader(1, compressed.Len())
	_, err := compressed.WriteTo(w)
	return err
}

func (w *messageWriter) setHeader(compressionFlag byte, size int) {
	w.header, w.remainingSize = binary.BigEndian.AppendUint32([]byte{compressionFlag}, uint32(size)), size
}

// Write copies data, so that a queued chunk retains nothing else.
func (w *messageWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, MaxQueuedSize) {
		if err := w.acquireQueue(); err != nil {
			return 0, err
		}
		w.remainingSize -= len(chunk)
		pool := notifyingPool{mem.DefaultBufferPool(), w.isQueued}
		// grpc-go would not return a buffer of a small capacity to its pool.
		storage := pool.Get(MaxQueuedSize)
		*storage = append((*storage)[:0], chunk...)
		buffers := mem.BufferSlice{mem.NewBuffer(storage, pool)}
		results := w.write.Call([]reflect.Value{reflect.ValueOf(w.header), reflect.ValueOf(buffers), reflect.Zero(w.write.Type().In(2))})
		buffers.Free()
		if err, isFailed := results[0].Interface().(error); isFailed {
			return 0, w.transfer.describeFailure(err, w.remainingSize+len(chunk))
		}
		w.header = nil
		w.transfer.recordProgress()
	}
	return len(data), nil
}

type notifyingPool struct {
	mem.BufferPool
	isQueued <-chan struct{}
}

func (p notifyingPool) Put(buffer *[]byte) {
	p.BufferPool.Put(buffer)
	<-p.isQueued
}
