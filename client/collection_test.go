package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestEveryDropAttemptCarriesTheCollectionID(t *testing.T) {
	const collectionID = "00000000000000a1"
	sentIDs := make(chan string, 10)
	c := connectToFakeGateway(t, func(ctx context.Context, request any) (any, error) {
		if _, isBegin := request.(*veclogv1.BeginCallRequest); isBegin {
			return &veclogv1.BeginCallResponse{CallId: "call"}, nil
		}
		drop, isDrop := request.(*veclogv1.DropCollectionRequest)
		if !isDrop {
			return &veclogv1.Collection{Id: collectionID}, nil
		}
		if sentIDs <- drop.ExpectedId + metadata.ValueFromIncomingContext(ctx, veclogv1.CallIDKey)[0]; len(sentIDs) == 1 {
			return nil, status.Error(codes.Unavailable, "the reply was lost")
		}
		return &veclogv1.DropCollectionResponse{}, nil
	})
	require.NoError(t, c.DropCollection(t.Context(), "photos"))
	require.Len(t, sentIDs, 2)
	require.Equal(t, []string{collectionID + "call", collectionID + "call"}, []string{<-sentIDs, <-sentIDs})
}
