package encode

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
)

func TestOnlyASmallGRPCResponseKeepsItsEncoding(t *testing.T) {
	stored, err := attributes.EncodeMap(map[string]any{"caption": strings.Repeat("x", 1000)})
	require.NoError(t, err)
	grpcContext := grpc.NewContextWithServerTransportStream(t.Context(), struct{ grpc.ServerTransportStream }{})
	for hitCount, isKept := range map[int]bool{0: true, 60: true, 70: false, 200: false} {
		envelope, hits := &veclogv1.SearchResponse{Position: "token"}, slices.Repeat([]*querypb.Hit{{Key: "key", Distance: 1, Attributes: stored}}, hitCount)
		converted, err := NewHits(t.Context(), envelope, hits, false, vectortype.Float32)
		require.NoError(t, err)
		require.Nil(t, converted.encoded)
		expected, err := converted.MarshalVT()
		require.NoError(t, err)

		response, err := NewHits(grpcContext, envelope, hits, false, vectortype.Float32)
		require.NoError(t, err)
		require.Equal(t, isKept, response.encoded != nil)
		actual, err := response.MarshalVT()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		var written bytes.Buffer
		require.NoError(t, response.WriteProtobuf(&written))
		require.Equal(t, expected, written.Bytes())
	}
}
