package codec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

func TestPayloadMessageDecodesAsOneMessage(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		header := &logpb.SubscribeResponse{SubscriptionIds: rapid.SliceOf(rapid.Uint64()).Draw(t, "IDs")}
		expected := header.CloneVT()
		for index, size := range rapid.SliceOf(rapid.IntRange(0, 2*minReferencedSize)).Draw(t, "sizes") {
			expected.Records = append(expected.Records, bytes.Repeat([]byte{byte(index)}, size))
		}
		encoded, err := Codec{}.Marshal(&PayloadMessage{Header: header, Field: 3, Payloads: expected.Records})
		require.NoError(t, err)
		decoded := &logpb.SubscribeResponse{}
		require.NoError(t, Codec{}.Unmarshal(encoded, decoded))
		require.True(t, expected.EqualVT(decoded))
	})
}
