package grpcapi

import (
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
)

func (s *server) WriteRestoreObject(stream veclogv1.Veclog_WriteRestoreObjectServer) error {
	startTime, reservation := time.Now(), admission.GetReservation(stream.Context())
	defer reservation.Release()
	// The reservation keeps the size of the largest part, so an upload that has begun is not refused later.
	err := s.service.SnapshotService.WriteRestoreObject(stream.Context(), stream.Recv)
	if failure := s.service.Methods["WriteRestoreObject"].RecordOutcome("", startTime, err); failure != nil {
		return failure
	}
	return stream.SendAndClose(&veclogv1.WriteRestoreObjectResponse{})
}
