package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/transfer"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/encode"
	"github.com/gunnarsen-visual/veclog/internal/gateway/service"
)

func (s *server) ExportShard(request *veclogv1.ExportShardRequest, stream veclogv1.Veclog_ExportShardServer) error {
	method := s.service.Methods["ExportShard"]
	source, err := method.Serve(stream.Context(), request)
	if err != nil {
		return err
	}
	if err := admission.GetReservation(stream.Context()).GrowTo(source.(service.ExportSource).GetBufferSize()); err != nil {
		return method.RecordFailure(request.Collection, err)
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	// The timer ends an export whose client or query node has stopped, which releases the view.
	idleTimer := time.AfterFunc(s.timeouts.Idle, cancel)
	defer idleTimer.Stop()

	err = source.(service.ExportSource).ForwardRows(ctx, func(response *encode.Rows) error {
		idleTimer.Reset(s.timeouts.Idle)
		return transfer.SendMessage(ctx, s.timeouts, response)
	})
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return apierror.New(codes.Unavailable, "export of shard %d made no progress for %s", request.Shard, s.timeouts.Idle)
	default:
		return apierror.New(codes.Unavailable, "export of shard %d failed: %s", request.Shard, status.Convert(err).Message())
	}
}
