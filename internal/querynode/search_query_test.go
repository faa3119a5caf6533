package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"pgregory.net/rapid"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
	"github.com/gunnarsen-visual/veclog/internal/format/vectortype"
	"github.com/gunnarsen-visual/veclog/internal/search/vector"
)

// A gateway passes the message of INVALID_ARGUMENT to its caller, and tries no other replica.
func TestSearchWithEarlierTopKsIsRefused(t *testing.T) {
	f := newFixture(t).startNode()
	f.insertRow(makeKey(0, 0), 1)
	_, err := f.node.Search(t.Context(), &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Vector: makeVector(0), EarlierTopKs: []uint32{1}, TopK: 2})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "send the next_page_token of the previous page as page_token, or set exact")
}

func TestPackedVectorDecodesToTheRoundedQuery(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.Float32Range(-1000, 1000), 1, 100).Draw(t, "vector")
		space := vector.Space{Dimension: len(values), Metric: vector.L2, Type: vectortype.Type(rapid.IntRange(0, int(vectortype.Int8)).Draw(t, "type"))}
		expected, err := decodeQueryVector(space, &querypb.SearchRequest{Vector: values})
		require.NoError(t, err)
		packed := space.Type.AppendEncoded(nil, values)
		actual, err := decodeQueryVector(space, &querypb.SearchRequest{PackedVector: packed})
		require.NoError(t, err)
		require.Equal(t, vector.AsBytes(expected), vector.AsBytes(actual))

		_, err = decodeQueryVector(space, &querypb.SearchRequest{PackedVector: packed[1:]})
		require.ErrorContains(t, err, "packed_vector has")
	})
}
