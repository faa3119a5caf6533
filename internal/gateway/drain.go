package gateway

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

type nodeDrainer interface {
	DrainNode(ctx context.Context, name string) (assignmentCount int, err error)
	CancelDrain(ctx context.Context, name string) error
}

func (s *service) DrainNode(ctx context.Context, request *veclogv1.DrainNodeRequest) (*veclogv1.DrainNodeResponse, error) {
	return serveCall(ctx, s, "DrainNode", request, s.drainNode)
}

func (s *service) drainNode(ctx context.Context, request *veclogv1.DrainNodeRequest) (*veclogv1.DrainNodeResponse, error) {
	var remainingCount int
	var err error
	if request.Cancel {
		err = s.drainer.CancelDrain(ctx, request.Node)
	} else {
		remainingCount, err = s.drainer.DrainNode(ctx, request.Node)
	}
	switch {
	case errors.Is(err, metastore.ErrNotFound):
		return nil, newError(codes.NotFound, "%v", err)
	case errors.Is(err, metastore.ErrConflict):
		return nil, newError(codes.FailedPrecondition, "%v", err)
	}
	return &veclogv1.DrainNodeResponse{RemainingCount: uint32(remainingCount)}, err
}
