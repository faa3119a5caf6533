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

const (
	// MaxQueuedSize is the size up to which a handler may leave a response to grpc-go's queue. Such a response takes
	// about as much memory as its stream.
	MaxQueuedSize = 16 << 10
	// grpc-go blocks a write while its stream has 64 KiB queued, so a call that times out leaves at most three chunks.
	chunkSize = 32 << 10
)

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
	t := New(ctx, timeouts)
	t.Start()
	defer t.Stop()
	// Write has a parameter of an internal type, so no interface can declare it.
	writer := &messageWriter{transfer: t, write: reflect.ValueOf(t.stream).MethodByName("Write"), isSent: make(chan struct{})}
	if err := writer.writeMessage(response); err != nil {
		return err
	}
	select {
	case <-writer.isSent:
		return responseSent{}
	case <-ctx.Done():
		return t.describeFailure(ctx.Err(), 0)
	}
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
	transfer *Transfer
	write    reflect.Value
	// header is nil after the first chunk.
	header        []byte
	remainingSize int
	// isSent is closed when grpc-go frees the last chunk.
	isSent chan struct{}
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
	for chunk := range slices.Chunk(data, chunkSize) {
		pool := mem.DefaultBufferPool()
		if w.remainingSize -= len(chunk); w.remainingSize == 0 {
			pool = notifyingPool{pool, w.isSent}
		}
		// grpc-go would not return a buffer of a small capacity to its pool.
		storage := pool.Get(chunkSize)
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
	isFreed chan<- struct{}
}

func (p notifyingPool) Put(buffer *[]byte) {
	p.BufferPool.Put(buffer)
	close(p.isFreed)
}
