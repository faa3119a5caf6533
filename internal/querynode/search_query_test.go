package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

// A gateway passes the message of INVALID_ARGUMENT to its caller, and tries no other replica.
func TestSearchWithEarlierTopKsIsRefused(t *testing.T) {
	f := newFixture(t).startNode()
	f.insertRow(makeKey(0, 0), 1)
	_, err := f.node.Search(t.Context(), &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Vector: makeVector(0), EarlierTopKs: []uint32{1}, TopK: 2})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "send the next_page_token of the previous page as page_token, or set exact")
}
