// Package codec is the gRPC protobuf codec of nodes and of the Go client.
package codec

import (
	"bytes"
	"io"
	"slices"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/gunnarsen-visual/veclog/internal/base/bufferpool"
)

// Codec uses generated vtprotobuf methods, and the standard codec for messages of other modules.
// Decoded bytes and strings alias one garbage-collected buffer per message, so a field that is kept
// for long should be cloned.
type Codec struct{}

// Encoded is a message that Codec sends as it is.
type Encoded []byte

// Borrowed receives Message without an allocation for its bytes. Its decoded bytes and strings are valid until Release.
type Borrowed struct {
	Message generatedMessage
	buffer  *[]byte
}

var borrowedBuffers bufferpool.Pool[[]byte]

// Release lets a later message overwrite the decoded bytes and strings.
func (b *Borrowed) Release() {
	if b.buffer != nil {
		borrowedBuffers.Put(b.buffer)
		b.buffer = nil
	}
}

func (b *Borrowed) borrowBuffer(size int) []byte {
	b.buffer = borrowedBuffers.Get()
	*b.buffer = slices.Grow((*b.buffer)[:0], size)[:size]
	return *b.buffer
}

func (b *Borrowed) unmarshal(data mem.BufferSlice) error {
	data.CopyTo(b.borrowBuffer(data.Len()))
	return b.Message.UnmarshalVTUnsafe(*b.buffer)
}

// ReadMessage is Codec.Unmarshal for the next size bytes of reader. value is a generated message or a Borrowed.
func ReadMessage(reader io.Reader, size int, value any) error {
	var data []byte
	if borrowed, isBorrowed := value.(*Borrowed); isBorrowed {
		data, value = borrowed.borrowBuffer(size), borrowed.Message
	} else {
		data = make([]byte, size)
	}
	if _, err := io.ReadFull(reader, data); err != nil {
		return err
	}
	return value.(generatedMessage).UnmarshalVTUnsafe(data)
}

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVTUnsafe([]byte) error
}

var standardCodec = encoding.GetCodecV2(proto.Name)

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	if message, ok := value.(Encoded); ok {
		return mem.BufferSlice{mem.SliceBuffer(message)}, nil
	}
	if message, ok := value.(*PayloadMessage); ok {
		parts, err := message.MarshalBuffers()
		buffers := make(mem.BufferSlice, len(parts))
		for index := range parts {
			// Converting a pointer to an interface does not allocate.
			buffers[index] = (*mem.SliceBuffer)(&parts[index])
		}
		return buffers, err
	}
	message, ok := value.(generatedMessage)
	if !ok {
		return standardCodec.Marshal(value)
	}
	size := message.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		data := make([]byte, size)
		_, err := message.MarshalToSizedBufferVT(data)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	}
	data := BufferPool.Get(size)
	_, err := message.MarshalToSizedBufferVT(*data)
	return mem.BufferSlice{mem.NewBuffer(data, BufferPool)}, err
}

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	if borrowed, ok := value.(*Borrowed); ok {
		return borrowed.unmarshal(data)
	}
	if message, ok := value.(generatedMessage); ok {
		return message.UnmarshalVTUnsafe(JoinBuffers(data))
	}
	return standardCodec.Unmarshal(data, value)
}

// JoinBuffers is data.Materialize, except that bytes.Join does not clear the memory that it overwrites.
func JoinBuffers(data mem.BufferSlice) []byte {
	parts := make([][]byte, 0, 16)
	for _, buffer := range data {
		parts = append(parts, buffer.ReadOnlyData())
	}
	return bytes.Join(parts, nil)
}
