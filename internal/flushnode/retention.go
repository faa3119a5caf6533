package flushnode

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/clock"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
)

// retentionSource implements shardowner.RetentionSource.
type retentionSource struct {
	catalog      *metastore.Catalog
	collectionID uint64
}

func (s retentionSource) GetRetention() time.Duration {
	return s.catalog.GetState().GetTombstoneRetention(s.collectionID)
}

func (s retentionSource) ConfirmRetention(ctx context.Context) (time.Duration, error) {
	state, err := s.catalog.Sync(ctx)
	if err != nil {
		return 0, err
	}
	return state.GetTombstoneRetention(s.collectionID), nil
}

func (retentionSource) ReadMonotonicClock() time.Duration { return clock.Now().Monotonic }
