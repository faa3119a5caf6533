package mirror

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// copyImportHistory gives the target the source's import history, so that an import that is repeated into the target does not
// take its input for a new one. It does nothing while either cluster is below feature version 6. It requires settingsMutex.
func (s *session) copyImportHistory(ctx context.Context) error {
	_, err := retryCall(ctx, s.mirror, "copy the import history", func() (none struct{}, _ error) {
		request := &veclogv1.GetImportHistoryRequest{Collection: s.sourceName, ExpectedId: s.source.ID, KnownRunId: s.lastImportRunID}
		history, err := s.mirror.source.GetImportHistory(ctx, request)
		if err != nil || s.hasImportHistory && len(history.Runs) == 0 {
			return none, err
		}
		if err := s.mirror.target.UpdateImportHistory(ctx, &veclogv1.UpdateImportHistoryRequest{
			Collection: s.target.Name, ExpectedId: s.target.ID, Update: &veclogv1.UpdateImportHistoryRequest_Replacement{Replacement: history},
		}); err != nil {
			return none, err
		}
		if s.hasImportHistory = true; len(history.Runs) > 0 {
			s.lastImportRunID = history.Runs[len(history.Runs)-1].Id
		}
		return none, nil
	})
	if status.Code(err) == codes.Unimplemented {
		return nil
	}
	return err
}
