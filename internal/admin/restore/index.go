package restore

import (
	"context"
	"fmt"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/storage/bucket"
)

// restoreIndex creates the index that the source records for target. It follows the rows, so that the index trains
// only once. An index is derived data, so a failure is only a warning.
func restoreIndex(ctx context.Context, config Config, target *targetCollection) (warnings []string) {
	targetRecall, err := bucket.ReadIndexSetting(ctx, config.Source, target.source.schema.ID)
	if err == nil && targetRecall != 0 {
		_, err = config.Target.CreateIndex(ctx, target.schema.Name, client.IndexOptions{TargetRecall: targetRecall})
	}
	if err != nil {
		return []string{fmt.Sprintf("Collection %q may lack its index; add it with `veclog index create`: %v", target.schema.Name, err)}
	}
	return nil
}
