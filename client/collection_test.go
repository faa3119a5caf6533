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
	for name, test := range map[string]struct {
		callID                  string
		retryCode, expectedCode codes.Code
	}{
		"recorded result":           {"call", codes.OK, codes.OK},
		"dropped by another caller": {"call", codes.NotFound, codes.NotFound},
	} {
		sentIDs := make(chan string, 10)
		c := connectToFakeGateway(t, func(ctx context.Context, request any) (any, error) {
			if _, isBegin := request.(*veclogv1.BeginCallRequest); isBegin {
				return &veclogv1.BeginCallResponse{CallId: test.callID}, nil
			}
			drop, isDrop := request.(*veclogv1.DropCollectionRequest)
			if !isDrop {
				return &veclogv1.Collection{Id: collectionID}, nil
			}
			if sentIDs <- drop.ExpectedId + metadata.ValueFromIncomingContext(ctx, veclogv1.CallIDKey)[0]; len(sentIDs) == 1 {
				return nil, status.Error(codes.Unavailable, "the reply was lost")
			}
			return &veclogv1.DropCollectionResponse{}, status.Error(test.retryCode, "the name has another ID")
		})
		require.Equal(t, test.expectedCode, status.Code(c.DropCollection(t.Context(), "photos")), name)
		require.Len(t, sentIDs, 2, name)
		require.Equal(t, []string{collectionID + test.callID, collectionID + test.callID}, []string{<-sentIDs, <-sentIDs}, name)
	}
}
