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
	if request.Cancel {
		err = a.Catalog.CancelDrain(ctx, request.Node)
	} else {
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
