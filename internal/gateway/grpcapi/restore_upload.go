package grpcapi

import (
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/admission"
)

func (s *server) WriteRestoreObject(stream veclogv1.Veclog_WriteRestoreObjectServer) error {
	startTime, reservation := time.Now(), admission.GetReservation(stream.Context())
	defer reservation.Release()
	// The reservation keeps the size of the largest part, so an upload that has begun is not refused later.
	method, logged := s.service.Methods["WriteRestoreObject"], &veclogv1.WriteRestoreObjectRequest{}
	err := s.service.SnapshotService.WriteRestoreObject(stream.Context(), func() (*veclogv1.WriteRestoreObjectRequest, error) {
		part, err := stream.Recv()
		if logged.Key == "" {
			logged.CollectionId, logged.Key = part.GetCollectionId(), strings.Clone(part.GetKey())
		}
		return part, err
	})
	method.LogAdministrativeCall(security.GetGrant(stream.Context()).KeyID, logged, err)
	if failure := method.RecordOutcome(stream.Context(), "", startTime, err); failure != nil {
		return failure
	}
	return stream.SendAndClose(&veclogv1.WriteRestoreObjectResponse{})
}
