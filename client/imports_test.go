package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestCommandsOmitTheFieldsThatAGatewayRefuses(t *testing.T) {
	c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
		switch request := request.(type) {
		case *veclogv1.GetRequest:
			if request.OmitVectors {
				return nil, status.Error(codes.InvalidArgument, "unknown field number 5 in GetRequest")
			}
			return &veclogv1.GetResponse{Rows: []*veclogv1.Row{{Key: "a"}}}, nil
		case *veclogv1.SetAliasRequest:
			if request.IfAbsent {
				return nil, status.Error(codes.InvalidArgument, "unknown field number 3 in SetAliasRequest")
			}
			return &veclogv1.Alias{}, nil
		case *veclogv1.BeginCallRequest:
			return &veclogv1.BeginCallResponse{}, nil
		default:
			return nil, status.Error(codes.Unimplemented, "unknown method")
		}
	})
	stored, err := c.GetWithoutVectors(t.Context(), "photos", []string{"a"})
	require.NoError(t, err)
	require.Len(t, stored.Rows, 1)
	require.NoError(t, c.GetObjectTransfer().RestoreAlias(t.Context(), "current", "photos"))
}
