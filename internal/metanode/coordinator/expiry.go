package coordinator

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/cluster/node"
)

const (
	expiryCheckInterval = time.Second
	expiryTimeout       = 10 * time.Second
)

// expireWithoutFlushNodes continues the expiry of snapshots and drops while no flush node can, until ctx ends.
func expireWithoutFlushNodes(ctx context.Context, runtime *node.Runtime) {
	expirer := metastore.NewExpirer(metastore.SnapshotStore{Catalog: runtime.Catalog})
	for wait.Sleep(ctx, expiryCheckInterval) == nil {
		if state := runtime.Catalog.GetState(); expirer.HasWork(state) && len(state.ListUsableFlushNodes()) == 0 {
			attemptContext, cancel := context.WithTimeout(ctx, expiryTimeout)
			if err := expirer.DeleteExpired(attemptContext); err != nil && ctx.Err() == nil {
				runtime.Logger.Warn("cannot expire snapshots", "error", err)
			}
			cancel()
		}
	}
}
