package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// connectToTokenGateway returns a client of a gateway whose collection has ID 2, and a function that
// returns the tokens of a successful count. A delete returns its first key as its position.
func connectToTokenGateway(t *testing.T, countPosition string) (addPosition func(string), getSentPositions func(...ReadOption) ([]string, error)) {
	var sentPositions atomic.Value
	sentPositions.Store([]string(nil))
	c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
		switch request := request.(type) {
		case *veclogv1.DeleteRequest:
			return &veclogv1.WriteResponse{Position: request.Keys[0]}, nil
		case *veclogv1.CountRequest:
			for _, position := range request.Positions {
				if decoded, err := token.Decode(position); err != nil || decoded.CollectionID != 2 {
					return nil, status.Error(codes.InvalidArgument, "token of another collection")
				}
			}
			sentPositions.Store(request.Positions)
			return &veclogv1.CountResponse{Position: countPosition}, nil
		default:
			return &veclogv1.Collection{Id: shard.FormatCollectionID(2)}, nil
		}
	})
	addPosition = func(position string) {
		_, err := c.Delete(t.Context(), "photos", []string{position})
		require.NoError(t, err)
	}
	return addPosition, func(options ...ReadOption) ([]string, error) {
		_, err := c.Count(t.Context(), "photos", options...)
		return sentPositions.Load().([]string), err
	}
}

func TestReadCarriesMergedPositionsOfWritesAndReads(t *testing.T) {
	addPosition, getSentPositions := connectToTokenGateway(t, encodeToken(2, 1, 1, 1, 8))
	addPosition(encodeToken(2, 5, 0, 3))
	addPosition(encodeToken(2, 4, 0, 6))
	for _, step := range []struct {
		options  []ReadOption
		expected []string
	}{
		{nil, []string{encodeToken(2, 5, 0, 6)}},
		{nil, []string{encodeToken(2, 5, 1, 6, 8)}},
		{[]ReadOption{WithoutSessionPositions()}, nil},
		{[]ReadOption{WithoutSessionPositions(), WithPositions(encodeToken(2, 9))}, []string{encodeToken(2, 9)}},
	} {
		positions, err := getSentPositions(step.options...)
		require.NoError(t, err)
		require.Equal(t, step.expected, positions)
	}
}

func TestPositionsOfDroppedCollectionAreDiscarded(t *testing.T) {
	addPosition, getSentPositions := connectToTokenGateway(t, "")
	// The reply from the dropped collection 1 arrives after the one from its successor.
	addPosition(encodeToken(2, 3))
	addPosition(encodeToken(1, 900))
	positions, err := getSentPositions()
	require.NoError(t, err)
	require.Equal(t, []string{encodeToken(2, 3)}, positions)

	_, err = getSentPositions(WithPositions(encodeToken(1, 900)))
	require.ErrorIs(t, err, ErrInvalidArgument)
}

func TestSessionKeepsTheLatestIDsOfAName(t *testing.T) {
	var s session
	var expectedIDs []string
	for id := uint64(1); id <= 3*maxIDsPerName; id++ {
		s.addPosition("photos", encodeToken(id, 1))
		s.addPosition("alias", encodeToken(id, 2))
		expectedIDs = append(expectedIDs, shard.FormatCollectionID(id))
		ids, positions := s.getPositions("photos")
		require.Equal(t, expectedIDs[max(len(expectedIDs)-maxIDsPerName, 0):], ids)
		require.Equal(t, encodeToken(id, 2), positions[len(positions)-1])
	}
}

func TestSessionKeepsWritesToTheFormerTargetOfAnAlias(t *testing.T) {
	var s session
	s.addPosition("alias", encodeToken(1, 7))
	s.removeCollection("alias", shard.FormatCollectionID(1))
	require.True(t, s.hasUnsentPositions(s.addPosition("photos", encodeToken(1, 3)), nil))
	_, positions := s.getPositions("photos")
	require.Equal(t, []string{encodeToken(1, 7)}, positions)
}

func TestSessionKeepsRecentPositionsOfEveryFormerTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s session
		for id := uint64(1); id <= 3*maxIDsPerName; id++ {
			s.addPosition("alias", encodeToken(id, 2))
		}
		require.True(t, s.hasUnsentPositions(s.addPosition("first", encodeToken(1, 1)), nil))
		_, positions := s.getPositions("first")
		require.Equal(t, []string{encodeToken(1, 2)}, positions)

		time.Sleep(2 * detachedRetention)
		s.addPosition("alias", encodeToken(100, 2))
		require.Len(t, s.positionsByName[detachedName], 1)
	})
}

func TestReadThroughAnAliasSendsTheEvictedTokenOfItsCurrentTarget(t *testing.T) {
	write := encodeToken(1, 7)
	c := connectToFakeGateway(t, func(_ context.Context, request any) (any, error) {
		switch request := request.(type) {
		case *veclogv1.DeleteRequest:
			return &veclogv1.WriteResponse{Position: request.Keys[0]}, nil
		case *veclogv1.CountRequest:
			if slices.Contains(request.Positions, write) {
				return &veclogv1.CountResponse{Position: write}, nil
			}
			return &veclogv1.CountResponse{RowCount: 1, Position: encodeToken(1, 6)}, nil
		default:
			return &veclogv1.Collection{Id: shard.FormatCollectionID(1)}, nil
		}
	})
	// Late responses of the former targets follow the write to the current one.
	for id := uint64(1); id <= 2*maxIDsPerName; id++ {
		_, err := c.Delete(t.Context(), "alias", []string{encodeToken(id, 7)})
		require.NoError(t, err)
	}
	_, positions := c.session.getPositions("alias")
	require.NotContains(t, positions, write)
	count, err := c.Count(t.Context(), "alias")
	require.NoError(t, err)
	require.Zero(t, count.RowCount, "the read lacks the client's delete")
}

func TestReadIsRepeatedIfItsCollectionIsEvictedDuringItsResponse(t *testing.T) {
	var s session
	s.addPosition("photos", encodeToken(1, 7))
	answered := s.addPosition("alias", encodeToken(1, 3))
	for id := uint64(2); id < 2+maxIDsPerName; id++ {
		s.addPosition("alias", encodeToken(id, 1))
	}
	require.True(t, s.hasUnsentPositions(answered, nil))
}

func TestEmptyPositionIsIgnored(t *testing.T) {
	_, getSentPositions := connectToTokenGateway(t, "")
	positions, err := getSentPositions(WithPositions("", encodeToken(2, 1)))
	require.NoError(t, err)
	require.Equal(t, []string{encodeToken(2, 1)}, positions)
}
