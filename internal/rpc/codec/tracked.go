package codec

import (
	"runtime"

	"google.golang.org/grpc/mem"
)

// Marshaler is implemented by generated messages.
type Marshaler interface {
	SizeVT() int
	MarshalVT() ([]byte, error)
}

// TrackedMessage is an encoded message that Codec can send once.
type TrackedMessage struct{ buffer mem.Buffer }

// EncodeTracked calls onFree, possibly twice, once gRPC no longer holds the encoding of message.
func EncodeTracked(message Marshaler, onFree func()) (TrackedMessage, error) {
	data, err := message.MarshalVT()
	// gRPC does not free the queued buffers of a connection that closes.
	runtime.AddCleanup(&data, func(onFree func()) { onFree() }, onFree)
	return TrackedMessage{mem.NewBuffer(&data, notifyingPool{onFree: onFree})}, err
}

type notifyingPool struct {
	mem.NopBufferPool
	onFree func()
}

func (p notifyingPool) Put(*[]byte) { p.onFree() }
