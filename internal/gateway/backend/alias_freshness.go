package backend

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// An alias resolves from the cached catalog, so that it works without the meta nodes. It resolves only through them while there is
// evidence that the cache may lack a switch (journal/catalog-transactions.md).

const (
	// NotificationTimeout is the least time for which a change of the catalog waits for a gateway that does not answer.
	NotificationTimeout = 500 * time.Millisecond
	pauseCheckInterval  = NotificationTimeout / 5
)

func (c *CollectionCache) mayLackAliasChange() bool {
	// DetectPauses starts its refresh before it ends the pause.
	return c.wasPaused(time.Now()) || c.pendingRefreshCount.Load() > 0 || c.getAnnouncedRevision() > c.catalog.GetState().Revision
}

// wasPaused also compares the wall clock, because the monotonic one may not count the suspension of a machine.
func (c *CollectionCache) wasPaused(now time.Time) bool {
	last := c.lastRunTime.Load()
	return last != nil && max(now.Sub(*last), now.Round(0).Sub(*last)) >= NotificationTimeout
}

// DetectPauses reads the catalog after each pause in which a switch may have completed without this process, until ctx ends.
// The requests that arrived during the pause would otherwise race with the notification.
func (c *CollectionCache) DetectPauses(ctx context.Context) {
	defer c.lastRunTime.Store(nil)
	for wait.Sleep(ctx, pauseCheckInterval) == nil {
		now := time.Now()
		if c.wasPaused(now) {
			c.pendingRefreshCount.Add(1)
			go func() {
				defer c.pendingRefreshCount.Add(-1)
				// A pause is no proof of a switch, so a failure ends the refresh too.
				_, _ = c.SyncCatalog(ctx)
			}()
		}
		c.lastRunTime.Store(&now)
	}
}

// RefreshCatalog reads the catalog after a peer has changed it. Until that has succeeded, also after ctx has ended, an alias
// resolves only through the meta nodes, so a gateway that is cut off from them does not serve an earlier target.
func (c *CollectionCache) RefreshCatalog(ctx context.Context) error {
	c.pendingRefreshCount.Add(1)
	result := make(chan error, 1)
	go func() {
		defer c.pendingRefreshCount.Add(-1)
		_, err := c.catalog.Sync(context.WithoutCancel(ctx))
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
