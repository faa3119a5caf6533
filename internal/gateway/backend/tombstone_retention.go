package backend

import (
	"context"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// RequireTombstoneRetention returns the public error for the use of featureName on a collection that retains no tombstones.
// It contacts the meta nodes only before it refuses, because another gateway may just have set the retention.
func (c *Cluster) RequireTombstoneRetention(ctx context.Context, target *Collection, featureName string) error {
	if c.Catalog.GetState().GetTombstoneRetention(target.Schema.Id) != 0 {
		return nil
	}
	state, err := c.Collections.SyncCatalog(ctx)
	switch {
	case err != nil:
		return err
	case state.IsDropped(target.Schema.Id):
		return apierror.NewCollectionReplaced(target.Schema.Name)
	case state.GetTombstoneRetention(target.Schema.Id) == 0:
		return apierror.New(codes.FailedPrecondition, "%s requires a tombstone_retention, and collection %q has none; set one with `veclog collection tombstone-retention`",
			featureName, target.Schema.Name)
	}
	return nil
}
