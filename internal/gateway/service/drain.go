package service

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

func (a *administrator) drainNode(ctx context.Context, request *veclogv1.DrainNodeRequest) (*veclogv1.DrainNodeResponse, error) {
	var remainingCount int
	var err error
	switch {
	case request.Cancel && request.HasStopped:
		return nil, apierror.NewInvalid("has_stopped: value is true, which excludes cancel")
	case request.Cancel:
		err = a.Catalog.CancelDrain(ctx, request.Node)
	case request.HasStopped:
		err = a.Catalog.DeclareNodeStopped(ctx, request.Node)
	}
	if err == nil && !request.Cancel {
		remainingCount, err = a.Catalog.DrainNode(ctx, request.Node)
	}
	switch {
	case errors.Is(err, metastore.ErrNotFound):
		return nil, apierror.New(codes.NotFound, "%v", err)
	case errors.Is(err, metastore.ErrConflict):
		return nil, apierror.New(codes.FailedPrecondition, "%v", err)
	}
	return &veclogv1.DrainNodeResponse{RemainingCount: uint32(remainingCount)}, err
}
