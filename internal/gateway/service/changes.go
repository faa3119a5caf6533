package service

import (
	"context"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
)

func (r *reader) readChanges(context.Context, *veclogv1.ChangesRequest) (*encode.Rows, error) {
	return nil, apierror.New(codes.Unimplemented, "this build does not serve the change feed")
}
