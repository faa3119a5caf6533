package querynode

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestCanceledReadCompilesNoFilter(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	_, err := new(queryNode).countMatches(ctx, nil, nil, &querypb.CountRequest{Filter: "invalid syntax"})
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	cancel()
	_, err = new(queryNode).countMatches(ctx, nil, nil, &querypb.CountRequest{Filter: "invalid syntax"})
	require.Equal(t, codes.Canceled, status.Code(err))
}
