package codec_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/logpb"
)

func TestBorrowedMessageIsValidUntilItsRelease(t *testing.T) {
	receive := func(record []byte) (*logpb.SubscribeResponse, *codec.Borrowed) {
		encoded, err := (&logpb.SubscribeResponse{Records: [][]byte{record}}).MarshalVT()
		require.NoError(t, err)
		var frames mem.BufferSlice
		for frame := range slices.Chunk(encoded, 100) {
			frames = append(frames, mem.SliceBuffer(frame))
		}
		response := &logpb.SubscribeResponse{}
		borrowed := &codec.Borrowed{Message: response}
		require.NoError(t, codec.Codec{}.Unmarshal(frames, borrowed))
		clear(encoded)
		return response, borrowed
	}
	heldRecord := bytes.Repeat([]byte{0xff}, 1000)
	held, _ := receive(heldRecord)
	for index, size := range []int{500, 5000, 1, 1000} {
		record := bytes.Repeat([]byte{byte(index)}, size)
		response, borrowed := receive(record)
		require.Equal(t, [][]byte{record}, response.Records)
		borrowed.Release()
	}
	require.Equal(t, [][]byte{heldRecord}, held.Records)
}
