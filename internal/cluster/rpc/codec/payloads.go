package codec

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// minReferencedSize is the payload size below which a copy is cheaper than a separate buffer.
const minReferencedSize = 1 << 10

// PayloadMessage encodes as Header with Payloads as the values of the repeated bytes field Field. Large
// payloads are not copied, and gRPC reads them after SendMsg has returned, so they must never be modified.
type PayloadMessage struct {
	Header   generatedMessage
	Field    protowire.Number
	Payloads [][]byte
}

// MarshalBuffers returns the consecutive parts of the encoding.
func (m *PayloadMessage) MarshalBuffers() ([][]byte, error) {
	headerSize := m.Header.SizeVT()
	copiedSize, referencedCount := headerSize, 0
	for _, payload := range m.Payloads {
		copiedSize += protowire.SizeTag(m.Field) + protowire.SizeBytes(len(payload))
		if len(payload) >= minReferencedSize {
			copiedSize -= len(payload)
			referencedCount++
		}
	}
	copied := make([]byte, headerSize, copiedSize)
	if _, err := m.Header.MarshalToSizedBufferVT(copied); err != nil {
		return nil, err
	}
	buffers := make([][]byte, 0, 2*referencedCount+1)
	for _, payload := range m.Payloads {
		copied = protowire.AppendVarint(protowire.AppendTag(copied, m.Field, protowire.BytesType), uint64(len(payload)))
		if len(payload) < minReferencedSize {
			copied = append(copied, payload...)
		} else {
			buffers, copied = append(buffers, copied, payload), copied[len(copied):]
		}
	}
	if len(copied) > 0 {
		buffers = append(buffers, copied)
	}
	return buffers, nil
}

// FindFieldNumber returns the value of PayloadMessage.Field for the field of message with the given name.
func FindFieldNumber(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}
